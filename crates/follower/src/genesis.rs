//! What a genesis file gives a node: the federation's id, its first volume, and the state at position 0.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use federation::{Genesis, Key, State, Volume, accounts::Accounts, genesis::BadGenesis};
use tokio::sync::watch;

use crate::{Error, Recovery, cut::file::CutFile, moved::Moved};

/// How long a command waits for a sign of life from the bulletin. A node waits for ever.
pub(crate) const PATIENCE: Duration = Duration::from_secs(20);
// A mirror lets a node that was away find today's replicas, and keeps former ones from passing the past off as the
// present. There is none by default, since the genesis file cannot know later addresses. List some once an amendment
// has replaced replicas (journal/36-volumes.md, journal/bugs/47-former-replicas-keys.md).
/// Beside the genesis file, this one may list some of today's replicas, for when those that a node knew are gone.
/// They are not trusted.
pub const MIRRORS: &str = "mirrors.txt";

/// A federation, as its genesis file describes it.
#[derive(Clone, Debug)]
pub struct Federation {
    /// The file's contents, and the id.
    pub genesis: Arc<Genesis>,
    /// Where its snapshots can be had.
    pub recovery: Option<Recovery>,
    /// The volumes of its log that are known so far, by number. Clones share them.
    pub(crate) volumes: watch::Sender<Vec<Arc<Volume>>>,
    /// See [`Self::lack`]. Clones share it.
    pub(crate) lack: watch::Sender<String>,
    pub(crate) mirrors: BTreeSet<String>,
    /// Where this node must use other addresses than a card lists.
    pub(crate) client_addresses: Moved,
    /// The same for calls between replicas.
    pub peer_addresses: Moved,
    /// Folders of snapshots that stand in for bookmarks, each with the signer, if any, that must have made them.
    pub(crate) borrowed: Vec<(PathBuf, Option<Key>)>,
    /// The cuts that it takes, oldest first.
    pub cuts: Vec<Arc<CutFile>>,
    path: PathBuf,
}

impl Federation {
    /// Reads and checks a genesis file. The opening balances are read only when they are needed.
    pub fn load(genesis: impl AsRef<Path>) -> Result<Self, Error> {
        let path = genesis.as_ref();
        let text = fs::read_to_string(path).map_err(|error| Error::file(path, error))?;
        let genesis = Genesis::parse(&text).map_err(|error| match error {
            BadGenesis::Rules(rules) => Error::file(path, rules),
            error => Error::file(path, format!("not a genesis file: {error}")),
        })?;
        let mut federation = Self {
            volumes: watch::Sender::new(vec![Arc::new(Volume::first(&genesis))]),
            genesis: Arc::new(genesis),
            recovery: None,
            lack: watch::Sender::default(),
            mirrors: read_mirrors(&service::config::resolve(path, MIRRORS))?,
            client_addresses: Moved::default(),
            peer_addresses: Moved::default(),
            borrowed: Vec::new(),
            cuts: Vec::new(),
            path: path.into(),
        };
        federation.cluster().validate().map_err(|error| Error::file(path, error))?;
        // A node must start beside a bad file. Whoever follows the log reads it again, and tells of the fault.
        let _ = federation.read_cut_files();
        Ok(federation)
    }

    /// The genesis file.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The state at position 0. It reads the opening balances, and blocks meanwhile.
    pub fn opening_state(&self) -> Result<State, Error> {
        let Some(balances) = &self.genesis.charter.balances else {
            return Ok(State::new(&self.genesis, Accounts::default()));
        };
        let path = service::config::resolve(&self.path, &balances.file);
        let file = File::open(&path).map_err(|error| Error::file(&path, error))?;
        let accounts = Accounts::opening(balances, file);
        Ok(State::new(&self.genesis, accounts.map_err(|error| Error::file(&path, error))?))
    }

    /// A file or folder beside the genesis file. Whoever can write there could replace that too.
    pub(crate) fn beside_genesis(&self, name: &str) -> PathBuf {
        service::config::resolve(&self.path, name)
    }
}

/// One `host:port` on each line. A `#` starts a comment.
pub(crate) fn read_mirrors(path: &Path) -> Result<BTreeSet<String>, Error> {
    let text = if path.exists() { fs::read_to_string(path) } else { Ok(String::new()) };
    let text = text.map_err(|error| Error::file(path, error))?;
    let lines = text.lines().filter_map(|line| line.split('#').next()).map(str::trim);
    let mirrors: BTreeSet<_> = lines.filter(|line| !line.is_empty()).map(String::from).collect();
    bulletin::check_addresses(&mirrors).map_err(|error| Error::file(path, error))?;
    Ok(mirrors)
}

/// Gives up on a bulletin that stays silent.
pub async fn patiently<T>(answer: impl Future<Output = T>) -> Result<T, Error> {
    tokio::time::timeout(PATIENCE, answer).await.map_err(|_| Error::Unreachable)
}
