//! Four numbers modulo p side by side, in nine limbs of 29 bits. No value picks a branch or an address, unless a name says
//! `vartime`.
//!
//! A number is *tight* if its lower limbs are below 2^29, and its highest below 2^24 + 2^7. Its *size* is how many times
//! those bounds its limbs may reach. Only products carry, so a difference is larger than its terms.

use std::arch::x86_64::*;

use bytemuck::cast;

use crate::affine::Field;

const LIMBS: usize = 9;
const MASK: i64 = (1 << 29) - 1;
const TOP_MASK: i64 = (1 << 24) - 1;
/// 2^256 − 2^32 − 977.
const P: [i64; LIMBS] = [MASK - 976, MASK - 8, MASK, MASK, MASK, MASK, MASK, MASK, TOP_MASK];

/// Lowest limb first, each in a slot of 64 bits.
#[derive(Clone, Copy)]
pub struct Four([__m256i; LIMBS]);

impl Default for Four {
    fn default() -> Self {
        Self(bytemuck::Zeroable::zeroed())
    }
}

/// A product plus `$more`, made tight. `$column` gives the sum of the products of limbs whose places add up to `$k`.
///
/// A column has at most eight full products, so factors whose sizes multiply to 4 keep it below 2^63. All that is added
/// to it here is below 2^60.
macro_rules! reduced {
    (|$k:ident| $column:expr, $more:expr) => { reduced!(|$k| $column, $more, 0 1 2 3 4 5 6 7 8) };
    (|$k:ident| $column:expr, $more:expr, $($place:literal)*) => {{
        let (mut low, mut carry, mut limb) = ($more, _mm256_setzero_si256(), _mm256_setzero_si256());
        $(
            // Nine places up, a limb is worth 2^261, which is 2^8·2^29 + 977·2^5.
            let mut sum = _mm256_add_epi64(low.0[$place], _mm256_slli_epi64::<8>(limb));
            carry = _mm256_add_epi64(_mm256_srli_epi64::<29>(carry), { const $k: usize = LIMBS + $place; $column });
            limb = masked(carry, MASK);
            sum = _mm256_add_epi64(sum, { const $k: usize = $place; $column });
            low.0[$place] = plus_product(sum, limb, _mm256_set1_epi64x(977 << 5));
        )*
        // Both factors' highest limbs are short, so the last of these limbs is below 2^22.
        low.0[8] = _mm256_add_epi64(low.0[8], _mm256_slli_epi64::<{ 8 + 29 }>(limb));
        low.tight()
    }};
}

