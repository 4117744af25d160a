//! `custody ledger`: runs the stand-in ledger.

use std::mem::ManuallyDrop;
use std::path::PathBuf;

use ledger::{Config, Server};

#[derive(clap::Args)]
pub struct Args {
    /// The node's TOML configuration.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    service::harden();
    service::logging::init();
    let config = Config::load(&args.config)?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let shutdown = service::shutdown();
        // The process ends around it. Whatever it has answered is in its files.
        let _server = ManuallyDrop::new(Server::start(&config)?);
        shutdown.await;
        Ok(())
    })
}
