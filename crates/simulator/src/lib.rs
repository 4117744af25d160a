//! A whole federation in one thread, under a seeded network, clock, disk and ledger.
//!
//! The state machine, the admission hook, the anchor's guard, the signer's duties and the ledger's rules are the
//! code that production runs. Simulated are only the things around them: consensus, sockets, threads and time.
//!
//! A seed fixes a [`Scenario`], and every choice made while it plays. So [`run`] gives the same [`Outcome`] for
//! the same seed, on any machine. `docs/testing.md` says how to use it.
//!
//! | Module | Plays |
//! |---|---|
//! | `world` | time, and the queue of all that is to happen |
//! | `signers` | hosts, their disks, and the processes on them |
//! | `links` | TCP between signers |
//! | `log` | the bulletin, forks and all |
//! | `chain` | the ledger node and its miner |
//! | `people` | depositors and custodians |
//! | `faults` | all that goes wrong |
//! | `verdict` | the judge: [`lab::check`], and whether all work got done |
#![cfg(feature = "misbehave")]

mod chain;
mod faults;
mod links;
mod log;
mod people;
mod scenario;
mod signers;
mod verdict;
mod world;

pub use faults::{Fault, Phase};
pub use scenario::{Climate, Scenario};
pub use verdict::Outcome;

/// How much of a run is printed as it happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trace {
    /// Nothing.
    Off,
    /// Faults, the state machine's events and the ledger's verdicts.
    Events,
    /// Also what signers post, and say to one another.
    Messages,
}

/// Plays a scenario to its end, and judges it.
pub fn run(scenario: Scenario, trace: Trace) -> Outcome {
    world::World::new(scenario, trace).run()
}
