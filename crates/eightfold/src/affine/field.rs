//! Numbers modulo secp256k1's prime p, in four words. No value picks a branch or an address, unless a name says `vartime`.

use std::array::from_fn;
use std::ops::{Neg, Sub};

use super::plain::{self, FOLD, Words};
use super::steps;

/// Any number below 2^256. So the numbers below 2^256 − p have two forms.
#[derive(Clone, Copy, Default)]
pub struct Field(pub(super) Words);

impl Field {
    /// 0.
    pub const ZERO: Self = Self([0; 4]);
    /// 1.
    pub const ONE: Self = Self([1, 0, 0, 0]);

    /// Reads a big-endian number.
    #[inline]
    pub fn from_bytes(bytes: &[u8; 32]) -> Self {
        Self(from_fn(|i| u64::from_be_bytes(bytes.as_chunks().0[3 - i])))
    }

    /// The form below p, big-endian.
    #[inline]
    pub fn to_bytes(self) -> [u8; 32] {
        let [a, b, c, d] = plain::reduced(self.0);
        bytemuck::cast([d, c, b, a].map(u64::to_be_bytes))
    }

    /// Whether it is 0 or p.
    #[inline]
    pub fn is_zero_vartime(self) -> bool {
        const LOWEST_OF_P: u64 = FOLD.wrapping_neg();
        matches!(self.0, [0, 0, 0, 0] | [LOWEST_OF_P, u64::MAX, u64::MAX, u64::MAX])
    }

    /// A quick test that all equal numbers pass, and hardly any others. The two forms of one have opposite third words.
    #[inline]
    #[cfg(target_arch = "x86_64")]
    pub(super) fn may_equal_vartime(&self, other: &Self) -> bool {
        matches!(self.0[2] ^ other.0[2], 0 | u64::MAX)
    }

    /// The product. It reads both factors where they are, which an operator on values would not.
    #[inline(always)]
    pub fn times(&self, other: &Self) -> Self {
        Self(steps::product(&self.0, &other.0))
    }
}

impl Sub for Field {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(steps::difference(self.0, other.0))
    }
}

impl Neg for Field {
    type Output = Self;

    #[inline(always)]
    fn neg(self) -> Self {
        Self::ZERO - self
    }
}
