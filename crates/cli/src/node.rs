//! `custody bulletin`, `gateway` and `signer`: each runs one node, until SIGINT or SIGTERM.

use std::{
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::{Result, bail};
use tokio::runtime::Runtime;

use crate::{overrides, release, runtime::block_on};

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
    node(&config).map_err(|error| release::hand_over(release::take_a_cut(error), &[]))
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
    overrides::undo(release::this_command)?;
    let config: replica::Config = service::config::load(file)?;
    let run = async { Ok(replica::run(config.clone(), file, service::shutdown()).await?) };
    let Err(error) = block_on(run) else { return Ok(()) };
    let Some(rules) = release::other_rules(&error) else { return Err(error) };
    let overrides =
        block_on(async { Ok(replica::without_a_vote(&config, file, rules, release::started_with()).await) })?;
    let failure = match overrides {
        Ok(overrides) => release::hand_over_with(error, &[], &overrides),
        Err(cause) => error.context(cause),
    };
    // As mere text, so that no caller hands over without the overrides.
    bail!("{failure:#}")
}

pub(crate) fn gateway(file: &Path) -> Result<()> {
    Ok(Runtime::new()?.block_on(gateway::run(file, release::start_anew))?)
}

pub(crate) fn signer(file: &Path) -> Result<()> {
    Ok(signer::run(&service::config::load(file)?, file)?)
}
