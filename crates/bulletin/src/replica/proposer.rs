//! What a replica proposes, when, and what it votes for.
//!
//! Every follower checks every entry, junk included, so entries take up the log's time. A leader proposes no more of
//! them than the time since the last block has room for, and a vote for more waits until it has.

use std::{
    collections::{HashSet, VecDeque},
    pin::pin,
    sync::{Arc, Mutex},
    time::Duration,
};

use commonware_codec::{Buf, EncodeSize, Read, Write};
use commonware_consensus::{
    Application, BoundedBlock, Heightable,
    marshal::ancestry::Ancestry,
    simplex::{scheme::ed25519::Scheme, types::Context},
    types::Height,
};
use commonware_cryptography::{Digested, Digestible, ed25519::PublicKey, sha256::Digest};
use commonware_runtime::{BufMut, tokio::Context as Runtime};
use futures::StreamExt;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{audience::large_bytes_in, node::Node, pool::Bounds};
use crate::{
    block::{AppendId, BLOCK_OVERHEAD_BYTES, MAX_BODY_BYTES, RawBlock},
    lock,
};

/// Entries may run this many blocks ahead of the final log. Beyond that blocks are empty, which
/// bounds what a reader must hold while it waits for a certificate.
const MAX_UNFINAL_BLOCKS: u64 = 16;
/// How old a proposal's timestamp may be, beside the skew: generous, as it may have lain in queues.
const MAX_PROPOSAL_AGE_MS: u64 = 10_000;
/// Each follower pays much less for one large block than for three small ones, so a crowded log goes slower.
const CROWDED_PACES: u32 = 3;

/// A block's certificate comes within a view or two.
const KEPT_CANDIDATES: usize = 4;

#[derive(Clone)]
pub(super) struct Proposer {
    node: Arc<Node>,
    /// The last few blocks proposed or seen, and when: no sooner than there was room for them. Pacing goes by
    /// these times, so that no clock's skew enters it.
    candidates: Arc<Mutex<VecDeque<Candidate>>>,
    /// When a block of our own last had room for large entries. Other leaders' do not count, since a liar's hold junk.
    large_at: Arc<Mutex<Instant>>,
}

type Candidate = (Instant, Digested<RawBlock>);

impl Proposer {
    pub fn new(node: Arc<Node>) -> Self {
        Self { node, candidates: Arc::default(), large_at: Arc::new(Mutex::new(Instant::now())) }
    }

    /// The block with this hash, if it was proposed or seen just now.
    pub fn candidate(&self, hash: &Digest) -> Option<RawBlock> {
        let candidates = lock(&self.candidates);
        candidates.iter().find(|(_, block)| block.digest() == *hash).map(|(_, block)| block.inner().clone())
    }

    fn saw(&self, block: &Digested<RawBlock>, at: Instant) {
        let mut candidates = lock(&self.candidates);
        candidates.push_front((at, block.clone()));
        candidates.truncate(KEPT_CANDIDATES);
    }

    /// What may go into a block that builds on these ancestors, as of now.
    fn bounds<'a>(&self, ancestors: &'a Unfinal) -> Bounds<'a> {
        let Node { log, audience, .. } = &*self.node;
        let unfinal = ancestors.large_bytes.iter().filter(|(height, _)| *height > log.height());
        let unfinal_bytes = unfinal.map(|(_, bytes)| bytes).sum();
        let allowance = audience.allowance(log.end_offset(), unfinal_bytes, lock(&self.large_at).elapsed());
        Bounds { proposed: &ancestors.appends, allowance }
    }

    /// A pause earns no more than this, so no block is larger, and no vote waits longer.
    fn max_room(&self) -> Duration {
        Duration::from_millis(self.node.config.timing().idle_interval_ms)
    }

    /// The log's time that no block has taken up yet.
    fn room(&self) -> Duration {
        lock(&self.candidates).front().map_or(Duration::MAX, |(at, _)| at.elapsed()).min(self.max_room())
    }

    /// Waits out the pace, and then for an entry, for the application, or for the idle interval.
    async fn wait_for_cause(&self, ancestors: &Unfinal) {
        let timing = self.node.config.timing();
        let Some(last) = lock(&self.candidates).front().map(|&(at, _)| at) else { return };
        let pace = Duration::from_millis(timing.pace_ms);
        let idle_at = last + Duration::from_millis(timing.idle_interval_ms);
        sleep_until(last + pace).await;
        let bounds = self.bounds(ancestors);
        if lock(&self.node.pool).is_crowded(&bounds) {
            sleep_until(idle_at.min(last + pace * CROWDED_PACES)).await;
        }
        loop {
            let arrived = pin!(self.node.arrived.notified());
            let left = idle_at.saturating_duration_since(Instant::now());
            let bounds = self.bounds(ancestors);
            if left.is_zero() || lock(&self.node.pool).wants_block(&bounds) || self.node.admission.urgent() {
                return;
            }
            let _ = timeout(left.min(pace), arrived).await;
        }
    }

    /// A block just before the application's deadline would make the next one miss it, so it waits to be that one.
    async fn wait_for_near_deadline(&self) {
        let left_ms = self.node.admission.deadline_ms().and_then(|at| at.checked_sub(self.node.now_ms()));
        if let Some(left_ms) =
            left_ms.filter(|left_ms| (1..self.node.config.timing().pace_ms).contains(left_ms))
        {
            sleep(Duration::from_millis(left_ms)).await;
        }
    }
}

/// What the blocks hold that a proposal builds on, down to the final height, where the pool forgets them.
#[derive(Default)]
struct Unfinal {
    appends: HashSet<AppendId>,
    /// Each block's height, and the size of its large entries.
    large_bytes: Vec<(u64, usize)>,
}

