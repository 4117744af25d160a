//! Numbers modulo secp256k1's prime p, in four words. No value picks a branch or an address, unless a name says `vartime`.

use std::array::from_fn;
use std::ops::{Neg, Sub};

use k256::Secp256k1;
use k256::elliptic_curve::{hazmat::FieldArithmetic, subtle::CtOption};

use super::{plain, steps};

type LibraryField = <Secp256k1 as FieldArithmetic>::FieldElement;

/// 2^256 − p, which is what a carry out of the last word is worth.
pub(super) const FOLD: u64 = 0x1_0000_03d1;

/// Lowest word first.
pub(super) type Words = [u64; 4];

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

    /// The inverse, by `k256`, and zero for zero.
    pub fn inverse(self) -> Self {
        self.by_library(|number| number.invert())
    }

    /// The same, for a public number.
    pub fn inverse_vartime(self) -> Self {
        self.by_library(|number| number.invert_vartime())
    }

    fn by_library(self, operation: impl Fn(LibraryField) -> CtOption<LibraryField>) -> Self {
        let result = LibraryField::from_bytes(&self.to_bytes().into()).and_then(operation);
        Self::from_bytes(&result.unwrap_or(LibraryField::ZERO).to_bytes().into())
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

#[cfg(test)]
mod tests {
    use super::*;

    fn by_library(number: Field) -> LibraryField {
        let base = LibraryField::from(1u64 << 32).square();
        number
            .0
            .iter()
            .rev()
            .fold(LibraryField::ZERO, |sum, word| sum * base + LibraryField::from(*word))
            .normalize()
    }

    /// Random numbers never reach the last carries, or the second form of a number.
    #[test]
    fn extreme_words_give_what_k256_does() {
        let p = FOLD.wrapping_neg();
        // The square of −2^32 needs the very last carry of a product.
        let lowest =
            [0, 1, 2, FOLD - 1, FOLD, FOLD + 1, 1 << 63, p - FOLD, p - (1 << 32), p - 1, p, p + 1, u64::MAX];
        let higher = |choice: usize| [0, 1, 1 << 63, u64::MAX][choice % 4];
        let with_higher = |i| lowest.map(|low| Field([low, higher(i), higher(i / 4), higher(i / 16)]));
        let numbers: Vec<_> = (0..64).flat_map(with_higher).map(|it| (it, by_library(it))).collect();
        let check = |ours: Field, theirs: LibraryField| assert_eq!(ours.to_bytes(), *theirs.to_bytes());
        for &(a, their_a) in &numbers {
            assert_eq!(a.is_zero_vartime(), bool::from(their_a.is_zero()));
            check(a.inverse(), their_a.invert().unwrap_or(LibraryField::ZERO));
            for &(b, their_b) in &numbers {
                assert_eq!(
                    [plain::product(&a.0, &b.0), plain::difference(a.0, b.0)],
                    [a.times(&b).0, (a - b).0]
                );
                check(a.times(&b), their_a * their_b);
                check(a - b, their_a + their_b.negate(1));
            }
        }
    }
}
