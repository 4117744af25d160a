//! The multiplications. Every table is read whole, and a digit only picks among what has been read.

use std::arch::x86_64::*;
use std::array::from_fn;
use std::sync::LazyLock;

use k256::{AffinePoint, Scalar, elliptic_curve::point::AffineCoordinates};

use super::digits::{Digits, GENERATOR_WIDTH, HALF_BITS};
use super::field::{Element, SLOTS, splat};
use super::point::{Affine, Projective};
use crate::{endomorphism::BETA, generator};

/// The bits in a digit for a point other than the generator, whose table must be made each time.
const WIDTH: usize = 4;

/// A point's rows, in 110 kB. A row's 32 entries fill four vectors, which two permutations can pick from.
pub struct Rows(Vec<[Affine; 4]>);

impl Rows {
    pub fn of(point: AffinePoint) -> Self {
        let row = |odd: [AffinePoint; 32]| {
            from_fn(|vector| {
                let [x, y] = [AffinePoint::x, AffinePoint::y].map(|coordinate| {
                    Element::read(from_fn(|slot| coordinate(&odd[SLOTS * vector + slot]).into()).each_ref())
                });
                Affine { x, y }
            })
        };
        Self(generator::rows(point).map(row).collect())
    }
}

static GENERATOR_ROWS: LazyLock<Rows> = LazyLock::new(|| Rows::of(AffinePoint::GENERATOR));

/// `sum + k·G`.
#[target_feature(enable = "avx512ifma")]
pub fn plus_times_generator(sum: Projective, k: &[Scalar; SLOTS]) -> Projective {
    plus_times_rows(sum, &GENERATOR_ROWS, k)
}

/// `sum` plus `k` times the point of these rows, with 43 additions and no doubling.
#[target_feature(enable = "avx512ifma")]
pub fn plus_times_rows(mut sum: Projective, rows: &Rows, k: &[Scalar; SLOTS]) -> Projective {
    let digits = Digits::doubled(k);
    for (place, [a, b, c, d]) in rows.0.iter().enumerate() {
        let (index, is_negative) = digits.at(place, GENERATOR_WIDTH);
        let pick = |mut first: Element, second: Element| {
            for i in 0..5 {
                first.0[i] = _mm512_permutex2var_epi64(first.0[i], index, second.0[i]);
            }
            first
        };
        let is_upper = _mm512_test_epi64_mask(index, splat(16));
        let x = pick(a.x, b.x).or_if(is_upper, pick(c.x, d.x));
        let y = pick(a.y, b.y).or_if(is_upper, pick(c.y, d.y));
        sum = sum.plus_affine(&Affine { x, y: y.or_if(is_negative, y.scaled::<-1>()) });
    }
    sum
}

/// `k·point`, as `k1·point + k2·λ·point`, whose two halves share 128 doublings.
#[target_feature(enable = "avx512ifma")]
pub fn times(point: Projective, k: &[Scalar; SLOTS]) -> Projective {
    let (halves, beta) = (Digits::halves(k), Element::read([&BETA.to_be_bytes().into(); SLOTS]));
    let (mut odd, twice) = ([point; 1 << (WIDTH - 1)], point.doubled());
    for i in 1..odd.len() {
        odd[i] = odd[i - 1].plus(&twice);
    }
    let multiple = |digits: &Digits, place: usize| {
        let (index, is_negative) = digits.at(place, WIDTH);
        let mut chosen = odd[0];
        for i in 1..odd.len() {
            chosen = chosen.or_if(_mm512_cmpeq_epi64_mask(index, splat(i as u64)), &odd[i]);
        }
        Projective { y: chosen.y.or_if(is_negative, chosen.y.scaled::<-1>()), ..chosen }
    };
    let both = |place: usize| {
        let second = multiple(&halves[1], place);
        multiple(&halves[0], place).plus(&Projective { x: second.x.times(beta), ..second })
    };
    let top = HALF_BITS / WIDTH - 1;
    let mut sum = both(top);
    for place in (0..top).rev() {
        for _ in 0..WIDTH {
            sum = sum.doubled();
        }
        sum = sum.plus(&both(place));
    }
    sum
}

/// Double and add, in a time that depends on the public `factor`.
#[target_feature(enable = "avx512ifma")]
pub fn times_small(point: Projective, factor: u32) -> Projective {
    let Some(top) = factor.checked_ilog2() else { return Projective::infinity() };
    let mut product = point;
    for bit in (0..top).rev() {
        product = product.doubled();
        if factor >> bit & 1 == 1 {
            product = product.plus(&point);
        }
    }
    product
}
