//! The one place where a record becomes believed.
//!
//! A block is final if a certificate names its hash, or the hash of a descendant. So records wait
//! here, linked by their hashes, until a certificate covers them.

use std::collections::VecDeque;

use crate::{
    Cluster,
    block::{Hash, RawBlock, Record},
    certificate::Verifier,
};

/// The most that may wait for a certificate. Honest replicas stay within half of it.
pub(crate) const MAX_UNCERTIFIED_BYTES: usize = 64 << 20;
/// In history, one certificate is checked for about this much of the log.
pub(crate) const BATCH_BYTES: usize = 128 << 10;
/// How far back other replicas' certificates are compared with what was believed.
const REMEMBERED_HASHES: usize = 4096;

/// Two certified histories. More than `f` replicas are faulty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the bulletin has forked: height {height} is both {} and {}", hex::encode(.ours), hex::encode(.theirs))]
pub struct Fork {
    /// Where the histories differ. They may have parted earlier.
    pub height: u64,
    /// The hash that was believed first.
    pub ours: Hash,
    /// The hash that a valid certificate implies.
    pub theirs: Hash,
}

/// Why records were not believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Rejected {
    /// Their sender is at fault; another may do better.
    #[error("{0}")]
    Invalid(&'static str),
    #[error(transparent)]
    Fork(#[from] Fork),
}

/// The records of a copy that nobody vouches for, as far as certificates prove that they extend a given block.
pub struct Verified<I> {
    chain: Chain,
    records: Option<I>,
    proven: std::vec::IntoIter<Record>,
}

impl<I> Verified<I> {
    /// # Panics
    /// If the cluster's keys fail [`Cluster::validate`].
    pub fn new(cluster: &Cluster, (height, hash): (u64, Hash), records: I) -> Self {
        let hash = if height == 0 { RawBlock::genesis_hash(&cluster.namespace) } else { hash };
        let chain =
            Chain::new(Verifier::new(cluster).expect("the cluster was validated"), height, Some(hash));
        Self { chain, records: Some(records), proven: Vec::new().into_iter() }
    }
}

impl<I: Iterator<Item = Record>> Iterator for Verified<I> {
    type Item = Record;

    fn next(&mut self) -> Option<Record> {
        if self.proven.len() == 0 {
            let mut records = self.records.take()?;
            for record in records.by_ref() {
                let is_certified = record.certificate.is_some();
                self.chain.push(record).ok()?;
                if is_certified && self.chain.waiting_bytes >= BATCH_BYTES {
                    break;
                }
            }
            self.proven = self.chain.certify().ok()?.into_iter();
            self.records = Some(records).filter(|_| self.proven.len() > 0);
        }
        self.proven.next()
    }
}

pub(crate) struct Chain {
    pub verifier: Verifier,
    /// The last height believed.
    height: u64,
    /// The hashes up to `height`. Empty at first if the reader starts from a height alone.
    hashes: VecDeque<Hash>,
    waiting: Vec<Record>,
    waiting_bytes: usize,
}

/// The memory that a waiting record takes.
pub(crate) fn weight(record: &Record) -> usize {
    size_of::<Record>() + record.block.encoded_len() + record.certificate.as_ref().map_or(0, |c| c.len())
}

impl Chain {
    pub fn new(verifier: Verifier, height: u64, hash: Option<Hash>) -> Self {
        Self { verifier, height, hashes: hash.into_iter().collect(), waiting: Vec::new(), waiting_bytes: 0 }
    }

    pub fn height(&self) -> u64 {
        self.height
    }

    /// Goes on after the next block, whatever that is.
    pub fn pass_over_one(&mut self) {
        self.height += 1;
        self.hashes.clear();
    }

    /// Adds the next record to those that wait.
    pub fn push(&mut self, record: Record) -> Result<(), Rejected> {
        let previous = self.waiting.last();
        if Some(record.height()) != previous.map_or(self.height, Record::height).checked_add(1) {
            return Err(Rejected::Invalid("a block is out of sequence"));
        }
        if previous.is_some_and(|previous| previous.hash != record.block.parent) {
            return Err(Rejected::Invalid("the hash chain is broken"));
        }
        self.waiting_bytes += weight(&record);
        if self.waiting_bytes > MAX_UNCERTIFIED_BYTES {
            return Err(Rejected::Invalid("too many blocks without a certificate"));
        }
        self.waiting.push(record);
        Ok(())
    }

    /// If the newest record has a certificate, checks it and returns all the records that waited.
    ///
    /// Earlier certificates are not checked, as the hash chain makes them redundant. Whoever passes
    /// certificates on calls this after every push.
    pub fn certify(&mut self) -> Result<Vec<Record>, Rejected> {
        let Some(Record { certificate: Some(certificate), hash, .. }) = self.waiting.last() else {
            return Ok(Vec::new());
        };
        if !self.verifier.certifies(certificate, hash) {
            return Err(Rejected::Invalid("a certificate is invalid"));
        }
        // Only now does a wrong parent prove a fork. Before, it could have been one replica's lie.
        self.compare(self.height, self.waiting[0].block.parent)?;

        let records = self.take_waiting();
        self.height += records.len() as u64;
        self.hashes.extend(records.iter().map(|record| record.hash));
        self.hashes.drain(..self.hashes.len().saturating_sub(REMEMBERED_HASHES));
        Ok(records)
    }

    /// Removes the records that wait, as when their sender is left.
    pub fn take_waiting(&mut self) -> Vec<Record> {
        self.waiting_bytes = 0;
        std::mem::take(&mut self.waiting)
    }

    /// The hash believed at `height`, if it is remembered.
    pub fn hash_at(&self, height: u64) -> Option<Hash> {
        let age = usize::try_from(self.height.checked_sub(height)?).ok()?;
        self.hashes.iter().nth_back(age).copied()
    }

    /// Compares a certified hash with the one believed at its height.
    pub fn compare(&self, height: u64, theirs: Hash) -> Result<(), Fork> {
        match self.hash_at(height) {
            Some(ours) if ours != theirs => Err(Fork { height, ours, theirs }),
            _ => Ok(()),
        }
    }
}
