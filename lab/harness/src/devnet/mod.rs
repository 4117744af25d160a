//! A federation of real processes in one folder: what `custody devnet` drives, and what tests stand on.

mod addresses;
mod bundle;
mod configs;
mod cut;
mod follow;
mod funding;
mod init;
pub(crate) mod layout;
mod manifest;
mod money;
mod options;
mod placement;
mod probes;
mod process;
mod providers;
mod readiness;
mod renewal;
pub(crate) mod signals;
mod votes;
mod waiver;
mod watchdog;

use std::{
    ffi::OsStr,
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Context, Result};
use bitcoin::{Address, ScriptBuf};
use federation::{Card, genesis::Replica};
use follower::{Federation, Recovery};
pub use layout::{KEY_FILE, PASSPHRASE};
use ledger::sim::Sim;
pub(crate) use manifest::ledger_of;
pub use manifest::{Manifest, Node, Role};
pub use options::{LedgerNodes, Options, Usage, expand_names, expand_replicas};
pub use probes::Metrics;
pub use providers::Provider;
use rustix::process::Signal;
use tempfile::TempDir;
pub use votes::{Amendment, Carried, Rotation};

use self::{
    layout::{CARDS, CONFIG, DATA, DEPOSITORS, MANIFEST, REPLICA_CARDS},
    watchdog::Watchdog,
};
use crate::Depositors;

// Set it to read the logs of a test that fails. It is off so that tests leave no folders behind. No journal entry
// covers it; see docs/testing.md.
/// If this variable is set, temporary devnets leave their folders, with the nodes' logs.
const KEEP: &str = "CUSTODY_KEEP_DEVNET";

const LEDGER_TIMEOUT: Duration = Duration::from_secs(60);

/// A handle on a devnet's folder. Nodes outlive it, unless the devnet is a temporary one.
pub struct Devnet {
    pub(crate) binary: PathBuf,
    dir: PathBuf,
    manifest: Manifest,
    federation: Federation,
    ledger: Sim,
    _ports: Option<service::Ports>,
    temporary: Option<(TempDir, Watchdog)>,
}

impl Devnet {
    /// Whether `dir` holds a devnet.
    pub fn exists(dir: &Path) -> bool {
        dir.join(MANIFEST).exists()
    }

    /// Writes a new devnet into `dir`, and starts nothing. `binary` is the `custody` that its nodes will run.
    pub fn init(binary: impl AsRef<Path>, dir: &Path, options: &Options) -> Result<Self> {
        let ports = init::init(dir, options)?;
        let mut devnet = Self::open(binary, dir)?;
        devnet._ports = ports;
        Ok(devnet)
    }

    /// Opens the devnet in `dir`, whether its nodes run or not.
    pub fn open(binary: impl AsRef<Path>, dir: &Path) -> Result<Self> {
        let manifest = Manifest::load(dir)?;
        let dir = dir.canonicalize()?;
        let replicas = manifest.nodes.iter().filter(|node| node.role == Role::Bulletin);
        let config = follower::Config {
            recovery: Some(Recovery { sources: replicas.map(Node::url).collect() }),
            ..follower::Config::new(manifest.genesis.clone())
        };
        Ok(Self {
            binary: std::path::absolute(binary)?,
            federation: config.load(dir.join(MANIFEST))?,
            ledger: Sim::new(chain::Client::new(&manifest.ledger)?.with_timeout(LEDGER_TIMEOUT)),
            dir,
            manifest,
            _ports: None,
            temporary: None,
        })
    }

    /// Writes a temporary devnet, and starts nothing. Its nodes and folder go when it is dropped, and also if
    /// this process is killed.
    pub fn scratch(binary: impl AsRef<Path>, options: &Options) -> Result<Self> {
        // Tests run side by side in one process, each with its own clients.
        service::take_all_descriptors();
        let keep = std::env::var_os(KEEP).is_some();
        let folder = tempfile::Builder::new().prefix("custody-devnet-").disable_cleanup(keep).tempdir()?;
        let watchdog = Watchdog::start(binary.as_ref(), folder.path())?;
        let mut devnet = Self::init(binary, folder.path(), options)?;
        devnet.temporary = Some((folder, watchdog));
        Ok(devnet)
    }

    /// A temporary devnet that is up and funded.
    pub async fn temporary(binary: impl AsRef<Path>, options: &Options) -> Result<Self> {
        let devnet = Self::scratch(binary, options)?;
        devnet.up().await?;
        Ok(devnet)
    }

    /// Changes a node's config, for its next start.
    pub fn configure(&self, name: &str, change: impl FnOnce(&mut toml::Table) -> Result<()>) -> Result<()> {
        let file = self.dir.join(name).join(CONFIG);
        let mut config = fs::read_to_string(&file)?.parse()?;
        change(&mut config)?;
        Ok(fs::write(file, toml::to_string(&config)?)?)
    }

