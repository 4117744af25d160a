//! `devnet.json`: all that an outside program needs to drive a devnet.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use federation::Digest;
use serde::{Deserialize, Serialize};

use super::{Provider, layout::MANIFEST};

/// The contents of `devnet.json`. Paths are relative to its folder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// The hash of the genesis file.
    pub federation_id: Digest,
    /// The genesis file.
    pub genesis: PathBuf,
    /// The ledger's URL, with credentials.
    pub ledger: String,
    /// The gateways' URLs.
    pub gateways: Vec<String>,
    /// The addresses of the sponsors' wallets, from `p1` on.
    #[serde(default)]
    pub sponsors: Vec<String>,
    /// Every node, in the order in which they are started.
    pub nodes: Vec<Node>,
}

/// What a node does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// The stand-in ledger: the miner, which is named `ledger`, or a provider's node.
    Ledger,
    /// A replica of the log.
    Bulletin,
    /// A signer, in a committee or spare.
    Signer,
    /// The HTTP API.
    Gateway,
    /// Raises the fees of stuck transactions.
    Sponsor,
}

/// One process. Its config, keys and log lie in the folder that has its name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    /// `ledger`, or a number after `b`, `g`, `l`, `p` or `s`.
    pub name: String,
    /// What it does.
    pub role: Role,
    /// Where it runs.
    pub host: String,
    /// Who hosts it, if the devnet has providers. The miner is nobody's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub provider: Option<Provider>,
    /// Every port that it listens on. A replica's first is for its peers, and its second for clients.
    pub ports: Vec<u16>,
    /// The one of them that serves `/metrics`, `/healthz` and `/readyz`.
    pub metrics_port: u16,
    /// All that it writes, apart from its log.
    pub data_dir: PathBuf,
    /// The arguments of `custody` that start it.
    pub command: Vec<String>,
    /// Its process, as last started from this folder.
    pub pid: Option<u32>,
}

impl Node {
    /// One of its ports as `host:port`.
    pub fn address(&self, port: u16) -> String {
        if self.host.contains(':') {
            format!("[{}]:{port}", self.host)
        } else {
            format!("{}:{port}", self.host)
        }
    }

    /// The URL of its probes, and of its API if it has one.
    pub fn url(&self) -> String {
        format!("http://{}", self.address(self.metrics_port))
    }

    /// Where its standard output and error go.
    pub fn log_file(&self) -> PathBuf {
        Path::new(&self.name).join("log")
    }
}

/// The ledger node that this node calls: its provider's, or else the miner, which is the first of all `nodes`.
pub(crate) fn ledger_of<'a>(node: &Node, nodes: &'a [Node]) -> &'a Node {
    let is_own = |it: &&Node| it.role == Role::Ledger && it.provider == node.provider && it.name != node.name;
    nodes.iter().find(is_own).unwrap_or(&nodes[0])
}

impl Manifest {
    pub(super) fn load(dir: &Path) -> Result<Self> {
        let file = dir.join(MANIFEST);
        let bytes = std::fs::read(&file).with_context(|| format!("{} holds no devnet", dir.display()))?;
        serde_json::from_slice(&bytes).with_context(|| format!("cannot read {}", file.display()))
    }

    pub(super) fn save(&self, dir: &Path) -> Result<()> {
        Ok(service::write_atomically(dir.join(MANIFEST), serde_json::to_string_pretty(self)? + "\n")?)
    }
}
