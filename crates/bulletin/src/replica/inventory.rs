//! Which replicas say that they hold which entries, and so what a proposal must carry. No I/O, and no clock.
//!
//! Writers send each entry to every replica, so **a proposal mostly only names its entries,** and is small whatever its block is.
//! A small entry reaches the voters about as soon as its proposal, and goes in at once. Large ones beyond what a proposal
//! carries wait until a quorum holds them, which holds up nothing else.

use std::{collections::HashSet, time::Duration};

use super::messages::{Prefix, prefix};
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
    /// With the leader, this many make a quorum.
    enough: usize,
}

impl Inventory {
    pub fn new(replicas: usize, max_faulty: usize) -> Self {
        Self { held: vec![Default::default(); replicas], enough: replicas - max_faulty - 1 }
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

    /// Says of one entry after another, by its hash and its length, whether the next block may have it.
    pub fn doorman(&self, mut carried_bytes: usize) -> impl FnMut(&Hash, usize) -> bool {
        move |entry, bytes| {
            let holders = || (0..self.held.len()).filter(|place| self.holds(*place, entry)).count();
            bytes <= SMALL_BYTES
                || holders() >= self.enough
                || carried_bytes.checked_sub(bytes).inspect(|left| carried_bytes = *left).is_some()
        }
    }
}