    /// All that a node writes, apart from its log.
    pub fn data_dir(&self, name: &str) -> PathBuf {
        self.dir.join(name).join(DATA)
    }

    /// If this file exists when the node starts, it sets the node's clock wrong: see [`service::CLOCK_ERROR_FILE`].
    pub fn clock_file(&self, name: &str) -> PathBuf {
        self.dir.join(name).join("clock")
    }

    /// Lists one more node, so that it is taken down with the rest. Its folder is left empty.
    pub(crate) fn add_node(&mut self, node: Node) -> Result<()> {
        fs::create_dir_all(self.dir.join(&node.name))?;
        // The file has the pids.
        self.manifest = Manifest::load(&self.dir)?;
        self.manifest.nodes.push(node);
        self.manifest.save(&self.dir)
    }

    /// The devnet's folder.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// `devnet.json`, as it was when the devnet was opened. [`Self::pid`] has the current processes.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Every node.
    pub fn nodes(&self) -> &[Node] {
        &self.manifest.nodes
    }

    /// The nodes with this role, in the order of their numbers.
    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.nodes().iter().filter(move |node| node.role == role)
    }

    /// Their names.
    pub fn names(&self, role: Role) -> Vec<String> {
        self.with_role(role).map(|node| node.name.clone()).collect()
    }

    /// Whether its nodes are dealt to five providers.
    pub fn has_providers(&self) -> bool {
        self.nodes().iter().any(|node| node.provider.is_some())
    }

    /// The nodes that this provider hosts.
    pub fn at(&self, provider: Provider) -> impl Iterator<Item = &Node> {
        self.nodes().iter().filter(move |node| node.provider == Some(provider))
    }

    /// The node with this name.
    pub fn node(&self, name: &str) -> Result<&Node> {
        let node = self.nodes().iter().find(|node| node.name == name);
        Ok(node.ok_or_else(|| Usage(format!("the devnet has no node {name}")))?)
    }

    fn nodes_named(&self, names: &[String]) -> Result<Vec<&Node>> {
        names.iter().map(|name| self.node(name)).collect()
    }

    /// The genesis file, and the way to the log.
    pub fn federation(&self) -> &Federation {
        &self.federation
    }

    /// The providers' ledger nodes, by name. There are none if all share the miner.
    pub fn ledger_nodes(&self) -> Result<Vec<(String, Sim)>> {
        let (login, _) = self.manifest.ledger.split_once('@').context("the ledger's URL has no login")?;
        let sim = |node: &Node| {
            let client = chain::Client::new(&format!("{login}@{}", node.address(node.ports[0])))?;
            Ok((node.name.clone(), Sim::new(client.with_timeout(LEDGER_TIMEOUT))))
        };
        self.with_role(Role::Ledger).filter(|node| node.provider.is_some()).map(sim).collect()
    }

    /// The stand-in ledger's miner.
    pub fn ledger(&self) -> &Sim {
        &self.ledger
    }

    /// A client of the gateway at this index: 0 is `g1`.
    pub fn gateway(&self, index: usize) -> client::Client {
        client::Client::new([&self.manifest.gateways[index]])
    }

    /// The scripts of the sponsors' wallets, from `p1` on.
    pub fn sponsor_scripts(&self) -> Result<Vec<ScriptBuf>> {
        let script = |text: &String| Ok(text.parse::<Address<_>>()?.assume_checked().script_pubkey());
        self.manifest.sponsors.iter().map(script).collect()
    }

    /// The generated depositors.
    pub fn depositors(&self) -> Result<Depositors> {
        self.read_json(DEPOSITORS)
    }

    /// Every signer's card, spares included.
    pub fn cards(&self) -> Result<Vec<Card>> {
        self.read_json(CARDS)
    }

    /// Every replica's card, spares included.
    pub fn replica_cards(&self) -> Result<Vec<Replica>> {
        self.read_json(REPLICA_CARDS)
    }

    /// `custody` with these arguments, to be run in the devnet's folder.
    pub fn custody(&self, arguments: &[impl AsRef<OsStr>]) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(arguments).current_dir(&self.dir);
        command
    }

    fn read_json<T: serde::de::DeserializeOwned>(&self, name: &str) -> Result<T> {
        let file = self.dir.join(name);
        let bytes = fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?;
        Ok(serde_json::from_slice(&bytes)?)
    }

    /// Excludes other threads and processes until the file is dropped.
    fn lock(&self, name: &str) -> Result<File> {
        let file = File::create(self.dir.join(name))?;
        file.lock()?;
        Ok(file)
    }
}

impl Drop for Devnet {
    fn drop(&mut self) {
        if self.temporary.is_none() {
            return;
        }
        if let Err(error) = self.end_all(Signal::KILL) {
            eprintln!("cannot take the devnet down: {error:#}");
        }
        if std::env::var_os(KEEP).is_some() {
            eprintln!("the devnet is kept in {}", self.dir.display());
        }
    }
}
