//! `custody ledger`, `bulletin`, `gateway` and `signer`: each runs one node, until SIGINT or SIGTERM.

use std::mem::ManuallyDrop;
use std::path::{Path, PathBuf};

use anyhow::Result;
use tokio::runtime::{Builder, Runtime};

use crate::runtime::block_on;

#[derive(clap::Args)]
pub struct Args {
    /// The node's TOML configuration.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

/// Prepares the process as every node needs it, and runs one of the functions below.
pub fn run(Args { config }: Args, node: fn(&Path) -> Result<()>) -> Result<()> {
    service::harden();
    service::logging::init();
    node(&config)
}

pub fn ledger(file: &Path) -> Result<()> {
    let config = ledger::Config::load(file)?;
    Builder::new_current_thread().enable_all().build()?.block_on(async {
        let shutdown = service::shutdown();
        // There is no need to stop it before the process ends: whatever it has answered is in its files.
        let _server = ManuallyDrop::new(ledger::Server::start(&config)?);
        shutdown.await;
        Ok(())
    })
}

/// The replica has threads of its own. This runtime serves its follower, its probes and its snapshots.
pub fn bulletin(file: &Path) -> Result<()> {
    block_on(async {
        Ok(follower::replica::run(service::config::load(file)?, file, service::shutdown()).await?)
    })
}

pub fn gateway(file: &Path) -> Result<()> {
    Ok(Runtime::new()?.block_on(gateway::run(file))?)
}

pub fn signer(file: &Path) -> Result<()> {
    Ok(signer::run(&service::config::load(file)?, file)?)
}
