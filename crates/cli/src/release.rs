//! Where the rules change, a process hands over to the release that knows them.

use std::{env, ffi::OsStr, os::unix::process::CommandExt, process::Command};

use federation::rules::OtherRules;

/// If the error is that other rules come next, replaces this process with their release, and gives that the same arguments
/// and then `more`. The process id and the environment stay, so a supervisor sees no restart.
pub(crate) fn hand_over(error: anyhow::Error, more: &[&OsStr]) -> anyhow::Error {
    let Some(OtherRules(rules)) = error.chain().find_map(|cause| cause.downcast_ref()) else { return error };
    let (release, mut arguments) = (rules.release(), env::args_os());
    if arguments.next().is_some_and(|ours| ours == *release) {
        return error.context(format!("`{release}` is the wrong release"));
    }
    eprintln!("handing over to {release}");
    let failure = Command::new(&release).args(arguments).args(more).exec();
    error.context(format!("cannot run `{release}`: {failure}"))
}
