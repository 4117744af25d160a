//! `custody status`, `custody list` and `custody may-leave`: what a gateway knows, at one moment.

use anyhow::{Result, ensure};
use federation::Key;
use gateway::api::{DepositStatus, WithdrawalQuery};
use operator::lists::Table;
use operator::status::{Leave, Status};

use crate::options::{Gateways, block_on};
use crate::print::Format;

#[derive(clap::Args)]
#[command(after_help = "Example:\n  custody status --gateway http://127.0.0.1:7001")]
pub struct Args {
    #[command(flatten)]
    gateways: Gateways,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { gateways, format }: Args) -> Result<()> {
    format.print(&block_on(Status::fetch(&gateways.client()))?)
}

#[derive(clap::Args)]
#[command(after_help = "Examples:\n  custody list held\n  custody list withdrawals --limit 100 --json")]
pub struct ListArgs {
    #[command(subcommand)]
    list: List,
    #[command(flatten)]
    gateways: Gateways,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Subcommand)]
enum List {
    /// Deposits that wait for the custodians, oldest first.
    Held,
    /// Withdrawals, newest first.
    Withdrawals {
        /// Only this account's, with the refused ones.
        #[arg(long)]
        account: Option<Key>,
        /// How many to list.
        #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..=1_000))]
        limit: u32,
    },
    /// Transactions that are planned and not settled, oldest first.
    Transactions,
    /// Motions that are collecting approvals.
    Motions,
}

pub fn list(ListArgs { list, gateways, format }: ListArgs) -> Result<()> {
    let gateway = gateways.client();
    block_on(async {
        match list {
            List::Held => {
                format.print(&Table { items: gateway.all_deposits(Some(DepositStatus::Held)).await? })
            }
            List::Withdrawals { account, limit } => {
                let query =
                    WithdrawalQuery { account, after: None, newest_first: Some(true), limit: Some(limit) };
                format.print(&Table { items: gateway.withdrawals(&query).await?.items })
            }
            List::Transactions => format.print(&Table { items: gateway.transactions().await?.items }),
            List::Motions => format.print(&Table { items: gateway.motions().await?.items }),
        }
    })
}

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  custody may-leave dave && systemctl disable --now custody@signer
  custody may-leave --briefly alice && systemctl restart custody@signer")]
pub struct LeaveArgs {
    /// The member's name, or its identity key.
    member: String,
    /// Ask about a restart or an upgrade, and not about leaving for good.
    #[arg(long)]
    briefly: bool,
    #[command(flatten)]
    gateways: Gateways,
    #[command(flatten)]
    format: Format,
}

pub fn may_leave(LeaveArgs { member, briefly, gateways, format }: LeaveArgs) -> Result<()> {
    let answer = block_on(Leave::ask(&gateways.client(), &member, briefly))?;
    format.print(&answer)?;
    ensure!(answer.may_leave, "{member} is still needed");
    Ok(())
}
