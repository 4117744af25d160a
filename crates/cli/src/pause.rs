//! `custody pause`: an operator's vote to stop accepting withdrawals, transfers and openings.

use std::path::PathBuf;

use anyhow::Result;
use client::api::AccountName;
use operator::{
    cut::OwnSigner,
    log::Log,
    scratch::{Scratch, needs_another_release},
};

use crate::options::PassphraseFile;
use crate::print::Format;
use crate::release::finish;
use crate::runtime::block_on;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  custody pause --config /etc/custody/signer.toml
  custody pause --config /etc/custody/signer.toml --withdraw
  custody pause --config /etc/custody/signer.toml --account ll1...,ll1...")]
pub struct Args {
    /// The configuration of your signer, whose key votes. The signer need not be running.
    #[arg(long, value_name = "FILE", default_value = "signer.toml")]
    config: PathBuf,
    /// Vote to pause only the payments of these accounts, as `ll1…` or in hex, separated by commas.
    #[arg(long = "account", value_name = "ACCOUNTS", value_delimiter = ',')]
    accounts: Vec<AccountName>,
    /// Withdraw your vote. It stands until you do.
    #[arg(long)]
    withdraw: bool,
    #[command(flatten)]
    scratch: Scratch,
    #[command(flatten)]
    passphrase: PassphraseFile,
    #[command(flatten)]
    format: Format,
}

/// An emergency leaves no time to make a bookmark or to pick a release, so this finds its own way as a node does.
pub fn run(Args { config: file, accounts, withdraw, mut scratch, passphrase, format }: Args) -> Result<()> {
    let OwnSigner { mut federation, keys, .. } = OwnSigner::open(&file, passphrase.path())?;
    scratch.path().inspect(|folder| federation.borrow_snapshots(folder, keys.identity.public().into()));
    let outcome = block_on(async {
        let mut log = Log::start(federation).await?;
        let accounts = Vec::from_iter(accounts.iter().map(|name| name.0));
        let vote = operator::pause::vote(&mut log, &keys, &accounts, !withdraw).await;
        // The signer may have been down through the upgrade, and have no snapshot that the next release can read.
        if needs_another_release(&vote) {
            log.into_last_snapshot().await?.save_as_signer(scratch.create()?, &keys.identity)?;
            return vote.map(drop);
        }
        let vote = vote?;
        for account in accounts {
            let voters =
                Vec::from_iter(log.state().account_pause_voters(&account).map(|card| card.name.clone()));
            eprintln!("Votes to pause {}: {}.", AccountName(account), client::words::names(&voters));
        }
        format.print(&log.mark(vote).await)
    });
    finish(outcome, scratch)
}
