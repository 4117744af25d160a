//! `custody bulletin`, `gateway` and `signer`: each runs one node, until SIGINT or SIGTERM.

use std::{
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::Result;
use tokio::runtime::Runtime;

use crate::runtime::block_on;

const RETURN_MEMORY_EVERY: Duration = Duration::from_secs(1);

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
    thread::Builder::new().name("memory".into()).spawn(return_free_memory)?;
    node(&config).map_err(|error| crate::release::hand_over(crate::release::take_a_cut(error), &[]))
}

/// By itself the allocator gives long-unused memory back only when much more is freed. So a quiet node would keep all that its
/// last burst of work took.
fn return_free_memory() {
    loop {
        thread::sleep(RETURN_MEMORY_EVERY);
        mimalloc::collect(false);
    }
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
