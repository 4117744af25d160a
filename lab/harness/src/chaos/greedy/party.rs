//! What every greedy party has: a link of its own, a view of the state, and a record of its attacks.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::{Arc, Mutex},
};

use bulletin::Cluster;
use federation::State;
use serde::Serialize;
use tokio::{runtime::Handle, sync::watch};

use crate::lock;

/// One attack, and the evidence that it took place.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Attack {
    /// The entries, requests, calls or connections that it has sent.
    pub sent: u64,
    /// What its victims answered, or which lies they were told, and how often. An attack with none never reached them.
    pub outcomes: BTreeMap<String, u64>,
}

/// Where a running attack keeps its record.
#[derive(Clone, Default)]
pub(super) struct Score(Arc<Mutex<Attack>>);

impl Score {
    pub(super) fn sent(&self, count: u64) {
        lock(&self.0).sent += count;
    }

    pub(super) fn note(&self, outcome: &str) {
        self.note_many(outcome, 1);
    }

    pub(super) fn note_many(&self, outcome: &str, count: u64) {
        if count > 0 {
            *lock(&self.0).outcomes.entry(outcome.into()).or_default() += count;
        }
    }
}

/// All the attacks of a run, by names like `member.small-junk`.
#[derive(Default)]
pub(super) struct Attacks {
    /// Only attacks whose names start with one of these are made. If there are none, all are.
    only: Vec<String>,
    scores: Mutex<BTreeMap<String, Score>>,
}

impl Attacks {
    pub(super) fn only(only: &[String]) -> Self {
        Self { only: only.to_vec(), ..Self::default() }
    }

    /// Opens the record of an attack, unless the run leaves it out.
    pub(super) fn begin(&self, name: &str) -> Option<Score> {
        let is_wanted = self.only.is_empty() || self.only.iter().any(|start| name.starts_with(start));
        is_wanted.then(|| lock(&self.scores).entry(name.into()).or_default().clone())
    }

    pub(super) fn so_far(&self) -> BTreeMap<String, Attack> {
        lock(&self.scores).iter().map(|(name, score)| (name.clone(), lock(&score.0).clone())).collect()
    }

    /// Those that have not reached a victim yet.
    pub(super) fn missing(&self) -> Vec<String> {
        self.so_far().into_iter().filter(|(_, it)| it.outcomes.is_empty()).map(|(name, _)| name).collect()
    }
}

/// One greedy party. Its addresses lead through its own link, to honest nodes only.
#[derive(Clone)]
pub(super) struct Party {
    pub(super) name: &'static str,
    pub(super) cluster: Cluster,
    pub(super) replicas: Vec<SocketAddr>,
    pub(super) gateways: Vec<SocketAddr>,
    pub(super) signers: BTreeMap<String, SocketAddr>,
    pub(super) states: watch::Receiver<Arc<State>>,
    pub(super) attacks: Arc<Attacks>,
    pub(super) runtime: Handle,
}

impl Party {
    pub(super) fn state(&self) -> Arc<State> {
        Arc::clone(&self.states.borrow())
    }

    pub(super) fn begin(&self, attack: &str) -> Option<Score> {
        self.attacks.begin(&format!("{}.{attack}", self.name))
    }

    /// Runs an attack until the attackers' runtime ends.
    pub(super) fn attack<F>(&self, attack: &str, run: impl FnOnce(Self, Score) -> F)
    where
        F: Future<Output: Send> + Send + 'static,
    {
        if let Some(score) = self.begin(attack) {
            self.runtime.spawn(run(self.clone(), score));
        }
    }
}

/// How many of the connections that an attack wants it may open, since the honest clients share our descriptors.
pub(super) fn affordable(connections: usize) -> usize {
    const ENOUGH_FOR_ALL: u64 = 20_000;
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(u64::MAX);
    (connections * limit.min(ENOUGH_FOR_ALL) as usize / ENOUGH_FOR_ALL as usize).max(1)
}
