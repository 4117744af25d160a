//! Many secrets times the generator. All sums advance by one digit at a time, and share that step's inversion.

use std::{arch::x86_64::*, array::from_fn, iter::zip, sync::LazyLock};

use bytemuck::cast;
use k256::{AffinePoint, ProjectivePoint, Scalar};
use zeroize::Zeroizing;

use super::{Field, Finite, Four, Lines, add};
use crate::{Xy, generator, secrecy::random_scalar};

/// A digit is a byte, whose highest bit gives its sign.
const ENTRIES: usize = 128;
const PLACES: usize = 32;
/// A vector holds a digit of this many secrets.
const BLOCK: usize = 32;

/// One byte of every entry, in groups of sixteen.
type Column = [[u8; 16]; ENTRIES / 16];

/// A place's multiples, with one column for each byte of each word of x and then of y, lowest first.
#[repr(align(64))]
struct Row([[Column; 8]; 8]);

/// 256 KiB. A call goes through it once, so only one row need stay in the cache.
static TABLE: LazyLock<Vec<Row>> =
    LazyLock::new(|| generator::rows(AffinePoint::GENERATOR).map(Row::new).collect());
static OFFSET: LazyLock<Scalar> = LazyLock::new(|| generator::offset(8));

/// `(B + even places) + (B + odd places)` of `(k − 2b)·G`, for a random `B = b·G`. Two sums halve the steps.
///
/// `B` makes every sum on the way random. So unless `k` is zero, two points that are added have the same x only by a
/// negligible chance. It is never inlined, so that its stack is the one that `wipe_stack` gets next.
#[inline(never)]
#[target_feature(enable = "avx2")]
pub fn compute(secrets: &[&Scalar]) -> Zeroizing<Vec<Xy>> {
    let b = random_scalar();
    let blind = Finite::new(&ProjectivePoint::mul_by_generator(&b).to_affine()).expect("b is random");
    let shift = *OFFSET - b - b;
    // Spare slots work on the number 0. Boxes are wiped once, and a `Vec` a second time byte by byte.
    let mut digits =
        Zeroizing::new(vec![0; secrets.len().div_ceil(BLOCK) * PLACES * BLOCK].into_boxed_slice());
    let blocks = digits.as_chunks_mut::<BLOCK>().0.as_chunks_mut::<PLACES>().0;
    for (index, k) in secrets.iter().enumerate() {
        for (place, digit) in zip(&mut blocks[index / BLOCK], (shift + *k).to_bytes().iter().rev()) {
            place[position(index % BLOCK)] = *digit;
        }
    }

    let count = secrets.len().div_ceil(4);
    let start = Lines { x: Four::new([&blind.x; 4]), y: Four::new([&blind.y; 4]), ..Lines::default() };
    let mut sums = Zeroizing::new(vec![start; 2 * count].into_boxed_slice());
    for (step, rows) in TABLE.chunks(2).enumerate() {
        for (half, row) in rows.iter().enumerate() {
            for (sums, block) in zip(sums[half * count..][..count].chunks_mut(BLOCK / 4), &*blocks) {
                row.pair_with(sums, cast(block[2 * step + half]));
            }
        }
        add(&mut sums, Field::inverse);
    }
    let (even, odd) = sums.split_at_mut(count);
    zip(&mut *even, odd).for_each(|(even, odd)| draw_chords(even, &odd.x, &odd.y));
    add(even, Field::inverse);

    let mut results = Zeroizing::new(vec![[0; 64]; secrets.len()]);
    for (results, sums) in zip(results.chunks_mut(4), even) {
        for (result, (x, y)) in zip(results, zip(sums.x.fields(), sums.y.fields())) {
            *result = Finite { x, y }.to_bytes();
        }
    }
    results
}

/// Aims the lines at second points, none of which has the x of its first. `x` is tight, and `y` has size 2 at most.
#[inline]
#[target_feature(enable = "avx2")]
fn draw_chords(lines: &mut Lines, x: &Four, y: &Four) {
    lines.second_x = *x;
    lines.run = x.minus::<2>(&lines.x);
    lines.rise = y.minus::<2>(&lines.y);
}

impl Row {
    fn new(multiples: [AffinePoint; ENTRIES]) -> Self {
        let words = multiples.map(|point| {
            let Finite { x, y } = Finite::new(&point).expect("the group's order is a large prime");
            [x.0, y.0]
        });
        let column = |word: usize, byte: usize| {
            from_fn(|group| from_fn(|i| words[16 * group + i].as_flattened()[word].to_le_bytes()[byte]))
        };
        Self(from_fn(|word| from_fn(|byte| column(word, byte))))
    }

    /// Pairs each sum of a block with the point that its digit stands for. It reads every entry.
    #[target_feature(enable = "avx2")]
    fn pair_with(&self, sums: &mut [Lines], digits: __m256i) {
        let is_negative = _mm256_cmpgt_epi8(digits, _mm256_set1_epi8(-1));
        let indices = _mm256_and_si256(_mm256_xor_si256(digits, is_negative), _mm256_set1_epi8(0x7f));
        // A shuffle picks by a selector's lowest four bits, and gives zero if its highest is set, as in all groups but one.
        let mut selectors = [indices; ENTRIES / 16];
        for (group, selector) in zip(0.., &mut selectors) {
            let within = _mm256_xor_si256(indices, _mm256_set1_epi8(group << 4));
            *selector = _mm256_add_epi8(within, _mm256_set1_epi8(0x70));
        }
        let mut words = [[_mm256_setzero_si256(); 8]; 8];
        for (word, columns) in zip(&mut words, &self.0) {
            let mut bytes = [_mm256_setzero_si256(); 8];
            for (byte, column) in zip(&mut bytes, columns) {
                for (entries, selector) in zip(column, &selectors) {
                    let picked = _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(cast(*entries)), *selector);
                    *byte = _mm256_or_si256(*byte, picked);
                }
            }
            *word = joined(bytes);
        }
        for (i, (sums, is_negative)) in zip(sums, &joined([is_negative; 8])).enumerate() {
            let x = Four::from_words([words[0][i], words[1][i], words[2][i], words[3][i]]);
            let y = Four::from_words([words[4][i], words[5][i], words[6][i], words[7][i]]);
            draw_chords(sums, &x, &y.negated_where(*is_negative));
        }
    }
}

/// A block's words, four to a vector, from one vector for each of their bytes.
#[inline]
#[target_feature(enable = "avx2")]
fn joined(bytes: [__m256i; 8]) -> [__m256i; 8] {
    let (mut twos, mut fours, mut words) = (bytes, bytes, bytes);
    for i in 0..4 {
        twos[i] = _mm256_unpacklo_epi8(bytes[2 * i], bytes[2 * i + 1]);
        twos[4 + i] = _mm256_unpackhi_epi8(bytes[2 * i], bytes[2 * i + 1]);
    }
    for (i, to) in [0, 1, 4, 5].into_iter().enumerate() {
        fours[to] = _mm256_unpacklo_epi16(twos[2 * i], twos[2 * i + 1]);
        fours[to + 2] = _mm256_unpackhi_epi16(twos[2 * i], twos[2 * i + 1]);
    }
    for i in 0..4 {
        words[2 * i] = _mm256_unpacklo_epi32(fours[2 * i], fours[2 * i + 1]);
        words[2 * i + 1] = _mm256_unpackhi_epi32(fours[2 * i], fours[2 * i + 1]);
    }
    words
}

/// Where the bytes lie that [`joined`] makes this word of. It keeps the halves of a vector apart.
fn position(word: usize) -> usize {
    word / 4 * 2 + word % 2 + word / 2 % 2 * 16
}
