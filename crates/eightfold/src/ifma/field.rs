//! Eight elements of the field of `p = 2^256 − 2^32 − 977`, each in five limbs of 52 bits, lowest first.

use std::arch::x86_64::*;
use std::array::from_fn;

use bytemuck::cast;

/// How many values a vector holds.
pub const SLOTS: usize = 8;

/// One 64-bit word for each slot.
pub type Vector = __m512i;
/// One bit for each slot.
pub type Mask = __mmask8;

const LIMB: u64 = (1 << 52) - 1;
const TOP: u64 = (1 << 48) - 1;
/// 2^256 modulo p.
const FOLD: u64 = 0x1_0000_03d1;
const P: [u64; 5] = [LIMB + 1 - FOLD, LIMB, LIMB, LIMB, TOP];

/// Four limbs below 2^52, since the multiplier ignores all higher bits, and a top one below 2^48 + 2^12.
/// So a value is below 2p, and need not be the least residue.
#[derive(Clone, Copy)]
pub struct Element(pub [Vector; 5]);

/// A sum of up to nine products, not yet reduced: limbs below 2^59, and a top one below 2^48.
#[derive(Clone, Copy)]
pub struct Unreduced([Vector; 10]);

#[inline]
#[target_feature(enable = "avx512ifma")]
pub fn splat(value: u64) -> Vector {
    _mm512_set1_epi64(value as i64)
}

/// One vector for each of five words, from five words for each slot.
#[inline]
pub fn transpose(slots: [[u64; 5]; SLOTS]) -> [Vector; 5] {
    from_fn(|word| cast(slots.map(|slot| slot[word])))
}

impl Element {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn small(value: u32) -> Self {
        Self([splat(value.into()), splat(0), splat(0), splat(0), splat(0)])
    }

    /// From big-endian numbers.
    #[inline(always)]
    pub fn read(numbers: [&[u8; 32]; SLOTS]) -> Self {
        let mut limbs = [[0; SLOTS]; 5];
        for slot in 0..SLOTS {
            let word = |index: usize| u64::from_be_bytes(numbers[slot].as_chunks().0[index]);
            let (a, b, c, d) = (word(3), word(2), word(1), word(0));
            limbs[0][slot] = a & LIMB;
            limbs[1][slot] = (a >> 52 | b << 12) & LIMB;
            limbs[2][slot] = (b >> 40 | c << 24) & LIMB;
            limbs[3][slot] = (c >> 28 | d << 36) & LIMB;
            limbs[4][slot] = d >> 16;
        }
        Self(cast(limbs))
    }

    /// The least residues, big-endian.
    #[target_feature(enable = "avx512ifma")]
    pub fn to_bytes(self) -> [[u8; 32]; SLOTS] {
        let limbs: [[u64; SLOTS]; 5] = cast(self.least_residue().0);
        from_fn(|slot| {
            let [a, b, c, d, e] = limbs.map(|limb| limb[slot]);
            cast([d >> 36 | e << 16, c >> 24 | d << 28, b >> 12 | c << 40, a | b << 52].map(u64::to_be))
        })
    }

    /// A value is p or more just if adding 2^256 − p reaches 2^256.
    #[target_feature(enable = "avx512ifma")]
    fn least_residue(self) -> Self {
        let mut less = self.0;
        less[0] = _mm512_add_epi64(less[0], splat(FOLD));
        less = carry(less);
        let reaches = _mm512_test_epi64_mask(less[4], splat(1 << 48));
        less[4] = _mm512_and_si512(less[4], splat(TOP));
        self.or_if(reaches, Self(less))
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn is_zero(self) -> Mask {
        let mut any = splat(0);
        for limb in self.least_residue().0 {
            any = _mm512_or_si512(any, limb);
        }
        _mm512_testn_epi64_mask(any, any)
    }

    /// `other` in the slots that `mask` names, and `self` in the rest.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn or_if(mut self, mask: Mask, other: Self) -> Self {
        for i in 0..5 {
            self.0[i] = _mm512_mask_blend_epi64(mask, self.0[i], other.0[i]);
        }
        self
    }

