//! What a genesis file gives a node: the federation's id, its bulletin, and the state at position 0.

use std::{
    fs::{self, File},
    io::BufReader,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use bulletin::{Cluster, Reader, ReplicaInfo, Writer};
use federation::{Genesis, Position, State, accounts::Accounts, genesis::BadGenesis};

use crate::{Error, Recovery};

/// How long a command waits for a sign of life from the bulletin. A node waits for ever.
pub(crate) const PATIENCE: Duration = Duration::from_secs(20);
/// An empty file in a data folder has this name, followed by the federation's id.
const MARK: &str = "federation-";

/// A federation, as its genesis file describes it.
#[derive(Clone, Debug)]
pub struct Federation {
    /// The file's contents, and the id.
    pub genesis: Arc<Genesis>,
    /// Its bulletin.
    pub cluster: Cluster,
    /// Where its snapshots can be had.
    pub recovery: Option<Recovery>,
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
        let replicas = genesis.charter.replicas.iter().cloned().map(|replica| ReplicaInfo {
            name: replica.name,
            key: replica.key,
            peer_address: replica.peer_address,
            client_address: replica.client_address,
        });
        let bytes_per_s = u32::try_from(genesis.charter.params.log_bytes_per_s).and_then(TryInto::try_into);
        let bytes_per_s = bytes_per_s.expect("the parameters' ranges have been checked");
        let cluster = Cluster { namespace: genesis.id.0, replicas: replicas.collect(), bytes_per_s };
        cluster.validate().map_err(|error| Error::file(path, error))?;
        Ok(Self { genesis: Arc::new(genesis), cluster, recovery: None, path: path.into() })
    }

    /// The genesis file.
    pub fn path(&self) -> &Path {
        &self.path
    }

    pub(crate) fn replica_mut(&mut self, name: &str) -> Result<&mut ReplicaInfo, Error> {
        let found = self.cluster.replicas.iter_mut().find(|replica| replica.name == name);
        found.ok_or_else(|| Error::UnknownReplica(name.into()))
    }

    /// Marks a data folder as this federation's. With the wrong genesis file it fails, and touches nothing.
    pub async fn claim(&self, data_dir: &Path) -> Result<(), Error> {
        self.check_folder(data_dir)?;
        let mark = data_dir.join(format!("{MARK}{}", self.genesis.id));
        // Only a first start asks, so that nothing the replicas say can stop a node from coming back.
        if !mark.exists() {
            self.check_replicas().await?;
        }
        File::create(mark).map(drop).map_err(|error| Error::file(data_dir, error))
    }

    /// Fails if a data folder is another federation's.
    pub fn check_folder(&self, data_dir: &Path) -> Result<(), Error> {
        let own = format!("{MARK}{}", self.genesis.id);
        let failed = |error| Error::file(data_dir, error);
        for file in fs::read_dir(data_dir).map_err(failed)? {
            let name = file.map_err(failed)?.file_name().to_string_lossy().into_owned();
            if let Some(other) = name.strip_prefix(MARK).filter(|_| name != own) {
                return Err(Error::file(
                    data_dir,
                    format!("it holds the data of another federation, {other}"),
                ));
            }
        }
        Ok(())
    }

    /// Fails if the replicas say that they serve another federation. It does not wait for those that are down.
    pub async fn check_replicas(&self) -> Result<(), Error> {
        if self.cluster.is_foreign().await { Err(Error::Foreign(self.genesis.id)) } else { Ok(()) }
    }

    /// The state at position 0. It reads the opening balances, and blocks meanwhile.
    pub fn opening_state(&self) -> Result<State, Error> {
        let Some(balances) = &self.genesis.charter.balances else {
            return Ok(State::new(&self.genesis, Accounts::default()));
        };
        let path = service::config::resolve(&self.path, &balances.file);
        let file = File::open(&path).map_err(|error| Error::file(&path, error))?;
        let accounts = Accounts::opening(balances, BufReader::with_capacity(1 << 16, file));
        Ok(State::new(&self.genesis, accounts.map_err(|error| Error::file(&path, error))?))
    }

    /// A file or folder beside the genesis file. Whoever can write there could replace that too.
    pub(crate) fn beside_genesis(&self, name: &str) -> PathBuf {
        service::config::resolve(&self.path, name)
    }

    /// Connects to the replicas, for appending.
    pub fn writer(&self) -> Writer {
        Writer::new(self.cluster.clone())
    }

    /// How far the log goes now.
    pub async fn live_position(&self) -> Result<Position, Error> {
        patiently(Reader::live_height(self.cluster.clone())).await.map(Position)
    }
}

/// Gives up on a bulletin that stays silent.
pub(crate) async fn patiently<T>(answer: impl Future<Output = T>) -> Result<T, Error> {
    tokio::time::timeout(PATIENCE, answer).await.map_err(|_| Error::Unreachable)
}
