//! Many secrets times the generator. All sums advance by one digit at a time, and share that step's inversion.

use std::{array::from_fn, hint::black_box, iter::zip, sync::LazyLock};

use k256::{ProjectivePoint, Scalar};
use zeroize::Zeroizing;

use super::{Field, Finite, Pair, add_pairs, field::Words, steps};
use crate::generator::{self, ENTRIES, WIDTH};
use crate::{Xy, random_scalar, wipe_stack};

/// The words of x and y for each of a place's multiples.
#[repr(align(64))]
struct Row([[Words; 2]; ENTRIES]);

/// 88 kB.
static TABLE: LazyLock<Vec<Row>> = LazyLock::new(|| {
    let words = |point| {
        let Finite { x, y } = Finite::new(&point).expect("the group's order is a large prime");
        [x.0, y.0]
    };
    generator::rows().map(|row| Row(row.map(words))).collect()
});

/// `k·G` for each secret `k`: in constant time, blinded, and wiped afterwards.
///
/// **No secret may be zero.** One that is spoils all results, which are then not on the curve.
pub fn secrets_times_generator(secrets: &[&Scalar]) -> Zeroizing<Vec<Xy>> {
    let results = compute(secrets);
    wipe_stack();
    results
}

/// `(B + even places) + (B + odd places)` of `(k − 2b)·G`, for a random `B = b·G`. Two sums halve the steps.
///
/// `B` makes every sum on the way random. So unless `k` is zero, two points that are added have the same x only by a
/// negligible chance. It is never inlined, so that its stack is the one that `wipe_stack` gets next.
#[inline(never)]
fn compute(secrets: &[&Scalar]) -> Zeroizing<Vec<Xy>> {
    let b = random_scalar();
    let blind = Finite::new(&ProjectivePoint::mul_by_generator(&b).to_affine()).expect("b is random");
    let number = |k: &&Scalar| generator::digits(**k - b - b);
    let numbers = Zeroizing::new(Vec::from_iter(secrets.iter().map(number)));

    let count = secrets.len();
    let mut sums = Zeroizing::new(vec![Pair { point: blind, ..Pair::default() }; 2 * count]);
    for (step, rows) in TABLE.chunks(2).enumerate() {
        for (half, row) in rows.iter().enumerate() {
            for (sum, number) in zip(&mut sums[half * count..], numbers.iter()) {
                *sum = Pair::chord(sum.point, row.multiple(window(number, 2 * step + half)));
            }
        }
        add_pairs(&mut sums[..rows.len() * count], Field::inverse);
    }
    let (even, odd) = sums.split_at_mut(count);
    zip(&mut *even, odd).for_each(|(even, odd)| *even = Pair::chord(even.point, odd.point));
    add_pairs(even, Field::inverse);
    Zeroizing::new(even.iter().map(|sum| sum.point.to_bytes()).collect())
}

/// A word whose lowest bits are those of this place.
#[inline(always)]
fn window(number: &[u64; 5], place: usize) -> u64 {
    let (word, shift) = (place * WIDTH / 64, place * WIDTH % 64);
    ((u128::from(number[word + 1]) << 64 | u128::from(number[word])) >> shift) as u64
}

impl Row {
    /// The point that a window stands for. `black_box` hides that the mask has only two values, or the compiler might branch.
    #[inline(always)]
    fn multiple(&self, window: u64) -> Finite {
        let is_negative = black_box((window >> (WIDTH - 1) & 1).wrapping_sub(1));
        let [x, y] = steps::choose(&self.0, (window ^ is_negative) % ENTRIES as u64);
        let minus_y = (-Field(y)).0;
        Finite { x: Field(x), y: Field(from_fn(|i| y[i] ^ (is_negative & (y[i] ^ minus_y[i])))) }
    }
}
