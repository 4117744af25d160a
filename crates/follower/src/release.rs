//! Releases take over from one another. Each is installed on the path, under the name that its rules give it.

use std::env;

use federation::{RULES, Rules};

/// The rules that come after this build's, if their release is installed.
pub fn next_release() -> Option<Rules> {
    let (next, path) = (RULES.next(), env::var_os("PATH")?);
    env::split_paths(&path).any(|folder| folder.join(next.release()).is_file()).then_some(next)
}
