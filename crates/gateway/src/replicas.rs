//! Which replicas are voting. The log does not say, so the gateway keeps asking each for its signed head.

use std::{
    convert::Infallible,
    time::{Duration, Instant},
};

use follower::Federation;
use futures::future::join_all;
use parking_lot::Mutex;

/// One connection and one signature a second cost a replica nothing, and `may-leave` needs fresh news.
const ASK_EVERY: Duration = Duration::from_secs(1);
/// A replica that hangs gives no answer at all, so an old one must run out.
const ANSWER_HOLDS_FOR: Duration = Duration::from_secs(4);

/// The replicas, as this gateway last heard from them.
pub(crate) struct ReplicaWatch {
    federation: Federation,
    started: Instant,
    /// In the order of the genesis file.
    heard: Mutex<Vec<Heard>>,
}

#[derive(Clone, Copy, Default)]
struct Heard {
    /// When it answered the last question, if it did.
    answered: Option<Instant>,
    /// When it last said that it votes.
    voted: Option<Instant>,
}

/// One replica, now.
pub(crate) struct Seen<'a> {
    pub card: &'a federation::genesis::Replica,
    pub reachable: bool,
    pub voting: bool,
    /// How long it has not been seen voting, or this gateway has been running.
    pub idle: Duration,
}

impl ReplicaWatch {
    pub fn new(federation: Federation) -> Self {
        let heard = vec![Heard::default(); federation.cluster.replicas.len()];
        Self { federation, started: Instant::now(), heard: Mutex::new(heard) }
    }

    pub async fn run(&self) -> Infallible {
        join_all((0..self.federation.cluster.replicas.len()).map(|index| self.keep_asking(index))).await[0]
    }

    async fn keep_asking(&self, index: usize) -> Infallible {
        let cluster = &self.federation.cluster;
        loop {
            let (live, now) = (cluster.is_live(&cluster.replicas[index]).await, Instant::now());
            let voted = if live == Some(true) { Some(now) } else { self.heard.lock()[index].voted };
            self.heard.lock()[index] = Heard { answered: live.map(|_| now), voted };
            tokio::time::sleep(ASK_EVERY).await;
        }
    }

    /// How many replicas may be missing while the log still grows.
    pub fn max_faulty(&self) -> usize {
        self.federation.cluster.max_faulty()
    }

    pub fn seen(&self) -> Vec<Seen<'_>> {
        let see = |(card, Heard { answered, voted })| {
            let reachable = answered.is_some_and(|at| at.elapsed() < ANSWER_HOLDS_FOR);
            let idle = voted.unwrap_or(self.started).elapsed();
            Seen { card, reachable, voting: reachable && voted == answered, idle }
        };
        self.federation
            .genesis
            .charter
            .replicas
            .iter()
            .zip(self.heard.lock().iter().copied())
            .map(see)
            .collect()
    }
}
