//! Eight scalars as odd signed digits, which [`generator`] explains.

use std::arch::x86_64::*;
use std::sync::LazyLock;

use k256::Scalar;
use k256::elliptic_curve::{Field, PrimeField};

use super::field::{Mask, SLOTS, Vector, splat, transpose};
use crate::{endomorphism, generator};

/// The bits in a digit for the generator.
pub const GENERATOR_WIDTH: usize = 6;
/// The length of the number that stands for half a scalar, which takes 129 bits: a multiple of its windows' width.
pub const HALF_BITS: usize = 132;

/// What is added to a scalar before it is read as digits.
struct Offsets {
    whole: Scalar,
    /// Added to each half, to make it positive.
    half: Scalar,
    /// Added before splitting, to make up for `half` and for the digits.
    split: Scalar,
}

static OFFSETS: LazyLock<Offsets> = LazyLock::new(|| {
    let two_to = |exponent: usize| Scalar::from(2u64).pow_vartime([exponent as u64]);
    Offsets {
        whole: generator::offset(GENERATOR_WIDTH),
        half: two_to(128),
        split: (two_to(HALF_BITS) - two_to(129) - Scalar::ONE) * (Scalar::ONE + endomorphism::lambda()),
    }
});

/// Eight numbers, lowest word first, with a spare word for the last window to run into.
pub struct Digits([Vector; 5]);

impl Digits {
    /// Digits for the generator's table.
    pub fn doubled(scalars: &[Scalar; SLOTS]) -> Self {
        Self(transpose(scalars.map(|scalar| generator::words(scalar + OFFSETS.whole))))
    }

    /// Digits in [`HALF_BITS`] bits that stand for k1 and k2, where `k1 + λ·k2` is each scalar.
    pub fn halves(scalars: &[Scalar; SLOTS]) -> [Self; 2] {
        let halves = scalars.map(|scalar| endomorphism::split((scalar + OFFSETS.split) * Scalar::TWO_INV));
        [0, 1].map(|half| Self(transpose(halves.map(|halves| generator::words(halves[half] + OFFSETS.half)))))
    }

    /// The digit `±(2i + 1)` in this place: `i`, and the slots where it is negative.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn at(&self, place: usize, width: usize) -> (Vector, Mask) {
        let (word, shift) = (place * width / 64, (place * width % 64) as u64);
        let low = _mm512_srlv_epi64(self.0[word], splat(shift));
        let bits = _mm512_or_si512(low, _mm512_sllv_epi64(self.0[word + 1], splat(64 - shift)));
        let is_negative = _mm512_testn_epi64_mask(bits, splat(1 << (width - 1)));
        let index = _mm512_mask_xor_epi64(bits, is_negative, bits, splat(u64::MAX));
        (_mm512_and_si512(index, splat((1 << (width - 1)) - 1)), is_negative)
    }
}
