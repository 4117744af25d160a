//! Running a command's asynchronous part.

use anyhow::Result;
use tokio::runtime::Builder;

/// Runs a command that mostly waits for the network, on two threads.
pub fn block_on<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    Builder::new_multi_thread().worker_threads(2).enable_all().build()?.block_on(command)
}
