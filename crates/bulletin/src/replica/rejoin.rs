//! When a starting replica may vote.
//!
//! Its disk may be empty or old, so it may have cast votes that it no longer knows of, and an old disk
//! cannot be told from a good one. So whenever the others can go on without it, it first follows the log to a
//! certified block that is stamped well after its own start. No honest replica voted for that block before this one
//! started, and a view that becomes final is never skipped. So no later view had begun by then, and it votes only in those.
//!
//! Any leader's block will do, and no leader can hold the log's clock back for long. So a liar cannot keep it waiting.
//!
//! A volume that opened well after this replica's start needs none of that: no earlier run can have voted in it.
//!
//! If the log stands still instead, the others need its vote. It then votes on what its disk says; if
//! that was wrong, it is one of the `f` faulty replicas. A liar whose vote the others need can be the only one to hold
//! certificates, and show them or hand them out as slowly as it likes. So only fresh blocks that `f + 1` replicas have
//! count as growth.

use std::{cmp::Reverse, io, time::Duration};

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use super::{node::Node, proposer::MAX_PROPOSAL_AGE_MS};

/// Present once this disk has been voted from, in the volume whose folder it is in.
const VOTED_FILE: &str = "voted";
/// For how many view timeouts the log must stand still, for a disk with votes on it.
const STANDSTILL_VIEWS: u32 = 3;
/// The same for a new disk.
const NEW_DISK_STANDSTILL_VIEWS: u32 = 15;

/// A block that a replica proved final.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Tip {
    height: u64,
    timestamp_ms: u64,
}

impl Tip {
    /// Whether the log has grown to here, by a block whose timestamp voters would still take.
    fn is_growth(self, before: Self, now_ms: u64, max_skew_ms: u64) -> bool {
        self > before && self.timestamp_ms + max_skew_ms + MAX_PROPOSAL_AGE_MS >= now_ms
    }
}

/// What the other replicas said.
#[derive(Default)]
struct Survey {
    answers: usize,
    any_live: bool,
    /// The newest block that any of them has.
    newest: Tip,
    /// The newest that `f + 1` have, so that an honest one will serve it.
    common: Tip,
}

pub(super) async fn wait_until_safe(node: &Node) -> io::Result<()> {
    let voted_file = node.config.log_folder(node.number).join(VOTED_FILE);
    let has_voted = voted_file.try_exists()?;
    if !is_older_than_the_volume(node) {
        outwait_lost_votes(node, has_voted).await;
    }
    if has_voted { Ok(()) } else { service::write_atomically(voted_file, []) }
}

/// The margin is that of [`follow_past`]. A volume that seems to open in the future shows that our clock was rolled back.
fn is_older_than_the_volume(node: &Node) -> bool {
    let (now_ms, skew_ms) = (node.now_ms(), node.config.timing().max_clock_skew_ms);
    let start_ms = now_ms.saturating_sub(node.started.elapsed().as_millis() as u64);
    let opened_ms = node.volume.borrow().opened_ms;
    start_ms + 2 * skew_ms < opened_ms && opened_ms <= now_ms + 2 * skew_ms
}

async fn outwait_lost_votes(node: &Node, has_voted: bool) {
    let view_timeout = Duration::from_millis(node.config.timing().view_timeout_ms);

    let started = Instant::now();
    let others = survey_quorum(node, view_timeout).await;
    let lost_disk = !has_voted && others.newest.height > 0;
    let catch_up = async {
        if others.any_live || lost_disk {
            follow_past(node, started, others.newest.timestamp_ms).await;
        }
        node.log.reached(others.newest.height).await;
    };
    let patience = view_timeout * if has_voted { STANDSTILL_VIEWS } else { NEW_DISK_STANDSTILL_VIEWS };
    tokio::select! {
        () = catch_up => {}
        () = standstill(node, others.common, patience) => tracing::warn!(lost_disk, "the log stands still without this replica"),
    }
}

/// Resolves once the log has a certified block that no honest replica can have voted for before we `started`.
///
/// A timestamp may be one skew ahead of a voter's clock, and that clock another ahead of ours. In case ours was rolled
/// back with the disk, the start is taken to be no earlier than the block that the others have just shown.
async fn follow_past(node: &Node, started: Instant, shown_ms: u64) {
    loop {
        let height = node.log.height();
        // The clock is read anew each time, as it may have been put right meanwhile.
        let start_ms = node.now_ms().saturating_sub(started.elapsed().as_millis() as u64).max(shown_ms);
        let safe_ms = start_ms + 2 * node.config.timing().max_clock_skew_ms;
        if node.log.certified().is_some_and(|record| record.header.timestamp_ms > safe_ms) {
            return;
        }
        node.log.reached(height + 1).await;
    }
}

/// Resolves once the others' log has not grown for `patience`, and this replica has all of it.
async fn standstill(node: &Node, mut before: Tip, patience: Duration) {
    loop {
        sleep(patience).await;
        let latest = survey_quorum(node, patience).await.common;
        if !latest.is_growth(before, node.now_ms(), node.config.timing().max_clock_skew_ms)
            && timeout(patience, node.log.reached(latest.height)).await.is_ok()
        {
            return;
        }
        before = latest;
    }
}

/// Without the rest of a quorum there is nothing to vote on, nor a way to know what was missed. So silence is
/// never taken for a standstill.
async fn survey_quorum(node: &Node, patience: Duration) -> Survey {
    let others_in_quorum = node.cluster.replicas.len() - node.cluster.max_faulty() - 1;
    let mut others = survey(node, patience).await;
    if others.answers < others_in_quorum {
        tracing::info!("waiting until enough other replicas answer on their client ports");
    }
    while others.answers < others_in_quorum {
        sleep(Duration::from_millis(50)).await;
        others = survey(node, 4 * Duration::from_millis(node.config.timing().view_timeout_ms)).await;
    }
    others
}

async fn survey(node: &Node, patience: Duration) -> Survey {
    let others = node.cluster.replicas.iter().enumerate().filter(|&(index, _)| Some(index) != node.me);
    let heads = join_all(others.map(|(_, replica)| timeout(patience, node.cluster.head_of(replica)))).await;
    let (mut survey, mut tips) = (Survey::default(), Vec::new());
    for head in heads.into_iter().flatten().flatten() {
        survey.answers += 1;
        if let Some((header, certificate)) = head.certified
            && node.verifier.certifies(&certificate, &header.hash())
        {
            survey.any_live |= head.live;
            tips.push(Tip { height: header.height, timestamp_ms: header.timestamp_ms });
        }
    }
    tips.sort_by_key(|&tip| Reverse(tip));
    let nth = |place: usize| tips.get(place).copied().unwrap_or_default();
    Survey { newest: nth(0), common: nth(node.cluster.max_faulty()), ..survey }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_blocks_that_a_liar_hands_out_one_by_one_are_no_growth() {
        let (before, after) =
            (Tip { height: 7, timestamp_ms: 50_000 }, Tip { height: 8, timestamp_ms: 50_100 });
        assert!(after.is_growth(before, 61_100, 1_000));
        assert!(!after.is_growth(before, 61_101, 1_000));
        assert!(!after.is_growth(after, 50_200, 1_000));
    }
}
