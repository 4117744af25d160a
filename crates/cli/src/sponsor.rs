//! `custody sponsor`: runs a sponsor, or works with its wallet.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use bitcoin::{Address, address::NetworkUnchecked};
use clap::{CommandFactory, error::ErrorKind};
use federation::{FeeRate, rules::OtherRules};
use follower::Federation;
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
  custody sponsor statement --address bc1p… --ledger http://me:secret@127.0.0.1:8332 --first-block 900000 --genesis genesis.toml"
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
        /// The last block to count. By default it is the newest that is too deep to be replaced.
        #[arg(long, value_name = "HEIGHT")]
        until: Option<u32>,
        /// Check any sponsor by its address, with no configuration and no key.
        #[arg(long, requires_all = ["ledger", "first_block"], value_parser = client::api::pasted_address)]
        address: Option<Address<NetworkUnchecked>>,
        /// With --address: your own ledger node.
        #[arg(long, value_name = "URL", requires = "address")]
        ledger: Option<String>,
        /// With --address: a block no later than the first payment to it.
        #[arg(long, value_name = "HEIGHT", requires = "address")]
        first_block: Option<u32>,
        /// With --address: the federation's genesis file. Without it, no child is proven to have helped the federation.
        #[arg(long, value_name = "FILE", requires = "address")]
        genesis: Option<PathBuf>,
    },
    /// Empty the wallet of a sponsor that has been stopped.
    Drain {
        /// The address to pay.
        #[arg(long, value_name = "ADDRESS", value_parser = client::api::pasted_address)]
        to: Address<NetworkUnchecked>,
        /// The fee rate, from 0.1 to 10000. By default it is the ledger node's estimate, unless that is implausible or dear.
        #[arg(long, value_name = "SAT_PER_VB", value_parser = fee_rate)]
        fee_rate: Option<FeeRate>,
    },
}

pub fn run(Args { command, config, format }: Args) -> Result<()> {
    let config = || {
        let missing =
            || Args::command().error(ErrorKind::MissingRequiredArgument, "--config <FILE> is required");
        config.clone().unwrap_or_else(|| missing().exit())
    };
    let Some(command) = command else { return node::run(node::Args { config: config() }, serve) };
    let runtime = Runtime::new()?;
    let _inside = runtime.enter();
    let progress = |height| eprintln!("read the ledger up to block {height}");
    match command {
        Command::Address => {
            let setup = Setup::load(&config())?;
            let address = setup.address(setup.unlock()?.script());
            format.print_as(&json!({ "address": address }), &address)
        }
        Command::Statement { from, until, address, ledger, first_block, genesis } => {
            let (mut node, mut wallet, federation) = match (address, ledger, first_block) {
                (Some(address), Some(ledger), Some(first_block)) => {
                    let federation = genesis.map(Federation::load).transpose()?;
                    let network = federation.as_ref().map(|it| it.genesis.charter.network);
                    let node = Rpc::new(chain::Client::patient(&ledger)?, network);
                    let address = address.require_network(node.check()?).context("--address")?;
                    (node, Wallet::new(address.script_pubkey(), first_block), federation)
                }
                _ => {
                    let setup = Setup::load(&config())?;
                    let wallet = setup.wallet(&setup.script()?);
                    (setup.node(chain::Client::patient)?, wallet, Some(setup.into_federation()))
                }
            };
            node.catch_up(&mut wallet, progress)?;
            let address = Address::from_script(wallet.script(), node.check()?)?;
            let statement = sponsor::process::claim(&wallet, &node, federation.as_ref(), from, until)?;
            if !statement.unproven.is_empty() {
                let remedy =
                    federation.map_or("give --genesis", |_| "ask a ledger node that has not pruned them");
                eprintln!(
                    "warning: `spent` leaves out the unproven children. To check their parents, {remedy}"
                );
            }
            let mut fields = json!(statement);
            fields["address"] = json!(address);
            format.print_as(&fields, format!("{statement}\naddress\t{address}"))
        }
        Command::Drain { to, fee_rate } => {
            let setup = Setup::load(&config())?;
            let to = to.require_network(setup.federation.genesis.charter.network).context("--to")?;
            let (mut node, sent) = (setup.node(chain::Client::patient)?, |txid| eprintln!("sent {txid}"));
            format.print(&sponsor::process::drain(
                &setup,
                &mut node,
                &to.script_pubkey(),
                fee_rate,
                progress,
                sent,
            )?)
        }
    }
}

/// From the least that Core relays to the most that its own wallet pays.
fn fee_rate(text: &str) -> Result<FeeRate> {
    let rate = text.parse().ok().filter(|rate| (0.1..=10_000_f64).contains(rate));
    Ok(FeeRate::per_kvb((rate.context("it must be from 0.1 to 10000 sat/vB")? * 1_000.0).round() as u64))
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
