//! What signers say to one another. No message carries anything to be signed, only its name.

use bitcoin::{Txid, secp256k1::schnorr::Signature};
use federation::{CeremonyId, KeyId, PlanNumber, Planned, Position, transaction::MAX_INPUTS};
use serde::{Deserialize, Serialize};
use threshold::signing::{Answer, PublicNonce, Request};

use crate::Lane;

/// The most that one call can be for: more than any planned transaction has inputs.
pub(crate) const MAX_CALL: usize = threshold::signing::MAX_MESSAGES;

/// The most nonces that one call can order. Peers' jobs alternate, so a flooder's must be no larger than an honest one's.
pub fn max_order(lane: Lane) -> usize {
    match lane {
        Lane::Urgent => MAX_CALL,
        Lane::Background => MAX_INPUTS,
    }
}

/// The name of something to sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    /// The proving message of this key.
    Proof(KeyId),
    /// Every input of a planned transaction. The txid keeps signers on a forked log from being taken for liars.
    Transaction(PlanNumber, Txid),
}

impl Subject {
    pub(crate) fn of(planned: &Planned) -> Self {
        Self::Transaction(planned.number, planned.txid)
    }
}

/// A coordinator's number for one of its sessions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SessionId(pub u64);

/// A name that signers who are near one another give alike: the start of the least identity among them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Site(pub u32);

/// From the signer that dialled.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum Call {
    /// Asks for a pong once the peer has reached this position, so that a peer which lags looks slow.
    /// The pong repeats the `challenge`, so that no peer can look nearer than it is by answering before it is asked.
    Ping { position: Position, challenge: u32 },
    /// Orders this many nonces. A link's nonces are numbered from 0, in the order in which they are delivered.
    Order(usize),
    /// Asks for partial signatures on `subject`'s messages from `first_message` on, made with the nonces from
    /// `first_nonce` on. The request says how many. A retired key changes hands, so the call says whose `shares` it means.
    Sign {
        session: SessionId,
        subject: Subject,
        shares: CeremonyId,
        first_message: usize,
        first_nonce: u64,
        request: Request,
    },
    /// Shares a transaction's signatures, so that anyone can relay it. The receiver verifies them.
    Signed { number: PlanNumber, signatures: Vec<Signature> },
}

impl Call {
    /// How many signatures or nonces it is for.
    pub(crate) fn size(&self) -> usize {
        match self {
            Call::Ping { .. } => 0,
            Call::Order(count) => *count,
            Call::Sign { request, .. } => request.message_count(),
            Call::Signed { signatures, .. } => signatures.len(),
        }
    }
}

/// From the signer that accepted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// Answers the ping with this challenge, and names the sender's site.
    Pong(u32, Site),
    /// Fills one order.
    Nonces(Vec<PublicNonce>),
    /// Answers a request to sign.
    Answer(SessionId, Result<Answer, Refusal>),
}

/// Why a signer does not sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// Its state has no such transaction in flight, or no such key being proven, or is disputed.
    NoMandate,
    /// Its log did not get that far in time, or was not confirmed that far.
    Behind,
    /// It has no share of that key.
    NoShare,
    /// The nonces were never made, or are used up.
    NoNonce,
    /// Too many of this peer's calls are waiting.
    Busy,
    /// The request does not fit the key or the messages.
    BadRequest,
    /// Its ledger node has not taken an earlier payout.
    OutOfTurn,
}
