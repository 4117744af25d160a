//! A sorted set, most of which lies in [pages](crate::page). So a snapshot writes only what has changed, a start builds
//! next to nothing, and an item takes no more memory than its bytes (journal/191-coins-in-pages.md).
//!
//! The set is cut into **shelves**, each for a range of items. A shelf has a page, and a few changes to it. With too many,
//! it gets a new page. The layout follows from the order of changes alone, so it is the same on every node.
//!
//! Its encoding is the list of all changes. So a plain list of items, as version 4 of the rules had, is a set without pages.

use std::{cmp::Ordering, iter};

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::page::{self, Page};

/// A page is written for no fewer changes than this, whoever picks them. A search passes over no more items that have left.
const MAX_CHANGES: usize = 512;
/// But a set has no page at all until it is larger than this. So a small federation's snapshot is one file.
const MAX_UNPAGED: usize = page::SLOTS;
const MAX_PAGED: usize = 8_192;
/// A shelf with fewer joins a neighbour. So changes alone never empty one that has a neighbour.
const MIN_PAGED: usize = MAX_PAGED / 4;

/// An item that takes `N` bytes in a page. Zeros are the least item.
pub(crate) trait Record<const N: usize>: Copy + Ord {
    fn to_bytes(self) -> [u8; N];
    fn from_bytes(bytes: &[u8; N]) -> Self;
}

#[derive(Clone, Debug)]
struct Shelf<T: Ord, const N: usize> {
    /// Sorted records. A small set has none.
    page: Page,
    /// The page's items that have left, and others that have come.
    changes: OrdSet<T>,
}

impl<T: Record<N>, const N: usize> Shelf<T, N> {
    fn of(page: Page) -> Self {
        Self { page, changes: OrdSet::new() }
    }

    fn records(&self) -> &[[u8; N]] {
        self.page.bytes().as_chunks().0
    }

    fn is_paged(&self, item: &T) -> bool {
        self.records().binary_search_by(|it| T::from_bytes(it).cmp(item)).is_ok()
    }

    fn split_at(&self, bound: T) -> (&[[u8; N]], &[[u8; N]]) {
        self.records().split_at(self.records().partition_point(|it| T::from_bytes(it) < bound))
    }

    fn upward_from(&self, bound: T) -> impl Iterator<Item = T> {
        let paged = self.split_at(bound).1.iter().map(T::from_bytes);
        in_one_of(paged, self.changes.range(bound..).copied(), Ordering::Less)
    }

    fn downward_below(&self, bound: T) -> impl Iterator<Item = T> {
        let paged = self.split_at(bound).0.iter().rev().map(T::from_bytes);
        in_one_of(paged, self.changes.range(..bound).rev().copied(), Ordering::Greater)
    }
}

/// The items that only one of two lists has. In each list, an item compares to the next as `order` says.
fn in_one_of<T: Ord>(
    a: impl Iterator<Item = T>,
    b: impl Iterator<Item = T>,
    order: Ordering,
) -> impl Iterator<Item = T> {
    let (mut a, mut b) = (a.peekable(), b.peekable());
    iter::from_fn(move || {
        while let (Some(of_a), Some(of_b)) = (a.peek(), b.peek()) {
            match of_a.cmp(of_b) {
                Ordering::Equal => _ = (a.next(), b.next()),
                found if found == order => return a.next(),
                _ => return b.next(),
            }
        }
        a.next().or_else(|| b.next())
    })
}

#[derive(Clone, Debug)]
pub(crate) struct PagedSet<T: Ord, const N: usize> {
    /// By the least item that belongs on each: its page's first, or for the first shelf the least of all. There is always one.
    shelves: OrdMap<T, Shelf<T, N>>,
    count: u64,
}

impl<T: Record<N>, const N: usize> Default for PagedSet<T, N> {
    fn default() -> Self {
        const { assert!(MAX_CHANGES < MIN_PAGED && MAX_PAGED * N <= page::MAX_BYTES) };
        Self { shelves: OrdMap::unit(Self::least(), Shelf::of(Page::default())), count: 0 }
    }
}

