//! A sponsor raises the fee of a stuck transaction with a child that spends its hook, from a hot wallet of its own.
//!
//! ```text
//! the log's state ─► needs ─► bid ─► purse ─► a signed child ─► the ledger node
//!                                      ▲ └─► upkeep: splits and merges of its own coins
//! the ledger's blocks ─► wallet ───────┘
//! ```
//!
//! [`Sponsor::step`] decides all that. It has no clock and no I/O but the [`Node`] that it is given, so simulations run
//! the same code as the [`process`] does. All that it knows can be found again from the key and the ledger, so killing or
//! wiping a sponsor loses nothing. It holds no key of the vault, and the state machine does not know of it.

mod bid;
mod key;
mod needs;
mod node;
pub mod process;
mod purse;
mod statement;
mod step;
mod upkeep;
mod wallet;

pub use crate::{
    bid::cap,
    key::HotKey,
    node::Node,
    statement::{MinedChild, Statement},
    step::{DEFAULT_COINS, Problem, Report, Sponsor},
    wallet::Wallet,
};
