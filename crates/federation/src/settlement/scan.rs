//! What a ledger block holds for the federation. Every member computes this alone, and votes on its digest.

use std::collections::BTreeMap;

use bitcoin::{Amount, Block, BlockHash, OutPoint, Script, Transaction};
use serde::{Deserialize, Serialize};

use super::memo::{self, Flaw, Memo, Owner};
use crate::{Digest, Height, Key, KeyId};

/// A chunk is then at most 19 kB, which hardly delays the payouts in the log block that carries it.
pub const OUTPUTS_PER_CHUNK: usize = 250;

/// An output to a watched key. Our own transactions each have one, which is how they are seen to settle.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Output {
    /// Where it is.
    pub outpoint: OutPoint,
    /// Its value.
    pub amount: Amount,
    /// The key that it pays.
    pub key: KeyId,
    /// Whom it is for, if its transaction tells.
    pub memo: Option<Memo>,
    /// What keeps its transaction from crediting anyone.
    pub flaw: Flaw,
}

/// A run of a block's outputs, in block order. It needs no author's word: a [`Summary`] names its digest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    /// The block's height.
    pub height: Height,
    /// The outputs.
    pub outputs: Vec<Output>,
}

impl Chunk {
    /// What a summary names it by.
    pub fn digest(&self) -> Digest {
        Digest::of("custody/chunk/v1", self)
    }
}

/// A member's vote on one block.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Summary {
    /// The block's height.
    pub height: Height,
    /// Its hash.
    pub hash: BlockHash,
    /// The hash of the block before it.
    pub parent: BlockHash,
    /// The timestamp in its header, in Unix seconds.
    pub time_s: u32,
    /// The digests of its chunks, in order. A block with nothing for us has none.
    pub chunks: Vec<Digest>,
}

/// Finds every output to one of `watched`, which are the watched keys in the order of their ids.
pub fn scan(block: &Block, height: Height, watched: impl Iterator<Item = Key>) -> (Summary, Vec<Chunk>) {
    scan_with(block, height, watched, memo::owners)
}

/// The same, by the rule for memos that version 2 had. An audit needs it for the blocks that settled then.
pub fn scan_as_version_2(block: &Block, height: Height, watched: impl Iterator<Item = Key>) -> Summary {
    scan_with(block, height, watched, memo::owners_in_version_2).0
}

/// Gives the owners of these outputs of a transaction, which are in order.
type Reading = fn(&Transaction, &[usize]) -> Vec<Owner>;

fn scan_with(
    block: &Block,
    height: Height,
    watched: impl Iterator<Item = Key>,
    reading: Reading,
) -> (Summary, Vec<Chunk>) {
    let keys: BTreeMap<Key, KeyId> = watched.zip((0..).map(KeyId)).collect();
    let outputs: Vec<Output> =
        block.txdata.iter().flat_map(|tx| scan_transaction(tx, &keys, reading)).collect();
    let chunks: Vec<Chunk> = outputs
        .chunks(OUTPUTS_PER_CHUNK)
        .map(|outputs| Chunk { height, outputs: outputs.to_vec() })
        .collect();
    let digests = chunks.iter().map(Chunk::digest).collect();
    let (hash, parent, time_s) = (block.block_hash(), block.header.prev_blockhash, block.header.time);
    (Summary { height, hash, parent, time_s, chunks: digests }, chunks)
}

fn scan_transaction(tx: &Transaction, keys: &BTreeMap<Key, KeyId>, reading: Reading) -> Vec<Output> {
    let key_at = |vout: usize| keys.get(&output_key(&tx.output[vout].script_pubkey)?).copied();
    let (ours, keys): (Vec<_>, Vec<_>) =
        (0..tx.output.len()).filter_map(|vout| Some((vout, key_at(vout)?))).unzip();
    if ours.is_empty() {
        return Vec::new();
    }
    let txid = tx.compute_txid();
    let output = |((&vout, key), (memo, flaw)): ((&usize, KeyId), Owner)| Output {
        outpoint: OutPoint::new(txid, vout as u32),
        amount: tx.output[vout].value,
        key,
        memo,
        flaw: if tx.is_coinbase() { Flaw::Coinbase } else { flaw },
    };
    ours.iter().zip(keys).zip(reading(tx, &ours)).map(output).collect()
}

/// The key in a taproot output script.
pub(crate) fn output_key(script: &Script) -> Option<Key> {
    script.is_p2tr().then(|| script.as_bytes().last_chunk().copied().map(Key)).flatten()
}
