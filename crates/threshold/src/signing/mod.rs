//! FROST3 signing as in BIP 445, many messages at a time.
//!
//! 1. Ahead of time, each signer makes [`nonces`], keeps the secret halves and sends the public ones to a
//!    coordinator. A nonce is tied to no key and no message.
//! 2. The coordinator picks t signers, and [starts](Session::start) a session with one nonce from each for
//!    every message. They all get the same [`Request`].
//! 3. Each signer works out the messages for itself, and [`sign`]s. That consumes its secret nonces.
//! 4. The coordinator [receives](Session::receive) the [`Answer`]s and [finishes](Session::finish), with either
//!    verified signatures or the names of the liars.
//!
//! The coordinator holds no secret and is not trusted. Which nonces a request means is the caller's business: a
//! mix-up spoils the signature, but cannot make a signer use a nonce twice.

mod coordinator;
mod equation;
mod hints;
mod nonce;
mod signer;
mod signer_set;
#[cfg(test)]
mod timing;
#[cfg(test)]
mod vectors;

pub use coordinator::Session;
pub use nonce::{PublicNonce, SecretNonce, hedged_nonces, nonces};
use serde::{Deserialize, Serialize};
pub use signer::sign;

use self::nonce::AggregateNonce;
use crate::MemberIndex;
use crate::curve::{Point, PublicScalar};
use crate::keygen::GroupKey;
use crate::tweak::TweakedKey;

/// The most messages in a request that can be decoded.
pub const MAX_MESSAGES: usize = 2_048;

/// What is signed, and under which key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Message {
    /// BIP 340's message.
    pub digest: [u8; 32],
    /// The signature is for the key [at this offset](crate::keys_at) from the output key.
    pub offset: u32,
}

/// A message for the output key itself.
impl From<[u8; 32]> for Message {
    fn from(digest: [u8; 32]) -> Self {
        Self { digest, offset: 0 }
    }
}

/// Each message's own key, and its digest.
fn with_keys(key: &GroupKey, messages: &[impl Into<Message> + Copy]) -> Vec<(TweakedKey, [u8; 32])> {
    let (offsets, digests): (Vec<_>, Vec<_>) =
        messages.iter().map(|it| (*it).into()).map(|Message { digest, offset }| (offset, digest)).unzip();
    key.output.at(&offsets).into_iter().zip(digests).collect()
}

/// What a coordinator sends to every signer of a session. It holds neither the messages nor the key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    signers: Vec<MemberIndex>,
    #[serde(deserialize_with = "crate::wire::at_most::<MAX_MESSAGES, _, _>")]
    nonces: Vec<AggregateNonce>,
    /// Each message's nonce point, or none of them. They only save the signer time, and are never trusted.
    #[serde(deserialize_with = "crate::wire::at_most::<MAX_MESSAGES, _, _>")]
    hints: Vec<Point>,
}

impl Request {
    /// Who is asked to sign. In a request from the network, this is not yet checked.
    pub fn signers(&self) -> &[MemberIndex] {
        &self.signers
    }

    /// How many messages it is for, and so how many nonces it takes from each signer.
    pub fn message_count(&self) -> usize {
        self.nonces.len()
    }
}

/// One signer's partial signatures, one for each message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer(Vec<PublicScalar>);

#[cfg(feature = "misbehave")]
impl Answer {
    /// This answer, with a wrong last partial signature.
    pub fn corrupted(mut self) -> Self {
        if let Some(last) = self.0.last_mut() {
            last.0 += k256::Scalar::ONE;
        }
        self
    }
}

/// Why signing failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Fewer than t signers.
    #[error("{signers} signers are too few for a threshold of {threshold}")]
    TooFewSigners {
        /// How many there are.
        signers: usize,
        /// How many it takes.
        threshold: u16,
    },
    /// A signer is listed twice, or answers twice.
    #[error("member {0} appears twice")]
    RepeatedSigner(MemberIndex),
    /// A signer's index is beyond the committee.
    #[error("the committee has no member {0}")]
    UnknownMember(MemberIndex),
    /// A member is asked to sign, or answers, in a session that it is not part of.
    #[error("member {0} is not among this session's signers")]
    NotASigner(MemberIndex),
    /// A signer's nonces or partial signatures are not as many as the messages.
    #[error("member {0} does not have one contribution for each message")]
    WrongCount(MemberIndex),
    /// The share is of another key.
    #[error("the share does not belong to this key")]
    WrongKey,
    /// The coordinator's request does not fit the messages.
    #[error("the coordinator's request does not fit the messages")]
    BadRequest,
    /// The session cannot finish yet.
    #[error("member {0} has not answered")]
    Unanswered(MemberIndex),
    /// These signers, at least one, sent a wrong partial signature.
    #[error("bad partial signatures from members {}", list(.0))]
    Liars(Vec<MemberIndex>),
}

fn list(members: &[MemberIndex]) -> String {
    members.iter().map(MemberIndex::to_string).collect::<Vec<_>>().join(", ")
}
