//! Which points lie a small multiple of the generator away from another, by a table from x(m·G) to m.
//!
//! The table depends on nothing but the curve, so a process has one, which grows when a search needs more of it.

use std::sync::RwLock;

use eightfold::affine::{Field, Finite};

use super::SMALL;
use crate::curve::Point;

/// So many sums, and as many differences, share one inversion.
const ROW: u32 = 512;

static MULTIPLES: RwLock<Multiples> = RwLock::new(Multiples { slots: Vec::new(), last: 0 });

/// The first four bytes of a point's x.
type Tag = u32;

/// A hash table with linear probing. It is our own since tags repeat, and need no hashing.
struct Multiples {
    /// The tag of m·G in the high half and m in the low half, or 0. Their number is a power of two.
    slots: Vec<u64>,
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
            let old = std::mem::replace(&mut self.slots, vec![0; size]);
            old.into_iter()
                .filter(|slot| *slot != 0)
                .for_each(|it| self.insert((it >> 32) as Tag, it as u32));
        }
        let row = multiples(&Vec::from_iter(1..=ROW));
        if self.last == 0 {
            row.iter().zip(1..).for_each(|(multiple, m)| self.insert(tag(multiple.x), m));
            self.last = ROW;
        }
        while self.last < max {
            let middle = self.last + ROW + 1;
            let centre = multiples(&[middle])[0];
            self.insert(tag(centre.x), middle);
            for (tags, by) in sums_and_differences(centre, &row).into_iter().zip(1..) {
                let [sum, difference] = tags.expect("the centre lies beyond the row");
                self.insert(sum, middle + by);
                self.insert(difference, middle - by);
            }
            self.last = middle + ROW;
        }
    }

    /// Where a tag's entries are, up to the first empty slot.
    fn places(&self, tag: Tag) -> impl Iterator<Item = usize> + use<> {
        let mask = self.slots.len() - 1;
        (tag as usize & mask..).map(move |place| place & mask)
    }

    fn insert(&mut self, tag: Tag, m: u32) {
        let place = self.places(tag).find(|place| self.slots[*place] == 0).expect("a quarter is empty");
        self.slots[place] = u64::from(tag) << 32 | u64::from(m);
    }

    fn with_tag(&self, tag: Tag) -> impl Iterator<Item = u32> {
        let run = self.places(tag).map(|place| self.slots[place]).take_while(|slot| *slot != 0);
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
