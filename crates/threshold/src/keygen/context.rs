//! What all members agree on before a ceremony starts.

use secp256k1::{Parity, XOnlyPublicKey};
use serde::{Deserialize, Serialize};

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

    pub(super) fn encryption_key(&self, member: MemberIndex) -> Option<Point> {
        self.encryption_keys.get(usize::from(member)).map(|key| Point(key.public_key(Parity::Even)))
    }

    /// What proofs and pads name it by.
    pub fn hash(&self) -> [u8; 32] {
        let head = Hasher::new("ledgerline/keygen/context/v1")
            .with(self.federation)
            .with(self.ceremony.to_be_bytes())
            .with(u32::from(self.threshold).to_be_bytes());
        self.encryption_keys.iter().map(XOnlyPublicKey::serialize).fold(head, Hasher::with).finish()
    }
}
