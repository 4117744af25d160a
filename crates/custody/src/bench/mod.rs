//! `custody bench`: measurements that anyone can repeat.

mod signing;

/// The benchmarks.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Measure the CPU time of key generation and signing, playing all roles on one thread.
    Signing(signing::Args),
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Signing(args) => signing::run(args),
    }
}
