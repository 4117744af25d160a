//! The names of what lies in a devnet's folder.
//!
//! ```text
//! devnet.json  genesis.toml  balances.bin      public
//! cards.json  replicas.json                    for rotations and amendments
//! coins.txt  depositors.json  addresses.txt    for funding and load
//! custodians/s1.key …                          for votes
//! s1/{config.toml, node.key, passphrase, log, data/} …
//! ```

pub(super) const MANIFEST: &str = "devnet.json";
pub(super) const GENESIS: &str = "genesis.toml";
pub(super) const BALANCES: &str = "balances.bin";
pub(super) const CARDS: &str = "cards.json";
pub(super) const REPLICA_CARDS: &str = "replicas.json";
pub(super) const COINS: &str = "coins.txt";
pub(super) const ADDRESSES: &str = "addresses.txt";
pub(super) const DEPOSITORS: &str = "depositors.json";
pub(super) const CUSTODIANS: &str = "custodians";

/// The one node whose name, and so its folder's, has no number.
pub(crate) const LEDGER: &str = "ledger";

// In a node's folder.
pub(crate) const CONFIG: &str = "config.toml";
/// The node's keys.
pub const KEY_FILE: &str = "node.key";
/// What opens them.
pub const PASSPHRASE: &str = "passphrase";
pub(crate) const DATA: &str = "data";
