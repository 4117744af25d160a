//! Which replicas say that they hold which entries, and so what a proposal must carry. No I/O, and no clock.
//!
//! Writers send each entry to every replica, so **a proposal mostly only names its entries,** and is small whatever its block is.
//! A small entry reaches the voters about as soon as its proposal, and goes in at once. Large ones beyond what a proposal
//! carries wait until a quorum holds them, which holds up nothing else.
//!
//! An entry that `f + 1` replicas say they hold is **vouched for:** an honest one has admitted it. Any other is *stray,* and comes out
//! of its leader's own [share](super::demands).

use std::{
    collections::{HashMap, VecDeque},
    time::Duration,
};

use super::{
    budget::MIN_COST_BYTES,
    messages::{Prefix, prefix},
};
use crate::{Cluster, Hash};

pub(super) const SMALL_BYTES: usize = 2 << 10;
/// Proposals carry some of what a voter may lack, to spare it a fetch: this many times the budget in all, as links are sized for.
const CARRIED_BUDGETS: usize = 2;
/// More would hold up the votes behind it, on a link that has been quiet.
const MAX_CARRIED_BYTES: usize = 24 << 10;
/// This many entries are remembered of each replica, which is more than its queues hold.
const REMEMBERED: usize = 1 << 17;

/// What a proposal may carry for one voter, if they come at this pace. A link that has lately been given blocks of `usual_bytes` is
/// ready for twice that. Then a voter that its writers reach late holds up nothing, although the log may need its vote.
pub(super) fn carried_bytes(cluster: &Cluster, pace: Duration, usual_bytes: usize) -> usize {
    let voters = cluster.replicas.len().saturating_sub(1).max(1);
    (CARRIED_BUDGETS * cluster.bytes_in(pace) / voters)
        .clamp(SMALL_BYTES, MAX_CARRIED_BYTES.max(2 * usual_bytes))
}

pub(super) struct Inventory {
    /// A bit for each replica. A leader may look through a whole queue for each block, so this takes one look-up.
    holders: HashMap<Prefix, u32>,
    /// What each has told of, oldest first. So a liar can crowd out only its own word.
    told: Vec<VecDeque<Prefix>>,
    max_faulty: usize,
}

impl Inventory {
    pub fn new(replicas: usize, max_faulty: usize) -> Self {
        Self { holders: HashMap::new(), told: vec![VecDeque::new(); replicas], max_faulty }
    }

    pub fn heard(&mut self, place: usize, entries: &[Prefix]) {
        let told = &mut self.told[place];
        told.extend(entries);
        for old in told.drain(..told.len().saturating_sub(REMEMBERED)) {
            let others = self.holders.remove(&old).unwrap_or(0) & !(1 << place);
            self.holders.extend((others != 0).then_some((old, others)));
        }
        entries.iter().for_each(|entry| *self.holders.entry(*entry).or_default() |= 1 << place);
    }

    fn holders(&self, entry: &Hash) -> u32 {
        self.holders.get(&prefix(entry)).copied().unwrap_or(0)
    }

    pub fn holds(&self, place: usize, entry: &Hash) -> bool {
        self.holders(entry) >> place & 1 == 1
    }

    pub fn is_vouched_for(&self, entry: &Hash) -> bool {
        self.holders(entry).count_ones() as usize > self.max_faulty
    }

    /// Whether a quorum holds it.
    pub fn is_common(&self, entry: &Hash) -> bool {
        self.holders(entry).count_ones() as usize >= self.told.len() - self.max_faulty
    }

    /// The entry is final, and nobody has vouched for a second copy.
    pub fn forget(&mut self, entry: &Hash) {
        self.holders.remove(&prefix(entry));
    }

    /// Says of one entry after another, by its hash and its length, whether the next block may have it.
    pub fn doorman(
        &self,
        mut carried_bytes: usize,
        mut stray_bytes: usize,
    ) -> impl FnMut(&Hash, usize) -> bool {
        let spend = |left: &mut usize, bytes| left.checked_sub(bytes).inspect(|it| *left = *it).is_some();
        move |entry, bytes| {
            (self.is_vouched_for(entry) || spend(&mut stray_bytes, bytes.max(MIN_COST_BYTES)))
                && (bytes <= SMALL_BYTES || self.is_common(entry) || spend(&mut carried_bytes, bytes))
        }
    }
}
