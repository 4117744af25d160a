//! What `custody bench` measures, one module for each of its commands.

pub mod handover;
pub mod ledger;
pub mod recovery;
pub mod signing;
