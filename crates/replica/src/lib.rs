//! `custody bulletin`: a replica, and a follower that tells it which entries to admit.
//!
//! The replica does not wait for its follower, which needs a running bulletin to get anywhere. One whose key the
//! current volume does not list is a **spare**: it keeps a copy of the log, and votes once an amendment names it.

mod addresses;
mod admission;
mod clocks;
mod copies;
mod inventory;
mod keeper;
mod offers;
mod prune;
mod replay;
mod succession;
mod volumes;

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    net::{IpAddr, SocketAddr},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

pub use bulletin::{Limits, Preset};
use bulletin::{OwnLog, Replica, ReplicaError, Status};
use federation::{Position, RULES, State, rules::OtherRules};
use follower::{
    Federation, Follower, Moved, Options,
    bound::{self, Limit},
    snapshots,
};
use keys::KeyFile;
use serde::{Deserialize, Serialize};
use service::{DataDir, Probes, config::resolve, http};
use tokio::sync::watch;

pub use self::succession::for_the_next_release;
use self::{admission::Hook, copies::Stock};
pub use self::{
    admission::{admit, admit_all},
    clocks::{BadClock, Clock, check_clock},
    prune::{Pruned, prune},
    replay::without_a_vote,
};

const READINESS_INTERVAL: Duration = Duration::from_millis(100);

/// What `custody bulletin --config FILE` reads. Relative paths start at that file's folder.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The encrypted file with the replica's key.
    pub key_file: PathBuf,
    /// The file that holds the key file's passphrase.
    pub passphrase_file: Option<PathBuf>,
    /// The log, the replica's votes, and snapshots.
    pub data_dir: PathBuf,
    // It is unset because only the operator knows the disk, and can provide an archive. Without it the folder grows by about
    // 2 GB a day at 50 withdrawals a second. Set it on every replica (journal/62-bounded-disks.md).
    /// With this, it copies each finished volume to the archive, and prunes the oldest to keep `data_dir` within the limit.
    pub disk_limit_mb: Option<Limit>,
    /// Where other replicas connect.
    pub peer_listen: SocketAddr,
    /// Where readers and writers connect.
    pub client_listen: SocketAddr,
    /// Where `/metrics`, `/healthz`, `/readyz` and `/snapshots` are served.
    pub metrics: SocketAddr,
    // `regions` lets a leader's echo take 325 ms and its block 900. It is off if the field is left out, but `config new` writes
    // it. Use it when replicas are far apart. The price is that a lying leader lasts longer (journal/135-one-standing-leader.md).
    /// The timing that suits the network. All replicas should use the same.
    #[serde(default)]
    pub timing: Preset,
    // Reaches a replica that has moved, with no amendment. It is empty because the volume's addresses are normally
    // right. Set it when one has changed and the log cannot carry a vote. No journal entry covers it; see
    // docs/runbook.md.
    /// Peer addresses where this node must use others than a card lists. `NAME` means the first card with that name,
    /// and `NAME@VOLUME` its card in that volume.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub peers: BTreeMap<String, String>,
    // It is empty because only the operator knows these addresses. List every gateway, and any replica behind NAT. By
    // arithmetic, 128 addresses can keep out a gateway that is not listed (SECURITY.md). See
    // journal/bugs/40-what-a-stranger-can-make-a-node-hold.md.
    /// Where gateways call from, and members whose cards name other addresses. Strangers cannot keep these out.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub known_clients: Vec<IpAddr>,
    /// What clients may use, if not the defaults.
    pub limits: Option<Limits>,
    /// The federation.
    pub follower: follower::Config,
}

impl Config {
    /// A configuration with nothing optional set.
    pub fn new(
        genesis: PathBuf,
        key_file: PathBuf,
        data_dir: PathBuf,
        peer_listen: SocketAddr,
        client_listen: SocketAddr,
        metrics: SocketAddr,
    ) -> Self {
        Self {
            key_file,
            passphrase_file: None,
            data_dir,
            disk_limit_mb: None,
            peer_listen,
            client_listen,
            metrics,
            timing: Preset::default(),
            peers: BTreeMap::new(),
            known_clients: Vec::new(),
            limits: None,
            follower: follower::Config::new(genesis),
        }
    }

