//! The kinds of node, and the template of each one's configuration.

use std::path::{Path, PathBuf};
use std::{fmt, net::SocketAddr};

use service::config::{self, load};

const HEADING: &str = "\
# Relative paths start at this file's folder. CUSTODY_<FIELD> in the environment overrides a field, with __
# between levels. `custody config check` tries it all.

";

/// A kind of node.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Role {
    /// Holds a share, and signs.
    Signer,
    /// A replica of the log.
    Bulletin,
    /// Serves the API.
    Gateway,
    /// Raises the fees of stuck transactions, from a wallet of its own.
    Sponsor,
}

/// As the command that runs it.
impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_lowercase())
    }
}

impl Role {
    /// Its configuration in an operator's folder.
    pub fn file(self) -> PathBuf {
        format!("{self}.toml").into()
    }

    pub(super) fn template(self) -> String {
        let keys = |name| include_str!("keys.toml").replace("{key}", name);
        let follower = include_str!("follower.toml");
        match self {
            Self::Signer => [HEADING, &keys("signer"), include_str!("signer.toml"), follower].concat(),
            Self::Bulletin => [HEADING, &keys("replica"), include_str!("bulletin.toml"), follower].concat(),
            Self::Gateway => [HEADING, include_str!("gateway.toml"), follower].concat(),
            Self::Sponsor => [HEADING, &keys("sponsor"), include_str!("sponsor.toml"), follower].concat(),
        }
    }

    /// Reads a configuration as the node itself would, and gives each field that it listens on.
    pub(super) fn ports(self, file: &Path) -> Result<Vec<(&'static str, SocketAddr)>, config::Error> {
        match self {
            Self::Signer => {
                load(file).map(|it: signer::Config| vec![("listen", it.listen), ("metrics", it.metrics)])
            }
            Self::Bulletin => load(file).map(|it: replica::Config| {
                vec![
                    ("peer_listen", it.peer_listen),
                    ("client_listen", it.client_listen),
                    ("metrics", it.metrics),
                ]
            }),
            Self::Gateway => load(file).map(|it: gateway::Config| vec![("listen", it.listen)]),
            Self::Sponsor => load(file).map(|it: sponsor::process::Config| vec![("metrics", it.metrics)]),
        }
    }

    /// Whether the node itself would take this text.
    pub(super) fn accepts(self, text: &str) -> Result<(), toml::de::Error> {
        service::logins::note_toml(text);
        match self {
            Self::Signer => toml::from_str::<signer::Config>(text).map(drop),
            Self::Bulletin => toml::from_str::<replica::Config>(text).map(drop),
            Self::Gateway => toml::from_str::<gateway::Config>(text).map(drop),
            Self::Sponsor => toml::from_str::<sponsor::process::Config>(text).map(drop),
        }
    }
}
