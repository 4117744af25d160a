//! Releases take over from one another. Each is installed on the path, under the name that its rules give it.

use std::{env, ffi::OsString, io, os::unix::process::CommandExt, process::Command};

use federation::{RULES, Rules};

/// The rules that come after this build's, if their release is installed.
pub fn next_release() -> Option<Rules> {
    let (next, path) = (RULES.next(), env::var_os("PATH")?);
    env::split_paths(&path).any(|folder| folder.join(next.release()).is_file()).then_some(next)
}

/// Replaces this process with the release that has these rules, with the same arguments and then `more`. It keeps its
/// process id and its environment, so a supervisor sees no restart. Returns only if that fails.
pub fn hand_over(rules: Rules, more: &[OsString]) -> io::Error {
    tracing::info!(%rules, "handing over to another release");
    Command::new(rules.release()).args(env::args_os().skip(1)).args(more).exec()
}
