//! Unconfirmed transactions that are connected by spending, and the order in which a miner wants them.
//!
//! A cluster is an immutable list of chunks with falling fee rates. The miner takes chunks from the front, a full
//! mempool drops them from the back, and a replacement is judged by comparing them.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;

use bitcoin::Txid;

use super::policy::{MAX_CLUSTER_COUNT, MAX_CLUSTER_VBYTES};
use super::rejection::require;
use super::{Rate, Rejection, Tx};

/// A transaction in the mempool.
#[derive(Debug)]
pub struct Entry {
    /// The transaction.
    pub tx: Arc<Tx>,
    /// Its fee, in satoshis.
    pub fee: u64,
    /// When it came.
    pub unix_us: u64,
    /// The tip's height when it came.
    pub height: u32,
    /// Counts up, so a parent's is below its children's.
    pub(super) arrival: u64,
}

/// Transactions that are mined together, because the later ones pay for the earlier.
#[derive(Debug)]
pub(super) struct Chunk {
    /// Parents first.
    pub entries: Vec<Arc<Entry>>,
    pub fee: u64,
    pub vbytes: u64,
}

impl Chunk {
    fn new(entries: Vec<Arc<Entry>>) -> Self {
        let fee = entries.iter().map(|entry| entry.fee).sum();
        let vbytes = entries.iter().map(|entry| entry.tx.vbytes).sum();
        Self { entries, fee, vbytes }
    }

    pub fn rate(&self) -> Rate {
        Rate::of(self.fee, self.vbytes)
    }
}

#[derive(Debug)]
pub(super) struct Cluster {
    /// Never empty.
    pub chunks: Vec<Chunk>,
}

/// Sorts clusters by their last chunk: the cheapest first, and among equals the newest. Unique in a mempool.
pub(super) type Rank = (Rate, Reverse<u64>);

impl Cluster {
    /// Sorts `entries` into their clusters, unless one would be over Core's limits.
    pub fn group(mut entries: Vec<Arc<Entry>>) -> Result<Vec<Arc<Self>>, Rejection> {
        entries.sort_by_key(|entry| entry.arrival);
        // Each entry starts a group of its own, which swallows its parents' groups.
        let mut groups: Vec<Vec<Arc<Entry>>> = Vec::new();
        let mut group_of: HashMap<Txid, usize> = HashMap::new();
        for entry in entries {
            let parents = entry.tx.parents.iter().filter_map(|parent| group_of.get(parent));
            let mut group: Vec<_> = parents.flat_map(|&index| std::mem::take(&mut groups[index])).collect();
            group.push(entry);
            let vbytes: u64 = group.iter().map(|entry| entry.tx.vbytes).sum();
            require(group.len() <= MAX_CLUSTER_COUNT && vbytes <= MAX_CLUSTER_VBYTES, "too-large-cluster")?;
            group_of.extend(group.iter().map(|entry| (entry.tx.txid, groups.len())));
            groups.push(group);
        }
        Ok(groups.into_iter().filter(|group| !group.is_empty()).map(Self::order).collect())
    }

    /// Takes, again and again, the transaction that pays best together with its remaining ancestors. Core
    /// searches for the best order of all, which differs only where several children pay for one parent.
    fn order(mut entries: Vec<Arc<Entry>>) -> Arc<Self> {
        entries.sort_by_key(|entry| entry.arrival);
        let ancestors = ancestor_sets(&entries);
        let mut remaining = ancestors.iter().fold(0, |all, set| all | set);
        let rate = |set| {
            let sum =
                |(fee, vbytes), index: usize| (fee + entries[index].fee, vbytes + entries[index].tx.vbytes);
            let (fee, vbytes) = members(set).fold((0, 0), sum);
            Rate::of(fee, vbytes)
        };
        let mut chunks: Vec<Chunk> = Vec::new();
        while let Some(best) =
            members(remaining).map(|index| ancestors[index] & remaining).min_by_key(|&set| Reverse(rate(set)))
        {
            remaining &= !best;
            let mut chunk = Chunk::new(members(best).map(|index| entries[index].clone()).collect());
            while let Some(cheaper) = chunks.pop_if(|last| last.rate() < chunk.rate()) {
                chunk = Chunk::new([cheaper.entries, chunk.entries].concat());
            }
            chunks.push(chunk);
        }
        Arc::new(Self { chunks })
    }

    /// Parents first.
    pub fn entries(&self) -> impl Iterator<Item = &Arc<Entry>> {
        self.chunks.iter().flat_map(|chunk| &chunk.entries)
    }

    pub fn last_chunk(&self) -> &Chunk {
        &self.chunks[self.chunks.len() - 1]
    }

    pub fn rank(&self) -> Rank {
        (self.last_chunk().rate(), Reverse(self.last_chunk().entries[0].arrival))
    }
}

/// For each of at most 64 entries, parents first: itself and its ancestors, one bit each.
fn ancestor_sets(entries: &[Arc<Entry>]) -> Vec<u64> {
    let mut sets: Vec<u64> = Vec::new();
    for (index, entry) in entries.iter().enumerate() {
        let parents =
            (0..index).filter(|&other| entry.tx.parents.binary_search(&entries[other].tx.txid).is_ok());
        sets.push(parents.fold(1 << index, |set, parent| set | sets[parent]));
    }
    sets
}

fn members(set: u64) -> impl Iterator<Item = usize> {
    let nonempty = |set: u64| (set != 0).then_some(set);
    std::iter::successors(nonempty(set), move |rest| nonempty(rest & (rest - 1)))
        .map(|rest| rest.trailing_zeros() as usize)
}

/// Whether a miner earns at least as much from `new` as from `old` at every block size, and more at some.
pub(super) fn improves(old: &[Arc<Cluster>], new: &[Arc<Cluster>]) -> bool {
    let (old, new) = (Diagram::of(old), Diagram::of(new));
    let sizes = old.0.iter().chain(&new.0).map(|&(vbytes, _)| vbytes);
    let comparisons: Vec<_> = sizes.map(|vbytes| new.fee_at(vbytes).cmp(&old.fee_at(vbytes))).collect();
    comparisons.iter().all(|order| order.is_ge()) && comparisons.iter().any(|order| order.is_gt())
}

/// Total vbytes and total fee after each chunk, best chunk first.
struct Diagram(Vec<(u64, u128)>);

impl Diagram {
    /// Fees are scaled by this, so that rounding between two points decides nothing.
    const SCALE: u128 = 1 << 36;

    fn of(clusters: &[Arc<Cluster>]) -> Self {
        let mut chunks: Vec<_> = clusters.iter().flat_map(|cluster| &cluster.chunks).collect();
        chunks.sort_by_key(|chunk| Reverse(u128::from(chunk.fee) * Self::SCALE / u128::from(chunk.vbytes)));
        let mut points = vec![(0, 0)];
        for chunk in chunks {
            let (vbytes, fee) = points[points.len() - 1];
            points.push((vbytes + chunk.vbytes, fee + u128::from(chunk.fee) * Self::SCALE));
        }
        Self(points)
    }

    fn fee_at(&self, vbytes: u64) -> u128 {
        let next = self.0.partition_point(|point| point.0 <= vbytes);
        let (start, fee) = self.0[next - 1];
        self.0.get(next).map_or(fee, |&(end, end_fee)| {
            fee + (end_fee - fee) * u128::from(vbytes - start) / u128::from(end - start)
        })
    }
}
