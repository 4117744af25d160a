//! The `custody` command: parses, wires, prints. Each subcommand has a module of its name, and the four nodes
//! share `node`. `options`, `print` and `runtime` hold what commands have in common.

mod account;
mod audit;
mod bench;
mod card;
mod chaos;
mod completions;
mod config;
mod demo;
mod devnet;
mod genesis;
mod keys;
mod list;
mod log;
mod may_leave;
mod motion;
mod node;
mod options;
mod print;
mod runtime;
mod status;
mod watch;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// A federation that holds a bridge's coins under a threshold key, and changes signers without stopping.
#[derive(Parser)]
#[command(version = version())]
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
    Ledger(node::Args),
    /// Run one replica of the bulletin.
    Bulletin(node::Args),
    /// Run a gateway: the HTTP API and the dashboard.
    Gateway(node::Args),
    /// Run one member's signer.
    Signer(node::Args),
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
    List(list::Args),
    /// May this operator switch off its signer and its replica? Exits with 0 for yes.
    MayLeave(may_leave::Args),
    /// For depositors: deposit, see a balance and withdraw.
    Account(account::Args),
    /// Work with the bulletin's log.
    #[command(subcommand)]
    Log(log::Command),
    /// Replay the log, with no secrets, and check every key, coin and balance.
    Audit(audit::Args),
    /// Hand over under load while nodes, disks and links fail, and check every promise.
    Chaos(chaos::Args),
    /// Carry the links of `chaos`, which starts this.
    #[command(hide = true)]
    Relay,
    /// Run a benchmark.
    #[command(subcommand)]
    Bench(bench::Command),
    /// Print a shell's completion script.
    Completions(completions::Args),
}

fn run(command: Command) -> anyhow::Result<()> {
    threshold::Arithmetic::from_env()?;
    match command {
        Command::Demo(args) => demo::run(args),
        Command::Devnet(args) => devnet::run(args),
        Command::Ledger(args) => node::run(args, node::ledger),
        Command::Bulletin(args) => node::run(args, node::bulletin),
        Command::Gateway(args) => node::run(args, node::gateway),
        Command::Signer(args) => node::run(args, node::signer),
        Command::Keys(args) => keys::run(args),
        Command::Card(args) => card::run(args),
        Command::Genesis(args) => genesis::run(args),
        Command::Config(args) => config::run(args),
        Command::Motion(args) => motion::run(args),
        Command::Status(args) => status::run(args),
        Command::Watch(args) => watch::run(args),
        Command::List(args) => list::run(args),
        Command::MayLeave(args) => may_leave::run(args),
        Command::Account(args) => account::run(args),
        Command::Log(command) => log::run(command),
        Command::Audit(args) => audit::run(args),
        Command::Chaos(args) => chaos::run(args),
        Command::Relay => chaos::relay(),
        Command::Bench(command) => bench::run(command),
        Command::Completions(args) => completions::run(args),
    }
}

fn main() -> ExitCode {
    match run(Cli::parse().command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            // It may quote a stranger's file, or a gateway.
            eprintln!("error: {}", print::harmless(format_args!("{error:#}")));
            ExitCode::FAILURE
        }
    }
}

/// Which federations a build can serve depends on its rules, and not on its release.
fn version() -> &'static str {
    format!("{} (rules {})", env!("CARGO_PKG_VERSION"), federation::RULES).leak()
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn no_two_options_clash() {
        super::Cli::command().debug_assert();
    }
}
