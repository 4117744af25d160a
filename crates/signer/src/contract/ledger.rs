//! What a signer asks of its own ledger node.

use bitcoin::{BlockHash, Transaction, Txid};
use chain::Error;
use federation::{
    FeeRate, Height, Key, PlanNumber,
    settlement::{Chunk, Summary},
};

pub use crate::timing::TIP_WAIT;

/// One or two calls of the node's JSON-RPC.
#[derive(Debug)]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum Question {
    /// The tip and the fee estimate, as soon as the tip is not `known`, or after [`TIP_WAIT`].
    Tip { known: Option<BlockHash> },
    /// What [`federation::settlement::scan`] finds in the best chain's block at `height`.
    Block { height: Height, watched: Vec<Key> },
    /// Which of these transactions the mempool holds, and **then** the height of the tip.
    Mempool(Vec<Txid>),
    /// Submits a transaction, alone or in a package with its `child`. The answer is about the one with this `number`.
    Submit { number: PlanNumber, transaction: Transaction, child: Option<Transaction> },
    /// Takes a transaction from the mempool and submits it, so that the node announces it again. Its answer is `Submit`.
    Announce { number: PlanNumber, txid: Txid },
}

/// The answer to the [`Question`] of the same name.
#[derive(Debug)]
#[allow(missing_docs, reason = "see the question")]
pub enum Answer {
    Tip(Result<Tip, Error>),
    Block(Result<(Summary, Vec<Chunk>), Error>),
    Mempool(Result<(Vec<bool>, Height), Error>),
    Submit(PlanNumber, Result<(), Error>),
}

/// The node's best block, and its idea of fees.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tip {
    /// The block's height.
    pub height: Height,
    /// Its hash.
    pub hash: BlockHash,
    /// The fee estimate, or the mempool's floor if the node has none, rounded up.
    pub fee_rate: FeeRate,
}
