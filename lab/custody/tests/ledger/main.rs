//! `custody ledger` as a real process: killed, misconfigured and attacked.

#![allow(clippy::unwrap_used)]

mod crashes;
mod hostile;
mod process;
mod startup;