impl<T: Record<N>, const N: usize> PagedSet<T, N> {
    fn least() -> T {
        T::from_bytes(&[0; N])
    }

    pub(crate) fn count(&self) -> u64 {
        self.count
    }

    pub(crate) fn contains(&self, item: &T) -> bool {
        let (_, shelf) = self.shelf_for(*item);
        shelf.is_paged(item) != shelf.changes.contains(item)
    }

    /// The items from `bound` on, least first.
    pub(crate) fn upward_from(&self, bound: T) -> impl Iterator<Item = T> {
        self.shelves.range(self.shelf_for(bound).0..).flat_map(move |(_, shelf)| shelf.upward_from(bound))
    }

    /// The items before `bound`, greatest first.
    pub(crate) fn downward_below(&self, bound: T) -> impl Iterator<Item = T> {
        self.shelves.range(..bound).rev().flat_map(move |(_, shelf)| shelf.downward_below(bound))
    }

    /// Whether the item is new.
    pub(crate) fn insert(&mut self, item: T) -> bool {
        let is_new = self.set(item, true);
        self.count += u64::from(is_new);
        is_new
    }

    /// Whether the item was there.
    pub(crate) fn remove(&mut self, item: T) -> bool {
        let was_there = self.set(item, false);
        self.count -= u64::from(was_there);
        was_there
    }

    fn set(&mut self, item: T, is_in: bool) -> bool {
        let (first, _) = self.shelf_for(item);
        let shelf = &mut self.shelves[&first];
        let is_change = match is_in == shelf.is_paged(&item) {
            true => shelf.changes.remove(&item).is_some(),
            false => shelf.changes.insert(item).is_none(),
        };
        if shelf.changes.len() > if shelf.records().is_empty() { MAX_UNPAGED } else { MAX_CHANGES } {
            self.repage(first);
        }
        is_change
    }

    fn shelf_for(&self, item: T) -> (T, &Shelf<T, N>) {
        let (first, shelf) = self.shelves.range(..=item).next_back().expect("every item has a shelf");
        (*first, shelf)
    }

    /// Replaces a shelf, and its neighbour if it is small, by as few as hold their items.
    fn repage(&mut self, first: T) {
        let mut records = self.take_shelf(first);
        if records.len() < MIN_PAGED {
            if let Some((&below, _)) = self.shelves.range(..first).next_back() {
                records = [self.take_shelf(below), records].concat();
            } else if let Some(&(above, _)) = self.shelves.get_min() {
                records.extend(self.take_shelf(above));
            }
        }
        let pages = records.len().div_ceil(MAX_PAGED).max(1);
        let parts = records.chunks(records.len().div_ceil(pages).max(1));
        self.shelve(parts.map(|records| Page::new(records.as_flattened())));
    }

    fn take_shelf(&mut self, first: T) -> Vec<[u8; N]> {
        let shelf = self.shelves.remove(&first).expect("the caller has seen it");
        shelf.upward_from(first).map(T::to_bytes).collect()
    }

    /// Adds shelves for pages that are in order, and none of them empty.
    fn shelve(&mut self, pages: impl Iterator<Item = Page>) {
        for shelf in pages.map(Shelf::of) {
            let has_least = self.shelves.contains_key(&Self::least());
            self.shelves
                .insert(if has_least { T::from_bytes(&shelf.records()[0]) } else { Self::least() }, shelf);
        }
        if self.shelves.is_empty() {
            self.shelves = Self::default().shelves;
        }
    }

    pub(crate) fn pages(&self) -> Vec<&Page> {
        self.shelves.values().map(|shelf| &shelf.page).filter(|page| !page.bytes().is_empty()).collect()
    }

