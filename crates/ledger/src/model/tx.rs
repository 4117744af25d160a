//! A transaction, with everything about it that does not depend on the chain worked out once.

use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use bitcoin::consensus::{deserialize, encode};
use bitcoin::{Transaction, Txid, Wtxid};

use super::script::ScriptError;
use super::{Rejection, consensus, policy};

/// A transaction, shared by the mempool, the blocks and the record.
#[derive(Debug)]
pub struct Tx {
    inner: Transaction,
    /// Its id.
    pub txid: Txid,
    /// Its id with the witness.
    pub wtxid: Wtxid,
    /// Its size in bytes.
    pub size: u64,
    /// Its size in vbytes.
    pub vbytes: u64,
    /// The transactions that it spends from, sorted and each once.
    pub(super) parents: Vec<Txid>,
    pub(super) sigop_cost: u64,
    pub(super) well_formed: Result<(), Rejection>,
    pub(super) standard: Result<(), Rejection>,
    /// An outpoint names the same output on every branch, so this verdict holds for good.
    pub(super) signatures: OnceLock<Result<(), ScriptError>>,
}

impl Tx {
    /// Hashes and measures a transaction. It need not be valid.
    pub fn new(inner: Transaction) -> Arc<Self> {
        let mut parents: Vec<_> = inner.input.iter().map(|input| input.previous_output.txid).collect();
        parents.sort_unstable();
        parents.dedup();
        Arc::new(Self {
            txid: inner.compute_txid(),
            wtxid: inner.compute_wtxid(),
            size: inner.total_size() as u64,
            vbytes: inner.vsize() as u64,
            parents,
            // Taproot spends count nothing here, and we take no others.
            sigop_cost: inner.total_sigop_cost(|_| None) as u64,
            well_formed: consensus::check_form(&inner),
            standard: policy::check_standard(&inner),
            signatures: OnceLock::new(),
            inner,
        })
    }

    /// Reads the consensus encoding.
    pub fn decode(bytes: &[u8]) -> Result<Arc<Self>, encode::Error> {
        deserialize(bytes).map(Self::new)
    }

    /// Reads a transaction that we verified before a restart.
    pub(crate) fn decode_verified(bytes: &[u8]) -> Result<Arc<Self>, encode::Error> {
        Self::decode(bytes).inspect(|tx| _ = tx.signatures.set(Ok(())))
    }

    /// The consensus encoding.
    pub fn encode(&self) -> Vec<u8> {
        encode::serialize(&self.inner)
    }
}

impl Deref for Tx {
    type Target = Transaction;

    fn deref(&self) -> &Transaction {
        &self.inner
    }
}