    /// `self + K·other`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn plus<const K: i64>(self, other: Self) -> Self {
        const { assert!(K.abs() < 64, "limbs must stay below 2^59") };
        let mut sum = self.0;
        for i in 0..5 {
            let term = if K < 0 { _mm512_sub_epi64(splat(2 * P[i]), other.0[i]) } else { other.0[i] };
            sum[i] = _mm512_add_epi64(sum[i], _mm512_mullox_epi64(term, splat(K.unsigned_abs())));
        }
        let above = _mm512_srli_epi64::<48>(sum[4]);
        sum[4] = _mm512_and_si512(sum[4], splat(TOP));
        sum[0] = _mm512_madd52lo_epu64(sum[0], above, splat(FOLD));
        Self(carry(sum))
    }

    /// `K·self`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn scaled<const K: i64>(self) -> Self {
        Self::small(0).plus::<K>(self)
    }

    /// `self·other`, to which more products can be added before one reduction.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn by(self, other: Self) -> Unreduced {
        Unreduced([splat(0); 10]).and(self, other)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn unreduced(self) -> Unreduced {
        let ([a, b, c, d, e], zero) = (self.0, splat(0));
        Unreduced([a, b, c, d, e, zero, zero, zero, zero, zero])
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn times(self, other: Self) -> Self {
        self.by(other).reduce()
    }

    /// `self^(p − 2)`, by Fermat. The exponent's bits are 223 ones, a zero, 22 ones, and `0000101101`.
    #[target_feature(enable = "avx512ifma")]
    pub fn inverse(self) -> Self {
        // Moves the exponent of `power` up by `bits`, and adds that of `low`.
        let append = |mut power: Self, bits: u32, low: Self| {
            for _ in 0..bits {
                power = power.times(power);
            }
            power.times(low)
        };
        let ones_2 = append(self, 1, self);
        let ones_4 = append(ones_2, 2, ones_2);
        let ones_10 = append(append(ones_4, 4, ones_4), 2, ones_2);
        let ones_22 = append(append(ones_10, 10, ones_10), 2, ones_2);
        let ones_220 = (1..10).fold(ones_22, |ones, _| append(ones, 22, ones_22));
        let rest = [(2, ones_2), (1, self), (23, ones_22), (5, self), (3, ones_2), (2, self)];
        rest.into_iter().fold(ones_220, |power, (bits, low)| append(power, bits, low))
    }
}

impl Unreduced {
    /// `self + a·b`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn and(mut self, a: Element, b: Element) -> Self {
        for i in 0..5 {
            for j in 0..5 {
                self.0[i + j] = _mm512_madd52lo_epu64(self.0[i + j], a.0[i], b.0[j]);
                self.0[i + j + 1] = _mm512_madd52hi_epu64(self.0[i + j + 1], a.0[i], b.0[j]);
            }
        }
        self
    }

    /// `2^BITS·self`, which counts as that many times the products.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn shifted<const BITS: u32>(mut self) -> Self {
        for limb in &mut self.0 {
            *limb = _mm512_slli_epi64::<BITS>(*limb);
        }
        self
    }

    /// Folds the upper five limbs down with 2^260 = 16·FOLD, and then what is still above 2^256 with FOLD.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn reduce(self) -> Element {
        let mut t = self.0;
        // The bits that are carried need no clearing, since only the multiplier reads these limbs.
        for i in 5..9 {
            t[i + 1] = _mm512_add_epi64(t[i + 1], _mm512_srli_epi64::<52>(t[i]));
        }
        let mut low = [t[0], t[1], t[2], t[3], t[4], splat(0)];
        for i in 0..5 {
            low[i] = _mm512_madd52lo_epu64(low[i], t[i + 5], splat(FOLD << 4));
            low[i + 1] = _mm512_madd52hi_epu64(low[i + 1], t[i + 5], splat(FOLD << 4));
        }
        // `low[5]` is below 2^33 and `low[4]` below 2^60, so this fits the multiplier.
        let above = _mm512_add_epi64(_mm512_srli_epi64::<48>(low[4]), _mm512_slli_epi64::<4>(low[5]));
        Element(carry([
            _mm512_madd52lo_epu64(low[0], above, splat(FOLD)),
            _mm512_madd52hi_epu64(low[1], above, splat(FOLD)),
            low[2],
            low[3],
            _mm512_and_si512(low[4], splat(TOP)),
        ]))
    }
}

