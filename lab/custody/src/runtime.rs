//! Running a command that drives a devnet.

use anyhow::{Result, bail};
use clap::error::ErrorKind;
use harness::devnet::Usage;
use tokio::runtime::Runtime;

/// Runs a command that drives a devnet, and abandons the tasks that it leaves. Exits with 2 if the devnet's options
/// made no sense.
pub fn drive_devnet<T>(runtime: Runtime, command: impl Future<Output = Result<T>>) -> Result<T> {
    let outcome = runtime.block_on(command);
    runtime.shutdown_background();
    if let Some(usage) = outcome.as_ref().err().and_then(|error| error.downcast_ref::<Usage>()) {
        clap::Error::raw(ErrorKind::ValueValidation, format!("{usage}\n")).exit();
    }
    outcome
}

/// Drops `work` at SIGINT or SIGTERM, which also stops a temporary devnet that it has started.
pub async fn unless_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        () = service::shutdown() => bail!("interrupted"),
        outcome = work => outcome,
    }
}
