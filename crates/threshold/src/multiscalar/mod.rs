//! Pippenger's bucket method. It takes variable time: for public values only.

mod buckets;
mod table;
#[cfg(test)]
mod tests;

use buckets::{Buckets, Finite};
use k256::{AffinePoint, ProjectivePoint, Scalar};
pub(crate) use table::{GENERATOR, Table};

/// The sum of each point times its scalar. Short scalars cost less.
pub(crate) fn sum_of_products(terms: &[(AffinePoint, Scalar)]) -> ProjectivePoint {
    // A wider digit means fewer places, but more buckets in each.
    let width = (terms.len().max(1).ilog2() as usize).saturating_sub(1).clamp(4, 9);
    let places = 256 / width + 1;

    // Points that have the same digit in the same place are added up first, in bucket `digit * places + place`.
    let mut by_digit = Buckets::new(((1 << (width - 1)) + 1) * places);
    for (point, scalar) in terms {
        let Some(point) = Finite::new(point) else { continue };
        let negated = point.negated();
        for (place, digit) in signed_digits(scalar, width).take(places).enumerate().filter(|it| it.1 != 0) {
            let bucket = digit.unsigned_abs() as usize * places + place;
            by_digit.put(bucket, if digit > 0 { point } else { negated });
        }
    }

    // Each round takes the lowest bit off every digit, which halves the buckets. That leaves one for each power of two.
    let mut by_bit = Buckets::new(places * width);
    for bit in 0..width {
        let sums = by_digit.sums();
        by_digit = Buckets::new(sums.len() / 2 + places);
        for (digit, row) in sums.chunks(places).enumerate() {
            for (place, sum) in row.iter().enumerate().filter_map(|(place, sum)| Some((place, (*sum)?))) {
                if digit % 2 == 1 {
                    by_bit.put(place * width + bit, sum);
                }
                if digit > 1 {
                    by_digit.put(digit / 2 * places + place, sum);
                }
            }
        }
    }
    let highest_first = by_bit.sums().into_iter().rev();
    highest_first.fold(ProjectivePoint::IDENTITY, |total, sum| {
        total.double() + sum.map_or(AffinePoint::IDENTITY, Finite::to_affine)
    })
}

/// The scalar in base 2^width, lowest place first, with digits of at most half the base either side of zero.
/// The last one that is not zero may lie one place beyond the scalar's 256 bits.
fn signed_digits(scalar: &Scalar, width: usize) -> impl Iterator<Item = i32> {
    let bytes = scalar.to_bytes();
    let byte = move |index: usize| if index < 32 { i32::from(bytes[31 - index]) } else { 0 };
    let (base, mut carry) = (1 << width, 0);
    (0..).step_by(width).map(move |bit| {
        let digit = ((byte(bit / 8) | byte(bit / 8 + 1) << 8) >> (bit % 8) & (base - 1)) + carry;
        carry = i32::from(digit > base / 2);
        digit - carry * base
    })
}
