//! What a ledger block holds for the federation. Every member computes this alone, and votes on its digest.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{Amount, Block, BlockHash, OutPoint, Script, Transaction};
use serde::{Deserialize, Serialize};

use super::memo::{self, Flaw, Memo};
use crate::{AddressNumber, Digest, Height, Key, KeyId, RULES, Rules};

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

/// How much is watched. Both counts only ever grow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u64", into = "u64")]
pub struct Watched {
    /// How many keys.
    pub keys: u32,
    /// The last address number under each of them.
    pub addresses: u32,
}

/// Reports in old proofs have one number here, the count of keys. So addresses go in its high half.
impl From<Watched> for u64 {
    fn from(Watched { keys, addresses }: Watched) -> Self {
        u64::from(addresses) << 32 | u64::from(keys)
    }
}

impl From<u64> for Watched {
    fn from(both: u64) -> Self {
        Self { keys: both as u32, addresses: (both >> 32) as u32 }
    }
}

/// What a block is scanned for.
#[derive(Clone, Debug)]
pub struct Watchlist {
    /// The keys, in the order of their ids.
    pub keys: Vec<Key>,
    /// The last address number under each of them.
    pub addresses: u32,
}

impl Watchlist {
    /// Does the work that a process's first [`scan`] would otherwise wait for.
    pub fn prepare(&self) {
        threshold::find_offsets(&Vec::from_iter(self.keys.last().map(|key| key.0)), self.addresses, &[]);
    }
}

/// Finds every output to a watched address. With millions of those it can take seconds, above all a process's first time.
pub fn scan(block: &Block, height: Height, watched: &Watchlist) -> (Summary, Vec<Chunk>) {
    scan_under(RULES, block, height, watched)
}

/// Our addresses, by their output keys.
type Addresses = BTreeMap<Key, (KeyId, AddressNumber)>;

/// Like [`scan`], but as these rules read memos. An audit needs it for the blocks that settled under earlier ones.
pub fn scan_under(rules: Rules, block: &Block, height: Height, watched: &Watchlist) -> (Summary, Vec<Chunk>) {
    let addresses = addresses_in(block, watched);
    let mut outputs = block.txdata.iter().flat_map(|tx| scan_transaction(tx, &addresses, rules)).peekable();
    let mut chunks = Vec::new();
    while outputs.peek().is_some() {
        chunks.push(Chunk { height, outputs: outputs.by_ref().take(OUTPUTS_PER_CHUNK).collect() });
    }
    let digests = chunks.iter().map(Chunk::digest).collect();
    let (hash, parent, time_s) = (block.block_hash(), block.header.prev_blockhash, block.header.time);
    (Summary { height, hash, parent, time_s, chunks: digests }, chunks)
}

/// The numbered addresses that a block pays, and each key's own.
fn addresses_in(block: &Block, watched: &Watchlist) -> Addresses {
    let own = watched.keys.iter().zip(0..).map(|(key, id)| (*key, (KeyId(id), AddressNumber(0))));
    let mut addresses: Addresses = own.collect();
    if watched.addresses > 0 {
        let paid =
            block.txdata.iter().flat_map(|tx| &tx.output).filter_map(|it| output_key(&it.script_pubkey));
        let others: BTreeSet<Key> = paid.filter(|key| !addresses.contains_key(key)).collect();
        let (keys, sought): (Vec<_>, Vec<_>) =
            (watched.keys.iter().map(|it| it.0).collect(), others.iter().map(|it| it.0).collect());
        for (other, found) in
            others.into_iter().zip(threshold::find_offsets(&keys, watched.addresses, &sought))
        {
            addresses.extend(found.map(|(id, number)| (other, (KeyId(id as u64), AddressNumber(number)))));
        }
    }
    addresses
}

fn scan_transaction(tx: &Transaction, addresses: &Addresses, rules: Rules) -> Vec<Output> {
    let address_at = |vout: usize| addresses.get(&output_key(&tx.output[vout].script_pubkey)?).copied();
    let ours: Vec<_> = (0..tx.output.len()).filter_map(|vout| Some((vout, address_at(vout)?))).collect();
    if ours.is_empty() {
        return Vec::new();
    }
    // Memos say nothing of a numbered address, whatever else its transaction carries.
    let unnumbered: Vec<_> = ours.iter().filter(|(_, (_, number))| number.0 == 0).map(|it| it.0).collect();
    let (txid, mut owners) = (tx.compute_txid(), memo::owners_under(rules, tx, &unnumbered).into_iter());
    let output = |(vout, (key, number)): (usize, (KeyId, AddressNumber))| {
        let (memo, flaw) = match number.0 {
            0 => owners.next().expect("each has an owner"),
            _ => (Some(Memo::Address(number)), Flaw::None),
        };
        let flaw = if tx.is_coinbase() { Flaw::Coinbase } else { flaw };
        Output { outpoint: OutPoint::new(txid, vout as u32), amount: tx.output[vout].value, key, memo, flaw }
    };
    ours.into_iter().map(output).collect()
}

/// The key in a taproot output script.
pub(crate) fn output_key(script: &Script) -> Option<Key> {
    script.is_p2tr().then(|| script.as_bytes().last_chunk().copied().map(Key)).flatten()
}
