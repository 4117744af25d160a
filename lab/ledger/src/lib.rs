//! A stand-in for a Bitcoin node: real transactions and blocks, Core's mempool rules and Core's JSON-RPC, but
//! with blocks as fast as a test wants them. `docs/testing.md` lists where it differs from Core.
//!
//! - [`model`] is the ledger itself. It does no I/O and reads no clock, so a simulator can drive it directly.
//! - `store` keeps the chain and the record of submissions on disk.
//! - [`Server`] puts the two behind JSON-RPC, and keeps everything slow outside the ledger's lock.
//! - [`sim`] is the client for the test methods that Core lacks.
//!
//! A ledger is either the miner, or a [`ProviderNode`] that follows one. [`clock`] puts their verdicts on one clock.

pub mod clock;
mod config;
pub mod model;
mod server;
pub mod sim;
mod store;

pub use config::{BlockTiming, Config, ProviderNode};
pub use model::{Ledger, Wallet};
pub use server::Server;
#[cfg(feature = "fuzzing")]
pub use server::fuzzing;
