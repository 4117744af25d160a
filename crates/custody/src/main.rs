//! The `custody` command: parses, wires, prints. Each subcommand has a module of its own.

mod account;
mod audit;
mod bench;
mod bulletin;
mod card;
mod chaos;
mod completions;
mod config;
mod demo;
mod devnet;
mod gateway;
mod genesis;
mod keys;
mod ledger;
mod log;
mod motion;
mod options;
mod print;
mod signer;
mod status;
mod watch;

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
    /// Make key files, and show their public keys.
    Keys(keys::Args),
    /// Make a member's or a replica's public card.
    Card(card::Args),
    /// Assemble or check the file that founds a federation.
    Genesis(genesis::Args),
    /// Write or check a node's configuration.
    Config(config::Args),
    /// Propose, review and approve a rotation, or another vote.
    Motion(motion::Args),
    /// Show the federation's keys, members, books and alarms.
    Status(status::Args),
    /// Watch a rotation, live.
    Watch(watch::Args),
    /// List held deposits, withdrawals, transactions or motions.
    List(status::ListArgs),
    /// May this signer be switched off? Exits with 0 for yes.
    MayLeave(status::LeaveArgs),
    /// For depositors: deposit, see a balance and withdraw.
    Account(account::Args),
    /// Work with the bulletin's log.
    #[command(subcommand)]
    Log(log::Command),
    /// Replay the log, with no secrets, and check every key, coin and balance.
    Audit(audit::Args),
    /// Hand over under load while nodes, disks and links fail, and check every promise.
    Chaos(chaos::Args),
    /// Run a benchmark.
    #[command(subcommand)]
    Bench(bench::Command),
    /// Print a shell's completion script.
    Completions(completions::Args),
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Demo(args) => demo::run(args),
        Command::Devnet(args) => devnet::run(args),
        Command::Ledger(args) => ledger::run(args),
        Command::Bulletin(args) => bulletin::run(args),
        Command::Gateway(args) => gateway::run(args),
        Command::Signer(args) => signer::run(args),
        Command::Keys(args) => keys::run(args),
        Command::Card(args) => card::run(args),
        Command::Genesis(args) => genesis::run(args),
        Command::Config(args) => config::run(args),
        Command::Motion(args) => motion::run(args),
        Command::Status(args) => status::run(args),
        Command::Watch(args) => watch::run(args),
        Command::List(args) => status::list(args),
        Command::MayLeave(args) => status::may_leave(args),
        Command::Account(args) => account::run(args),
        Command::Log(command) => log::run(command),
        Command::Audit(args) => audit::run(args),
        Command::Chaos(args) => chaos::run(args),
        Command::Bench(command) => bench::run(command),
        Command::Completions(args) => completions::run(args),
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

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn no_two_options_clash() {
        super::Cli::command().debug_assert();
    }
}
