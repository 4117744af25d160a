//! Where the rules change, a process hands over to the release that knows them.

use std::{env, ffi::OsStr, os::unix::process::CommandExt, process::Command};

use federation::{RULES, rules::OtherRules};

/// The environment variable that lists the earlier releases to which this process has handed over.
const WENT_BACK_TO: &str = "HANDED_BACK_TO";

/// If the error is that other rules come next, replaces this process with their release, and gives that the same arguments
/// and then `more`. The process id and the environment stay, so a supervisor sees no restart.
pub(crate) fn hand_over(error: anyhow::Error, more: &[&OsStr]) -> anyhow::Error {
    let Some(OtherRules(rules)) = error.chain().find_map(|cause| cause.downcast_ref()) else { return error };
    let (release, mut arguments) = (rules.release(), env::args_os());
    if arguments.next().is_some_and(|ours| ours == *release) {
        return error.context(format!("`{release}` is the wrong release"));
    }
    // Each upgrade is passed once on the way forward, so only a loop goes back to a release again.
    let mut went_back_to = env::var(WENT_BACK_TO).unwrap_or_default();
    if rules.0 < RULES.0 {
        if went_back_to.split(' ').any(|it| it == release) {
            return error.context(format!(
                "this release and `{release}` keep handing over to each other; make a fresh bookmark, and move the folder \
                 `snapshots` out of the data folder"
            ));
        }
        went_back_to = format!("{went_back_to} {release}");
    }
    eprintln!("handing over to {release}");
    let mut command = Command::new(&release);
    command.env(WENT_BACK_TO, went_back_to).envs(follower::replica::for_the_next_release());
    let failure = command.args(arguments).args(more).exec();
    error.context(format!("cannot run `{release}`: {failure}"))
}
