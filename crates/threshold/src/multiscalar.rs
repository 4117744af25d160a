//! Pippenger's bucket method, on `k256`'s group law. It takes variable time: for public values only.

use k256::{AffinePoint, ProjectivePoint, Scalar};

/// The sum of each point times its scalar. Short scalars cost less.
pub(crate) fn sum_of_products(terms: &[(AffinePoint, Scalar)]) -> ProjectivePoint {
    // A wider digit means fewer places, but more buckets to add up in each.
    let width = (terms.len().max(1).ilog2() as usize).saturating_sub(2).clamp(3, 10);
    let digits: Vec<_> = terms.iter().map(|(_, scalar)| signed_digits(scalar, width)).collect();
    (0..places(width)).rev().fold(ProjectivePoint::IDENTITY, |mut sum, place| {
        (0..width).for_each(|_| sum.double_in_place());
        let column = terms.iter().zip(&digits).map(|((point, _), digits)| (point, digits[place]));
        sum + sum_of_small_products(column, width)
    })
}

/// Sorts the points into buckets by their digit, so that each costs one addition.
fn sum_of_small_products<'a>(
    terms: impl Iterator<Item = (&'a AffinePoint, i32)>,
    width: usize,
) -> ProjectivePoint {
    let mut buckets = vec![None::<ProjectivePoint>; 1 << (width - 1)];
    for (point, digit) in terms.filter(|(_, digit)| *digit != 0) {
        let point = if digit < 0 { -*point } else { *point };
        match &mut buckets[digit.unsigned_abs() as usize - 1] {
            Some(bucket) => *bucket += point,
            empty => *empty = Some(point.into()),
        }
    }
    // The bucket of digit d is part of d running totals.
    let (mut running, mut sum) = (ProjectivePoint::IDENTITY, ProjectivePoint::IDENTITY);
    for bucket in buckets.iter().rev().skip_while(|bucket| bucket.is_none()) {
        if let Some(bucket) = bucket {
            running += bucket;
        }
        sum += running;
    }
    sum
}

/// Enough for 256 bits and a carry.
fn places(width: usize) -> usize {
    256 / width + 1
}

/// The scalar in base 2^width, lowest place first, with digits of at most half the base either side of zero.
fn signed_digits(scalar: &Scalar, width: usize) -> Vec<i32> {
    let bytes = scalar.to_bytes();
    let byte = |index: usize| if index < 32 { i32::from(bytes[31 - index]) } else { 0 };
    let (base, mut carry) = (1 << width, 0);
    let digit = |place: usize| {
        let (start, shift) = (place * width / 8, place * width % 8);
        let bits = (byte(start) | byte(start + 1) << 8 | byte(start + 2) << 16) >> shift;
        let digit = bits % base + carry;
        carry = i32::from(digit > base / 2);
        digit - carry * base
    };
    (0..places(width)).map(digit).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hash::Hasher;

    #[test]
    fn agrees_with_the_library_at_every_width() {
        let scalar = |seed: usize| Hasher::new("test").with(seed.to_be_bytes()).scalar();
        let edges =
            [Scalar::ZERO, Scalar::ONE, -Scalar::ONE, Scalar::from(u128::MAX), Scalar::from(1u128 << 127)];
        let generator = AffinePoint::GENERATOR;
        let mut terms: Vec<_> = [generator, -generator, generator, AffinePoint::IDENTITY]
            .into_iter()
            .flat_map(|point| edges.map(|edge| (point, edge)))
            .collect();
        terms.extend(
            (0..4096).map(|i| (ProjectivePoint::mul_by_generator(&scalar(i)).to_affine(), scalar(!i))),
        );
        let products: Vec<_> = terms.iter().map(|(point, scalar)| *point * scalar).collect();
        for count in (0..=20).chain((5..=12).map(|power| 1 << power)) {
            assert_eq!(sum_of_products(&terms[..count]), products[..count].iter().sum::<ProjectivePoint>());
        }
    }
}
