//! Scalars as odd signed digits (Hamburg, "Fast and compact elliptic-curve cryptography", 2012). No digit is zero, so
//! no step of a multiplication is ever skipped.
//!
//! A window of w bits with the value v stands for the digit `2v − (2^w − 1)`. So a number n of l bits stands for
//! `2n + 1 − 2^l`, and finding the number that stands for a scalar takes one addition.

use std::arch::x86_64::*;
use std::sync::LazyLock;

use k256::elliptic_curve::{Field, PrimeField, ops::Reduce};
use k256::{Scalar, U256};

use super::field::{Mask, SLOTS, Vector, splat, transpose};

/// The length of the number that stands for a whole scalar: a multiple of its windows' width.
pub const WHOLE_BITS: usize = 258;
/// The same for a half, which takes 129 bits.
pub const HALF_BITS: usize = 132;

/// The endomorphism's eigenvalue λ, and for the lattice that splits a scalar −b1, −b2, g1 and g2 (Gallant, Lambert and
/// Vanstone, 2001). libsecp256k1 proves that with these constants both halves lie between −2^128 and 2^128.
static SPLIT: LazyLock<[Scalar; 5]> = LazyLock::new(|| {
    [
        "5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72",
        "00000000000000000000000000000000e4437ed6010e88286f547fa90abfe4c3",
        "fffffffffffffffffffffffffffffffe8a280ac50774346dd765cda83db1562c",
        "3086d221a7d46bcde86c90e49284eb153daa8a1471e8ca7fe893209a45dbb031",
        "e4437ed6010e88286f547fa90abfe4c4221208ac9df506c61571b4ae8ac47f71",
    ]
    .map(|hex| Scalar::reduce(&U256::from_be_hex(hex)))
});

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
        whole: (two_to(WHOLE_BITS) - Scalar::ONE) * Scalar::TWO_INV,
        half: two_to(128),
        split: (two_to(HALF_BITS) - two_to(129) - Scalar::ONE) * (Scalar::ONE + SPLIT[0]),
    }
});

/// Eight numbers, lowest word first, with a spare word for the last window to run into.
pub struct Digits([Vector; 5]);

impl Digits {
    fn of(numbers: [Scalar; SLOTS]) -> Self {
        Self(transpose(numbers.map(|number| {
            let [a, b, c, d] = U256::from(number).to_words();
            [a, b, c, d, 0]
        })))
    }

    /// Digits in [`WHOLE_BITS`] bits that stand for twice each scalar.
    pub fn doubled(scalars: &[Scalar; SLOTS]) -> Self {
        Self::of(scalars.map(|scalar| scalar + OFFSETS.whole))
    }

    /// Digits in [`HALF_BITS`] bits that stand for k1 and k2, where `k1 + λ·k2` is each scalar.
    pub fn halves(scalars: &[Scalar; SLOTS]) -> [Self; 2] {
        let [lambda, minus_b1, minus_b2, g1, g2] = *SPLIT;
        let halves = scalars.map(|scalar| {
            let k = (scalar + OFFSETS.split) * Scalar::TWO_INV;
            // k·g / 2^384, to the nearest whole number.
            let rounded = |g: Scalar| {
                let [_, below, low, high] = U256::from(k).widening_mul(&U256::from(g)).1.to_words();
                Scalar::from((u128::from(high) << 64 | u128::from(low)).wrapping_add(u128::from(below >> 63)))
            };
            let second = rounded(g1) * minus_b1 + rounded(g2) * minus_b2;
            [k - second * lambda, second]
        });
        [0, 1].map(|half| Self::of(halves.map(|halves| halves[half] + OFFSETS.half)))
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
