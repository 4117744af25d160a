//! A target is a module with `seeds` and `run`. It fails by panicking, hanging or running out of memory.

pub struct Target {
    pub name: &'static str,
    pub seeds: fn() -> Vec<Vec<u8>>,
    pub run: fn(&[u8]),
}

macro_rules! targets {
    ($($name:ident),*) => {
        &[$(Target { name: stringify!($name), seeds: $name::seeds, run: $name::run }),*]
    };
}

mod api;
mod arithmetic;
mod blocks;
mod entries;
mod escrows;
mod files;
mod keygen;
mod ledger_rpc;
mod link;
mod log;
mod proofs;
mod signing;
mod snapshots;
mod state_machine;
mod transactions;

pub const ALL: &[Target] = targets![
    api,
    arithmetic,
    blocks,
    entries,
    escrows,
    files,
    keygen,
    ledger_rpc,
    link,
    log,
    proofs,
    signing,
    snapshots,
    state_machine,
    transactions
];
