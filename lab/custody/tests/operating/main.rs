//! A federation run as its operators would run it: from separate folders, with the documents' own commands.

#![allow(clippy::unwrap_used, reason = "these helpers are test code too")]

mod amendments;
mod archives;
mod books;
mod cuts;
mod documents;
mod few_steps;
mod founders;
mod hardware;
mod ledger_nodes;
mod machine;
mod mistakes;
mod payer;
mod policies;
mod proxy;
mod released;
mod releases;
mod repairs;
mod replacement;
mod sponsors;
mod units;
mod upgrade;
