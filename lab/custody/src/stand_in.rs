//! `custody ledger`: runs the stand-in for a Bitcoin node, until SIGINT or SIGTERM.

use std::mem::ManuallyDrop;
use std::path::Path;

use anyhow::Result;
use tokio::runtime::Builder;

pub fn run(file: &Path) -> Result<()> {
    let config = ledger::Config::load(file)?;
    Builder::new_current_thread().enable_all().build()?.block_on(async {
        let shutdown = service::shutdown();
        // There is no need to stop it before the process ends: whatever it has answered is in its files.
        let _server = ManuallyDrop::new(ledger::Server::start(&config)?);
        shutdown.await;
        Ok(())
    })
}