impl Four {
    /// From each number's four words, lowest first. The result is tight.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn from_words([a, b, c, d]: [__m256i; 4]) -> Self {
        Self([
            masked(a, MASK),
            masked(_mm256_srli_epi64::<29>(a), MASK),
            masked(_mm256_or_si256(_mm256_srli_epi64::<58>(a), _mm256_slli_epi64::<6>(b)), MASK),
            masked(_mm256_srli_epi64::<23>(b), MASK),
            masked(_mm256_or_si256(_mm256_srli_epi64::<52>(b), _mm256_slli_epi64::<12>(c)), MASK),
            masked(_mm256_srli_epi64::<17>(c), MASK),
            masked(_mm256_or_si256(_mm256_srli_epi64::<46>(c), _mm256_slli_epi64::<18>(d)), MASK),
            masked(_mm256_srli_epi64::<11>(d), MASK),
            _mm256_srli_epi64::<40>(d),
        ])
    }

    /// The result is tight.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn new([a, b, c, d]: [&Field; 4]) -> Self {
        Self::from_words(transposed([cast(a.0), cast(b.0), cast(c.0), cast(d.0)]))
    }

    /// For tight numbers. One that reaches 2^256 is hardly larger, so one more round of carries makes it fit four words.
    #[target_feature(enable = "avx2")]
    pub fn fields(&self) -> [Field; 4] {
        self.tight().packed()
    }

    /// The same, which skips those carries unless a number needs them.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn fields_vartime(&self) -> [Field; 4] {
        let all_fit = _mm256_testz_si256(self.0[8], _mm256_set1_epi64x(!TOP_MASK)) == 1;
        if all_fit { self.packed() } else { self.fields() }
    }

    /// The difference. `SIZE` must exceed the size of `other`, and is added to that of `self`.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn minus<const SIZE: i64>(&self, other: &Self) -> Self {
        let mut limbs = self.0;
        for i in 0..LIMBS {
            limbs[i] =
                _mm256_add_epi64(limbs[i], _mm256_sub_epi64(_mm256_set1_epi64x(SIZE * P[i]), other.0[i]));
        }
        Self(limbs)
    }

    /// Negates the tight numbers in whose slots `mask` is all ones. The result has size 2.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn negated_where(&self, mask: __m256i) -> Self {
        let mut limbs = Self::default().minus::<2>(self).0;
        for i in 0..LIMBS {
            limbs[i] = _mm256_blendv_epi8(self.0[i], limbs[i], mask);
        }
        Self(limbs)
    }

    /// Multiplies by `other`, and is then tight. The two sizes may multiply to 4.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn multiply(&mut self, other: &Self) {
        *self = reduced!(|K| column::<K>(self, other), Self::default());
    }

    /// Turns a tight number into `a·b` less itself, which is tight. The sizes of `a` and `b` may multiply to 4.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    pub fn take_from_product(&mut self, a: &Self, b: &Self) {
        *self = reduced!(|K| column::<K>(a, b), Self::default().minus::<2>(self));
    }

    /// The square of a tight number, plus one of any size below 2^20. The result is tight.
    #[inline]
    #[target_feature(enable = "avx2")]
    pub fn square_plus(&self, more: Self) -> Self {
        reduced!(|K| column_of_square::<K>(self), more)
    }

    /// The same numbers, tight. Limbs must be below 2^64 − 2^44.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn tight(self) -> Self {
        let mut limbs = self.0;
        // The top goes first, so that the chain of carries brings it under 2^7 more.
        let top = _mm256_add_epi64(limbs[8], _mm256_srli_epi64::<29>(limbs[7]));
        (limbs[7], limbs[8]) = (masked(limbs[7], MASK), masked(top, TOP_MASK));
        // Each 2^256 is worth 2^3·2^29 + 977. Their count has up to 40 bits, and a factor only 32.
        let excess = _mm256_srli_epi64::<24>(top);
        limbs[0] = plus_product(limbs[0], excess, _mm256_set1_epi64x(977));
        limbs[1] = plus_product(limbs[1], _mm256_srli_epi64::<56>(top), _mm256_set1_epi64x(977 << 3));
        limbs[1] = _mm256_add_epi64(limbs[1], _mm256_slli_epi64::<3>(excess));
        for i in 0..LIMBS - 1 {
            limbs[i + 1] = _mm256_add_epi64(limbs[i + 1], _mm256_srli_epi64::<29>(limbs[i]));
            limbs[i] = masked(limbs[i], MASK);
        }
        Self(limbs)
    }

    /// For tight numbers below 2^256.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn packed(&self) -> [Field; 4] {
        let [l0, l1, l2, l3, l4, l5, l6, l7, l8] = self.0;
        let word = |low, middle, high| _mm256_or_si256(_mm256_or_si256(low, middle), high);
        let [a, b, c, d] = transposed([
            word(l0, _mm256_slli_epi64::<29>(l1), _mm256_slli_epi64::<58>(l2)),
            word(_mm256_srli_epi64::<6>(l2), _mm256_slli_epi64::<23>(l3), _mm256_slli_epi64::<52>(l4)),
            word(_mm256_srli_epi64::<12>(l4), _mm256_slli_epi64::<17>(l5), _mm256_slli_epi64::<46>(l6)),
            word(_mm256_srli_epi64::<18>(l6), _mm256_slli_epi64::<11>(l7), _mm256_slli_epi64::<40>(l8)),
        ]);
        [Field(cast(a)), Field(cast(b)), Field(cast(c)), Field(cast(d))]
    }
}

/// The sum of `a[i]·b[K − i]`.
#[inline]
#[target_feature(enable = "avx2")]
fn column<const K: usize>(a: &Four, b: &Four) -> __m256i {
    let mut sum = _mm256_setzero_si256();
    for i in K.saturating_sub(LIMBS - 1)..LIMBS.min(K + 1) {
        sum = plus_product(sum, a.0[i], b.0[K - i]);
    }
    sum
}

/// The sum of `a[i]·a[K − i]`, in which all products but one come twice.
#[inline]
#[target_feature(enable = "avx2")]
fn column_of_square<const K: usize>(a: &Four) -> __m256i {
    let mut sum = _mm256_setzero_si256();
    for i in K.saturating_sub(LIMBS - 1)..K.div_ceil(2) {
        sum = plus_product(sum, a.0[i], a.0[K - i]);
    }
    sum = _mm256_add_epi64(sum, sum);
    if K.is_multiple_of(2) { plus_product(sum, a.0[K / 2], a.0[K / 2]) } else { sum }
}

