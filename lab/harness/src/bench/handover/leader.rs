//! Finds the replica that leads the log, and keeps pausing whichever does.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use futures::future::join_all;
use rustix::process::{Pid, Signal, kill_process};
use tokio::time::{interval, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    devnet::{Metrics, Node, signals::signal_all},
    patiently,
};

const WATCH: Duration = Duration::from_millis(100);
const FLAP_EVERY: Duration = Duration::from_secs(3);
const FLAP_FOR: Duration = Duration::from_millis(400);

/// The one that proposes the most blocks from now on, as soon as any does. A replica's own opinion would not do,
/// since one that has been deposed may not know it.
pub(super) async fn find(replicas: &[Node]) -> Result<&Node> {
    let count =
        async |node| Some(Metrics::of(node).await.ok()?.value("bulletin_proposals_total").unwrap_or(0.0));
    let watch = async {
        let before = join_all(replicas.iter().map(count)).await;
        loop {
            sleep(WATCH).await;
            let now = join_all(replicas.iter().map(count)).await;
            let grown = replicas.iter().zip(&before).zip(now);
            let grown = grown.filter_map(|((node, before), now)| Some((node, (now? - (*before)?) as u64)));
            if let Some((node, _)) = grown.filter(|(_, blocks)| *blocks > 0).max_by_key(|(_, blocks)| *blocks)
            {
                return Ok(node);
            }
        }
    };
    patiently("a replica to propose a block", watch).await
}

/// Pauses one leader after another, until it is dropped.
pub(super) struct Flapping {
    pauses: Arc<HashMap<String, AtomicU64>>,
    _task: AbortOnDropHandle<()>,
}

impl Flapping {
    /// It begins with `first`.
    pub(super) fn start(first: &Node, replicas: Vec<Node>, pids: HashMap<String, Pid>) -> Self {
        let pauses: Arc<HashMap<_, _>> = Arc::new(pids.keys().map(|name| (name.clone(), 0.into())).collect());
        let (counts, mut leader) = (Arc::clone(&pauses), first.name.clone());
        let flap = async move {
            let mut ticks = interval(FLAP_EVERY);
            ticks.tick().await;
            loop {
                if let Some(_paused) = pids.get(&leader).and_then(|pid| Paused::new(*pid)) {
                    AtomicU64::fetch_add(&counts[&leader], 1, Relaxed);
                    sleep(FLAP_FOR).await;
                }
                ticks.tick().await;
                let Ok(next) = find(&replicas).await else { return };
                leader.clone_from(&next.name);
            }
        };
        Self { pauses, _task: AbortOnDropHandle::new(tokio::spawn(flap)) }
    }

    /// How often each replica has been paused so far.
    pub(super) fn pauses(&self) -> impl Iterator<Item = (String, u64)> {
        self.pauses.iter().map(|(name, count)| (name.clone(), count.load(Relaxed)))
    }
}

/// It wakes when this is dropped.
struct Paused(Pid);

impl Paused {
    fn new(pid: Pid) -> Option<Self> {
        kill_process(pid, Signal::STOP).ok().map(|()| Self(pid))
    }
}

impl Drop for Paused {
    fn drop(&mut self) {
        signal_all(&[self.0], Signal::CONT);
    }
}
