//! Threshold Schnorr keys on secp256k1: [`keygen`] makes one without a trusted dealer, and [`signing`] signs
//! with it. The key itself never exists anywhere, and nothing here can rebuild it from shares.
//!
//! Everything is a pure function: no I/O, no clock, and randomness is passed in. [`Arithmetic`] changes only the
//! speed. `docs/protocol.md` gives the byte formats and hashes. This crate has not been audited.

mod arithmetic;
mod batch;
mod curve;
#[cfg(test)]
mod differential;
mod dleq;
mod hash;
pub mod keygen;
mod member_set;
mod multiscalar;
mod offsets;
mod secret;
pub mod signing;
mod tweak;
#[cfg(test)]
mod vectors;
mod wire;

use std::fmt;

use k256::Scalar;
use serde::{Deserialize, Serialize};

pub use crate::arithmetic::{Arithmetic, UnknownArithmetic};
pub use crate::batch::{Claim, Hints, verify_each};
pub use crate::hash::tagged_hash;
pub use crate::member_set::MemberSet;
pub use crate::offsets::{find_offsets, keys_at};
pub use crate::secret::{Secret, verify};

/// The largest committee. BIP 445 stops here, because of an adaptive attack on larger ones.
pub const MAX_MEMBERS: usize = 128;

/// A member's place in its committee, from 0 to n - 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct MemberIndex(pub u16);

impl MemberIndex {
    /// Where this member's share lies on the polynomial. Never 0, which is where the key lies.
    fn abscissa(self) -> u32 {
        u32::from(self.0) + 1
    }

    /// Its Lagrange coefficient at 0 among these distinct members, of which it is one.
    fn weight_among(self, members: &[Self]) -> Scalar {
        let mine = Scalar::from(self.abscissa());
        let others =
            members.iter().filter(|&&other| other != self).map(|other| Scalar::from(other.abscissa()));
        let (numerator, denominator) =
            others.fold((Scalar::ONE, Scalar::ONE), |(n, d), theirs| (n * theirs, d * (theirs - mine)));
        numerator * denominator.invert_vartime().expect("the members are distinct")
    }

    /// How hashes take a member: four bytes, big-endian, as in BIP 445.
    fn to_bytes(self) -> [u8; 4] {
        u32::from(self.0).to_be_bytes()
    }
}

impl From<MemberIndex> for usize {
    fn from(member: MemberIndex) -> usize {
        member.0.into()
    }
}

impl fmt::Display for MemberIndex {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
