//! A client for Bitcoin Core's JSON-RPC.
//!
//! [`Client`] has only methods that Core has, under Core's names, so a federation node cannot tell the stand-in
//! ledger from a real one.
//!
//! ```no_run
//! # async fn run() -> Result<(), chain::Error> {
//! let ledger = chain::Client::new("http://s1:password@127.0.0.1:7000")?;
//! let tip = ledger.get_blockchain_info().await?.tip();
//! let next = ledger.wait_for_new_block(std::time::Duration::from_secs(1), Some(tip.hash)).await?;
//! let block = ledger.get_block(next.hash).await?;
//! # Ok(()) }
//! ```

#![cfg_attr(test, allow(clippy::disallowed_methods, reason = "tests may touch the disk"))]

mod answers;
mod client;
mod error;
mod login;
mod methods;

pub use answers::*;
pub use client::Client;
pub use error::{Error, RpcError, code};
pub use methods::{check_block, decode, submission};
