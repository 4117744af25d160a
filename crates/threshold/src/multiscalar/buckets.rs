//! Many sums of public points at once. Their additions wait until enough of them can share an inversion.

use eightfold::affine::{Field, Finite, Pair, add_pairs};

/// Enough to make the inversion's share small, and few enough to stay in the cache.
const PAIRS_PER_INVERSION: usize = 512;

/// Each bucket's sum is its point in `single`, if it has one, and all its `pairs`.
pub(super) struct Buckets {
    single: Vec<Option<Finite>>,
    pairs: Vec<Pair>,
    /// The bucket of each pair.
    buckets: Vec<usize>,
    /// Empty, and kept for its memory.
    spare: Vec<Pair>,
}

impl Buckets {
    pub fn new(count: usize) -> Self {
        Self { single: vec![None; count], pairs: Vec::new(), buckets: Vec::new(), spare: Vec::new() }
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

    #[inline(always)]
    fn pair_up(&mut self, bucket: usize, point: Finite) {
        let Some(other) = self.single[bucket].take() else {
            self.single[bucket] = Some(point);
            return;
        };
        if let Some(pair) = Pair::new_vartime(other, point) {
            self.pairs.push(pair);
            self.buckets.push(bucket);
        }
    }

    /// Puts the sum of each pair back in its bucket, where it may form a new pair.
    fn add_pairs(&mut self) {
        let mut pairs = std::mem::replace(&mut self.pairs, std::mem::take(&mut self.spare));
        let buckets = std::mem::replace(&mut self.buckets, Vec::with_capacity(pairs.len()));
        add_pairs(&mut pairs, Field::inverse_vartime);
        for (bucket, pair) in buckets.into_iter().zip(pairs.drain(..)) {
            self.pair_up(bucket, pair.point);
        }
        self.spare = pairs;
    }
}
