//! A member's process: it carries out what the log has decided, and decides nothing about money itself.
//!
//! [`Signer`] is synchronous: [`Input`]s and the time go in, [`Action`]s come out. It does no I/O, reads no clock
//! and draws no randomness, so a simulator can drive the code that [`run`] drives in production.
//!
//! | Duty | Does |
//! |---|---|
//! | `ceremony` | deals, gives verdicts, derives shares and proves them |
//! | `watcher` | follows the member's own ledger node, and reports on the log |
//! | `signing` | holds secret nonces, and answers coordinators, for a [`Mandate`] only |
//! | `coordinator` | gathers signatures when it is this member's turn |
//! | `relayer` | submits transactions, payouts in order, until they settle |
//!
//! Every duty compares the latest state with what it has done, and does what is missing. None keeps anything on
//! disk, so a restart, a lost message and an empty disk are all the same ordinary case. `docs/signer.md` has more.

mod allowance;
mod ceremony;
pub mod checkup;
mod config;
mod coordinator;
mod io;
mod job;
pub mod ledger;
mod link;
mod mandate;
mod message;
#[cfg(feature = "misbehave")]
pub mod misbehave;
mod relayer;
mod salt;
mod shell;
mod signer;
mod signing;
mod step;
mod stockpile;
mod time;
mod timing;
mod watcher;
mod workload;

pub use config::Config;
pub use io::{Action, Input};
pub use job::{Done, Job};
pub use link::{Lane, LinkId};
pub use mandate::Mandate;
pub use message::{Call, Refusal, Reply, SessionId, Subject};
pub use salt::Salt;
pub use shell::{Error, run, secure};
pub use signer::{Signer, Status};
pub use time::Time;
