//! All that passes between a [`Signer`](crate::Signer) and whoever drives it: the shell in production, or a simulator.
//!
//! `io` lists the inputs and the actions. They carry `message`s on `link`s to other signers, questions for the `ledger`
//! node, and `job`s of arithmetic.

pub(crate) mod io;
pub(crate) mod job;
pub mod ledger;
pub(crate) mod link;
pub(crate) mod message;
pub(crate) mod salt;
