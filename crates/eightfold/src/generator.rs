//! A multiple of the generator as a sum of 43 points, one from each row of a table.
//!
//! Its digits are odd and signed (Hamburg, "Fast and compact elliptic-curve cryptography", 2012). None is zero, so no step
//! is ever skipped. A window of w bits with the value v stands for the digit `2v − (2^w − 1)`. So a number n of l bits
//! stands for `2n + 1 − 2^l`, and finding the number that stands for a scalar takes one addition.

use std::{array::from_fn, sync::LazyLock};

use k256::elliptic_curve::{BatchNormalize, Field, PrimeField};
use k256::{AffinePoint, ProjectivePoint, Scalar};

/// The bits in a digit.
pub const WIDTH: usize = 6;
/// The points in a row.
pub const ENTRIES: usize = 1 << (WIDTH - 1);
const PLACES: usize = 256usize.div_ceil(WIDTH);

/// For each place, the odd multiples of `2^(WIDTH·place)·G/2`, made by `k256`.
pub fn rows() -> impl Iterator<Item = [AffinePoint; ENTRIES]> {
    let mut base = ProjectivePoint::GENERATOR * Scalar::TWO_INV;
    (0..PLACES).map(move |_| {
        let twice = base.double();
        let odd: Vec<_> =
            std::iter::successors(Some(base), |last| Some(twice + last)).take(ENTRIES).collect();
        base += odd[ENTRIES - 1];
        let odd = ProjectivePoint::batch_normalize(odd.as_slice());
        from_fn(|i| odd[i])
    })
}

/// The [`words`] of the number that stands for twice the scalar, since the rows hold half the generator.
pub fn digits(scalar: Scalar) -> [u64; 5] {
    static OFFSET: LazyLock<Scalar> = LazyLock::new(|| {
        (Scalar::from(2u64).pow_vartime([(PLACES * WIDTH) as u64]) - Scalar::ONE) * Scalar::TWO_INV
    });
    words(scalar + *OFFSET)
}

/// Lowest word first, with a spare one for the last window to run into.
pub fn words(number: Scalar) -> [u64; 5] {
    let [d, c, b, a] =
        bytemuck::cast::<[u8; 32], [[u8; 8]; 4]>(number.to_bytes().into()).map(u64::from_be_bytes);
    [a, b, c, d, 0]
}