/// `sum` plus the product of the lowest 32 bits of `a` and of `b`.
#[inline]
#[target_feature(enable = "avx2")]
fn plus_product(sum: __m256i, a: __m256i, b: __m256i) -> __m256i {
    _mm256_add_epi64(sum, _mm256_mul_epu32(a, b))
}

#[inline]
#[target_feature(enable = "avx2")]
fn masked(limb: __m256i, mask: i64) -> __m256i {
    _mm256_and_si256(limb, _mm256_set1_epi64x(mask))
}

#[inline]
#[target_feature(enable = "avx2")]
fn transposed([a, b, c, d]: [__m256i; 4]) -> [__m256i; 4] {
    let (even_ab, odd_ab) = (_mm256_unpacklo_epi64(a, b), _mm256_unpackhi_epi64(a, b));
    let (even_cd, odd_cd) = (_mm256_unpacklo_epi64(c, d), _mm256_unpackhi_epi64(c, d));
    [
        _mm256_permute2x128_si256::<0x20>(even_ab, even_cd),
        _mm256_permute2x128_si256::<0x20>(odd_ab, odd_cd),
        _mm256_permute2x128_si256::<0x31>(even_ab, even_cd),
        _mm256_permute2x128_si256::<0x31>(odd_ab, odd_cd),
    ]
}

#[cfg(test)]
#[allow(unsafe_code, reason = "the instructions are chosen at run time")]
mod tests {
    use std::array::from_fn;

    use super::*;
    use crate::affine::tests::{LibraryField, by_library, extreme_numbers};

    #[test]
    fn extreme_limbs_give_what_k256_does() {
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the processor has the feature that it is compiled for.
            unsafe { try_extreme_limbs() }
        }
    }

    #[target_feature(enable = "avx2")]
    fn try_extreme_limbs() {
        let mut tight = extremes(1);
        for numbers in extreme_numbers().as_chunks::<4>().0 {
            let four = Four::new(numbers.each_ref().map(|number| &number.0));
            check(four, |slot| numbers[slot].1);
            tight.push((four, values(four)));
        }
        for (a, their_a) in &tight {
            check(*a, |slot| their_a[slot]);
            let less_twice = Four::default().minus::<2>(a).minus::<2>(a);
            check(a.square_plus(less_twice), |slot| {
                their_a[slot].square() + their_a[slot].double().negate(2)
            });
            let signed = a.negated_where(cast([0i64, -1, -1, 0])).tight();
            check(signed, |slot| if slot % 3 == 0 { their_a[slot] } else { their_a[slot].negate(1) });
        }
        for (firsts, seconds) in [(&tight, &tight), (&tight, &extremes(4)), (&extremes(2), &extremes(2))] {
            for (index, (a, their_a)) in firsts.iter().enumerate() {
                for ((b, their_b), (c, their_c)) in seconds.iter().zip(tight.iter().cycle().skip(index)) {
                    let (mut product, mut rest) = (*a, *c);
                    product.multiply(b);
                    check(product, |slot| their_a[slot] * their_b[slot]);
                    rest.take_from_product(b, a);
                    check(rest, |slot| their_a[slot] * their_b[slot] + their_c[slot].negate(1));
                }
            }
        }
    }

    /// All numbers whose every limb is 0 or the most that this size allows.
    fn extremes(size: u64) -> Vec<(Four, [LibraryField; 4])> {
        let limb = |choice: u64, i: usize| (choice >> i & 1) * (size * bound(i) - 1);
        let four = |first: u64| Four(from_fn(|i| cast([0, 1, 2, 3].map(|slot| limb(first + slot, i)))));
        (0..1 << LIMBS).step_by(4).map(four).map(|it| (it, values(it))).collect()
    }

    fn bound(limb: usize) -> u64 {
        if limb == LIMBS - 1 { (1 << 24) + (1 << 7) } else { 1 << 29 }
    }

    fn limbs(four: Four, slot: usize) -> [u64; LIMBS] {
        four.0.map(|limb| cast::<_, [u64; 4]>(limb)[slot])
    }

    fn values(four: Four) -> [LibraryField; 4] {
        from_fn(|slot| by_library(&limbs(four, slot), 29))
    }

    #[target_feature(enable = "avx2")]
    fn check(ours: Four, theirs: impl Fn(usize) -> LibraryField) {
        for slot in 0..4 {
            assert!((0..LIMBS).all(|i| limbs(ours, slot)[i] < bound(i)), "it is not tight");
            assert_eq!(ours.fields()[slot].to_bytes(), *theirs(slot).to_bytes());
            assert_eq!(ours.fields_vartime()[slot].0, ours.fields()[slot].0);
        }
    }
}
