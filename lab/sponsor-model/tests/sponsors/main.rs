//! Sponsors with the real state machine, ideal members, and the ledger's model.

#![allow(clippy::unwrap_used, missing_docs)]
#![allow(clippy::disallowed_methods, reason = "members are ideal, and the thief has the key")]

#[allow(dead_code)]
#[path = "../../../../crates/federation/tests/federation/history.rs"]
mod history;
#[allow(dead_code)]
#[path = "../../../../crates/federation/tests/federation/members.rs"]
mod members;
#[allow(dead_code)]
#[path = "../../../../crates/federation/tests/federation/world.rs"]
mod world;

mod attacks;
mod bumps;
mod pins;
mod reorganisations;
mod town;
mod wallets;
