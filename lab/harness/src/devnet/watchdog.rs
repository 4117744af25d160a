//! Leaves nothing behind a test that is killed.

use std::{
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, Stdio},
};

use anyhow::{Context, Result};

/// Takes a temporary devnet down and deletes it, if we die without doing so. It waits for the end of a pipe
/// that only we hold, which the system closes however we end.
pub(super) struct Watchdog(Child);

impl Watchdog {
    pub(super) fn start(binary: &Path, dir: &Path) -> Result<Self> {
        let mut command = Command::new("sh");
        command.args(["-c", r#"read -r _; "$0" devnet down "$1"; rm -rf -- "$1""#]).arg(binary).arg(dir);
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).process_group(0);
        Ok(Self(command.spawn().context("cannot start the devnet's watchdog")?))
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        let _already_gone = self.0.kill().and_then(|()| self.0.wait());
    }
}