impl Unfinal {
    async fn above(
        final_height: u64,
        parent: &RawBlock,
        mut ancestors: impl Ancestry<RawBlock>,
    ) -> Option<Self> {
        let mut unfinal = Self::default();
        unfinal.add(parent);
        for _ in final_height + 1..parent.height {
            unfinal.add(ancestors.next().await?.inner());
        }
        Some(unfinal)
    }

    fn add(&mut self, block: &RawBlock) {
        self.appends.extend(block.appends().map(|append| append.id()));
        self.large_bytes.push((block.height, large_bytes_in(block)));
    }
}

/// Time never goes back. It moves ahead only as far as this replica's own clock allows, and a leader
/// cannot hold it back for long.
fn is_timely(timestamp_ms: u64, parent_ms: u64, now_ms: u64, max_skew_ms: u64) -> bool {
    let earliest = parent_ms.max(now_ms.saturating_sub(max_skew_ms + MAX_PROPOSAL_AGE_MS));
    let latest = parent_ms.max(now_ms + max_skew_ms);
    (earliest..=latest).contains(&timestamp_ms)
}

impl Application<Runtime> for Proposer {
    type SigningScheme = Scheme;
    type Context = Context<Digest, PublicKey>;
    type Block = RawBlock;
    type Input = ();

    async fn propose(
        &mut self,
        _: (Runtime, Self::Context),
        mut ancestry: impl Ancestry<RawBlock>,
        (): (),
    ) -> Option<Digested<RawBlock>> {
        let parent = ancestry.next().await?;
        let (parent_hash, parent) = (parent.digest().0, parent.inner());
        let final_height = self.node.log.height();
        let appends = if parent.height < final_height + MAX_UNFINAL_BLOCKS {
            let ancestors = Unfinal::above(final_height, parent, ancestry).await?;
            self.wait_for_cause(&ancestors).await;
            self.wait_for_near_deadline().await;
            let max_entries = self.node.config.limits.entries_in(self.room());
            let bounds = self.bounds(&ancestors);
            if bounds.allowance > 0 {
                *lock(&self.large_at) = Instant::now();
            }
            lock(&self.node.pool).select(&bounds, max_entries)
        } else {
            self.wait_for_cause(&Unfinal::default()).await;
            Vec::new()
        };
        let timestamp_ms = self.node.now_ms().max(parent.timestamp_ms);
        let block = digested(RawBlock::new(parent.height + 1, timestamp_ms, parent_hash, &appends));
        self.saw(&block, Instant::now());
        Some(block)
    }

    /// The engine has already checked the block's height and parent.
    async fn verify(&mut self, _: (Runtime, Self::Context), mut ancestry: impl Ancestry<RawBlock>) -> bool {
        let (Some(block), Some(parent)) = (ancestry.next().await, ancestry.next().await) else {
            return false;
        };
        let needed = self.node.config.limits.time_for(block.inner().appends().count());
        if needed > self.max_room() {
            metrics::counter!("bulletin_overfull_proposals_total").increment(1);
            return false;
        }
        let lacking = needed.saturating_sub(self.room());
        self.saw(&block, Instant::now() + lacking);
        // Even a sleep of no length waits for the timer's next tick.
        if !lacking.is_zero() {
            sleep(lacking).await;
        }
        let (block, parent) = (block.inner(), parent.inner());
        let max_skew_ms = self.node.config.timing().max_clock_skew_ms;
        if !is_timely(block.timestamp_ms, parent.timestamp_ms, self.node.now_ms(), max_skew_ms) {
            metrics::counter!("bulletin_untimely_proposals_total").increment(1);
            return false;
        }
        if !block.is_empty() {
            self.node.log.reached(block.height.saturating_sub(MAX_UNFINAL_BLOCKS)).await;
        }
        true
    }
}

pub(super) fn digested(block: RawBlock) -> Digested<RawBlock> {
    let digest = block.digest();
    Digested::precomputed(block, digest)
}

impl Digestible for RawBlock {
    type Digest = Digest;

    fn digest(&self) -> Digest {
        Digest(self.header().hash())
    }
}

impl Heightable for RawBlock {
    fn height(&self) -> Height {
        Height::new(self.height)
    }
}

impl commonware_consensus::Block for RawBlock {
    fn parent(&self) -> Digest {
        Digest(self.parent)
    }
}

impl BoundedBlock for RawBlock {
    fn max_encode_size((): &()) -> usize {
        BLOCK_OVERHEAD_BYTES + MAX_BODY_BYTES
    }
}

impl EncodeSize for RawBlock {
    fn encode_size(&self) -> usize {
        self.encoded_len()
    }
}

impl Write for RawBlock {
    fn write(&self, buf: &mut impl BufMut) {
        Self::write(self, buf);
    }
}

impl Read for RawBlock {
    type Cfg = ();

    fn read_cfg(buf: &mut impl Buf, (): &()) -> Result<Self, commonware_codec::Error> {
        Self::read(buf).map_err(|malformed| commonware_codec::Error::Invalid("block", malformed.0))
    }
}

#[cfg(test)]
mod tests {
    use super::is_timely;

    #[test]
    fn a_timestamp_neither_goes_back_nor_strays_from_the_clock() {
        let now = 100_000;
        assert!(is_timely(now + 1000, now - 25, now, 1000));
        assert!(!is_timely(now + 1001, now - 25, now, 1000));
        assert!(!is_timely(now - 26, now - 25, now, 1000));
        assert!(!is_timely(50_000, 50_000, now, 1000), "after an outage the clock must catch up");
        assert!(is_timely(200_000, 200_000, now, 1000), "a clock that was set back must not stop the log");
    }
}