/// Brings the lower four limbs below 2^52. The top one grows by less than 2^12.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn carry(mut limbs: [Vector; 5]) -> [Vector; 5] {
    for i in 0..4 {
        limbs[i + 1] = _mm512_add_epi64(limbs[i + 1], _mm512_srli_epi64::<52>(limbs[i]));
        limbs[i] = _mm512_and_si512(limbs[i], splat(LIMB));
    }
    limbs
}

#[cfg(test)]
mod tests {
    use k256::{Secp256k1, elliptic_curve::hazmat::FieldArithmetic};
    use rand::{Rng, SeedableRng, seq::SliceRandom};
    use rand_chacha::ChaCha20Rng;

    use super::*;

    type Field = <Secp256k1 as FieldArithmetic>::FieldElement;

    const LARGEST_TOP: u64 = TOP + (1 << 12);

    /// Limbs at the ends of their ranges, where a lost carry would show.
    fn extreme(rng: &mut ChaCha20Rng) -> (Element, [Field; SLOTS]) {
        let slots: [[u64; 5]; SLOTS] = from_fn(|_| {
            from_fn(|limb| {
                let low = [0, 0, 1, LIMB, LIMB, LIMB - 1, P[0], P[0] - 1, rng.gen_range(0..LIMB)];
                let top = [0, TOP, TOP + 1, LARGEST_TOP, rng.gen_range(0..TOP)];
                *if limb < 4 { &low[..] } else { &top[..] }.choose(rng).unwrap()
            })
        });
        let append = |sum: Field, limb: &u64| sum * Field::from_u64(1 << 52) + Field::from_u64(*limb);
        (
            Element(transpose(slots)),
            slots.map(|limbs| limbs.iter().rev().fold(Field::ZERO, append).normalize()),
        )
    }

    #[target_feature(enable = "avx512ifma")]
    fn compare(rng: &mut ChaCha20Rng) {
        let ((a, xs), (b, ys)) = (extreme(rng), extreme(rng));
        let check = |ours: Element, theirs: fn(Field, Field) -> Field| {
            let limbs: [[u64; SLOTS]; 5] = cast(ours.0);
            assert!(limbs[..4].as_flattened().iter().all(|limb| *limb <= LIMB));
            assert!(limbs[4].iter().all(|limb| *limb <= LARGEST_TOP));
            let expected: [[u8; 32]; SLOTS] = from_fn(|slot| theirs(xs[slot], ys[slot]).to_bytes().into());
            assert_eq!(ours.to_bytes(), expected);
            assert_eq!(from_fn(|slot| ours.is_zero() >> slot & 1 == 1), expected.map(|it| it == [0; 32]));
        };
        check(a, |x, _| x);
        check(Element::read(a.to_bytes().each_ref()), |x, _| x);
        check(a.times(b), |x, y| x * y);
        check(a.by(b).shifted::<3>().and(b, b).reduce(), |x, y| (x * y).mul_single(8) + y * y);
        check(a.unreduced().and(a, b).reduce(), |x, y| x + x * y);
        check(a.plus::<63>(b), |x, y| x + y * Field::from_u64(63));
        check(a.plus::<-63>(b), |x, y| x - y * Field::from_u64(63));
        check(a.inverse(), |x, _| x.invert().unwrap_or(Field::ZERO));
    }

    #[test]
    #[allow(unsafe_code, reason = "the instructions are chosen at run time")]
    fn extreme_limbs_agree_with_k256() {
        let rng = &mut ChaCha20Rng::seed_from_u64(0);
        if crate::Processor::detect().is_some() {
            // SAFETY: the features have just been detected.
            (0..20_000).for_each(|_| unsafe { compare(rng) });
        }
    }
}
