//! `custody sponsor`: runs a sponsor, or works with its wallet.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use bitcoin::{Address, address::NetworkUnchecked};
use clap::{CommandFactory, error::ErrorKind};
use federation::rules::OtherRules;
use serde_json::json;
use sponsor::{
    Wallet,
    process::{Rpc, Setup},
};
use tokio::runtime::Runtime;

use crate::{node, print::Format};

const FIRST_RULES: u32 = 3;

#[derive(clap::Parser)]
#[command(
    name = "custody sponsor",
    about = None,
    after_help = "\
Examples:
  custody sponsor --config sponsor.toml
  custody sponsor address --config sponsor.toml
  custody sponsor statement --config sponsor.toml --from 910000
  custody sponsor statement --address bc1p… --ledger http://me:secret@127.0.0.1:8332 --first-block 900000"
)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// The sponsor's TOML configuration.
    #[arg(long, value_name = "FILE", global = true)]
    config: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print the wallet's address. Anyone can top the wallet up by paying it.
    Address,
    /// List the children that were mined, their fees, and what there is to repay.
    Statement {
        /// Count only the blocks from this height on.
        #[arg(long, value_name = "HEIGHT", default_value_t = 0)]
        from: u32,
        /// Check any sponsor by its address, with no configuration and no key.
        #[arg(long, requires_all = ["ledger", "first_block"], value_parser = client::api::pasted_address)]
        address: Option<Address<NetworkUnchecked>>,
        /// With --address: your own ledger node.
        #[arg(long, value_name = "URL", requires = "address")]
        ledger: Option<String>,
        /// With --address: a block no later than the first payment to it.
        #[arg(long, value_name = "HEIGHT", requires = "address")]
        first_block: Option<u32>,
    },
    /// Empty the wallet of a sponsor that has been stopped.
    Drain {
        /// The address to pay.
        #[arg(long, value_name = "ADDRESS", value_parser = client::api::pasted_address)]
        to: Address<NetworkUnchecked>,
    },
}

pub fn run(Args { command, config, format }: Args) -> Result<()> {
    let config = || {
        let missing =
            || Args::command().error(ErrorKind::MissingRequiredArgument, "--config <FILE> is required");
        config.clone().unwrap_or_else(|| missing().exit())
    };
    let Some(command) = command else { return node::run(node::Args { config: config() }, serve) };
    service::harden();
    let runtime = Runtime::new()?;
    let _inside = runtime.enter();
    let progress = |height| eprintln!("read the ledger up to block {height}");
    match command {
        Command::Address => {
            let setup = Setup::load(&config())?;
            let address = setup.address(setup.unlock()?.script());
            format.print_as(&json!({ "address": address }), &address)
        }
        Command::Statement { from, address, ledger, first_block } => {
            let (mut node, mut wallet) = match (address, ledger, first_block) {
                (Some(address), Some(ledger), Some(first_block)) => {
                    let node = Rpc::new(chain::Client::patient(&ledger)?, None);
                    let address = address.require_network(node.check()?).context("--address")?;
                    (node, Wallet::new(address.script_pubkey(), first_block))
                }
                _ => {
                    let setup = Setup::load(&config())?;
                    let afresh = || anyhow::Ok(setup.wallet(setup.unlock()?.script()));
                    (setup.node(chain::Client::patient)?, setup.saved_wallet().map_or_else(afresh, Ok)?)
                }
            };
            node.catch_up(&mut wallet, progress)?;
            format.print(&wallet.statement(from))
        }
        Command::Drain { to } => {
            let setup = Setup::load(&config())?;
            let to = to.require_network(setup.federation.genesis.charter.network).context("--to")?;
            let (mut items, mut text) = (Vec::new(), String::new());
            let sent = |txid, amount: bitcoin::Amount| {
                eprintln!("sent {txid}");
                items.push(json!({ "txid": txid, "amount": amount }));
                text += &format!("{txid}\t{} sat\n", amount.to_sat());
            };
            let waiting = sponsor::process::drain(
                &setup,
                &mut setup.node(chain::Client::patient)?,
                &to.script_pubkey(),
                progress,
                sent,
            )?;
            text += &match waiting.to_sat() {
                0 => "No coin that is worth its fee is left.".into(),
                sat => {
                    format!("Waiting transactions spend {sat} sat more. Run this again once they are mined.")
                }
            };
            format.print_as(&json!({ "items": items, "waiting": waiting }), text)
        }
    }
}

/// The worker's thread may be in a call, and is not waited for.
fn serve(file: &Path) -> Result<()> {
    let runtime = Box::leak(Box::new(Runtime::new()?));
    runtime.block_on(sponsor::process::run(file)).map_err(without_older_releases)
}

/// Other nodes hand the old volumes to the release that knows their rules. Before rules 3, that has no sponsor.
pub(crate) fn without_older_releases(error: anyhow::Error) -> anyhow::Error {
    match error.chain().find_map(|cause| cause.downcast_ref()) {
        Some(OtherRules(rules)) if rules.0 < FIRST_RULES => anyhow!(
            "a sponsor cannot replay the log under rules {rules}. Once the federation has upgraded, make a bookmark \
             beside the genesis file with `custody log bookmark`, and start again"
        ),
        _ => error,
    }
}
