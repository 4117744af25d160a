//! `custody bench`: measurements that anyone can repeat.

mod ledger;
mod signing;

/// The benchmarks.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Measure the CPU time of key generation and signing, playing all roles on one thread.
    Signing(signing::Args),
    /// Measure how fast the stand-in ledger takes a sweep, and how long payouts wait meanwhile.
    Ledger(ledger::Args),
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Signing(args) => signing::run(args),
        Command::Ledger(args) => ledger::run(args),
    }
}
