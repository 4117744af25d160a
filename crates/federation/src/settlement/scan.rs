//! What a ledger block holds for the federation. Every member computes this alone, and votes on its digest.

use std::collections::BTreeMap;

use bitcoin::{Amount, Block, BlockHash, OutPoint, Script, ScriptBuf, Transaction, script::Instruction};
use serde::{Deserialize, Serialize};

use crate::{Digest, Height, Key, KeyId};

/// A chunk is then at most 19 kB, which hardly delays the payouts in the log block that carries it.
pub const OUTPUTS_PER_CHUNK: usize = 250;

/// Whom a deposit is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Memo {
    /// The federation's reserve.
    Reserve,
    /// A depositor.
    Account(Key),
}

impl Memo {
    /// The account that it names.
    pub fn account(self) -> Option<Key> {
        match self {
            Memo::Reserve => None,
            Memo::Account(account) => Some(account),
        }
    }

    /// The `OP_RETURN` script that carries the memo.
    pub fn script(&self) -> ScriptBuf {
        let push = match self {
            Memo::Reserve => b"LL\x00".to_vec(),
            Memo::Account(account) => [&b"LL\x01"[..], &account.0].concat(),
        };
        ScriptBuf::new_op_return(
            bitcoin::script::PushBytesBuf::try_from(push).expect("it is 35 bytes at most"),
        )
    }

    /// The memo in a script that is exactly `OP_RETURN <push>`.
    pub fn parse(script: &Script) -> Option<Self> {
        let mut rest = script.is_op_return().then(|| script.instructions().skip(1))?;
        let (Some(Ok(Instruction::PushBytes(push))), None) = (rest.next(), rest.next()) else { return None };
        match push.as_bytes() {
            b"LL\x00" => Some(Memo::Reserve),
            [b'L', b'L', 1, account @ ..] => Some(Memo::Account(Key(account.try_into().ok()?))),
            _ => None,
        }
    }
}

/// An output to a watched key. Our own transactions each have one, which is how they are seen to settle.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Output {
    /// Where it is.
    pub outpoint: OutPoint,
    /// Its value.
    pub amount: Amount,
    /// The key that it pays.
    pub key: KeyId,
    /// Its transaction's only memo, or else the first one after it.
    pub memo: Option<Memo>,
    /// Whether its transaction is a coinbase.
    pub coinbase: bool,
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
    let keys: BTreeMap<Key, KeyId> = watched.zip((0..).map(KeyId)).collect();
    let outputs: Vec<Output> = block.txdata.iter().flat_map(|tx| scan_transaction(tx, &keys)).collect();
    let chunks: Vec<Chunk> = outputs
        .chunks(OUTPUTS_PER_CHUNK)
        .map(|outputs| Chunk { height, outputs: outputs.to_vec() })
        .collect();
    let digests = chunks.iter().map(Chunk::digest).collect();
    let (hash, parent, time_s) = (block.block_hash(), block.header.prev_blockhash, block.header.time);
    (Summary { height, hash, parent, time_s, chunks: digests }, chunks)
}

fn scan_transaction(tx: &Transaction, keys: &BTreeMap<Key, KeyId>) -> Vec<Output> {
    let (mut outputs, mut txid) = (Vec::new(), None);
    // Wallets sort outputs, so an only memo counts wherever it stands.
    let mut memos = tx.output.iter().filter_map(|output| Memo::parse(&output.script_pubkey));
    let mut memo = memos.next().filter(|_| memos.next().is_none());
    // Backwards, so that of several memos `memo` is always the first one after the output at hand.
    for (vout, output) in tx.output.iter().enumerate().rev() {
        memo = Memo::parse(&output.script_pubkey).or(memo);
        if let Some(&key) = output_key(&output.script_pubkey).and_then(|key| keys.get(&key)) {
            let outpoint = OutPoint::new(*txid.get_or_insert_with(|| tx.compute_txid()), vout as u32);
            outputs.push(Output { outpoint, amount: output.value, key, memo, coinbase: tx.is_coinbase() });
        }
    }
    outputs.reverse();
    outputs
}

/// The key in a taproot output script.
pub(crate) fn output_key(script: &Script) -> Option<Key> {
    script.is_p2tr().then(|| script.as_bytes().last_chunk().copied().map(Key)).flatten()
}
