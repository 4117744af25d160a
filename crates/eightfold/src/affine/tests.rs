use k256::elliptic_curve::{hazmat::FieldArithmetic, point::DecompressPoint};
use k256::{ProjectivePoint, Secp256k1};

use super::plain::FOLD;
use super::*;

pub(super) type LibraryField = <Secp256k1 as FieldArithmetic>::FieldElement;

/// The number with these digits in base 2^`bits`, lowest first.
pub(super) fn by_library(digits: &[u64], bits: u32) -> LibraryField {
    let base = LibraryField::from(1u64 << (bits - 1)).double();
    digits
        .iter()
        .rev()
        .fold(LibraryField::ZERO, |sum, digit| sum * base + LibraryField::from(*digit))
        .normalize()
}

/// Random numbers never reach the last carries, or the second form of a number.
pub(super) fn extreme_numbers() -> Vec<(Field, LibraryField)> {
    let p = FOLD.wrapping_neg();
    // The square of −2^32 needs the very last carry of a product.
    let lowest =
        [0, 1, 2, FOLD - 1, FOLD, FOLD + 1, 1 << 63, p - FOLD, p - (1 << 32), p - 1, p, p + 1, u64::MAX];
    let higher = |choice: usize| [0, 1, 1 << 63, u64::MAX][choice % 4];
    let with_higher = |i| lowest.map(|low| Field([low, higher(i), higher(i / 4), higher(i / 16)]));
    (0..64).flat_map(with_higher).map(|it| (it, by_library(&it.0, 64))).collect()
}

#[test]
fn extreme_words_give_what_k256_does() {
    let numbers = extreme_numbers();
    let check = |ours: Field, theirs: LibraryField| assert_eq!(ours.to_bytes(), *theirs.to_bytes());
    for &(a, their_a) in &numbers {
        assert_eq!(a.is_zero_vartime(), bool::from(their_a.is_zero()));
        for &(b, their_b) in &numbers {
            assert_eq!([plain::product(&a.0, &b.0), plain::difference(a.0, b.0)], [a.times(&b).0, (a - b).0]);
            check(a.times(&b), their_a * their_b);
            check(a - b, their_a + their_b.negate(1));
        }
    }
}

#[test]
fn inverses_are_those_of_k256() {
    let powers = std::iter::successors(Some(Field::ONE), |power| Some(*power - -*power)).take(800);
    let near = powers.flat_map(|power| [power, -power, power - Field::ONE, power.inverse()]);
    let mixed =
        std::iter::successors(Some(Field([FOLD; 4])), |it| Some(it.times(it) - Field::ONE)).take(50_000);
    for number in extreme_numbers().into_iter().map(|it| it.0).chain(near).chain(mixed) {
        let expected = by_library(&number.0, 64).invert().unwrap_or(LibraryField::ZERO).to_bytes();
        assert_eq!([number.inverse(), number.inverse_vartime()].map(Field::to_bytes), [expected.0; 2]);
    }
}

/// Every two of some points and their opposites, in every slot of a vector. One x is there in both its forms.
#[test]
fn pairs_that_double_or_cancel_are_added_rightly_on_any_processor() {
    let at_one = AffinePoint::decompress(&Field::ONE.to_bytes().into(), 0.into()).unwrap();
    let multiples = (1..8u64).map(|k| (ProjectivePoint::GENERATOR * Scalar::from(k)).to_affine());
    let mut points: Vec<_> = multiples.chain([at_one]).map(|it| (Finite::new(&it).unwrap(), it)).collect();
    let x = Field([FOLD.wrapping_neg() + 1, u64::MAX, u64::MAX, u64::MAX]);
    points.push((Finite { x, ..Finite::new(&at_one).unwrap() }, at_one));
    points.extend(points.clone().into_iter().map(|(ours, theirs)| (ours.negated(), -theirs)));
    let case = |a: &(_, AffinePoint), b: &(_, AffinePoint)| {
        ([a.0, b.0], (ProjectivePoint::from(a.1) + b.1).to_affine())
    };
    let cases: Vec<_> = points.iter().flat_map(|a| points.iter().map(|b| case(a, b))).collect();

    let mut adder = Adder::default();
    for cases in [cases.len(), 1, 2, 3, 4, 5, 9].into_iter().flat_map(|length| cases.windows(length)) {
        for is_singly in [false, true] {
            let mut pairs: Vec<_> = cases.iter().map(|case| case.0).collect();
            let cancelled =
                if is_singly { add_singly_vartime(&mut pairs) } else { adder.add_vartime(&mut pairs) };
            let (infinite, finite): (Vec<_>, _) =
                (0..cases.len()).partition(|i| cases[*i].1 == AffinePoint::IDENTITY);
            assert_eq!(cancelled, infinite);
            finite.into_iter().for_each(|i| assert_eq!(pairs[i][0].to_affine(), cases[i].1));
        }
    }
}
