//! A genesis file, one replica, and folders for the followers.

use std::{
    fs,
    path::PathBuf,
    sync::{Arc, Mutex},
    time::Duration,
};

use bitcoin::{Amount, Network, ScriptBuf};
use bulletin::{AdmitAll, Replica};
use federation::{
    Checkpoint, Key, Params, Position, Request, RequestId, State, Statement, Timestamp,
    genesis::{self, BalancesFile, Charter},
    governance::{Action, Motion},
};
use follower::{
    Error, Federation, Follower, Options, Recovery, Update, Writer, anchor::Anchor, records::Batch,
};
use futures::future::join_all;
use keys::{KeyFile, Passphrase, ReplicaKey, WorkFactor};
use sha2::{Digest, Sha256};
use tempfile::TempDir;
use threshold::Secret;
use tokio::task::{AbortHandle, JoinSet};

use crate::member::Member;

const SNAPSHOT_INTERVAL: u64 = 200;

pub async fn patiently<T>(answer: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(90), answer).await.expect("the test has waited long enough")
}

pub async fn eventually(holds: impl Fn() -> bool) {
    patiently(async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
}

/// The first update that passes `test`, unless the follower fails before it.
pub async fn until(follower: &mut Follower, mut test: impl FnMut(&Update) -> bool) -> Result<Update, Error> {
    patiently(async {
        loop {
            let update = follower.next().await?;
            if test(&update) {
                return Ok(update);
            }
        }
    })
    .await
}

/// Waits for a condition, and takes the follower's updates meanwhile. It would otherwise stop once its queue is full.
pub async fn follow_until(follower: &mut Follower, holds: impl Fn() -> bool) {
    tokio::select! {
        () = eventually(holds) => {}
        Err(error) = until(follower, |_| false) => panic!("{error}"),
    }
}

/// The test plays the members, so unless it starts them as signers nothing is confirmed.
pub fn unconfirmed() -> Options {
    Options { unconfirmed: true, ..Options::default() }
}

pub struct Site {
    pub federation: Federation,
    pub founder: Member,
    pub depositor: Secret,
    pub writer: Writer,
    pub key: ReplicaKey,
    ports: service::Ports,
    folder: TempDir,
    stand_ins: Mutex<JoinSet<()>>,
}

impl Site {
    pub fn new() -> Self {
        Self::with(Self::params())
    }

    pub fn params() -> Params {
        Params { snapshot_interval: SNAPSHOT_INTERVAL, phase_deadline_ms: 90_000, ..Params::default() }
    }

    pub fn with(params: Params) -> Self {
        let (folder, ports) = (tempfile::tempdir().unwrap(), service::free_ports(3).unwrap());
        let (founder, key) = (Member::new("founder"), ReplicaKey::generate());
        let depositor = Secret::generate(&mut rand::thread_rng());
        let opening = vec![(depositor.public().into(), Amount::ONE_BTC)];
        let (balances, bytes) = BalancesFile::encode("balances", opening).unwrap();
        let charter = Charter {
            rules: federation::RULES,
            network: Network::Regtest,
            params,
            balances: Some(balances),
            replicas: vec![genesis::Replica {
                name: "b1".into(),
                key: bulletin::ReplicaKey::from_bytes(*key.0).public(),
                peer_address: ports.address(0).to_string(),
                client_address: ports.address(1).to_string(),
                provider: None,
            }],
            committee: founder.committee.clone(),
        };
        fs::write(folder.path().join("balances"), bytes).unwrap();
        fs::write(folder.path().join("genesis.toml"), charter.to_toml()).unwrap();
        let federation = Federation::load(folder.path().join("genesis.toml")).unwrap();
        let (writer, stand_ins) = (federation.writer(), Mutex::default());
        let site = Self { writer, federation, founder, depositor, key, ports, folder, stand_ins };
        site.stand_in_for(&site.founder);
        site
    }

    /// Answers polls as this member's signer would if it had just started, and never had a block. That lets replicas start, and confirms nothing.
    fn stand_in_for(&self, member: &Member) {
        let (federation, identity) = (self.federation.clone(), Arc::clone(&member.identity));
        let member = follower::member::new(federation.genesis.id, identity);
        self.stand_ins.lock().unwrap().spawn(async move {
            loop {
                let volumes = federation.volumes();
                let clusters = Vec::from_iter(volumes.iter().map(|volume| federation.cluster_of(volume)));
                tokio::select! {
                    _ = join_all(clusters.iter().map(|cluster| member.attend(cluster))) => {}
                    _ = federation.volume_after(volumes.last().unwrap()) => {}
                }
            }
        });
    }

    /// For a test that runs the signers themselves.
    pub fn stop_the_stand_ins(&self) {
        self.stand_ins.lock().unwrap().abort_all();
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// Runs what `custody bulletin` runs, until the test ends.
    pub fn start_replica(&self) -> AbortHandle {
        self.start_replica_with(None)
    }

    pub fn start_replica_with(&self, limits: Option<replica::Limits>) -> AbortHandle {
        self.start_replica_as(|config| config.limits = limits)
    }

    pub fn start_replica_as(&self, edit: impl FnOnce(&mut replica::Config)) -> AbortHandle {
        self.run_replica("b1", &self.key, &self.ports, edit)
    }

    /// The replica with this name keeps its key file and its folder from one run to the next.
    pub fn run_replica(
        &self,
        name: &str,
        key: &ReplicaKey,
        ports: &service::Ports,
        edit: impl FnOnce(&mut replica::Config),
    ) -> AbortHandle {
        let mut config = self.replica_config(name, ports);
        edit(&mut config);
        if !config.key_file.exists() {
            let passphrase = Passphrase::new("test");
            key.create(&config.key_file, &passphrase, WorkFactor::DEVNET).unwrap();
            passphrase.save(config.passphrase_file.as_ref().unwrap()).unwrap();
        }
        let file = self.path("config.toml");
        // A starting replica flushes its whole file system. What other programs have written must not count against it.
        rustix::fs::syncfs(fs::File::open(&config.key_file).unwrap()).unwrap();
        let data_dir = self.path(name);
        let run = async move {
            eventually(|| !service::DataDir::is_locked(&data_dir)).await;
            let outcome = replica::run(config, &file, std::future::pending()).await;
            eprintln!("the replica in {} has ended: {outcome:?}", data_dir.display());
        };
        tokio::spawn(run).abort_handle()
    }

    fn replica_config(&self, name: &str, ports: &service::Ports) -> replica::Config {
        let [key_file, passphrase_file] =
            ["key", "passphrase"].map(|kind| self.path(&format!("{name}.{kind}")));
        let [peer, client, metrics] = [0, 1, 2].map(|port| ports.address(port));
        let config =
            replica::Config::new("genesis.toml".into(), key_file, name.into(), peer, client, metrics);
        replica::Config { passphrase_file: Some(passphrase_file), ..config }
    }

    pub async fn prune(&self, name: &str) -> Result<replica::Pruned, Error> {
        replica::prune(&self.replica_config(name, &self.ports), &self.path("config.toml")).await
    }

    /// A replica that lets anything in. Under another `name` it starts another history.
    pub fn corrupt_replica(&self, name: &str) -> Replica {
        let (config, key) =
            (bulletin::Config::new(self.path(name)), bulletin::ReplicaKey::from_bytes(*self.key.0));
        Replica::start(config, self.federation.cluster(), key, Arc::new(AdmitAll)).unwrap()
    }

    pub fn replica_url(&self) -> String {
        format!("http://{}", self.ports.address(2))
    }

    /// A node with a folder of its own.
    pub fn node(&self, name: &str) -> Options {
        fs::create_dir_all(self.path(name)).unwrap();
        Options { data_dir: Some(self.path(name)), ..unconfirmed() }
    }

    pub async fn follow(&self, options: Options) -> Follower {
        patiently(Follower::start(&self.federation, options)).await.unwrap()
    }

    pub async fn recover(&self, options: Options, sources: &[&str]) -> Result<Follower, Error> {
        let mut federation = self.federation.clone();
        federation.recovery = Some(Recovery { sources: sources.iter().map(|url| url.to_string()).collect() });
        patiently(Follower::start(&federation, options)).await
    }

    /// Where a new node starts once its operator has asked this source for a bookmark. The bookmark is then removed.
    pub async fn start_by_bookmark(&self, source: &str, key: Key) -> Position {
        let added = patiently(self.federation.add_bookmark(source, key)).await;
        let start = self.follow(unconfirmed()).await.state().position();
        assert_eq!(added.map_or(Position(0), |added| added.position), start);
        let _ = fs::remove_dir_all(self.path("bookmarks"));
        start
    }

    /// Keeps a member following, and so signing checkpoints, until the test ends.
    pub async fn start_member(&self, name: &str, member: &Member) {
        let mut follower =
            self.follow(Options { identity: Some(member.identity.clone()), ..self.node(name) }).await;
        tokio::spawn(async move { while follower.next().await.is_ok() {} });
    }

    /// A signer's segments of one volume, oldest first.
    pub fn segments(&self, node: &str, volume: u64) -> Vec<PathBuf> {
        let files = fs::read_dir(self.path(&format!("{node}/records/{volume}"))).into_iter().flatten();
        let first = |file: &PathBuf| file.file_name()?.to_str()?.split('-').next()?.parse::<u64>().ok();
        let mut all: Vec<_> =
            files.map(|file| file.unwrap().path()).filter(|it| first(it).is_some()).collect();
        all.sort_by_key(first);
        all
    }

    /// The last anchor in a signer's records of volume 0.
    pub fn anchor_now(&self, node: &str) -> Anchor {
        let segment = fs::read(self.segments(node, 0).pop().unwrap()).unwrap();
        Batch::all(&segment).last().unwrap().anchor.unwrap()
    }

    /// Waits until a signer that has been dropped writes no more.
    pub fn await_silence(&self, node: &str) {
        fs::File::open(self.path(node).join("records")).unwrap().lock().unwrap();
    }

    /// Leaves an anchor as the release of version 2 of the rules does.
    pub fn write_old_anchor(&self, node: &str, anchor: Anchor) {
        let mut slots = [&anchor.position.0.to_be_bytes()[..], &anchor.hash].concat();
        slots.extend(Sha256::digest(&slots));
        slots.resize(8192, 0);
        fs::write(self.path(node).join("anchor"), slots).unwrap();
    }

    /// A node's snapshots, oldest first.
    pub fn snapshots(&self, node: &str) -> Vec<Checkpoint> {
        let files = fs::read_dir(self.path(node).join("snapshots")).unwrap();
        let mut all: Vec<_> =
            files.filter_map(|file| file.unwrap().file_name().to_str()?.parse().ok()).collect();
        all.sort();
        all
    }

    pub fn snapshot_path(&self, node: &str, checkpoint: Checkpoint) -> PathBuf {
        self.path(&format!("{node}/snapshots/{checkpoint}"))
    }

    /// The first state of a replay from genesis that passes `test`.
    pub async fn state_when(&self, test: impl Fn(&State) -> bool) -> Arc<State> {
        let from_genesis = Options { no_later_than: Some(Position(0)), ..unconfirmed() };
        until(&mut self.follow(from_genesis).await, |update| test(&update.state)).await.unwrap().state
    }

    pub async fn state_at(&self, position: Position) -> Arc<State> {
        self.state_when(|state| state.position() == position).await
    }

    /// Checks that this is, to the byte, what a replay from genesis gives.
    pub async fn assert_true(&self, state: &State) {
        assert!(state.snapshot() == self.state_at(state.position()).await.snapshot());
    }

    pub async fn say(&self, author: &Secret, statement: Statement) -> Position {
        let state = self.federation.unconfirmed_state().await.unwrap();
        Position(patiently(self.writer.append(statement.seal(&state, author))).await.unwrap())
    }

    /// A fresh request. It is refused, and so remembered, because its script is no address.
    pub fn request(&self, account: &Secret) -> Vec<u8> {
        let id = RequestId::new(Timestamp(service::now_ms()), rand::random());
        let account_key = Key::from(account.public());
        let request = Request {
            account: account_key,
            id,
            amount: Amount::ONE_SAT,
            max_fee: None,
            script: ScriptBuf::new(),
            terms: None,
        };
        request.seal(&account.sign(&request.message(&self.federation.genesis.id).0))
    }

    /// Appends enough to cause at least one snapshot, even during a handover, and gives the last position.
    pub async fn fill(&self) -> Position {
        let appends = (0..2 * SNAPSHOT_INTERVAL).map(|_| self.writer.append(self.request(&self.depositor)));
        Position(patiently(join_all(appends)).await.into_iter().map(Result::unwrap).max().unwrap())
    }

    /// Plays the running ceremony to its end.
    pub async fn make_key(&self, member: &Member) -> Arc<State> {
        let mut state = patiently(self.federation.unconfirmed_state()).await.unwrap();
        while let Some(ceremony) = state.running_ceremony() {
            let mut last = Position(0);
            for statement in member.statements(ceremony) {
                last = self.say(&member.identity, statement).await;
            }
            state = self.state_at(last).await;
        }
        state
    }

    pub async fn hand_over(&self, to: &Member) -> Arc<State> {
        self.stand_in_for(to);
        let state = patiently(self.federation.unconfirmed_state()).await.unwrap();
        let action = Action::Rotate {
            parent: state.active().unwrap().epoch,
            committee: Arc::new(to.committee.clone()),
        };
        let motion = Motion { ceremony: state.newest_ceremony().id, expires: state.now() + 600_000, action };
        self.say(&self.founder.custodian, Statement::Propose(motion)).await;
        self.make_key(to).await
    }

    /// Waits until a checkpoint after the present is signed.
    pub async fn next_checkpoint(&self) -> Checkpoint {
        self.next_checkpoint_that(|_| true).await
    }

    /// The same for one that the replica has. Of two snapshots in a row, one node may skip the first and another sign it.
    pub async fn next_checkpoint_at_the_replica(&self) -> Checkpoint {
        self.next_checkpoint_that(|signed| self.snapshots("b1").contains(signed)).await
    }

    async fn next_checkpoint_that(&self, test: impl Fn(&Checkpoint) -> bool) -> Checkpoint {
        let now = patiently(self.federation.unconfirmed_state()).await.unwrap().position();
        self.fill().await;
        let signed = |state: &State| state.signed_checkpoint().filter(|signed| signed.position > now);
        signed(&*self.state_when(|state| signed(state).as_ref().is_some_and(&test)).await).unwrap()
    }
}
