//! A committee of four and its gateways, as the real followers that they run. The founders confirm without a key, so none is made.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    fs,
    sync::{Arc, Mutex},
    time::Duration,
};

use bulletin::{Block, Cluster, Hash, poll};
use federation::{
    Card, Committee, Key, Params, Position,
    genesis::{Charter, Replica},
};
use follower::{Federation, Follower, Options, Progress};
use tempfile::TempDir;
use threshold::Secret;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::{load::until, testnet::Testnet, witnesses::append};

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
    /// Gives the testnet, which must not have started, their federation's namespace.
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
        };
        let charter = Charter {
            rules: federation::RULES,
            network: bitcoin::Network::Regtest,
            params: Params::default(),
            balances: None,
            replicas: net.cluster.replicas.iter().map(replica).collect(),
            committee: Committee::new(identities.iter().enumerate().map(card).collect(), None, None),
        };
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
    fn federation(&self, seen: &Cluster) -> Federation {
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
        let (identity, cluster) = (Arc::clone(&self.identities[member]), seen.clone());
        let liar = poll::Member::new(Key::from(identity.public()).0, move |message| {
            identity
                .sign(&threshold::tagged_hash("custody/poll/v1", &[&cluster.namespace, message]))
                .serialize()
        });
        liar.has_stored(block.height, block.hash);
        liar.has_caught_up();
        let cluster = seen.clone();
        AbortOnDropHandle::new(tokio::spawn(async move { liar.attend(&cluster).await }))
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
