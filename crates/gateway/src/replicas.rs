//! Which replicas are voting. The log does not say, so the gateway keeps asking each for its signed head.

use std::{
    collections::{BTreeSet, HashMap},
    convert::Infallible,
    time::{Duration, Instant},
};

use federation::genesis::Replica;
use follower::{
    Cluster, Federation, ReplicaInfo,
    census::{Census, Health},
};
use futures::future::join_all;
use parking_lot::Mutex;

use crate::answers::copies::Copies;

/// One connection and one signature a second cost a replica nothing, and `may-leave` needs fresh news.
const ASK_EVERY: Duration = Duration::from_secs(1);
/// A replica that hangs gives no answer at all, so an old one must run out.
const ANSWER_HOLDS_FOR: Duration = Duration::from_secs(4);
/// How long a start waits for replicas that neither answer nor refuse.
const FIRST_ANSWERS_WITHIN: Duration = Duration::from_secs(1);

/// The replicas, as this gateway last heard from them.
pub(crate) struct ReplicaWatch {
    federation: Federation,
    lost_volumes: BTreeSet<u64>,
    /// Of the current volume's replicas, by key.
    heard: Mutex<HashMap<[u8; 32], Heard>>,
    /// What they last said of their links and of the finished volumes, and when.
    health: Mutex<HashMap<[u8; 32], (Instant, Health)>>,
}

#[derive(Clone)]
struct Heard {
    /// When it was first asked.
    since: Instant,
    /// Whether a question has ended, in any way.
    was_asked: bool,
    /// When it answered the last question, if it did.
    answered: Option<Instant>,
    /// When it last said that it votes.
    voted: Option<Instant>,
}

impl Default for Heard {
    fn default() -> Self {
        Self { since: Instant::now(), was_asked: false, answered: None, voted: None }
    }
}

/// One replica, now.
pub(crate) struct Seen {
    pub card: Replica,
    pub reachable: bool,
    pub voting: bool,
    /// How long it has not been seen voting, or has been watched.
    pub idle: Duration,
    pub awaited: Vec<String>,
    /// The peers that it says it has no link to, if it has just said.
    pub unlinked: Option<Vec<String>>,
}

impl ReplicaWatch {
    pub fn new(federation: Federation, lost_volumes: BTreeSet<u64>) -> Self {
        Self { federation, lost_volumes, heard: Mutex::default(), health: Mutex::default() }
    }

    pub async fn run(&self) -> Infallible {
        loop {
            let volume = self.federation.volume();
            let cluster = self.federation.cluster_of(&volume);
            self.heard.lock().retain(|key, _| volume.replicas.iter().any(|replica| replica.key == *key));
            self.health.lock().retain(|key, _| volume.replicas.iter().any(|replica| replica.key == *key));
            let counting = cluster.replicas.iter().map(|replica| self.keep_counting(&cluster, replica));
            tokio::select! {
                _ = join_all(counting) => {}
                _ = join_all(cluster.replicas.iter().map(|replica| self.keep_asking(&cluster, replica))) => {}
                _ = self.federation.volume_after(&volume) => {}
            }
        }
    }

    /// Waits until each replica has had its chance to answer.
    pub async fn first_answers(&self) {
        let began = Instant::now();
        let was_asked = |card: &Replica| self.heard.lock().get(&card.key).is_some_and(|it| it.was_asked);
        while began.elapsed() < FIRST_ANSWERS_WITHIN
            && !self.federation.volume().replicas.iter().all(was_asked)
        {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    async fn keep_asking(&self, cluster: &Cluster, replica: &ReplicaInfo) -> Infallible {
        let mut heard = self.heard.lock().entry(replica.key).or_default().clone();
        loop {
            let (live, now) = (cluster.is_live(replica).await, Instant::now());
            (heard.was_asked, heard.answered) = (true, live.map(|_| now));
            if live == Some(true) {
                heard.voted = Some(now);
            }
            self.heard.lock().insert(replica.key, heard.clone());
            tokio::time::sleep(ASK_EVERY).await;
        }
    }

    async fn keep_counting(&self, cluster: &Cluster, replica: &ReplicaInfo) -> Infallible {
        // After an amendment the answers change within moments, and those who leave are waiting for them.
        let mut pause = ASK_EVERY / 8;
        loop {
            match Health::of(cluster, replica).await {
                Some(health) => self.health.lock().insert(replica.key, (Instant::now(), health)),
                None => self.health.lock().remove(&replica.key),
            };
            tokio::time::sleep(pause).await;
            pause = (pause * 2).min(ASK_EVERY);
        }
    }

    /// What the current volume's replicas have of the finished ones.
    pub fn copies(&self) -> Copies {
        let cluster = self.federation.cluster();
        let holdings = |replica: &ReplicaInfo| self.fresh(&replica.key, |health| health.holdings.clone());
        Copies {
            census: Census {
                answers: cluster.replicas.iter().map(holdings).collect(),
                max_faulty: cluster.max_faulty(),
            },
            names: cluster.replicas.into_iter().map(|replica| replica.name).collect(),
            lost: self.lost_volumes.clone(),
        }
    }

    /// The names of those that say that they cannot keep their disks within their limits.
    pub fn with_unbounded_disks(&self) -> Vec<String> {
        let says_so =
            |card: &&Replica| self.fresh(&card.key, |health| health.is_disk_unbounded) == Some(true);
        self.federation.volume().replicas.iter().filter(says_so).map(|card| card.name.clone()).collect()
    }

    /// A part of what the replica with this key has just said of its health.
    fn fresh<T>(&self, key: &[u8; 32], part: impl FnOnce(&Health) -> T) -> Option<T> {
        let all = self.health.lock();
        all.get(key).filter(|(at, _)| at.elapsed() < ANSWER_HOLDS_FOR).map(|(_, health)| part(health))
    }

    /// How many replicas may be missing while the log still grows.
    pub fn max_faulty(&self) -> usize {
        self.federation.cluster().max_faulty()
    }

    pub fn seen(&self) -> Vec<Seen> {
        let see = |card: &Replica| {
            let Heard { since, answered, voted, .. } =
                self.heard.lock().get(&card.key).cloned().unwrap_or_default();
            let reachable = answered.is_some_and(|at| at.elapsed() < ANSWER_HOLDS_FOR);
            let idle = voted.unwrap_or(since).elapsed();
            let voting = reachable && voted == answered;
            let unlinked = self.fresh(&card.key, |health| health.unlinked.clone());
            let awaited = self.fresh(&card.key, |health| health.awaited.clone()).unwrap_or_default();
            Seen { card: card.clone(), reachable, voting, idle, awaited, unlinked }
        };
        self.federation.volume().replicas.iter().map(see).collect()
    }
}
