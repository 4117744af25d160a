//! `custody signer`.

use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The signer's configuration file.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(Args { config: file }: Args) -> anyhow::Result<()> {
    service::harden();
    service::logging::init();
    Ok(signer::run(&service::config::load(&file)?, &file)?)
}
