//! The part of a configuration that every following node has.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use crate::{Error, Federation};

/// The `[follower]` table of a node's configuration.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The genesis file. The opening balances lie beside it.
    pub genesis: PathBuf,
    /// Client addresses by replica name, where this node must use others than a volume lists.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub replicas: BTreeMap<String, String>,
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
        bulletin::check_addresses(self.replicas.values())?;
        federation.client_addresses.clone_from(&self.replicas);
        federation.recovery.clone_from(&self.recovery);
        Ok(federation)
    }
}
