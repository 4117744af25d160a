//! What the people who run a federation do. Custodians share no machine and no key, so whatever passes between
//! them is a small public file: a card, the genesis file, a motion, an approval.
//!
//! Whatever leads to a signature ([`motion`]) is read from the certified [`log`], never from a gateway's word.
//! Commands that only show something ([`status`], [`progress`], [`lists`]) ask a gateway, which answers at once and
//! also when the log is down.
//!
//! Each answer serialises for programs, and displays for people with a tab between columns.

#![cfg_attr(test, allow(clippy::disallowed_methods, reason = "tests may touch the disk"))]

pub mod books;
pub mod card;
pub mod checks;
pub mod config;
pub mod custodian;
pub mod cut;
pub mod founding;
pub mod genesis;
pub mod inquiry;
pub mod links;
pub mod lists;
pub mod log;
pub mod motion;
pub mod pause;
pub mod progress;
pub mod rehearsal;
pub mod renewal;
pub mod scratch;
pub mod setup;
pub mod spreadsheet;
pub mod status;
pub mod table;
