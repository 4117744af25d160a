//! Which replicas say that they hold which entries, and so what a proposal must carry. No I/O, and no clock.
//!
//! Writers send each entry to every replica, so **a proposal mostly only names its entries,** and is small whatever its block is.
//! A small entry reaches the voters about as soon as its proposal, and goes in at once. Large ones beyond what a proposal
//! carries wait until a quorum holds them, which holds up nothing else.
//!
//! An entry that `f + 1` replicas say they hold is **vouched for:** an honest one has admitted it. Any other is *stray,* and comes out
//! of its leader's own [share](super::demands).

use std::{collections::HashSet, time::Duration};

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
/// Between this many and twice as many entries are remembered of each replica.
const REMEMBERED: usize = 1 << 16;

/// What a proposal may carry for one voter, if they come at this pace.
pub(super) fn carried_bytes(cluster: &Cluster, pace: Duration) -> usize {
    let voters = cluster.replicas.len().saturating_sub(1).max(1);
    (CARRIED_BUDGETS * cluster.bytes_in(pace) / voters).clamp(SMALL_BYTES, MAX_CARRIED_BYTES)
}

pub(super) struct Inventory {
    /// For each replica the newer generation, and the older. So a liar can crowd out only its own word.
    held: Vec<[HashSet<Prefix>; 2]>,
    max_faulty: usize,
}

impl Inventory {
    pub fn new(replicas: usize, max_faulty: usize) -> Self {
        Self { held: vec![Default::default(); replicas], max_faulty }
    }

    pub fn heard(&mut self, place: usize, entries: &[Prefix]) {
        let held = &mut self.held[place];
        for entry in entries {
            if held[0].len() >= REMEMBERED {
                held.swap(0, 1);
                held[0].clear();
            }
            held[0].insert(*entry);
        }
    }

    pub fn holds(&self, place: usize, entry: &Hash) -> bool {
        self.held[place].iter().any(|generation| generation.contains(&prefix(entry)))
    }

    fn has_holders(&self, entry: &Hash, least: usize) -> bool {
        (0..self.held.len()).filter(|place| self.holds(*place, entry)).nth(least - 1).is_some()
    }

    pub fn is_vouched_for(&self, entry: &Hash) -> bool {
        self.has_holders(entry, self.max_faulty + 1)
    }

    /// Whether a quorum holds it.
    pub fn is_common(&self, entry: &Hash) -> bool {
        self.has_holders(entry, self.held.len() - self.max_faulty)
    }

    /// The entry is final, and nobody has vouched for a second copy.
    pub fn forget(&mut self, entry: &Hash) {
        self.held.iter_mut().flatten().for_each(|generation| _ = generation.remove(&prefix(entry)));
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
