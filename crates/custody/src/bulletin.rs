//! `custody bulletin`.

use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The replica's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

/// The replica has threads of its own. These serve its follower, its probes and its snapshots.
#[tokio::main(worker_threads = 2)]
pub async fn run(Args { config: file }: Args) -> anyhow::Result<()> {
    service::harden();
    service::logging::init();
    Ok(follower::replica::run(service::config::load(&file)?, &file, service::shutdown()).await?)
}
