//! Many sums of points at once, by the chord and tangent rule.
//!
//! In affine coordinates an addition takes a division, which is why libraries avoid them. But any number of divisions
//! can share one inversion (Montgomery's trick), and an addition then costs six multiplications and not eleven.
//!
//! `k256` reduces field elements lazily. Each has a *magnitude*: 1 after a product or `normalize_weak`, the sum of
//! both after an addition, and one more after `negate`, which must be told it. A factor's may be 8 at most.

#![allow(clippy::op_ref, clippy::assign_op_pattern, reason = "only `a * &b` is inlined, which saves a tenth")]

use k256::{
    AffinePoint, Secp256k1,
    elliptic_curve::{hazmat::FieldArithmetic, point::AffineCoordinates},
};

use crate::curve::Point;

pub(super) type Field = <Secp256k1 as FieldArithmetic>::FieldElement;

/// Enough to make the inversion's share small, and few enough to stay in the cache.
const PAIRS_PER_INVERSION: usize = 256;

/// A point of the curve other than infinity. Both coordinates have magnitude 1.
#[derive(Clone, Copy)]
pub(super) struct Finite {
    pub x: Field,
    pub y: Field,
}

impl From<Point> for Finite {
    fn from(point: Point) -> Self {
        let [x, y] = bytemuck::cast::<_, [[u8; 32]; 2]>(point.to_bytes())
            .map(|bytes| Field::from_bytes(&bytes.into()).expect("a coordinate is in the field"));
        Self { x, y }
    }
}

impl Finite {
    pub fn new(point: &AffinePoint) -> Option<Self> {
        let field = |bytes| Field::from_bytes(&bytes).expect("a coordinate is in the field");
        (*point != AffinePoint::IDENTITY).then(|| Self { x: field(point.x()), y: field(point.y()) })
    }

    pub fn to_affine(self) -> AffinePoint {
        AffinePoint::from_coordinates(&self.x.to_bytes(), &self.y.to_bytes()).expect("sums stay on the curve")
    }

    pub fn negated(self) -> Self {
        Self { x: self.x, y: self.y.negate(1).normalize_weak() }
    }
}

/// Two points that wait to be added. The line through them has the slope `rise / run`, and `run` is not zero.
struct Pair {
    bucket: usize,
    first: Finite,
    second_x: Field,
    rise: Field,
    run: Field,
}

impl Pair {
    /// `None` if the points cancel.
    fn new(bucket: usize, first: Finite, second: Finite) -> Option<Self> {
        let (mut rise, mut run) = (second.y + first.y.negate(1), second.x + first.x.negate(1));
        if run.normalizes_to_zero().into() {
            if !bool::from(rise.normalizes_to_zero()) {
                return None;
            }
            // The same point twice: the tangent. The group's order is odd, so no point has y = 0.
            (rise, run) = (first.x.square().mul_single(3), first.y.double());
        }
        Some(Self { bucket, first, second_x: second.x, rise, run })
    }

    fn sum(&self, inverse_of_run: Field) -> Finite {
        let (Finite { x, y }, slope) = (self.first, self.rise * &inverse_of_run);
        let sum_x = (slope.square() + (x + self.second_x).negate(2)).normalize_weak();
        Finite { x: sum_x, y: (slope * &(x + sum_x.negate(1)) + y.negate(1)).normalize_weak() }
    }
}

/// Each bucket's sum is its point in `single`, if it has one, and all its `pairs`.
pub(super) struct Buckets {
    single: Vec<Option<Finite>>,
    pairs: Vec<Pair>,
}

impl Buckets {
    pub fn new(count: usize) -> Self {
        Self { single: vec![None; count], pairs: Vec::new() }
    }

    pub fn put(&mut self, bucket: usize, point: Finite) {
        self.pair_up(bucket, point);
        if self.pairs.len() >= PAIRS_PER_INVERSION {
            self.add_pairs();
        }
    }

    /// Each bucket's sum, with `None` for infinity.
    pub fn sums(mut self) -> Vec<Option<Finite>> {
        while !self.pairs.is_empty() {
            self.add_pairs();
        }
        self.single
    }

    fn pair_up(&mut self, bucket: usize, point: Finite) {
        match self.single[bucket].take() {
            Some(other) => self.pairs.extend(Pair::new(bucket, other, point)),
            None => self.single[bucket] = Some(point),
        }
    }

    /// Puts the sum of each pair back in its bucket, where it may form a new pair.
    fn add_pairs(&mut self) {
        let pairs = std::mem::replace(&mut self.pairs, Vec::with_capacity(PAIRS_PER_INVERSION));
        let mut product = Field::ONE;
        let earlier_runs = |pair: &Pair| {
            let earlier = product;
            product = product * &pair.run;
            earlier
        };
        let products: Vec<_> = pairs.iter().map(earlier_runs).collect();
        // Going backwards, this is the inverse of the product of all runs up to the pair at hand.
        let mut inverse = product.invert_vartime().expect("no run is zero");
        for (pair, earlier) in pairs.iter().zip(products).rev() {
            self.pair_up(pair.bucket, pair.sum(inverse * &earlier));
            inverse = inverse * &pair.run;
        }
    }
}
