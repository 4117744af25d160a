//! Which points lie a small multiple of the generator away from another, by a table from x(m·G) to m.
//!
//! The table depends on nothing but the curve, so a process has one, which grows when a search needs more of it.

use std::{
    sync::{
        RwLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
};

use eightfold::affine::{Field, Finite};

use super::SMALL;
use crate::curve::Point;

/// So many sums, and as many differences, share one inversion.
const ROW: u32 = 512;
/// A signer is not ready until it has the table, so a large one is built by up to this many threads.
const BUILDERS: usize = 8;
/// About 0.1 s of work. Less is not worth a thread.
const MIN_ROWS_PER_BUILDER: usize = 1_024;

static MULTIPLES: RwLock<Multiples> = RwLock::new(Multiples { slots: Vec::new(), last: 0 });

/// The first four bytes of a point's x.
type Tag = u32;

/// A hash table with linear probing. It is our own since tags repeat, and need no hashing.
struct Multiples {
    /// The tag of m·G in the high half and m in the low half, or 0. Their number is a power of two.
    slots: Vec<AtomicU64>,
    /// It holds every m from 1 to this.
    last: u32,
}

/// Pairs of an index into `points` and a distance m of at most `max`. Among them is every one for which that point or its
/// negation is `centre ± m·G`. A few others are there by chance, so the caller must check each.
pub(crate) fn distances(centre: Point, points: &[Point], max: u32) -> Vec<(usize, u32)> {
    let read = || MULTIPLES.read().expect("extending the table does not panic");
    if read().last < max {
        MULTIPLES.write().expect("extending the table does not panic").extend_to(max);
    }
    let (table, mut found) = (read(), Vec::new());
    for (first, row) in (0..).step_by(ROW as usize).zip(points.chunks(ROW as usize)) {
        let row: Vec<_> = row.iter().copied().map(Finite::from).collect();
        for (index, tags) in (first..).zip(sums_and_differences(centre.into(), &row)) {
            let Some(tags) = tags else {
                found.push((index, 0));
                continue;
            };
            let suggested = tags.into_iter().flat_map(|tag| table.with_tag(tag));
            suggested.filter(|m| *m <= max).for_each(|m| found.push((index, m)));
        }
    }
    found
}

impl Multiples {
    fn extend_to(&mut self, max: u32) {
        let size = ((max + 2 * ROW) as usize * 4 / 3).next_power_of_two();
        if size > self.slots.len() {
            let old = std::mem::take(&mut self.slots);
            self.slots.resize_with(size, AtomicU64::default);
            let used = old.into_iter().map(AtomicU64::into_inner).filter(|slot| *slot != 0);
            used.for_each(|it| self.insert((it >> 32) as Tag, it as u32));
        }
        let row = multiples(&Vec::from_iter(1..=ROW));
        if self.last == 0 {
            row.iter().zip(1..).for_each(|(multiple, m)| self.insert(tag(multiple.x), m));
            self.last = ROW;
        }
        let middles = Vec::from_iter((self.last + ROW + 1..=max + ROW).step_by(2 * ROW as usize + 1));
        thread::scope(|scope| {
            for part in middles.chunks(middles.len().div_ceil(BUILDERS).max(MIN_ROWS_PER_BUILDER)) {
                scope.spawn(|| self.insert_around(part, &row));
            }
        });
        self.last = middles.last().map_or(self.last, |middle| middle + ROW);
    }

    /// Inserts every multiple that is at most a row away from one of these.
    fn insert_around(&self, middles: &[u32], row: &[Finite]) {
        for (&middle, centre) in middles.iter().zip(multiples(middles)) {
            let mut entries = vec![(tag(centre.x), middle)];
            for (tags, by) in sums_and_differences(centre, row).into_iter().zip(1..) {
                let [sum, difference] = tags.expect("the centre lies beyond the row");
                entries.extend([(sum, middle + by), (difference, middle - by)]);
            }
            // Each insertion would wait for its own cache miss. Plain reads overlap theirs.
            for slot in entries.iter().filter_map(|(tag, _)| self.slots_for(*tag).next()) {
                std::hint::black_box(slot.load(Relaxed));
            }
            entries.into_iter().for_each(|(tag, m)| self.insert(tag, m));
        }
    }

    /// Where a tag's entries are, up to the first empty slot.
    fn slots_for(&self, tag: Tag) -> impl Iterator<Item = &AtomicU64> {
        let mask = self.slots.len() - 1;
        (tag as usize & mask..).map(move |place| &self.slots[place & mask])
    }

    fn insert(&self, tag: Tag, m: u32) {
        let entry = u64::from(tag) << 32 | u64::from(m);
        let mut empty = self.slots_for(tag).filter(|slot| slot.load(Relaxed) == 0);
        empty
            .find(|slot| slot.compare_exchange(0, entry, Relaxed, Relaxed).is_ok())
            .expect("a quarter is empty");
    }

    fn with_tag(&self, tag: Tag) -> impl Iterator<Item = u32> {
        let run = self.slots_for(tag).map(|slot| slot.load(Relaxed)).take_while(|slot| *slot != 0);
        run.filter(move |slot| (slot >> 32) as Tag == tag).map(|slot| slot as u32)
    }
}

fn multiples(factors: &[u32]) -> Vec<Finite> {
    let products = SMALL.sums(None, factors.iter().map(|factor| (*factor).into()));
    products.into_iter().map(|product| product.expect("no factor is 0")).collect()
}

/// The tags of `centre + point` and `centre − point`, unless the two have the same x. Both slopes have the same
/// denominator, and all denominators share one inversion, as in [`eightfold::affine`].
fn sums_and_differences(centre: Finite, points: &[Finite]) -> Vec<Option<[Tag; 2]>> {
    let mut product = Field::ONE;
    let mut runs = Vec::with_capacity(points.len());
    for (index, point) in points.iter().enumerate() {
        let run = point.x - centre.x;
        if !run.is_zero_vartime() {
            runs.push((index, run, product));
            product = product.times(&run);
        }
    }
    let (mut inverse, mut tags) = (product.inverse_vartime(), vec![None; points.len()]);
    for (index, run, earlier) in runs.into_iter().rev() {
        let (Finite { x, y }, inverse_of_run) = (points[index], inverse.times(&earlier));
        let slopes = [y, -y].map(|y| (y - centre.y).times(&inverse_of_run));
        tags[index] = Some(slopes.map(|slope| tag(slope.times(&slope) - x - centre.x)));
        inverse = inverse.times(&run);
    }
    tags
}

fn tag(x: Field) -> Tag {
    Tag::from_be_bytes(*x.to_bytes().first_chunk().expect("x has 32 bytes"))
}
