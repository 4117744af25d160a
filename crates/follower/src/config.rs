//! The part of a configuration that every following node has.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use crate::{Error, Federation, moved::Moved};

/// The `[follower]` table of a node's configuration.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The genesis file. The opening balances lie beside it.
    pub genesis: PathBuf,
    // Reaches a replica that has moved, with no amendment. It is empty because the volume's addresses are normally
    // right. Set it when one has changed and the log cannot carry a vote. No journal entry covers it; see
    // docs/runbook.md.
    /// Client addresses where this node must use others than a card lists. `NAME` means the first card with that name,
    /// and `NAME@VOLUME` its card in that volume.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub replicas: BTreeMap<String, String>,
    // Lets a wiped node start from a signed snapshot. With 5 million withdrawals on the log, a wiped signer was back
    // in 5.7 s in the last run (journal/16-anchor-and-restarts.md); that entry has no replay to compare with. It is
    // off because the sources are addresses that only the operator knows. Set it once a replay would take too long
    // (journal/17-trusting-a-snapshot.md).
    /// Without this, a node that has no snapshot of its own replays from the newest bookmark, or from genesis.
    pub recovery: Option<Recovery>,
}

/// Where a wiped node may get a snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Recovery {
    /// Replicas' metrics addresses, as `http://host:port`. They are not trusted.
    pub sources: Vec<String>,
}

impl Config {
    /// A table with nothing optional set.
    pub fn new(genesis: impl Into<PathBuf>) -> Self {
        Self { genesis: genesis.into(), replicas: BTreeMap::new(), recovery: None }
    }

    /// Reads the genesis file. A relative path starts at the folder of `config_file`.
    pub fn load(&self, config_file: impl AsRef<Path>) -> Result<Federation, Error> {
        let mut federation = Federation::load(service::config::resolve(config_file, &self.genesis))?;
        federation.client_addresses = Moved::parse(&self.replicas)?;
        federation.recovery.clone_from(&self.recovery);
        Ok(federation)
    }
}
