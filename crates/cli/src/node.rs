//! `custody bulletin`, `gateway` and `signer`: each runs one node, until SIGINT or SIGTERM.

use std::path::{Path, PathBuf};

use anyhow::Result;
use tokio::runtime::Runtime;

use crate::runtime::block_on;

/// What every node is started with.
#[derive(clap::Args)]
pub struct Args {
    /// The node's TOML configuration.
    #[arg(long, value_name = "FILE")]
    pub(crate) config: PathBuf,
}

/// Prepares the process as every node needs it, and runs `node` on its configuration.
pub fn run(Args { config }: Args, node: fn(&Path) -> Result<()>) -> Result<()> {
    service::harden();
    service::logging::init();
    node(&config).map_err(|error| crate::release::hand_over(crate::release::take_a_cut(error), &[]))
}

/// The replica has threads of its own. This runtime serves its follower, its probes and its snapshots.
pub(crate) fn bulletin(file: &Path) -> Result<()> {
    block_on(async { Ok(replica::run(service::config::load(file)?, file, service::shutdown()).await?) })
}

pub(crate) fn gateway(file: &Path) -> Result<()> {
    Ok(Runtime::new()?.block_on(gateway::run(file, crate::release::start_anew))?)
}

pub(crate) fn signer(file: &Path) -> Result<()> {
    Ok(signer::run(&service::config::load(file)?, file)?)
}
