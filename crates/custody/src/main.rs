//! The `custody` command: parses, wires, prints. Each subcommand has a module of its own.

mod audit;
mod bench;
mod bulletin;
mod demo;
mod devnet;
mod gateway;
mod ledger;
mod log;
mod signer;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// A federation that holds a bridge's coins under a threshold key, and changes signers without stopping.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a small federation, pay withdrawals while its signers change, audit it, and clean up.
    Demo(demo::Args),
    /// Run a whole federation in one folder, for trying and testing.
    Devnet(devnet::Args),
    /// Run the stand-in for a Bitcoin node.
    Ledger(ledger::Args),
    /// Run one replica of the bulletin.
    Bulletin(bulletin::Args),
    /// Run a gateway: the HTTP API and the dashboard.
    Gateway(gateway::Args),
    /// Run one member's signer.
    Signer(signer::Args),
    /// Work with the bulletin's log.
    #[command(subcommand)]
    Log(log::Command),
    /// Replay the log, with no secrets, and check every key, coin and balance.
    Audit(audit::Args),
    /// Run a benchmark.
    #[command(subcommand)]
    Bench(bench::Command),
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Demo(args) => demo::run(args),
        Command::Devnet(args) => devnet::run(args),
        Command::Ledger(args) => ledger::run(args),
        Command::Bulletin(args) => bulletin::run(args),
        Command::Gateway(args) => gateway::run(args),
        Command::Signer(args) => signer::run(args),
        Command::Log(command) => log::run(command),
        Command::Audit(args) => audit::run(args),
        Command::Bench(command) => bench::run(command),
    }
}

fn main() -> ExitCode {
    match Cli::try_parse().map(|cli| run(cli.command)) {
        Ok(Ok(())) => ExitCode::SUCCESS,
        Ok(Err(error)) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
        Err(usage) => usage.exit(),
    }
}
