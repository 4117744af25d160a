//! The commands that run and operate a federation: they parse, wire and print. Each has a module of its name, and the
//! nodes share `node`. `options`, `print` and `runtime` hold what commands have in common.
//!
//! The production binary has these commands alone. `lab/custody` adds the lab's to them.

#![cfg_attr(test, allow(clippy::disallowed_methods, reason = "tests may touch the disk"))]

mod account;
mod audit;
mod card;
mod completions;
mod config;
mod cut;
mod genesis;
mod init;
mod join;
mod keys;
mod list;
mod log;
mod may_leave;
mod motion;
pub mod node;
pub mod options;
mod overrides;
mod pause;
pub mod print;
mod rehearse;
mod release;
pub mod runtime;
mod search;
mod sponsor;
mod status;
mod vote;
mod watch;

use std::process::ExitCode;

use clap::error::{ContextKind, ContextValue, ErrorKind};
use clap::{CommandFactory, Parser, Subcommand};

/// A state is copied on one thread and dropped on another. With glibc's allocator, that is a fifth of what a request costs.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A federation that holds a bridge's coins under a threshold key, and changes signers without stopping.
#[derive(Parser)]
#[command(name = "custody", version = version())]
pub struct Program<C: Subcommand> {
    #[command(subcommand)]
    command: C,
}

/// What a production build can do.
#[derive(Subcommand)]
pub enum Command {
    /// Run one replica of the bulletin.
    Bulletin(node::Args),
    /// Run a gateway: the HTTP API and the dashboard.
    Gateway(node::Args),
    /// Run one member's signer.
    Signer(node::Args),
    /// Run a sponsor, which raises the fees of stuck transactions, or work with its wallet.
    Sponsor(sponsor::Args),
    /// Become an operator: make this machine's keys and cards.
    Init(init::Args),
    /// Check the genesis file, and write and check the configurations of this machine's nodes.
    Join(join::Args),
    /// Review and check a motion, and approve it with a hardware wallet.
    Vote(vote::Args),
    /// Make key files, and show their public keys.
    Keys(keys::Args),
    /// Make a member's or a replica's public card.
    Card(card::Args),
    /// Assemble or check the file that founds a federation.
    Genesis(genesis::Args),
    /// Write or check a node's configuration.
    Config(config::Args),
    /// Propose, review and approve a rotation, an amendment, or another vote.
    Motion(motion::Args),
    /// In an emergency: vote to pause withdrawals, transfers and the opening of addresses.
    Pause(pause::Args),
    /// In an emergency: go on with new replicas, once too many are lost or the log has forked.
    Cut(cut::Args),
    /// Show the federation's keys, members, books and alarms.
    Status(status::Args),
    /// Watch a rotation, live.
    Watch(watch::Args),
    /// List held deposits, withdrawals, transactions, motions, addresses or descriptors.
    List(list::Args),
    /// Find a transaction, an account, a request, or the payments to an address.
    Search(search::Args),
    /// May this operator switch off its signer and its replica? Exits with 0 for yes.
    MayLeave(may_leave::Args),
    /// For depositors: deposit, see a balance and withdraw.
    Account(account::Args),
    /// Work with the bulletin's log.
    #[command(subcommand)]
    Log(log::Command),
    /// Replay the log, with no secrets, and check every key, coin and balance.
    Audit(audit::Args),
    /// Take over a snapshot of the release before this one, and print its books. `motion check` runs this.
    #[command(hide = true)]
    Rehearse(rehearse::Args),
    /// Print a shell's completion script.
    Completions(completions::Args),
}

impl Command {
    /// Runs this command, as one of the commands `C` that the program has.
    pub fn run<C: Subcommand>(self) -> anyhow::Result<()> {
        service::harden();
        match self {
            Self::Bulletin(args) => node::run(args, node::bulletin),
            Self::Gateway(args) => node::run(args, node::gateway),
            Self::Signer(args) => node::run(args, node::signer),
            Self::Sponsor(args) => sponsor::run(args),
            Self::Init(args) => init::run(args),
            Self::Join(args) => join::run(args),
            Self::Vote(args) => vote::run(args),
            Self::Keys(args) => keys::run(args),
            Self::Card(args) => card::run(args),
            Self::Genesis(args) => genesis::run(args),
            Self::Config(args) => config::run(args),
            Self::Motion(args) => motion::run(args),
            Self::Pause(args) => pause::run(args),
            Self::Cut(args) => cut::run(args),
            Self::Status(args) => status::run(args),
            Self::Watch(args) => watch::run(args),
            Self::List(args) => list::run(args),
            Self::Search(args) => search::run(args),
            Self::MayLeave(args) => may_leave::run(args),
            Self::Account(args) => account::run(args),
            Self::Log(command) => log::run(command),
            Self::Audit(args) => audit::run(args),
            Self::Rehearse(args) => rehearse::run(args),
            Self::Completions(args) => completions::run(args, Program::<C>::command()),
        }
    }
}

/// Parses the command line, runs the command, and reports a failure in one line.
pub fn main<C: Subcommand>(run: fn(C) -> anyhow::Result<()>) -> ExitCode {
    let has_login = service::logins::note_the_command_line();
    let command = Program::try_parse().unwrap_or_else(|error| exit_on(error, has_login)).command;
    match threshold::Arithmetic::from_env().map_err(Into::into).and_then(|_| run(command)) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            // It may quote a stranger's file, or a gateway.
            let error = print::harmless(service::logins::without_logins(&error));
            service::logging::say_at_last(&format!("error: {error}"));
            ExitCode::FAILURE
        }
    }
}

/// A usage error quotes the argument at fault, which may be any piece of a URL with a password.
fn exit_on(mut error: clap::Error, has_login: bool) -> ! {
    let is_at_fault = |kind| kind != ContextKind::InvalidArg || error.kind() == ErrorKind::UnknownArgument;
    let mut quoted = vec![ContextKind::InvalidArg, ContextKind::InvalidValue, ContextKind::InvalidSubcommand];
    quoted.retain(|kind| is_at_fault(*kind));
    for kind in quoted {
        let Some(word) = error.get(kind).map(ToString::to_string).filter(|it| !it.is_empty()) else {
            continue;
        };
        if word.contains("://") || word.contains('@') {
            error.insert(kind, ContextValue::String("(a URL)".into()));
        } else if has_login && !word.starts_with("--") {
            error.insert(kind, ContextValue::String("(not shown, since a password may be in it)".into()));
        }
    }
    if has_login && error.use_stderr() {
        // The reason comes from the value's parser, and may quote it too.
        eprint!("{}", service::logins::without_logins(error.render()));
        std::process::exit(error.exit_code());
    }
    error.exit()
}

/// Which federations a build can serve depends on its rules, and not on its release.
fn version() -> &'static str {
    format!("{} (rules {})", env!("CARGO_PKG_VERSION"), federation::RULES).leak()
}
