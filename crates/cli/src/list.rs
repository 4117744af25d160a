//! `custody list`: a gateway's lists, as tables.

use anyhow::Result;
use client::api::AccountName;
use operator::lists::{self, Table};

use crate::options::Gateways;
use crate::print::ListFormat;
use crate::runtime::block_on;

#[derive(clap::Args)]
#[command(after_help = "Examples:\n  custody list held\n  custody list withdrawals --limit 100 --csv")]
pub struct Args {
    #[command(subcommand)]
    list: List,
    #[command(flatten)]
    gateways: Gateways,
    #[command(flatten)]
    format: ListFormat,
}

#[derive(clap::Subcommand)]
enum List {
    /// Deposits that wait for the custodians, oldest first.
    Held,
    /// Withdrawals, newest first.
    Withdrawals {
        /// Only this account's, with the refused ones.
        #[arg(long)]
        account: Option<AccountName>,
        /// How many to list.
        #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..=1_000))]
        limit: u32,
    },
    /// The oldest thousand transactions that are planned and not settled.
    Transactions,
    /// Motions that are collecting approvals.
    Motions,
    /// The numbers of an account's deposit addresses.
    Addresses {
        /// Their owner.
        #[arg(long)]
        account: AccountName,
    },
    /// Output descriptors, with which a watch-only wallet sees every coin that the vault has now.
    Descriptors,
}

pub fn run(Args { list, gateways, format }: Args) -> Result<()> {
    let gateway = gateways.client();
    block_on(async {
        match list {
            List::Held => format.print(&lists::held(&gateway).await?),
            List::Withdrawals { account, limit } => {
                format.print(&lists::newest_withdrawals(&gateway, account, limit).await?)
            }
            List::Transactions => format.print(&Table::from(gateway.transactions().await?)),
            List::Motions => format.print(&Table::from(gateway.motions().await?)),
            List::Addresses { account } => format.print(&lists::addresses(&gateway, account).await?),
            List::Descriptors => format.print(&Table::from(gateway.descriptors().await?)),
        }
    })
}
