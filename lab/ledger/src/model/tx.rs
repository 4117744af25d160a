//! A transaction, with everything about it that does not depend on the chain worked out once.

use std::collections::HashSet;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use bitcoin::consensus::{deserialize, encode};
use bitcoin::{Amount, Transaction, Txid, Weight, Wtxid};

use super::policy;
use super::rejection::{Rejection, ScriptError, require};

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
            well_formed: check_form(&inner),
            standard: policy::check_standard(&inner),
            signatures: OnceLock::new(),
            inner,
        })
    }

    /// A transaction whose signatures are taken to be good, for models with ideal signers.
    pub fn presumed_signed(inner: Transaction) -> Arc<Self> {
        let tx = Self::new(inner);
        tx.signatures.get_or_init(|| Ok(()));
        tx
    }

    /// Reads the consensus encoding.
    pub fn decode(bytes: &[u8]) -> Result<Arc<Self>, encode::Error> {
        deserialize(bytes).map(Self::new)
    }

    /// Reads a transaction that we verified before a restart, or that a peer has.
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

/// The consensus rules that need no chain. Only the miner makes coinbases, so one is refused here.
fn check_form(tx: &Transaction) -> Result<(), Rejection> {
    require(!tx.input.is_empty(), "bad-txns-vin-empty")?;
    require(!tx.output.is_empty(), "bad-txns-vout-empty")?;
    require(
        Weight::from_non_witness_data_size(tx.base_size() as u64) <= Weight::MAX_BLOCK,
        "bad-txns-oversize",
    )?;
    let mut total = Amount::ZERO;
    for output in &tx.output {
        require(output.value.to_signed().is_ok(), "bad-txns-vout-negative")?;
        require(output.value <= Amount::MAX_MONEY, "bad-txns-vout-toolarge")?;
        total += output.value;
        require(total <= Amount::MAX_MONEY, "bad-txns-txouttotal-toolarge")?;
    }
    let mut seen = HashSet::with_capacity(tx.input.len());
    require(tx.input.iter().all(|input| seen.insert(input.previous_output)), "bad-txns-inputs-duplicate")?;
    require(!tx.is_coinbase(), "coinbase")?;
    require(tx.input.iter().all(|input| !input.previous_output.is_null()), "bad-txns-prevout-null")
}
