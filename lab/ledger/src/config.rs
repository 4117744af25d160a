//! What `custody ledger --config FILE` reads.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use rand::Rng;
use serde::{Deserialize, Serialize};

use crate::model::Limits;

const DAY_MS: u64 = 86_400_000;

/// The ledger's configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where it serves JSON-RPC, and also `/metrics`, `/healthz` and `/readyz`.
    pub listen: SocketAddr,
    /// Any user name with this password is let in, and is named in the record.
    pub password: String,
    /// Where it keeps the chain and the record.
    pub data_dir: PathBuf,
    /// The mean time between blocks. With 0, blocks are only mined on request.
    #[serde(default = "default_block_interval_ms")]
    pub block_interval_ms: u64,
    /// How the time between blocks varies. Choose `exponential` to test what very short and very long gaps do.
    #[serde(default)]
    pub block_timing: BlockTiming,
    /// The miner's limit on a block's size.
    #[serde(default = "default_block_vbytes")]
    pub block_vbytes: u64,
    /// The memory that the mempool may use before it drops what pays least.
    #[serde(default = "default_mempool_bytes")]
    pub mempool_bytes: u64,
    /// How long a transaction may wait in the mempool.
    #[serde(default = "default_mempool_expiry_s")]
    pub mempool_expiry_s: u64,
    /// With this table it is one provider's node, and mines nothing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub provider: Option<ProviderNode>,
}

/// A node with a mempool of its own, and with Bitcoin Core's threads and queue. Its blocks come from the miner, which
/// also keeps the record of all nodes' verdicts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProviderNode {
    /// The miner's URL. Its user name is this node's name in the record.
    pub miner: String,
    /// How long each submission holds a thread before it is judged.
    pub call_ms: u64,
    /// The mean waits of a transaction before it leaves its first node, and then before it is announced to this one.
    #[serde(default = "default_relay_ms")]
    pub relay_ms: [u64; 2],
}

impl ProviderNode {
    /// With Core's delays.
    pub fn new(miner: String, call_ms: u64) -> Self {
        Self { miner, call_ms, relay_ms: default_relay_ms() }
    }
}

/// Core's, to an outbound and to an inbound peer.
fn default_relay_ms() -> [u64; 2] {
    [2_000, 5_000]
}

fn default_block_interval_ms() -> u64 {
    1_000
}

fn default_block_vbytes() -> u64 {
    Limits::default().block_vbytes
}

fn default_mempool_bytes() -> u64 {
    Limits::default().mempool_bytes
}

fn default_mempool_expiry_s() -> u64 {
    Limits::default().mempool_expiry.as_secs()
}

impl Config {
    /// The defaults: a block of up to 1,000,000 vbytes every second.
    pub fn new(listen: SocketAddr, password: impl Into<String>, data_dir: impl Into<PathBuf>) -> Self {
        Self {
            listen,
            password: password.into(),
            data_dir: data_dir.into(),
            block_interval_ms: default_block_interval_ms(),
            block_timing: BlockTiming::default(),
            block_vbytes: default_block_vbytes(),
            mempool_bytes: default_mempool_bytes(),
            mempool_expiry_s: default_mempool_expiry_s(),
            provider: None,
        }
    }

    /// Reads and checks a configuration file, and resolves `data_dir` against its folder.
    pub fn load(file: &Path) -> anyhow::Result<Self> {
        let mut config: Self = service::config::load(file)?;
        config.data_dir = service::config::resolve(file, &config.data_dir);
        config.check().map_err(|error| error.context(file.display().to_string()))?;
        Ok(config)
    }

    /// Refuses values that the ledger cannot run with.
    pub fn check(&self) -> anyhow::Result<()> {
        ensure!(!self.password.is_empty(), "`password` is empty");
        ensure!(
            (1_000..=1_000_000).contains(&self.block_vbytes),
            "`block_vbytes` must be from 1000 to 1000000"
        );
        ensure!(self.mempool_bytes >= 1_000_000, "`mempool_bytes` must be at least 1000000");
        ensure!(self.mempool_expiry_s > 0, "`mempool_expiry_s` must be at least 1");
        if let Some(ProviderNode { miner, call_ms, relay_ms }) = &self.provider {
            chain::Client::new(miner).context("`provider.miner`")?;
            ensure!(*call_ms <= DAY_MS, "`provider.call_ms` must be at most a day");
            ensure!(
                relay_ms.iter().all(|mean| (1..=DAY_MS).contains(mean)),
                "each of `provider.relay_ms` must be from 1 to a day"
            );
        }
        Ok(())
    }

    /// The URL under which `user` reaches this ledger, if neither name nor password needs escaping.
    pub fn url(&self, user: &str) -> String {
        format!("http://{user}:{}@{}", self.password, self.listen)
    }

    pub(crate) fn limits(&self) -> Limits {
        Limits {
            block_vbytes: self.block_vbytes,
            mempool_bytes: self.mempool_bytes,
            mempool_expiry: Duration::from_secs(self.mempool_expiry_s),
        }
    }
}

/// How the time between blocks varies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BlockTiming {
    /// Not at all.
    #[default]
    Fixed,
    /// As with real mining.
    Exponential,
}

impl BlockTiming {
    /// Draws the time until the next block.
    pub fn next_gap(self, mean: Duration, rng: &mut impl Rng) -> Duration {
        match self {
            Self::Fixed => mean,
            Self::Exponential => mean.mul_f64(rng.gen_range(f64::EPSILON..1.0).ln().abs()),
        }
    }
}
