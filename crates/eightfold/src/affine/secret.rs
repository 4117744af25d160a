//! Many secrets times the generator. All sums advance by one digit at a time, and share that step's inversion.

use std::{arch::x86_64::*, array::from_fn, hint::black_box, iter::zip, sync::LazyLock};

use k256::{AffinePoint, ProjectivePoint, Scalar};
use zeroize::Zeroizing;

use super::{Field, Finite, Pair, add_pairs};
use crate::{Xy, generator, secrecy::random_scalar};

/// A digit is a byte, whose highest bit gives its sign.
const ENTRIES: usize = 128;

/// A place's multiples, with one column for each 32 bits of x and then of y, lowest first.
type Columns = [[u32; ENTRIES]; 16];

#[repr(align(64))]
struct Row(Columns);

/// 256 KiB. A call goes through it once, so only one row need stay in the cache.
static TABLE: LazyLock<Vec<Row>> = LazyLock::new(|| generator::rows().map(Row::new).collect());
static OFFSET: LazyLock<Scalar> = LazyLock::new(|| generator::offset(8));

/// `(B + even places) + (B + odd places)` of `(k − 2b)·G`, for a random `B = b·G`. Two sums halve the steps.
///
/// `B` makes every sum on the way random. So unless `k` is zero, two points that are added have the same x only by a
/// negligible chance. It is never inlined, so that its stack is the one that `wipe_stack` gets next.
#[inline(never)]
#[target_feature(enable = "avx2")]
pub(super) fn compute(secrets: &[&Scalar]) -> Zeroizing<Vec<Xy>> {
    let b = random_scalar();
    let blind = Finite::new(&ProjectivePoint::mul_by_generator(&b).to_affine()).expect("b is random");
    let shift = *OFFSET - b - b;
    let digits = |k: &&Scalar| <[u8; 32]>::from((shift + *k).to_bytes());
    let numbers = Zeroizing::new(Vec::from_iter(secrets.iter().map(digits)));

    let count = secrets.len();
    let mut sums = Zeroizing::new(vec![Pair { point: blind, ..Pair::default() }; 2 * count]);
    for (step, rows) in TABLE.chunks(2).enumerate() {
        for (half, row) in rows.iter().enumerate() {
            for (sums, numbers) in zip(sums[half * count..][..count].chunks_mut(8), numbers.chunks(8)) {
                let byte = 31 - (2 * step + half);
                row.pair_with(sums, from_fn(|slot| numbers.get(slot).map_or(0, |number| number[byte])));
            }
        }
        add_pairs(&mut sums, Field::inverse);
    }
    let (even, odd) = sums.split_at_mut(count);
    zip(&mut *even, odd).for_each(|(even, odd)| *even = Pair::chord(even.point, odd.point));
    add_pairs(even, Field::inverse);
    Zeroizing::new(even.iter().map(|sum| sum.point.to_bytes()).collect())
}

impl Row {
    fn new(multiples: [AffinePoint; ENTRIES]) -> Self {
        let words = multiples.map(|point| {
            let Finite { x, y } = Finite::new(&point).expect("the group's order is a large prime");
            [x.0, y.0]
        });
        Self(from_fn(|column| words.map(|it| (it.as_flattened()[column / 2] >> (column % 2 * 32)) as u32)))
    }

    /// Pairs each of up to eight sums with the point that its digit stands for.
    #[target_feature(enable = "avx2")]
    fn pair_with(&self, sums: &mut [Pair], digits: [u8; 8]) {
        // All ones for a negative digit. `black_box` hides that it is otherwise zero, or the compiler might branch.
        let signs = black_box(digits.map(|digit| u64::from(digit >> 7).wrapping_sub(1)));
        let indices = from_fn(|slot| (u32::from(digits[slot]) ^ signs[slot] as u32) % ENTRIES as u32);
        let chosen = choose(&self.0, bytemuck::cast::<[u32; 8], _>(indices));
        for (slot, sum) in zip(0..8, sums) {
            let word = |i: usize| u64::from(chosen[2 * i][slot]) | u64::from(chosen[2 * i + 1][slot]) << 32;
            let (x, y) = (Field(from_fn(word)), Field(from_fn(|i| word(4 + i))));
            let minus_y = -y;
            let y = Field(from_fn(|i| y.0[i] ^ (signs[slot] & (y.0[i] ^ minus_y.0[i]))));
            *sum = Pair::chord(sum.point, Finite { x, y });
        }
    }
}

/// The entries of each column at eight indices. It reads every entry.
///
/// An index's lowest three bits pick within each register of eight entries, and the others say which pick is kept.
#[target_feature(enable = "avx2")]
fn choose(columns: &Columns, indices: __m256i) -> [[u32; 8]; 16] {
    let mut masks = [_mm256_srli_epi32::<3>(indices); ENTRIES / 8];
    for (group, mask) in (0..).zip(&mut masks) {
        *mask = _mm256_cmpeq_epi32(*mask, _mm256_set1_epi32(group));
    }
    let (masks, mut chosen) = (black_box(&masks), [[0; 8]; 16]);
    for (chosen, column) in chosen.iter_mut().zip(columns) {
        let mut kept = _mm256_setzero_si256();
        for (entries, mask) in column.as_chunks::<8>().0.iter().zip(masks) {
            let picked = _mm256_permutevar8x32_epi32(bytemuck::cast(*entries), indices);
            kept = _mm256_or_si256(kept, _mm256_and_si256(picked, *mask));
        }
        *chosen = bytemuck::cast(kept);
    }
    chosen
}
