//! A gateway's configuration file.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    num::NonZero,
    path::PathBuf,
};

use axum::http::uri::Authority;
use serde::{Deserialize, Deserializer, Serialize, de::Error};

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
    /// How many withdrawals may be on their way to the log, unless it or the payouts have room for fewer. Further ones wait in line.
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
    /// The sponsors whose wallets the dashboard shows: a name for each, and the `host:port` of its `metrics`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty", deserialize_with = "hosts_and_ports")]
    pub sponsors: BTreeMap<String, String>,
    // It is empty because no node can know that a volume is on nobody's shelf. List one only once every operator has looked for
    // it (docs/runbook.md; journal/100-proof-of-a-copy.md).
    /// The volumes whose every copy is lost. They raise no alarm and keep nobody from leaving, unless a replica has one after all.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub lost_volumes: BTreeSet<u64>,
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
            sponsors: BTreeMap::new(),
            lost_volumes: BTreeSet::new(),
            follower: follower::Config::new(genesis),
        }
    }
}

fn hosts_and_ports<'de, D: Deserializer<'de>>(from: D) -> Result<BTreeMap<String, String>, D::Error> {
    let all = BTreeMap::<String, String>::deserialize(from)?;
    match all.values().find(|it| !it.parse::<Authority>().is_ok_and(|it| it.port().is_some())) {
        Some(bad) => Err(D::Error::custom(format!("expected host:port, found {bad:?}"))),
        None => Ok(all),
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
