//! `custody pause`: an operator's vote to stop accepting withdrawals and transfers.

use std::{fs, path::PathBuf};

use anyhow::Result;
use federation::rules::OtherRules;
use keys::{KeyFile, SignerKeys};
use operator::log::Log;
use service::config::{load, resolve};
use tempfile::TempDir;

use crate::options::PassphraseFile;
use crate::print::Format;
use crate::release::hand_over;
use crate::runtime::block_on;

/// How the name of the folder for `--scratch` begins. No other folder is deleted.
const SCRATCH: &str = "custody-pause-";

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
    /// The folder in which one release leaves a snapshot for the next.
    #[arg(long, hide = true, overrides_with = "scratch")]
    scratch: Option<PathBuf>,
    #[command(flatten)]
    passphrase: PassphraseFile,
    #[command(flatten)]
    format: Format,
}

/// An emergency leaves no time to make a bookmark or to pick a release, so this finds its own way as a node does.
pub fn run(Args { config: file, withdraw, mut scratch, passphrase, format }: Args) -> Result<()> {
    service::harden();
    let config: signer::Config = load(&file)?;
    let configured = config.passphrase_file.map(|path| resolve(&file, &path));
    let keys =
        SignerKeys::unlock(resolve(&file, &config.key_file), passphrase.path().or(configured.as_deref()))?;
    let mut federation = config.follower.load(&file)?;
    for data_dir in scratch.iter().chain([&resolve(&file, &config.data_dir)]) {
        federation.borrow_snapshots(data_dir, keys.identity.public().into());
    }
    let outcome = block_on(async {
        let mut log = Log::start(federation).await?;
        let vote = operator::pause::vote(&mut log, &keys, !withdraw).await;
        // The signer may have been down through the upgrade, and have no snapshot that the next release can read.
        if vote.as_ref().is_err_and(|error| error.chain().any(|cause| cause.is::<OtherRules>())) {
            let snapshot = log.into_last_snapshot().await?;
            let new_folder = || TempDir::with_prefix(SCRATCH).map(TempDir::keep);
            let folder = scratch.take().map_or_else(new_folder, Ok)?;
            snapshot.save_as_signer(scratch.insert(folder), &keys.identity)?;
        }
        format.print(&vote?)
    });
    let more: Vec<_> = scratch.iter().flat_map(|folder| ["--scratch".as_ref(), folder.as_os_str()]).collect();
    let outcome = outcome.map_err(|error| hand_over(error, &more));
    let is_ours =
        |folder: &PathBuf| folder.file_name().is_some_and(|it| it.to_string_lossy().starts_with(SCRATCH));
    let _best_effort = scratch.filter(is_ours).map(fs::remove_dir_all);
    outcome
}
