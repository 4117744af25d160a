//! The transactions that wait for a block. `admission` decides what may come in.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use bitcoin::{OutPoint, Txid};

use super::cluster::{Cluster, Rank};
use super::{Entry, Rate, Rejection, Tx};

/// The transactions that wait for a block. No two spend the same coin, and each one's parents are here or mined.
#[derive(Debug, Default)]
pub struct Mempool {
    entries: HashMap<Txid, (Arc<Entry>, Rank)>,
    clusters: BTreeMap<Rank, Arc<Cluster>>,
    spenders: HashMap<OutPoint, Txid>,
    arrivals: u64,
    usage_bytes: u64,
    max_bytes: u64,
    /// Above what was last dropped for lack of room.
    floor: Rate,
    /// Where other people's transactions, which are not modelled, hold the floor.
    crowd_floor: Rate,
}

/// A change to the mempool that has been worked out, and can be judged before it is made.
pub(super) struct Update {
    pub added: Vec<Arc<Entry>>,
    pub removed: BTreeSet<Txid>,
    pub old_clusters: Vec<Arc<Cluster>>,
    pub new_clusters: Vec<Arc<Cluster>>,
}

impl Mempool {
    pub(super) fn new(max_bytes: u64) -> Self {
        Self { max_bytes, ..Self::default() }
    }

    /// A waiting transaction.
    pub fn get(&self, txid: Txid) -> Option<&Arc<Entry>> {
        self.entries.get(&txid).map(|(entry, _)| entry)
    }

    /// Every waiting transaction, parents before their children.
    pub fn entries(&self) -> impl Iterator<Item = &Arc<Entry>> {
        self.clusters.values().rev().flat_map(|cluster| cluster.entries())
    }

    /// How many transactions wait.
    pub fn count(&self) -> usize {
        self.entries.len()
    }

    /// An estimate of its memory, and the limit on that.
    pub fn usage_and_max_bytes(&self) -> (u64, u64) {
        (self.usage_bytes, self.max_bytes)
    }

    /// The least that a newcomer must pay.
    pub fn min_rate(&self) -> Rate {
        self.floor.max(self.crowd_floor).max(Rate::MIN_RELAY)
    }

    /// The waiting transaction that spends this coin.
    pub fn spender(&self, outpoint: OutPoint) -> Option<Txid> {
        self.spenders.get(&outpoint).copied()
    }

    /// The waiting transactions that `tx` spends from.
    pub fn parents(&self, tx: &Tx) -> BTreeSet<Txid> {
        tx.parents.iter().copied().filter(|parent| self.entries.contains_key(parent)).collect()
    }

    /// The waiting transactions that spend from a waiting `tx`.
    pub fn children(&self, tx: &Tx) -> BTreeSet<Txid> {
        let relatives = self.cluster_of(tx.txid).into_iter().flat_map(|cluster| cluster.entries());
        relatives
            .filter(|entry| entry.tx.parents.binary_search(&tx.txid).is_ok())
            .map(|entry| entry.tx.txid)
            .collect()
    }

    /// Those of `txids` that wait, and their waiting ancestors.
    pub fn with_ancestors(&self, txids: impl IntoIterator<Item = Txid>) -> BTreeSet<Txid> {
        self.closure(txids, Self::parents)
    }

    /// Those of `txids` that wait, and their descendants.
    pub fn with_descendants(&self, txids: impl IntoIterator<Item = Txid>) -> BTreeSet<Txid> {
        self.closure(txids, Self::children)
    }

    fn closure(
        &self,
        txids: impl IntoIterator<Item = Txid>,
        step: fn(&Self, &Tx) -> BTreeSet<Txid>,
    ) -> BTreeSet<Txid> {
        let mut found = BTreeSet::new();
        let mut open = Vec::from_iter(txids);
        while let Some(txid) = open.pop() {
            if let Some(entry) = self.get(txid).filter(|_| found.insert(txid)) {
                open.extend(step(self, &entry.tx));
            }
        }
        found
    }

    /// The waiting transactions that spend a coin that `tx` spends.
    pub(super) fn conflicts(&self, tx: &Tx) -> impl Iterator<Item = Txid> {
        tx.input.iter().filter_map(|input| self.spender(input.previous_output))
    }

    pub(super) fn clusters(&self) -> impl Iterator<Item = &Arc<Cluster>> {
        self.clusters.values()
    }

    pub(super) fn cluster_of(&self, txid: Txid) -> Option<&Arc<Cluster>> {
        self.entries.get(&txid).map(|(_, rank)| &self.clusters[rank])
    }

    pub(super) fn next_arrival(&self) -> u64 {
        self.arrivals
    }

