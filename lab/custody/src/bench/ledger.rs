//! `custody bench ledger`: how long a sweep takes the ledger, and what it does to payouts meanwhile.

use harness::bench::ledger::{self, Plan};

use tokio::runtime::Runtime;

use crate::runtime::{drive_devnet, unless_interrupted};
use cli::print::Format;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    plan: Plan,
    /// Instead, give each of five providers a node and this many members, such as 33,27,20,12,8. For ten seconds all of
    /// them submit 14 full payouts a second, fetch every block, and fill the blocks with sweeps. It prints JSON.
    #[arg(long, value_name = "LIST", value_delimiter = ',', conflicts_with = "Plan")]
    provider_sizes: Option<Vec<u16>>,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { plan, provider_sizes, format }: Args) -> anyhow::Result<()> {
    service::harden();
    if let Some(sizes) = provider_sizes {
        let binary = std::env::current_exe()?;
        let report =
            drive_devnet(Runtime::new()?, unless_interrupted(ledger::providers::run(&binary, &sizes)))?;
        println!("{}", serde_json::to_string_pretty(&report)?);
        return Ok(());
    }
    let report = ledger::run(&std::env::current_exe()?, &plan)?;
    println!("{}", if format.json { serde_json::to_string(&report)? } else { report.to_string() });
    Ok(())
}
