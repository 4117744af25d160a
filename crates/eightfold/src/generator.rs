//! A multiple of the generator, or of another fixed point, as a sum of points, one from each row of a table.
//!
//! Its digits are odd and signed (Hamburg, "Fast and compact elliptic-curve cryptography", 2012). None is zero, so no step
//! is ever skipped. A window of w bits with the value v stands for the digit `2v − (2^w − 1)`. So a number n of l bits
//! stands for `2n + 1 − 2^l`, and finding the number that stands for a scalar takes one addition.

use std::array::from_fn;

use k256::elliptic_curve::{BatchNormalize, Field, PrimeField};
use k256::{AffinePoint, ProjectivePoint, Scalar};

/// For each place, the odd multiples of `2^(w·place)·point/2`, made by `k256`. Digits of w bits take 2^(w − 1) entries.
pub fn rows<const ENTRIES: usize>(point: AffinePoint) -> impl Iterator<Item = [AffinePoint; ENTRIES]> {
    let mut base = ProjectivePoint::from(point) * Scalar::TWO_INV;
    (0..256u32.div_ceil(ENTRIES.ilog2() + 1)).map(move |_| {
        let twice = base.double();
        let odd: Vec<_> =
            std::iter::successors(Some(base), |last| Some(twice + last)).take(ENTRIES).collect();
        base += odd[ENTRIES - 1];
        let odd = ProjectivePoint::batch_normalize(odd.as_slice());
        from_fn(|i| odd[i])
    })
}

/// Adding this to a scalar gives the number that stands for twice the scalar, since the rows hold half the generator.
pub fn offset(width: usize) -> Scalar {
    (Scalar::from(2u64).pow_vartime([256usize.next_multiple_of(width) as u64]) - Scalar::ONE)
        * Scalar::TWO_INV
}

/// Lowest word first, with a spare one for the last window to run into.
pub fn words(number: Scalar) -> [u64; 5] {
    let [d, c, b, a] =
        bytemuck::cast::<[u8; 32], [[u8; 8]; 4]>(number.to_bytes().into()).map(u64::from_be_bytes);
    [a, b, c, d, 0]
}