    /// Works out the clusters that the change would leave. Only adding can make one too large.
    pub(super) fn prepare(
        &self,
        added: Vec<Arc<Entry>>,
        removed: BTreeSet<Txid>,
    ) -> Result<Update, Rejection> {
        let touched = added.iter().flat_map(|entry| &entry.tx.parents).chain(&removed);
        let ranks: BTreeSet<_> =
            touched.filter_map(|txid| self.entries.get(txid)).map(|(_, rank)| rank).collect();
        let old_clusters: Vec<_> = ranks.into_iter().map(|rank| self.clusters[rank].clone()).collect();
        let kept = old_clusters
            .iter()
            .flat_map(|old| old.entries())
            .filter(|entry| !removed.contains(&entry.tx.txid));
        let new_clusters = Cluster::group(kept.chain(&added).cloned().collect())?;
        Ok(Update { added, removed, old_clusters, new_clusters })
    }

    /// Makes a change that was prepared on the mempool as it still is.
    pub(super) fn commit(&mut self, update: Update) {
        for txid in &update.removed {
            let (entry, _) = self.entries.remove(txid).expect("only waiting transactions are removed");
            entry.tx.input.iter().for_each(|input| _ = self.spenders.remove(&input.previous_output));
            self.usage_bytes -= usage_bytes(&entry.tx);
        }
        for Entry { tx, .. } in update.added.iter().map(Arc::as_ref) {
            self.spenders.extend(tx.input.iter().map(|input| (input.previous_output, tx.txid)));
            self.usage_bytes += usage_bytes(tx);
            self.arrivals += 1;
        }
        update.old_clusters.iter().for_each(|cluster| _ = self.clusters.remove(&cluster.rank()));
        for cluster in update.new_clusters {
            let rank = cluster.rank();
            self.entries.extend(cluster.entries().map(|entry| (entry.tx.txid, (entry.clone(), rank))));
            self.clusters.insert(rank, cluster);
        }
    }

    pub(super) fn remove(&mut self, txids: BTreeSet<Txid>) {
        self.commit(self.prepare(Vec::new(), txids).expect("clusters only shrink"));
    }

    /// Drops what pays least until the rest fits, and turns away whatever does not pay more.
    pub(super) fn trim(&mut self) {
        while self.usage_bytes > self.max_bytes
            && let Some((&(rate, _), cheapest)) = self.clusters.first_key_value()
        {
            self.floor = self.floor.max(Rate(rate.0 + Rate::MIN_RELAY.0));
            self.remove(cheapest.last_chunk().entries.iter().map(|entry| entry.tx.txid).collect());
        }
    }

    /// Drops and turns away whatever pays less than `floor`.
    pub(super) fn crowd(&mut self, floor: Rate) {
        self.crowd_floor = floor;
        while let Some((_, cheapest)) = self.clusters.first_key_value().filter(|((rate, _), _)| *rate < floor)
        {
            self.remove(cheapest.last_chunk().entries.iter().map(|entry| entry.tx.txid).collect());
        }
    }

    /// Drops what came before `unix_us`, with its descendants however young.
    pub(super) fn expire(&mut self, unix_us: u64) {
        let old = self.entries().filter(|entry| entry.unix_us < unix_us).map(|entry| entry.tx.txid);
        self.remove(self.with_descendants(old));
    }

    /// Drops what a new block holds, and what it conflicts with.
    pub(super) fn confirm(&mut self, mined: &[Arc<Tx>]) {
        let (known, strangers): (Vec<_>, Vec<_>) = mined.iter().partition(|tx| self.get(tx.txid).is_some());
        let mut gone = self.with_descendants(strangers.into_iter().flat_map(|tx| self.conflicts(tx)));
        gone.extend(known.iter().map(|tx| tx.txid));
        self.remove(gone);
        // Core lets its floor decay over hours, which are no time scale for this ledger.
        if self.usage_bytes <= self.max_bytes / 2 {
            self.floor = Rate(0);
        }
    }

    /// Empties the mempool, and returns its entries in the order in which they came.
    pub(super) fn drain(&mut self) -> Vec<Arc<Entry>> {
        let mut entries: Vec<_> = self.entries().cloned().collect();
        entries.sort_by_key(|entry| entry.arrival);
        *self = Self { floor: self.floor, crowd_floor: self.crowd_floor, ..Self::new(self.max_bytes) };
        entries
    }
}

/// Roughly what a decoded transaction and its places in the indexes take.
fn usage_bytes(tx: &Tx) -> u64 {
    1_000 + tx.size + 300 * tx.input.len() as u64 + 40 * tx.output.len() as u64
}
