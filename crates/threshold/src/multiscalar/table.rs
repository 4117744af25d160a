//! Many multiples of one point, from a table, with no doublings. It takes variable time: for public values only.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock, Mutex};

use eightfold::{Xy, affine::Finite};
use k256::{AffinePoint, ProjectivePoint, Scalar, elliptic_curve::BatchNormalize};

use super::{buckets::Buckets, digits::signed_digits, to_points};
use crate::curve::Point;

/// Made once, so it can be large.
pub(crate) static GENERATOR: LazyLock<Table> = LazyLock::new(|| Table::new(Point::generator(), 9));
/// The same for factors of 32 bits.
pub(crate) static SMALL: LazyLock<Table> = LazyLock::new(|| Table::for_bits(Point::generator(), 9, 32));

/// The best widths for a table that serves one escrow, and for one that serves dozens.
const NARROW: usize = 5;
const WIDE: usize = 8;

/// Multiples of members' keys, which halve the cost of checking many escrows for the same members. Each takes up to 264 KiB.
#[derive(Clone, Default)]
pub struct Tables {
    affine: ByPoint<Option<Arc<Table>>>,
    in_vectors: ByPoint<Arc<eightfold::Table>>,
}

type ByPoint<T> = Arc<Mutex<BTreeMap<Xy, T>>>;

impl Tables {
    /// This kind pays for itself in one escrow.
    pub(crate) fn in_vectors(&self, point: Point) -> Arc<eightfold::Table> {
        let kept = || self.in_vectors.lock().expect("nothing panics under this lock");
        let known = kept().get(&point.to_bytes()).cloned();
        let table = known.unwrap_or_else(|| Arc::new(eightfold::Table::of(point.to_affine())));
        kept().insert(point.to_bytes(), Arc::clone(&table));
        table
    }

    /// A point gets a wide table only when it is asked for again. None is made under the lock.
    pub(crate) fn of(&self, point: Point) -> Arc<Table> {
        let kept = || self.affine.lock().expect("nothing panics under this lock");
        let known = kept().get(&point.to_bytes()).cloned();
        let wide = known.map(|table| table.unwrap_or_else(|| Arc::new(Table::new(point, WIDE))));
        kept().insert(point.to_bytes(), wide.clone());
        wide.unwrap_or_else(|| Arc::new(Table::new(point, NARROW)))
    }
}

/// For each place of a scalar in base 2^`width`, the point times each digit from 1 to half the base.
pub(crate) struct Table {
    width: usize,
    multiples: Vec<Finite>,
}

impl Table {
    /// A greater `width`, of 9 at most, takes longer to make and less time to use.
    pub fn new(point: Point, width: usize) -> Self {
        Self::for_bits(point, width, 256)
    }

    fn for_bits(point: Point, width: usize, bits: usize) -> Self {
        let (mut unit, mut multiples) = (point.to_projective(), Vec::new());
        for _place in 0..bits / width + 1 {
            multiples
                .extend(std::iter::successors(Some(unit), |sum| Some(sum + &unit)).take(1 << (width - 1)));
            unit = multiples[multiples.len() - 1].double();
        }
        let multiples: Vec<AffinePoint> = ProjectivePoint::batch_normalize(multiples.as_slice());
        let finite = |multiple| Finite::new(multiple).expect("the group's order is a large prime");
        Self { width, multiples: multiples.iter().map(finite).collect() }
    }

    /// The point times each scalar, with `None` for infinity.
    pub fn times_each(&self, scalars: &[Scalar]) -> Vec<Option<Point>> {
        to_points(self.sums(None, scalars.iter().copied()))
    }

    /// `start` plus the point times each factor.
    pub fn add_each(&self, start: Point, factors: &[u32]) -> Vec<Option<Point>> {
        to_points(self.sums(Some(start.into()), factors.iter().map(|factor| (*factor).into())))
    }

    pub(super) fn sums(
        &self,
        start: Option<Finite>,
        scalars: impl ExactSizeIterator<Item = Scalar>,
    ) -> Vec<Option<Finite>> {
        let mut products = Buckets::new(scalars.len());
        for (index, scalar) in scalars.enumerate() {
            start.into_iter().for_each(|start| products.put(index, start));
            let rows = self.multiples.chunks(1 << (self.width - 1));
            for (row, digit) in rows.zip(signed_digits(&scalar, self.width)).filter(|it| it.1 != 0) {
                let multiple = row[digit.unsigned_abs() as usize - 1];
                products.put(index, if digit > 0 { multiple } else { multiple.negated() });
            }
        }
        products.sums()
    }
}
