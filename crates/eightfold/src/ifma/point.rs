//! Eight points, by the complete formulas that `k256` uses too (Renes, Costello and Batina, "Complete addition formulas
//! for prime order elliptic curves", 2016, algorithms 7 to 9). Equal points, opposite points and infinity are no special cases.

use super::field::{Element, Mask, SLOTS};
use crate::Xy;

/// Enough to make the inversion's share small, and few enough to stay on the stack.
pub const VECTORS_PER_INVERSION: usize = 16;

/// Points other than infinity.
#[derive(Clone, Copy)]
pub struct Affine {
    pub x: Element,
    pub y: Element,
}

/// The points `(x/z, y/z)`. Infinity has `x = z = 0`.
#[derive(Clone, Copy)]
pub struct Projective {
    pub x: Element,
    pub y: Element,
    pub z: Element,
}

impl Projective {
    #[target_feature(enable = "avx512ifma")]
    pub fn infinity() -> Self {
        Self { x: Element::small(0), y: Element::small(1), z: Element::small(0) }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn read(points: [&Xy; SLOTS]) -> Self {
        let mut halves = [[&[0; 32]; SLOTS]; 2];
        for slot in 0..SLOTS {
            [halves[0][slot], halves[1][slot]] =
                bytemuck::cast_ref::<_, [[u8; 32]; 2]>(points[slot]).each_ref();
        }
        let (x, y) = (Element::read(halves[0]), Element::read(halves[1]));
        // The group's order is odd, so no point on the curve has y = 0.
        Self { x, y, z: Element::small(1) }.or_if(y.is_zero(), &Self::infinity())
    }

    /// `other` in the slots that `mask` names, and `self` in the rest.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn or_if(&self, mask: Mask, other: &Self) -> Self {
        Self {
            x: self.x.or_if(mask, other.x),
            y: self.y.or_if(mask, other.y),
            z: self.z.or_if(mask, other.z),
        }
    }

    /// The same points with other coordinates, for a `factor` other than zero.
    #[target_feature(enable = "avx512ifma")]
    pub fn rescaled(&self, factor: Element) -> Self {
        Self { x: self.x.times(factor), y: self.y.times(factor), z: self.z.times(factor) }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn plus(&self, other: &Self) -> Self {
        let (Self { x, y, z }, o) = (*self, *other);
        let (xy, yz, xz) = (x.by(o.y).and(y, o.x), y.by(o.z).and(z, o.y), x.by(o.z).and(z, o.x));
        Self::sum([x.times(o.x), y.times(o.y), z.times(o.z), xy.reduce(), yz.reduce(), xz.reduce()])
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn plus_affine(&self, other: &Affine) -> Self {
        let (Self { x, y, z }, o) = (*self, *other);
        let (xy, yz, xz) = (x.by(o.y).and(y, o.x), y.unreduced().and(z, o.y), x.unreduced().and(z, o.x));
        Self::sum([x.times(o.x), y.times(o.y), z, xy.reduce(), yz.reduce(), xz.reduce()])
    }

    /// Here `xx` is `x1·x2`, `xy` is `x1·y2 + y1·x2`, and so on. 21 is three times the curve's constant.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn sum([xx, yy, zz, xy, yz, xz]: [Element; 6]) -> Self {
        let (less, more) = (yy.plus::<-21>(zz), yy.plus::<21>(zz));
        Self {
            x: xy.by(less).and(yz.scaled::<-21>(), xz).reduce(),
            y: more.by(less).and(xx.scaled::<63>(), xz).reduce(),
            z: yz.by(more).and(xx.scaled::<3>(), xy).reduce(),
        }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn doubled(&self) -> Self {
        let Self { x, y, z } = *self;
        let (yy, zz, xy, yz) = (y.times(y), z.times(z), x.times(y), y.times(z));
        let (less, more) = (yy.plus::<-63>(zz), yy.plus::<21>(zz));
        Self {
            x: xy.by(less).shifted::<1>().reduce(),
            y: yy.by(zz.scaled::<21>()).shifted::<3>().and(less, more).reduce(),
            z: yy.by(yz).shifted::<3>().reduce(),
        }
    }
}

/// Writes out as many points as `results` holds. The vectors share one inversion (Montgomery's trick).
#[target_feature(enable = "avx512ifma")]
pub fn write(vectors: &[Projective], results: &mut [Xy]) {
    let (zero, one) = (Element::small(0), Element::small(1));
    let divisor = |vector: &Projective| vector.z.or_if(vector.z.is_zero(), one);
    let mut products = [one; VECTORS_PER_INVERSION + 1];
    for (i, vector) in vectors.iter().enumerate() {
        products[i + 1] = products[i].times(divisor(vector));
    }
    // Going backwards, this is the inverse of the product of all divisors up to the vector at hand.
    let mut inverse = products[vectors.len()].inverse();
    for (i, (vector, results)) in vectors.iter().zip(results.chunks_mut(SLOTS)).enumerate().rev() {
        let scale = inverse.times(products[i]).or_if(vector.z.is_zero(), zero);
        inverse = inverse.times(divisor(vector));
        let (x, y) = (vector.x.times(scale).to_bytes(), vector.y.times(scale).to_bytes());
        for (slot, result) in results.iter_mut().enumerate() {
            *result = bytemuck::cast([x[slot], y[slot]]);
        }
    }
}
