//! A long array of numbers that are 0 until they are set. It is kept in pages, with the recent changes beside them.
//!
//! A change that exceeds the limit folds the changes of one page into it, and the pages take turns. So no change costs
//! more than one page. And whoever chooses the places, one round of the pages absorbs a whole limit of changes.

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::page::{Page, SLOTS};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Column<const MAX_CHANGES: usize> {
    /// By their first place. Numbers are little-endian, and as wide as the largest of their page needs.
    #[serde(deserialize_with = "crate::decode_map")]
    pages: OrdMap<u32, Page>,
    #[serde(deserialize_with = "crate::decode_map")]
    changes: OrdMap<u32, u64>,
    /// The place from which the next fold looks for a change.
    turn: u32,
}

impl<const MAX_CHANGES: usize> Column<MAX_CHANGES> {
    pub fn get(&self, place: u32) -> u64 {
        let folded = || Some(read(self.pages.get(&start_of(place))?, place as usize % SLOTS));
        self.changes.get(&place).copied().or_else(folded).unwrap_or(0)
    }

    pub fn set(&mut self, place: u32, number: u64) {
        self.changes.insert(place, number);
        self.fold();
    }

    fn fold(&mut self) {
        while self.changes.len() > MAX_CHANGES {
            let next = self.changes.range(self.turn..).chain(&self.changes).next();
            let start = start_of(*next.expect("there are changes").0);
            let (old, last) = (self.pages.get(&start), start + (SLOTS as u32 - 1));
            let mut numbers: Vec<_> = (0..SLOTS).map(|slot| old.map_or(0, |old| read(old, slot))).collect();
            let due: Vec<_> = self.changes.range(start..=last).map(|(place, _)| *place).collect();
            for place in due {
                numbers[place as usize % SLOTS] = self.changes.remove(&place).expect("it was listed");
            }
            self.pages.insert(start, write(&numbers));
            self.turn = last.wrapping_add(1);
        }
    }

    pub fn pages(&self) -> impl Iterator<Item = &Page> {
        self.pages.values()
    }

    /// Gives a decoded column its pages, unless they do not fit. A converted one has only changes, which this folds.
    pub fn fill(&mut self, pages: &mut impl Iterator<Item = Page>) -> Option<()> {
        let fits = |page: &Page| (0..=8).any(|width| page.bytes().len() == width * SLOTS);
        let filled = self.pages.keys().map(|start| Some((*start, pages.next().filter(fits)?)));
        self.pages = filled.collect::<Option<_>>()?;
        self.fold();
        Some(())
    }
}

fn start_of(place: u32) -> u32 {
    place - place % SLOTS as u32
}

fn read(page: &Page, slot: usize) -> u64 {
    let width = page.bytes().len() / SLOTS;
    page.bytes()[slot * width..][..width].iter().rfold(0, |number, byte| number << 8 | u64::from(*byte))
}

fn write(numbers: &[u64]) -> Page {
    let bits = u64::BITS - numbers.iter().fold(0, |all, number| all | number).leading_zeros();
    let width = bits.div_ceil(8) as usize;
    let mut bytes = Vec::with_capacity(width * SLOTS);
    numbers.iter().for_each(|number| bytes.extend_from_slice(&number.to_le_bytes()[..width]));
    Page::new(bytes)
}
