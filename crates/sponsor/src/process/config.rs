//! A sponsor's configuration file.

use std::{net::SocketAddr, num::NonZero, path::PathBuf};

use bitcoin::Amount;
use serde::{Deserialize, Serialize};

use crate::DEFAULT_COINS;

/// What `custody sponsor --config FILE` reads. Relative paths start at that file's folder.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The encrypted file with the wallet's key.
    pub key_file: PathBuf,
    /// The file that holds the key file's passphrase.
    pub passphrase_file: Option<PathBuf>,
    /// Snapshots, and what it has read of the ledger. Losing it costs only time.
    pub data_dir: PathBuf,
    /// Where `/metrics`, `/healthz` and `/readyz` are served.
    pub metrics: SocketAddr,
    /// A ledger node, as `http://user:password@host:port`.
    pub ledger: String,
    /// How many transactions it is ready to help in one block.
    #[serde(default = "default_coins")]
    pub coins: NonZero<u16>,
    /// The wallet is low below this. Without it, that is the most that twenty transactions can cost.
    pub low_balance: Option<Amount>,
    /// The first block that may hold coins of the wallet. Without it, that is the genesis file's `start_height`.
    pub first_block: Option<u32>,
    /// The genesis file, and how to reach the log.
    pub follower: follower::Config,
}

impl Config {
    /// A configuration with nothing optional set.
    pub fn new(
        genesis: PathBuf,
        key_file: PathBuf,
        data_dir: PathBuf,
        metrics: SocketAddr,
        ledger: String,
    ) -> Self {
        Self {
            key_file,
            passphrase_file: None,
            data_dir,
            metrics,
            ledger,
            coins: default_coins(),
            low_balance: None,
            first_block: None,
            follower: follower::Config::new(genesis),
        }
    }
}

fn default_coins() -> NonZero<u16> {
    const { NonZero::new(DEFAULT_COINS as u16).expect("it is not zero") }
}
