//! A signer's configuration file.

use std::{collections::BTreeMap, net::SocketAddr, path::PathBuf};

use serde::{Deserialize, Serialize};

/// What `custody signer --config FILE` reads. Relative paths start at that file's folder.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The encrypted file with the identity key and the encryption keys.
    pub key_file: PathBuf,
    /// The file that holds the key file's passphrase.
    pub passphrase_file: Option<PathBuf>,
    /// Snapshots and the log anchor. Losing it costs only time.
    pub data_dir: PathBuf,
    /// Where other signers connect. The endpoint on this member's card must lead here.
    pub listen: SocketAddr,
    /// Where `/metrics`, `/healthz` and `/readyz` are served.
    pub metrics: SocketAddr,
    /// This member's own ledger node, as `http://user:password@host:port`.
    pub ledger: String,
    // It is empty because the cards' endpoints can normally be dialled. Set it for a member that this signer reaches
    // only through a tunnel or a proxy. No journal entry covers it; `custody config new signer` writes an example.
    /// Addresses to dial instead of the endpoints on other members' cards, by endpoint: for tunnels and proxies.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub endpoints: BTreeMap<String, String>,
    /// The genesis file, and how to reach the log.
    pub follower: follower::Config,
    // Its lies, exports and traces let a fault test check the promises against liars. Each is off unless the table
    // names it, since they break this member's duties or give its share away. Set them only in tests
    // (journal/28-fault-tests.md).
    /// How to lie. A normal build does not know this table, and refuses a file that has it.
    #[cfg(feature = "misbehave")]
    pub misbehave: Option<crate::misbehave::Config>,
}

impl Config {
    /// A configuration with nothing optional set.
    pub fn new(
        genesis: PathBuf,
        key_file: PathBuf,
        data_dir: PathBuf,
        listen: SocketAddr,
        metrics: SocketAddr,
        ledger: String,
    ) -> Self {
        let follower = follower::Config::new(genesis);
        Self {
            key_file,
            passphrase_file: None,
            data_dir,
            listen,
            metrics,
            ledger,
            endpoints: BTreeMap::new(),
            follower,
            #[cfg(feature = "misbehave")]
            misbehave: None,
        }
    }
}