    fn federation(&self, file: &Path) -> Result<Federation, follower::Error> {
        let mut federation = self.follower.load(file)?;
        federation.peer_addresses = Moved::parse(&self.peers)?;
        Ok(federation)
    }

    fn engine(&self, data_dir: &Path) -> bulletin::Config {
        bulletin::Config {
            peer_listen: Some(self.peer_listen),
            client_listen: Some(self.client_listen),
            preset: self.timing,
            limits: self.limits.unwrap_or_default(),
            ..bulletin::Config::new(data_dir.join("bulletin"))
        }
    }
}

/// Why a replica could not start, or has stopped.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(transparent)]
    Key(#[from] keys::Error),
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Replica(#[from] ReplicaError),
    #[error(transparent)]
    Follower(#[from] follower::Error),
}

/// Runs a replica until `stop` completes or this is dropped. `file` is where `config` was read from.
pub async fn run(config: Config, file: &Path, stop: impl Future<Output = ()>) -> Result<(), Error> {
    let federation = config.federation(file)?;
    let passphrase_file = config.passphrase_file.as_ref().map(|path| resolve(file, path));
    follower::note_files(file, &federation, &resolve(file, &config.key_file), passphrase_file.as_deref());
    let key = keys::ReplicaKey::unlock(resolve(file, &config.key_file), passphrase_file.as_deref())?;
    let data = Arc::new(DataDir::lock(resolve(file, &config.data_dir))?);
    federation.claim(data.path()).await?;
    let federation = volumes::adopt_cuts(&federation, data.path(), &config.engine(data.path()))?;
    let probes = Probes::install().also_saying(federation.lack());
    let routes = probes.router().merge(snapshots::router(snapshots::Store::open(data.path(), None)?));
    let serving = http::serve(service::bind(config.metrics)?, routes, http::Limits::METRICS);

    let (states, known) = (watch::Sender::new(None), watch::Sender::default());
    let known_addresses = known.subscribe();
    let addresses = addresses::keep_current(&federation, &config.known_clients, states.subscribe(), known);
    let key = bulletin::ReplicaKey::from_bytes(*key.0);
    follower::note_identity(key.public());
    let public_key = key.public();
    volumes::recall(&federation, data.path())?;
    check_rules(&federation, data.path()).await?;
    // An archive can be far larger than a bounded disk, so that takes back nothing that it may prune.
    let current = federation.volume().number;
    let from_files =
        if config.disk_limit_mb.is_some() { current.saturating_sub(1)..=current } else { 0..=u64::MAX };
    let inventory = inventory::Inventory::new();
    let kept = watch::Sender::new(volumes::list(&federation, data.path(), &from_files, &inventory));
    let (stock, excused) =
        (Arc::new(Stock::new(kept.subscribe(), inventory)), watch::Sender::new(BTreeSet::new()));
    let hook = Hook {
        state: states.subscribe(),
        known: known_addresses,
        stock: Arc::clone(&stock),
        federation: federation.clone(),
    };
    let (ran_for, epoch) = (succession::ran_for(), federation.epoch_under(RULES));
    let engine = bulletin::Config { ran_for, epoch, ..config.engine(data.path()) };
    let replica = Replica::start_with_volumes(engine, kept.subscribe(), key, Arc::new(hook))?;
    if !is_listed(&federation, &public_key) {
        tracing::warn!("the newest known volume does not list this replica's key: it runs as a spare");
    }
    let (status, own_log) = (replica.status(), replica.own_log());
    stock.status.get_or_init(|| status.clone());
    let (inventory, described, folder) =
        (stock.inventory.clone(), federation.clone(), data.path().to_owned());
    let _counting = bound::in_background(async move || inventory.keep_current(&described, &folder).await)?;
    let offers = offers::Offers::new(federation.clone(), Arc::clone(&stock));
    let noted = Arc::clone(&offers);
    let _noting = bound::in_background(async move || noted.keep_current(&public_key).await)?;
    let keep = |limit| {
        let keeper = keeper::Keeper {
            federation: federation.clone(),
            key: public_key,
            data_dir: data.path().into(),
            engine: config.engine(data.path()),
            client_listen: config.client_listen,
            limit,
            stock: Arc::clone(&stock),
            states: states.subscribe(),
        };
        bound::in_background(async || keeper.run().await)
    };
    let _keeping = config.disk_limit_mb.map(keep).transpose()?;
    // Else, if this future were dropped, its runtime would wait for the replica for ever.
    let running = status.stop_on_drop();
    // Its threads may still write after this future is dropped, so they keep the folder locked.
    let lock = Arc::clone(&data);
    let mut ended = tokio::task::spawn_blocking(move || (replica.wait(), lock).0);
    let uncopied = || {
        let holdings = stock.holdings();
        Vec::from_iter(
            holdings.lacking(federation.volume().number).filter(|it| !excused.borrow().contains(it)),
        )
    };
    let does_its_part = || {
        let takes_part =
            if is_listed(&federation, &public_key) { status.keeps_up() } else { status.has_started() };
        // Until it has the finished volumes, the next disk to be replaced may hold the last copy of one.
        takes_part && uncopied().is_empty()
    };
    let following = async {
        let Err(error) = follow(&federation, &data, own_log, states, does_its_part, &probes).await;
        // Only this release votes under its rules, and others may need that vote to reach their end.
        let is_upgrade = matches!(error, follower::Error::Rules(OtherRules(next)) if next.0 > RULES.0);
        while is_upgrade && status.is_voting() {
            tokio::time::sleep(READINESS_INTERVAL / 10).await;
        }
        error
    };
    let outcome = tokio::select! {
        ended = &mut ended => return Ok(ended.unwrap_or(Err(ReplicaError::EngineStopped))?),
        error = following => Err(error.into()),
        Err(error) = volumes::keep_current(&federation, data.path(), &from_files, &stock.inventory, kept) => Err(error.into()),
        never = explain_the_wait(&status, uncopied, &probes) => match never {},
        never = copies::keep_excusing(&federation, &public_key, &stock, &excused) => match never {},
        never = bulletin::keep_offering(offers) => match never {},
        never = addresses => match never {},
        never = serving => match never {},
        () = stop => Ok(()),
    };
    drop(running);
    let _ = ended.await;
    outcome
}

/// A release that is started before its rules are in force must not vote, since it may start by other rules than its peers.
async fn check_rules(federation: &Federation, data_dir: &Path) -> Result<(), follower::Error> {
    if federation.volume().rules.0 < RULES.0 {
        // The last release may have handed over before it had listed the new volume.
        let mut unaided = federation.clone();
        unaided.recovery = None;
        let store = snapshots::Store::open(data_dir, None)?;
        let start = snapshots::starting_point(&unaided, Some(store), Position(u64::MAX)).await?;
        start.state.volumes().for_each(|volume| federation.learn(volume));
        federation.volume().rules.check()?;
    }
    Ok(())
}

fn is_listed(federation: &Federation, key: &[u8; 32]) -> bool {
    federation.volume().replicas.iter().any(|replica| replica.key == *key)
}

/// It does not wait for the follower, which may get nowhere while the replicas wait.
async fn explain_the_wait(status: &Status, uncopied: impl Fn() -> Vec<u64>, probes: &Probes) -> Infallible {
    loop {
        let words = status.explain_the_wait().map(|it| it + "\nSee \"The replicas wait\" in the runbook.\n");
        let copies = Some(uncopied()).filter(|it| !it.is_empty()).map(|volumes| {
            format!("It has yet to copy the volumes {volumes:?} from another replica. Their files in its archive will do too.\n")
        });
        probes.explain(words.or(copies).unwrap_or_default());
        tokio::time::sleep(READINESS_INTERVAL).await;
    }
}

async fn follow(
    federation: &Federation,
    data: &DataDir,
    own_log: OwnLog,
    states: watch::Sender<Option<Arc<State>>>,
    does_its_part: impl Fn() -> bool,
    probes: &Probes,
) -> Result<Infallible, follower::Error> {
    let (data_dir, own_log) = (Some(data.path().into()), Some(own_log));
    let options = Options { data_dir, is_replica: true, own_log, ..Options::default() };
    let mut follower = Follower::start(federation, options).await?;
    let progress = follower.progress();
    loop {
        states.send_replace(Some(follower.state()));
        probes.set_ready(does_its_part() && progress.is_caught_up());
        if let Ok(update) = tokio::time::timeout(READINESS_INTERVAL, follower.next()).await {
            update?;
        }
    }
}
