//! `custody` with every command: those of production, from the crate `cli`, and those of the lab.

mod bench;
mod chaos;
mod demo;
mod devnet;
mod progress;
mod runtime;
mod stand_in;

use std::process::ExitCode;

use clap::Subcommand;
use cli::node;

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Production(cli::Command),
    /// Start a small federation, pay withdrawals while its signers change, audit it, and clean up.
    Demo(demo::Args),
    /// Run a whole federation in one folder, for trying and testing.
    Devnet(devnet::Args),
    /// Run the stand-in for a Bitcoin node.
    Ledger(node::Args),
    /// Hand over under load while nodes, disks and links fail, and check every promise.
    Chaos(chaos::Args),
    /// Carry the links of `chaos`, which starts this.
    #[command(hide = true)]
    Relay,
    /// Be the bots of `bench handover --storm`, which starts this.
    #[command(hide = true)]
    Bots {
        /// Print this address, wait there for one benchmark, and obey whoever comes first. Keep the network private.
        #[arg(long, value_name = "IP:PORT")]
        listen: Option<std::net::SocketAddr>,
    },
    /// Run a benchmark.
    #[command(subcommand)]
    Bench(bench::Command),
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Production(command) => command.run::<Command>(),
        Command::Demo(args) => demo::run(args),
        Command::Devnet(args) => devnet::run(args),
        Command::Ledger(args) => node::run(args, stand_in::run),
        Command::Chaos(args) => chaos::run(args),
        Command::Relay => chaos::relay(),
        Command::Bots { listen } => harness::load::storm::bots(listen),
        Command::Bench(command) => bench::run(command),
    }
}

fn main() -> ExitCode {
    cli::main(run)
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn no_two_options_clash() {
        cli::Program::<super::Command>::command().debug_assert();
    }
}
