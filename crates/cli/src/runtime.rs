//! Running a command's asynchronous part.

use anyhow::{Context, Result};
use tokio::runtime::Builder;

/// Runs a command that mostly waits for the network, on two threads.
pub fn block_on<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    Builder::new_multi_thread().worker_threads(2).enable_all().build()?.block_on(command)
}

/// The same, for a command that is patient with gateways. It does not wait out a wrong password or certificate.
pub(crate) fn block_on_gateways<T>(
    gateways: &client::Client,
    command: impl Future<Output = Result<T>>,
) -> Result<T> {
    let barred = async {
        let bars = gateways.try_access().await.context("no gateway lets us in, which decides no request")?;
        bars.iter().for_each(|error| eprintln!("warning: {}", service::logins::without_logins(error)));
        std::future::pending().await
    };
    block_on(async {
        tokio::select! {
            outcome = command => outcome,
            failure = barred => failure,
        }
    })
}
