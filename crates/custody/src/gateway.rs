//! `custody gateway`: serves the HTTP API and the dashboard.

use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The node's TOML configuration.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    service::harden();
    service::logging::init();
    Ok(tokio::runtime::Runtime::new()?.block_on(gateway::run(&args.config))?)
}
