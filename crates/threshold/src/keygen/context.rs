//! What all members agree on before a ceremony starts.

use secp256k1::{Parity, XOnlyPublicKey};
use serde::{Deserialize, Serialize};

use super::GroupKey;
use crate::curve::Point;
use crate::hash::Hasher;
use crate::{MAX_MEMBERS, MemberIndex};

/// One ceremony. Every proof and pad is bound to all of it, so nothing carries over to another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Context {
    /// The federation's id.
    pub federation: [u8; 32],
    /// A number that the federation never uses twice.
    pub ceremony: u64,
    /// How many members it takes to sign.
    pub threshold: u16,
    /// The key that each member's shares are encrypted to, in the members' order.
    pub encryption_keys: Vec<XOnlyPublicKey>,
    /// The key that the members get shares of, unless they make a new one. Its holders are then the dealers.
    pub reshares: Option<GroupKey>,
}

impl Context {
    /// Whether 1 ≤ t ≤ n ≤ [`MAX_MEMBERS`].
    pub fn is_valid(&self) -> bool {
        let members = self.encryption_keys.len();
        (1..=members).contains(&self.threshold.into()) && members <= MAX_MEMBERS
    }

    /// Every member, in order.
    pub fn members(&self) -> impl Iterator<Item = MemberIndex> + use<> {
        (0..=u16::MAX).map(MemberIndex).take(self.encryption_keys.len())
    }

    /// Everyone who may deal, in order.
    pub fn dealers(&self) -> impl Iterator<Item = MemberIndex> + use<> {
        let holders = self.reshares.as_ref().map(|key| key.verification_shares.len());
        (0..=u16::MAX).map(MemberIndex).take(holders.unwrap_or(self.encryption_keys.len()))
    }

    /// How many dealings it takes.
    pub fn dealings_needed(&self) -> u16 {
        self.reshares.as_ref().map_or(self.threshold, GroupKey::threshold)
    }

    pub(super) fn encryption_key(&self, member: MemberIndex) -> Option<Point> {
        self.encryption_keys.get(usize::from(member)).map(|key| Point::from_key(key.public_key(Parity::Even)))
    }

    /// What proofs and pads name it by.
    pub fn hash(&self) -> [u8; 32] {
        let head = Hasher::new("ledgerline/keygen/context/v1")
            .with(self.federation)
            .with(self.ceremony.to_be_bytes())
            .with(u32::from(self.threshold).to_be_bytes());
        let hash =
            self.encryption_keys.iter().map(XOnlyPublicKey::serialize).fold(head, Hasher::with).finish();
        self.reshares.as_ref().map_or(hash, |key| {
            Hasher::new("ledgerline/keygen/reshare/v1").with(hash).with(key.transcript_hash).finish()
        })
    }
}
