//! What a signer asks of its own ledger node.

use std::sync::Arc;

use bitcoin::{BlockHash, OutPoint, Transaction};
use chain::Error;
use federation::{
    FeeRate, Height, PlanNumber, Planned,
    settlement::{Chunk, Summary, Watchlist},
};

pub use crate::timing::TIP_WAIT;

/// A few calls of the node's JSON-RPC.
#[derive(Debug)]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum Question {
    /// The tip and the fee estimate, as soon as the tip is not `known`, or after [`TIP_WAIT`].
    Tip { known: Option<BlockHash> },
    /// What [`federation::settlement::scan`] finds in the best chain's block at `height`.
    Block { height: Height, watched: Watchlist },
    /// Where each of these transactions is.
    Find(Vec<Arc<Planned>>),
    /// Submits a signed transaction. That succeeds only if the node then has it.
    Submit { planned: Arc<Planned>, transaction: Transaction },
}

/// The answer to the [`Question`] of the same name.
#[derive(Debug)]
#[allow(missing_docs, reason = "see the question")]
pub enum Answer {
    Tip(Result<Tip, Error>),
    Block(Result<(Summary, Vec<Chunk>), Error>),
    Find(Result<Vec<Found>, Error>),
    Submit(PlanNumber, Result<(), Error>),
}

/// Where the node has a transaction. P1 makes its first input tell: nothing else spends that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Found {
    /// Its first input is unspent.
    Missing,
    /// The mempool holds it.
    Pooled,
    /// A block holds its change.
    Mined,
    /// None of these. The node lacks its input, or it is mined and its change is spent.
    Unclear,
}

impl Found {
    /// What a node says that has these unspent outputs, counting its mempool's if told to. It is for drivers that
    /// hold a model of a ledger.
    pub fn among(planned: &Planned, is_unspent: impl Fn(OutPoint, bool) -> bool, is_pooled: bool) -> Self {
        match is_unspent(planned.inputs[0].outpoint, true) {
            true => Self::Missing,
            false => Self::of_spent(is_pooled, is_unspent(first_change(planned), false)),
        }
    }

    pub(crate) fn of_spent(is_pooled: bool, has_mined_change: bool) -> Self {
        match (is_pooled, has_mined_change) {
            (_, true) => Self::Mined,
            (true, false) => Self::Pooled,
            (false, false) => Self::Unclear,
        }
    }
}

/// Nothing spends this output before the transaction has settled.
pub(crate) fn first_change(planned: &Planned) -> OutPoint {
    OutPoint::new(planned.txid, planned.payments.len() as u32)
}

/// The node's best block, and its idea of fees.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tip {
    /// The block's height.
    pub height: Height,
    /// Its hash.
    pub hash: BlockHash,
    /// The fee estimate, if the node has one.
    pub fee_rate: Option<FeeRate>,
    /// The least that its mempool takes, or 0 if it does not say.
    pub floor: FeeRate,
}
