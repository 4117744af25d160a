//! The federation's HTTP API. A gateway holds no key, and any number may be lost.
//!
//! ```text
//!  log ─► follower ─► indexer ─► index ─► view ─► answers ─► http
//!   ▲                    └─► waiters ─┐
//!   └──── places ◄─── POST /v1/withdrawals
//! ```
//!
//! The state machine forgets a request once it has expired, and says nothing about repeats. So the `index`
//! keeps each request's one decision, and `submit` turns it into the same answer at every gateway that has it.
//!
//! **Reads.** Only a final fact is given from whatever view there is. All else waits until the view is shown to be the
//! `present`, and otherwise is 503, or says that it is old.
//!
//! **Restart.** The index is a function of the log, written one whole block at a time. Whatever a crash leaves
//! of it is a prefix, and the gateway replays the rest before it answers. No answer waits for a disk to sync.

#![cfg_attr(test, allow(clippy::disallowed_methods, reason = "tests may touch the disk"))]

mod answers;
mod config;
mod error;
mod gauges;
mod http;
mod index;
mod indexer;
mod line;
mod node;
mod pace;
mod places;
mod present;
mod problem;
mod pruner;
mod replicas;
mod shared;
mod signatures;
mod sponsors;
mod streams;
mod submit;
#[cfg(test)]
mod testing;
mod view;
mod waiters;
mod waits;

#[cfg(test)]
#[allow(dead_code, unreachable_pub, clippy::unwrap_used)]
#[path = "../../federation/tests/federation/history.rs"]
mod history;
#[cfg(test)]
#[allow(dead_code, unreachable_pub, clippy::unwrap_used)]
#[path = "../../federation/tests/federation/members.rs"]
mod members;
#[cfg(test)]
#[allow(dead_code, unreachable_pub, clippy::unwrap_used)]
#[path = "../../federation/tests/federation/world.rs"]
mod world;

pub use answers::replicas::spare_beside;
pub use config::Config;
pub use error::Error;
pub use node::run;
