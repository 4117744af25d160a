//! `custody bench ledger`: how long a sweep takes the ledger, and what it does to payouts meanwhile.

use harness::bench::ledger::{self, Plan};

use cli::print::Format;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    plan: Plan,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { plan, format }: Args) -> anyhow::Result<()> {
    service::harden();
    let report = ledger::run(&std::env::current_exe()?, &plan)?;
    println!("{}", if format.json { serde_json::to_string(&report)? } else { report.to_string() });
    Ok(())
}
