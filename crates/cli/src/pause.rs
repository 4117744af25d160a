//! `custody pause`: an operator's vote to stop accepting withdrawals and transfers.

use std::path::PathBuf;

use anyhow::Result;
use keys::{KeyFile, SignerKeys};
use operator::log::Log;
use service::config::{load, resolve};

use crate::options::PassphraseFile;
use crate::print::Format;
use crate::runtime::block_on;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  custody pause --config /etc/custody/signer.toml
  custody pause --config /etc/custody/signer.toml --withdraw")]
pub struct Args {
    /// The configuration of your signer, whose key votes. The signer need not be running.
    #[arg(long, value_name = "FILE", default_value = "signer.toml")]
    config: PathBuf,
    /// Withdraw your vote. It stands until you do.
    #[arg(long)]
    withdraw: bool,
    #[command(flatten)]
    passphrase: PassphraseFile,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { config: file, withdraw, passphrase, format }: Args) -> Result<()> {
    service::harden();
    let config: signer::Config = load(&file)?;
    let configured = config.passphrase_file.map(|path| resolve(&file, &path));
    let keys =
        SignerKeys::unlock(resolve(&file, &config.key_file), passphrase.path().or(configured.as_deref()))?;
    let federation = config.follower.load(&file)?;
    block_on(async {
        let mut log = Log::open(federation).await?;
        format.print(&operator::pause::vote(&mut log, &keys, !withdraw).await?)
    })
}