    /// Gives a set that has just been decoded its pages. `None` if they cannot be a set's.
    pub(crate) fn fill(&mut self, pages: Vec<Page>) -> Option<()> {
        if pages.is_empty() {
            return Some(());
        }
        pages.iter().all(|it| !it.bytes().is_empty() && it.bytes().len().is_multiple_of(N)).then_some(())?;
        let changes = self.shelves.remove(&Self::least())?.changes;
        self.count = pages.iter().map(|page| (page.bytes().len() / N) as u64).sum();
        self.shelve(pages.into_iter());
        for item in changes {
            let (first, shelf) = self.shelf_for(item);
            self.count = if shelf.is_paged(&item) { self.count - 1 } else { self.count + 1 };
            self.shelves[&first].changes.insert(item);
        }
        Some(())
    }
}

impl<T: Record<N> + Serialize, const N: usize> Serialize for PagedSet<T, N> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        Vec::from_iter(self.shelves.values().flat_map(|shelf| &shelf.changes)).serialize(to)
    }
}

impl<'de, T: Record<N> + Deserialize<'de>, const N: usize> Deserialize<'de> for PagedSet<T, N> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let changes: OrdSet<T> = Vec::<T>::deserialize(from)?.into_iter().collect();
        let count = changes.len() as u64;
        Ok(Self { shelves: OrdMap::unit(Self::least(), Shelf { page: Page::default(), changes }), count })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    type Set = PagedSet<u16, 2>;

    impl Record<2> for u16 {
        fn to_bytes(self) -> [u8; 2] {
            self.to_le_bytes()
        }

        fn from_bytes(bytes: &[u8; 2]) -> Self {
            Self::from_le_bytes(*bytes)
        }
    }

    fn restored(set: &Set) -> Set {
        let mut twin: Set = postcard::from_bytes(&crate::encode(set)).unwrap();
        twin.fill(set.pages().iter().map(|page| Page::new(page.bytes())).collect()).unwrap();
        twin
    }

    fn stored(set: &Set) -> (Vec<u8>, Vec<crate::Digest>, u64) {
        (crate::encode(set), set.pages().into_iter().map(Page::name).collect(), set.count())
    }

    #[test]
    fn it_is_a_sorted_set_as_it_grows_and_is_drained_anywhere_and_a_restored_one_is_its_twin() {
        let mut rng = ChaCha8Rng::seed_from_u64(191);
        let mut model = BTreeSet::from_iter((0..20_000).map(|_| rng.r#gen::<u16>()));
        let mut set: Set = postcard::from_bytes(&crate::encode(&model)).unwrap();
        let (mut twin, mut most_pages) = (set.clone(), 0);
        for round in 0..60 {
            for _ in 0..3_000 {
                let (item, is_in) = match round {
                    20..23 => (model.first().copied(), false),
                    23..26 | 38..54 => (model.last().copied(), false),
                    26..31 => (model.range(25_000..).next().copied(), false),
                    _ => (Some(rng.r#gen()), rng.gen_bool(0.8)),
                };
                let Some(item) = item else { continue };
                assert_eq!(set.contains(&item), model.contains(&item));
                let is_change = if is_in { model.insert(item) } else { model.remove(&item) };
                for set in [&mut set, &mut twin] {
                    assert_eq!(if is_in { set.insert(item) } else { set.remove(item) }, is_change);
                }
            }
            assert_eq!(set.count(), model.len() as u64);
            for bound in set.shelves.keys().copied().chain([rng.r#gen(), u16::MAX]) {
                assert!(set.upward_from(bound).eq(model.range(bound..).copied()));
                assert!(set.downward_below(bound).eq(model.range(..bound).rev().copied()));
            }
            let least = if set.shelves.len() > 1 { MIN_PAGED } else { 0 };
            assert!(set.shelves.values().all(|it| (least..=MAX_PAGED).contains(&it.records().len())));
            assert!(
                set.shelves.values().all(|it| it.changes.len() <= MAX_CHANGES)
                    || set.count() <= MAX_UNPAGED as u64 && set.pages().is_empty()
            );
            assert_eq!(stored(&twin), stored(&set));
            assert!(round != 53 || model.is_empty());
            (twin, most_pages) = (restored(&set), most_pages.max(set.pages().len()));
        }
        assert!(most_pages >= 4, "{most_pages}");
    }
}
