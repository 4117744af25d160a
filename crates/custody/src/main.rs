//! The `custody` command: parses, wires, prints. Each subcommand has a module of its own.

mod bench;
mod ledger;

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
    /// Run the stand-in for a Bitcoin node.
    Ledger(ledger::Args),
    /// Run a benchmark.
    #[command(subcommand)]
    Bench(bench::Command),
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Ledger(args) => ledger::run(args),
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
