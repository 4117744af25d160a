//! `custody bench`: measurements that anyone can repeat.

mod addresses;
mod decade;
mod growth;
mod handover;
mod ledger;
mod recovery;
mod signing;
mod vault;

/// The benchmarks.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Measure how long withdrawals wait while a cluster of real processes hands its coins to a new committee.
    Handover(Box<handover::Args>),
    /// Measure the CPU time of key generation and signing, playing all roles on one thread.
    Signing(signing::Args),
    /// Measure what it costs a signer to watch millions of deposit addresses.
    Addresses(addresses::Args),
    /// Measure how fast the stand-in ledger takes a sweep, and how long payouts wait meanwhile.
    Ledger(ledger::Args),
    /// Measure how the vault pays on slow and hostile ledgers, in virtual time.
    Vault(vault::Args),
    /// Measure how soon a killed signer, and a wiped one, sign again after a long log.
    Recovery(Box<recovery::Args>),
    /// Live through ten years of rotations and amendments under load, until no founder is left.
    Decade(Box<decade::Args>),
    /// Measure what millions of depositors, a flood of dust and many rotations cost the nodes.
    Growth(Box<growth::Args>),
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Handover(args) => handover::run(*args),
        Command::Addresses(args) => addresses::run(args),
        Command::Signing(args) => signing::run(args),
        Command::Recovery(args) => recovery::run(*args),
        Command::Decade(args) => decade::run(*args),
        Command::Growth(args) => growth::run(*args),
        Command::Vault(args) => vault::run(args),
        Command::Ledger(args) => ledger::run(args),
    }
}
