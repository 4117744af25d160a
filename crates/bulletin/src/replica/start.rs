//! When a starting replica may vote.
//!
//! Its disk may be empty or old, so it may have cast votes that it no longer knows of, and an old disk cannot be told from a good
//! one. It votes as soon as one of these holds:
//!
//! 1. The volume opened well after its start, so no earlier run can have voted in it.
//! 2. It has followed the log to a certified block that is stamped well after its start. No later view had begun by then, and it votes
//!    only in those. Any leader's block will do, so a liar cannot keep it waiting.
//! 3. The [witnesses](super::witnesses) say that it lacks no confirmed block, and the log stands still without it. If it has forgotten
//!    votes, it then counts among the `f` faulty replicas for the views after the newest certificate.
//!
//! A liar whose vote the others need can be the only one to hold certificates, and hand them out as slowly as it likes. So only fresh
//! blocks that `f + 1` replicas have count as growth. That lets a liar feign a standstill, to a replica that hears few others.
//! Whatever made it vote, it therefore votes only beyond every certificate that anyone has [shown](Node::note) it.

use std::{cmp::Reverse, convert::Infallible, io, sync::atomic::Ordering, time::Duration};

use commonware_codec::Encode;
use commonware_consensus::{Viewable, simplex::types::Certificate};
use commonware_p2p::{Recipients, Sender};
use futures::{
    FutureExt,
    future::{join, join_all, pending},
};
use tokio::time::{Instant, sleep, timeout};

use super::{node::Node, proposer::MAX_PROPOSAL_AGE_MS, status::TELL_AFTER, witnesses};
use crate::{block::Header, lock};

const ASK_EVERY: Duration = Duration::from_millis(50);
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
#[derive(Clone)]
struct Survey {
    /// How many did not answer.
    silent: usize,
    /// The newest block that any of them has.
    newest: Tip,
    /// The newest that `f + 1` have, so that an honest one will serve it.
    common: Tip,
}

pub(super) async fn wait_until_safe(node: &Node) -> io::Result<()> {
    let file = node.config.log_folder(node.number).join(VOTED_FILE);
    let has_voted = file.try_exists()?;
    if !is_older_than_the_volume(node) {
        outwait_lost_votes(node, has_voted).await;
    }
    if has_voted { Ok(()) } else { service::write_atomically(file, []) }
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
    let (started, survey) = (Instant::now(), survey_quorum(node, view_timeout).shared());
    let follow = async {
        let newest = survey.clone().await.newest;
        follow_past(node, started, newest.timestamp_ms).await;
        node.log.reached(newest.height).await;
    };
    let patience = view_timeout * if has_voted { STANDSTILL_VIEWS } else { NEW_DISK_STANDSTILL_VIEWS };
    let still = async { standstill(node, survey.clone().await.common, patience).await }.shared();
    let be_needed = async {
        // It watches the log meanwhile, so that it can vote as soon as the last witness is heard or waived.
        tokio::select! {
            () = witnesses::hear(node) => {}
            _ = join(still.clone(), pending::<()>()) => {}
        }
        survey.clone().await;
        if has_voted || node.knows_of_a_block() {
            let (stood_at, latest) = (still.await, survey_quorum(node, view_timeout).await.common);
            if !is_still(node, stood_at, latest, patience).await {
                standstill(node, latest, patience).await;
            }
            tracing::warn!(lost_disk = !has_voted, "the log stands still without this replica");
        }
    };
    tokio::select! {
        () = follow => {}
        () = be_needed => {}
    }
}

/// Members can give the log blocks that no engine has heard of, and the engines must not go on from before those. So one
/// that its own engine has not reached within a view's time is sent to the others.
pub(super) async fn announce_the_log(node: &Node, mut certificates: impl Sender) -> Infallible {
    loop {
        let newest = node.log.certified().and_then(|record| node.verifier.parse(&record.certificate?));
        node.timer.sleep(Duration::from_millis(node.config.timing().view_timeout_ms)).await;
        if let Some(newest) = newest.filter(|it| node.left_view.load(Ordering::Acquire) < it.view().get()) {
            certificates.send(Recipients::All, Certificate::Finalization(newest).encode(), true);
        }
    }
}

/// Tells the operator while the log stands still short of a block that the replica was shown. It builds on no earlier one.
pub(super) async fn tell_of_a_lacked_block(node: &Node) -> Infallible {
    loop {
        let height = node.log.height();
        let stands_still = timeout(TELL_AFTER, node.log.reached(height + 1)).await.is_err();
        let (floor, shown) =
            (node.floor().filter(|it| it.view().get() > node.logged_view()), lock(&node.shown).clone());
        let lacked = floor.filter(|it| stands_still && it.proposal.payload.0 != node.log.last().1).and(shown);
        let words = lacked.map(|(_, header, from)| {
            let block = header.map_or("a later block".into(), |it| format!("block {}", it.height));
            format!("Its log ends at block {height}, but {from} has proved {block} final, and nobody hands that over.")
        });
        if std::mem::replace(&mut *lock(&node.status.lacked), words.clone()) != words {
            words.inspect(|words| tracing::warn!("this replica cannot go on. {words}"));
        }
        sleep(ASK_EVERY).await;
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

/// Resolves once the others' log has not grown for `patience`, and this replica has all of it. Gives its end.
async fn standstill(node: &Node, mut before: Tip, patience: Duration) -> Tip {
    loop {
        sleep(patience).await;
        let latest = survey_quorum(node, patience).await.common;
        if is_still(node, before, latest, patience).await {
            return latest;
        }
        before = latest;
    }
}

async fn is_still(node: &Node, before: Tip, latest: Tip, patience: Duration) -> bool {
    !latest.is_growth(before, node.now_ms(), node.config.timing().max_clock_skew_ms)
        && timeout(patience, node.log.reached(latest.height)).await.is_ok()
}

/// Without the rest of a quorum there is nothing to vote on, nor a way to know what was missed. So silence is
/// never taken for a standstill.
async fn survey_quorum(node: &Node, patience: Duration) -> Survey {
    let mut others = survey(node, patience).await;
    if others.silent > node.cluster.max_faulty() {
        tracing::info!("waiting until enough other replicas answer on their client ports");
    }
    while others.silent > node.cluster.max_faulty() {
        sleep(ASK_EVERY).await;
        others = survey(node, 4 * Duration::from_millis(node.config.timing().view_timeout_ms)).await;
    }
    others
}

async fn survey(node: &Node, patience: Duration) -> Survey {
    let mut others = node.cluster.replicas.clone();
    others.remove(node.me.expect("only a replica that the volume lists asks"));
    let heads = join_all(others.iter().map(|replica| timeout(patience, node.note_head_of(replica)))).await;
    let heads = Vec::from_iter(heads.into_iter().filter_map(|head| head.ok()?.ok()));
    let tip = |header: &Header| Tip { height: header.height, timestamp_ms: header.timestamp_ms };
    let mut tips = Vec::from_iter(heads.iter().flatten().map(tip));
    tips.sort_by_key(|&tip| Reverse(tip));
    let nth = |place: usize| tips.get(place).copied().unwrap_or_default();
    Survey { silent: others.len() - heads.len(), newest: nth(0), common: nth(node.cluster.max_faulty()) }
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
