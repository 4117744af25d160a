//! A gateway's configuration file.

use std::{net::SocketAddr, num::NonZero, path::PathBuf};

use serde::{Deserialize, Serialize};

/// Relative paths start at the file's own folder.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where the API, the dashboard and the probes are served.
    pub listen: SocketAddr,
    /// Holds the index. Losing it costs only the time to replay the log.
    pub data_dir: PathBuf,
    // It is unset because the gateway then answers for the whole past, at about 2 GB a day with 50 withdrawals a second. Set it
    // if the disk cannot take that (journal/62-bounded-disks.md).
    /// With this, it drops the oldest archived volumes from its index to keep `data_dir` within the limit.
    pub disk_limit_mb: Option<follower::bound::Limit>,
    /// How many withdrawals may be on their way to the log, unless it carries fewer in a second. Further ones queue, fairly by account.
    #[serde(default = "default_max_in_flight")]
    pub max_in_flight: usize,
    /// Beyond this many connections, the address with the most gives way.
    #[serde(default = "default_max_connections")]
    pub max_connections: NonZero<usize>,
    /// A connection is closed when it has taken this long to send its next request's header.
    #[serde(default = "default_idle_timeout_ms")]
    pub idle_timeout_ms: u64,
    /// A withdrawal is answered 503 if it has no decision after this long.
    #[serde(default = "default_decision_timeout_ms")]
    pub decision_timeout_ms: u64,
    /// The federation, and how to reach its log. An empty index is built from the newest bookmark, or else from genesis.
    pub follower: follower::Config,
}

impl Config {
    /// A configuration with the usual limits.
    pub fn new(listen: SocketAddr, genesis: impl Into<PathBuf>, data_dir: impl Into<PathBuf>) -> Self {
        Self {
            listen,
            data_dir: data_dir.into(),
            disk_limit_mb: None,
            max_in_flight: default_max_in_flight(),
            max_connections: default_max_connections(),
            idle_timeout_ms: default_idle_timeout_ms(),
            decision_timeout_ms: default_decision_timeout_ms(),
            follower: follower::Config::new(genesis),
        }
    }
}

fn default_max_in_flight() -> usize {
    10_000
}

fn default_max_connections() -> NonZero<usize> {
    const { NonZero::new(16_384).expect("it is not zero") }
}

fn default_idle_timeout_ms() -> u64 {
    30_000
}

fn default_decision_timeout_ms() -> u64 {
    3_000
}
