//! A committee of four and its gateways, as the real followers that they run. The founders confirm without a key, so none is made.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    fs,
    process::Command,
    sync::{Arc, Mutex},
    time::Duration,
};

use bulletin::{Block, Cluster, Hash, poll};
use federation::{
    Card, Committee, Digest, Params, Position,
    genesis::{Charter, Replica},
};
use follower::{Federation, Follower, Options, Progress};
use tempfile::TempDir;
use threshold::Secret;
use tokio::{task::JoinSet, time::timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::{load::until, restarts::append, testnet::Testnet};

pub const EVERYONE: &str = "signer s0, signer s1, signer s2, signer s3";

pub struct Members {
    folder: TempDir,
    identities: Vec<Arc<Secret>>,
    /// By the number of the run, which has a data folder of its own.
    running: BTreeMap<usize, Node>,
    /// Every block that any gateway has been shown.
    shown: Arc<Mutex<Vec<(Position, Hash)>>>,
}

pub struct Node {
    pub progress: Progress,
    last: Arc<Mutex<Position>>,
    task: AbortOnDropHandle<()>,
}

impl Node {
    /// The position of the last update.
    pub fn last(&self) -> u64 {
        assert!(!self.task.is_finished(), "a follower has ended");
        self.last.lock().unwrap().0
    }

    pub async fn present_within(&self, seconds: u64) -> Option<u64> {
        timeout(Duration::from_secs(seconds), self.progress.present()).await.ok().map(|position| position.0)
    }
}

impl Members {
    /// Gives the testnet, which must not have started, their federation's namespace and committee.
    pub fn of(net: &mut Testnet) -> Self {
        let secret = || Secret::generate(&mut rand::thread_rng());
        let identities: Vec<_> = (0..4).map(|_| Arc::new(secret())).collect();
        let card = |(i, identity): (usize, &Arc<Secret>)| {
            Card::new(&format!("s{i}"), &format!("host:{}", i + 1), identity, &secret(), &secret())
        };
        let replica = |it: &bulletin::ReplicaInfo| Replica {
            name: it.name.clone(),
            key: it.key,
            peer_address: it.peer_address.clone(),
            client_address: it.client_address.clone(),
            provider: None,
        };
        let charter = Charter {
            rules: federation::RULES,
            network: bitcoin::Network::Regtest,
            params: Params::default(),
            balances: None,
            replicas: net.cluster.replicas.iter().map(replica).collect(),
            committee: Committee::new(identities.iter().enumerate().map(card).collect(), None, None),
        };
        let cards = charter.committee.members.iter().map(|card| (card.name.clone(), card.identity.0));
        let committee =
            bulletin::Committee { members: cards.collect(), threshold: charter.committee.threshold() };
        net.setups.iter_mut().for_each(|setup| setup.committees = vec![committee.clone()]);
        let members = Self {
            folder: tempfile::tempdir().unwrap(),
            identities,
            running: BTreeMap::new(),
            shown: Arc::default(),
        };
        fs::write(members.folder.path().join("genesis.toml"), charter.to_toml()).unwrap();
        net.set_namespace(members.federation(&net.cluster).genesis.id.0);
        members
    }

    /// As a node sees it that has these addresses for the replicas.
    pub fn federation(&self, seen: &Cluster) -> Federation {
        let replicas = seen.replicas.iter().map(|it| (it.name.clone(), it.client_address.clone())).collect();
        let config = follower::Config { replicas, ..follower::Config::new("genesis.toml") };
        config.load(self.folder.path().join("config.toml")).unwrap()
    }

    async fn follow(&self, seen: &Cluster, options: Options) -> Node {
        let shown = (!options.anchored).then(|| Arc::clone(&self.shown));
        let mut follower = Follower::start(&self.federation(seen), options).await.unwrap();
        let (progress, last) = (follower.progress(), Arc::<Mutex<Position>>::default());
        let position = Arc::clone(&last);
        let task = tokio::spawn(async move {
            loop {
                let update = follower.next().await.unwrap();
                if let Some(shown) = &shown {
                    assert!(update.confirmed);
                    shown.lock().unwrap().push((update.state.position(), update.hash));
                }
                *position.lock().unwrap() = update.state.position();
            }
        });
        Node { progress, last, task: AbortOnDropHandle::new(task) }
    }

    pub async fn start(&mut self, run: usize, member: usize, seen: &Cluster) {
        let dir = self.folder.path().join(run.to_string());
        fs::create_dir_all(&dir).unwrap();
        let identity = Some(Arc::clone(&self.identities[member]));
        let options = Options { data_dir: Some(dir), anchored: true, identity, ..Options::default() };
        let node = self.follow(seen, options).await;
        self.running.insert(run, node);
    }

    pub async fn start_all(&mut self, seen: &Cluster) {
        for member in 0..4 {
            self.start(member, member, seen).await;
        }
    }

    /// A member that gives this block as its newest, whatever the log does.
    pub fn stand_at(&self, member: usize, block: &Block, seen: &Cluster) -> AbortOnDropHandle<Infallible> {
        let liar = self.answerer(member, seen);
        liar.has_stored(block.height, block.hash);
        liar.set_state(poll::MemberState::CaughtUp);
        let cluster = seen.clone();
        AbortOnDropHandle::new(tokio::spawn(async move { liar.attend(&cluster).await }))
    }

    /// These members answer polls, and say that they have never had a block.
    pub fn deny_all(&self, seen: &Cluster) -> JoinSet<Infallible> {
        let attend = |member| {
            let (member, cluster) = (self.answerer(member, seen), seen.clone());
            async move { member.attend(&cluster).await }
        };
        (0..4).map(attend).collect()
    }

    fn answerer(&self, member: usize, seen: &Cluster) -> poll::Member {
        follower::member::new(Digest(seen.namespace), Arc::clone(&self.identities[member]))
    }

    pub async fn until_caught_up(&self) {
        for progress in self.progress() {
            until("a member to catch up", || progress.is_caught_up()).await;
        }
    }

    /// A block is confirmed once a quorum has it, so the last member may still lack it.
    pub async fn until_all_have(&self, log: &[Block]) {
        let has_it = |member: &Node| member.last() >= log.len() as u64;
        until("every member to have the entry", || self.running.values().all(has_it)).await;
    }

    /// Stops this run for a cut.
    pub fn freeze(&self, run: usize, seen: &Cluster) {
        follower::cut::freeze(&self.federation(seen), &self.folder.path().join(run.to_string())).unwrap();
    }

    /// Flips a bit in the last batch of a run that has been stopped.
    pub fn rot(&self, run: usize) {
        let records = self.folder.path().join(format!("{run}/records"));
        fs::File::open(&records).unwrap().lock().unwrap();
        let mut bytes = fs::read(records.join("0/1")).unwrap();
        let place = bytes.len() - 70;
        bytes[place] ^= 1;
        fs::write(records.join("0/1"), bytes).unwrap();
    }

    /// Gives a later run a backup of one that has been stopped.
    pub fn copy(&self, from: usize, to: usize) {
        let [from, to] = [from, to].map(|run| self.folder.path().join(run.to_string()));
        fs::File::open(from.join("records")).unwrap().lock().unwrap();
        assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
    }

    pub fn run(&self, run: usize) -> &Node {
        &self.running[&run]
    }

    pub fn stop(&mut self, run: usize) {
        self.running.remove(&run);
    }

    pub fn stop_all(&mut self) {
        self.running.clear();
    }

    pub fn progress(&self) -> impl Iterator<Item = &Progress> {
        self.running.values().map(|node| &node.progress)
    }

    /// A gateway with an empty disk.
    pub async fn gateway(&self, seen: &Cluster) -> Node {
        self.follow(seen, Options::default()).await
    }

    /// Gives the log up to a new entry, once this gateway has been shown that.
    pub async fn confirm_an_entry(&self, gateway: &Node, cluster: &Cluster) -> Vec<Block> {
        let log = append(cluster).await;
        let last = log.last().unwrap();
        until("a gateway to show the entry", || gateway.last() >= last.height).await;
        assert!(self.shown.lock().unwrap().contains(&(Position(last.height), last.hash)));
        log
    }

    /// The highest position that any gateway has been shown.
    pub fn highest_shown(&self) -> u64 {
        self.shown.lock().unwrap().iter().map(|(position, _)| position.0).max().unwrap_or(0)
    }

    /// No member has ended, and no two blocks that gateways have been shown contradict each other.
    pub fn assert_one_history(&self) {
        self.running.values().for_each(|member| _ = member.last());
        let mut history = BTreeMap::new();
        for (position, hash) in self.shown.lock().unwrap().iter() {
            assert_eq!(
                history.entry(position).or_insert(hash),
                &hash,
                "two blocks were confirmed at {position}"
            );
        }
    }
}
