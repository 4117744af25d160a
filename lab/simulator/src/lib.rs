//! A whole federation in one thread, under a seeded network, clock, disk and ledger.
//!
//! The state machine, the admission hook, the anchor's guard, the signer's duties and the ledger's rules are the
//! code that production runs. Simulated are only the things around them: consensus, sockets, threads and time.
//!
//! A seed fixes a [`Scenario`], and every choice made while it plays. So [`run`] gives the same [`Outcome`] for
//! the same seed, on any machine. `docs/testing.md` says how to use it.
//!
//! `scenario` draws what will go wrong, `world` holds what there is, and `play` makes it happen. The last two have a
//! file for each part:
//!
//! | Part | Stands for |
//! |---|---|
//! | `signers` | hosts, their disks, and the processes on them |
//! | `links` | TCP between signers |
//! | `log` | the bulletin, forks and all |
//! | `confirmation` | polls, and what counts on a forked log |
//! | `cuts` | the loss of the log, and those who cut it |
//! | `chain` | the ledger node and its miner |
//! | `people` | depositors and custodians |
//! | `outsiders` | those who make a ledger hostile |
//! | `greed` | a member and an account that sign all that they can |
//! | `faults` | all that goes wrong |
//! | `findings`, `judge` | the judge: [`harness::check`], and whether all work got done |
#![cfg(feature = "misbehave")]

mod play;
mod scenario;
mod time;
mod trace;
mod world;

pub use play::Outcome;
pub use scenario::{Climate, Fault, Phase, Scenario};
pub use trace::Trace;

/// Plays a scenario to its end, and judges it.
pub fn run(scenario: Scenario, trace: Trace) -> Outcome {
    world::World::new(scenario, trace).run()
}
