//! The ledger's rules, on the model; and its JSON-RPC, on a server in this process.

#![allow(clippy::unwrap_used)]

mod conformance;
mod mining;
mod packages;
mod providers;
mod random_walk;
mod reorganisations;
mod replacement;
mod rules;
mod served;
mod sim_methods;
mod truc;
mod world;
