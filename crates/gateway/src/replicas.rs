//! Which replicas are voting. The log does not say, so the gateway keeps asking each for its signed head.

use std::{
    collections::HashMap,
    convert::Infallible,
    time::{Duration, Instant},
};

use federation::genesis::Replica;
use follower::{
    Cluster, Federation, ReplicaInfo,
    replica::{Census, Holdings},
};
use futures::future::join_all;
use parking_lot::Mutex;

/// One connection and one signature a second cost a replica nothing, and `may-leave` needs fresh news.
const ASK_EVERY: Duration = Duration::from_secs(1);
/// A replica that hangs gives no answer at all, so an old one must run out.
const ANSWER_HOLDS_FOR: Duration = Duration::from_secs(4);

/// The replicas, as this gateway last heard from them.
pub(crate) struct ReplicaWatch {
    federation: Federation,
    /// Of the current volume's replicas, by key.
    heard: Mutex<HashMap<[u8; 32], Heard>>,
    /// What they last said that they have of the finished volumes, and when.
    holdings: Mutex<HashMap<[u8; 32], (Instant, Holdings)>>,
}

#[derive(Clone)]
struct Heard {
    /// When it was first asked.
    since: Instant,
    /// When it answered the last question, if it did.
    answered: Option<Instant>,
    /// When it last said that it votes.
    voted: Option<Instant>,
    /// The replicas that it last said it waits for.
    awaited: Vec<String>,
}

impl Default for Heard {
    fn default() -> Self {
        Self { since: Instant::now(), answered: None, voted: None, awaited: Vec::new() }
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
}

impl ReplicaWatch {
    pub fn new(federation: Federation) -> Self {
        Self { federation, heard: Mutex::default(), holdings: Mutex::default() }
    }

    pub async fn run(&self) -> Infallible {
        loop {
            let volume = self.federation.volume();
            let cluster = self.federation.cluster_of(&volume);
            self.heard.lock().retain(|key, _| volume.replicas.iter().any(|replica| replica.key == *key));
            self.holdings.lock().retain(|key, _| volume.replicas.iter().any(|replica| replica.key == *key));
            let counting = cluster.replicas.iter().map(|replica| self.keep_counting(&cluster, replica));
            tokio::select! {
                _ = join_all(counting), if volume.number > 0 => {}
                _ = join_all(cluster.replicas.iter().map(|replica| self.keep_asking(&cluster, replica))) => {}
                _ = self.federation.volume_after(&volume) => {}
            }
        }
    }

    async fn keep_asking(&self, cluster: &Cluster, replica: &ReplicaInfo) -> Infallible {
        let mut heard = self.heard.lock().entry(replica.key).or_default().clone();
        loop {
            let (live, now) = (cluster.is_live(replica).await, Instant::now());
            heard.answered = live.map(|_| now);
            if live == Some(true) {
                heard.voted = Some(now);
            }
            heard.awaited.retain(|_| live == Some(false));
            self.heard.lock().insert(replica.key, heard.clone());
            if live == Some(false) {
                heard.awaited = cluster.awaited_by(replica).await;
                self.heard.lock().insert(replica.key, heard.clone());
            }
            tokio::time::sleep(ASK_EVERY).await;
        }
    }

    async fn keep_counting(&self, cluster: &Cluster, replica: &ReplicaInfo) -> Infallible {
        // After an amendment the answers change within moments, and those who leave are waiting for them.
        let mut pause = ASK_EVERY / 8;
        loop {
            match Holdings::of(cluster, replica).await {
                Some(holdings) => self.holdings.lock().insert(replica.key, (Instant::now(), holdings)),
                None => self.holdings.lock().remove(&replica.key),
            };
            tokio::time::sleep(pause).await;
            pause = (pause * 2).min(ASK_EVERY);
        }
    }

    /// What the current volume's replicas have of the finished ones.
    pub fn census(&self) -> Census {
        let (cluster, holdings) = (self.federation.cluster(), self.holdings.lock());
        let fresh = |replica: &ReplicaInfo| {
            holdings.get(&replica.key).filter(|(at, _)| at.elapsed() < ANSWER_HOLDS_FOR)
        };
        let answers = cluster.replicas.iter().map(|replica| Some(fresh(replica)?.1.clone())).collect();
        Census { answers, max_faulty: cluster.max_faulty() }
    }

    /// How many replicas may be missing while the log still grows.
    pub fn max_faulty(&self) -> usize {
        self.federation.cluster().max_faulty()
    }

    pub fn seen(&self) -> Vec<Seen> {
        let see = |card: &Replica| {
            let Heard { since, answered, voted, awaited } =
                self.heard.lock().get(&card.key).cloned().unwrap_or_default();
            let reachable = answered.is_some_and(|at| at.elapsed() < ANSWER_HOLDS_FOR);
            let idle = voted.unwrap_or(since).elapsed();
            Seen { card: card.clone(), reachable, voting: reachable && voted == answered, idle, awaited }
        };
        self.federation.volume().replicas.iter().map(see).collect()
    }
}
