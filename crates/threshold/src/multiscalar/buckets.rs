//! Many sums of public points at once. Their additions wait until enough of them can share an inversion.

use eightfold::affine::{Adder, Finite};

/// Enough to make the inversion's share small, and few enough to stay in the cache.
const PAIRS_PER_INVERSION: usize = 512;

/// Each bucket's sum is its point in `single`, if it has one, and all its `pairs`.
pub(super) struct Buckets {
    single: Vec<Finite>,
    has_single: Vec<bool>,
    /// Only the first `waiting` count.
    pairs: Vec<[Finite; 2]>,
    /// The bucket of each pair.
    buckets: Vec<usize>,
    waiting: usize,
    adder: Adder,
}

impl Buckets {
    pub fn new(count: usize) -> Self {
        Self {
            single: vec![Finite::default(); count],
            has_single: vec![false; count],
            pairs: Vec::new(),
            buckets: Vec::new(),
            waiting: 0,
            adder: Adder::default(),
        }
    }

    /// Becomes what [`Self::new`] gives, but keeps its memory.
    pub fn restart(&mut self, count: usize) {
        self.single.resize(count, Finite::default());
        (self.has_single, self.waiting) = (vec![false; count], 0);
    }

    #[inline(always)]
    pub fn put(&mut self, bucket: usize, point: Finite) {
        if self.waiting == self.pairs.len() {
            self.make_room();
        }
        self.pair_up(bucket, point);
    }

    /// Each bucket's sum, with `None` for infinity.
    pub fn sums(&mut self) -> Vec<Option<Finite>> {
        while self.waiting > 0 {
            self.add_pairs();
        }
        self.single.iter().zip(&self.has_single).map(|(point, counts)| counts.then_some(*point)).collect()
    }

    #[cold]
    fn make_room(&mut self) {
        let room = (2 * self.pairs.len()).clamp(32, PAIRS_PER_INVERSION);
        self.pairs.resize(room, Default::default());
        self.buckets.resize(room, 0);
        while self.waiting == room {
            self.add_pairs();
        }
    }

    /// It writes the point both as a single and in a pair, and one of them counts. A branch would be guessed wrong half the time.
    #[inline(always)]
    fn pair_up(&mut self, bucket: usize, point: Finite) {
        let (pair, single) = (&mut self.pairs[self.waiting], &mut self.single[bucket]);
        pair[0] = *single;
        (pair[1], *single) = (point, point);
        self.buckets[self.waiting] = bucket;
        self.waiting += usize::from(self.has_single[bucket]);
        self.has_single[bucket] ^= true;
    }

    /// Puts the sum of each pair back in its bucket. A new pair that it forms takes the place of one that has been read.
    fn add_pairs(&mut self) {
        let count = std::mem::take(&mut self.waiting);
        let mut cancelled = self.adder.add_vartime(&mut self.pairs[..count]).into_iter().peekable();
        for index in (0..count).filter(|index| cancelled.next_if_eq(index).is_none()) {
            self.pair_up(self.buckets[index], self.pairs[index][0]);
        }
    }
}
