//! A sorted map whose snapshots write only what has changed. It is for values of any length, which a
//! [`PagedSet`](crate::paged_set) cannot hold (journal/221-restarts-and-snapshots.md).
//!
//! Its [pages](crate::page) are batches of changes, which a start plays in their order. Once half of them are outdated, each new
//! batch is followed by copies of some entries. When all have been copied, the pages before the copies go.
//!
//! Its encoding has only the changes that no page has yet.

use std::ops::Deref;

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::page::{MAX_BYTES, Page};

/// The changes in a batch.
const BATCH: usize = 2_048;
/// So many batches of copies follow each of changes.
const COPIES: usize = 4;

#[derive(Clone, Serialize, Deserialize)]
#[serde(bound(deserialize = "K: Deserialize<'de>, V: Deserialize<'de>"))]
pub(crate) struct PagedMap<K: Ord + Clone, V: Clone> {
    /// `None` for an entry that has left.
    #[serde(deserialize_with = "crate::decode_map")]
    changes: OrdMap<K, Option<V>>,
    /// The next key to copy, and how many pages came before the copies.
    copying: Option<(K, usize)>,
    #[serde(skip)]
    pages: Vector<Page>,
    #[serde(skip)]
    all: OrdMap<K, V>,
}

impl<K: Ord + Clone, V: Clone> Default for PagedMap<K, V> {
    fn default() -> Self {
        Self { changes: OrdMap::new(), copying: None, pages: Vector::new(), all: OrdMap::new() }
    }
}

impl<K: Ord + Clone, V: Clone> Deref for PagedMap<K, V> {
    type Target = OrdMap<K, V>;

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}

impl<K: Ord + Copy + Serialize + DeserializeOwned, V: Clone + Serialize + DeserializeOwned> PagedMap<K, V> {
    /// Gives a key this value, or none.
    pub(crate) fn set(&mut self, key: K, value: Option<V>) {
        self.play((key, value.clone()));
        match value.is_none() && self.pages.is_empty() {
            true => self.changes.remove(&key),
            false => self.changes.insert(key, value),
        };
        if self.changes.len() >= BATCH {
            // A converted map starts with all its entries as changes.
            let first = Vec::from_iter(self.changes.keys().take(BATCH).copied());
            let batch = Vec::from_iter(first.iter().filter_map(|key| self.changes.remove_with_key(key)));
            self.pages.extend(pages_of(&batch));
            self.copy();
        }
    }

    fn play(&mut self, (key, value): (K, Option<V>)) {
        match value {
            Some(value) => self.all.insert(key, value),
            None => self.all.remove(&key),
        };
    }

    fn copy(&mut self) {
        let is_outdated = self.pages.len() * BATCH > 2 * self.all.len();
        let (mut rest, older) = match self.copying {
            Some((next, older)) => (self.all.range(next..), older),
            None if is_outdated => (self.all.range::<_, K>(..), self.pages.len()),
            None => return,
        };
        let copies =
            Vec::from_iter(rest.by_ref().take(COPIES * BATCH).map(|(key, value)| (key, Some(value))));
        self.pages.extend(copies.chunks(BATCH).flat_map(pages_of));
        self.copying = rest.next().map(|(next, _)| (*next, older));
        if self.copying.is_none() {
            self.pages = self.pages.skip(older);
        }
    }

    pub(crate) fn pages(&self) -> Vec<&Page> {
        self.pages.iter().collect()
    }

    /// Gives a map that has just been decoded its pages. `None` if they cannot be its own.
    pub(crate) fn fill(&mut self, pages: Vec<Page>) -> Option<()> {
        let bytes = Vec::from_iter(pages.iter().map(Page::bytes)).concat();
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let batch: Vec<(K, Option<V>)>;
            (batch, rest) = postcard::take_from_bytes(rest).ok()?;
            batch.into_iter().for_each(|change| self.play(change));
        }
        self.changes.clone().into_iter().for_each(|change| self.play(change));
        self.pages = pages.into();
        self.copying.is_none_or(|(_, older)| older <= self.pages.len()).then_some(())
    }
}

fn pages_of(batch: &[impl Serialize]) -> Vec<Page> {
    crate::encode(&batch).chunks(MAX_BYTES).map(Page::new).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    type Map = PagedMap<u16, Vec<u8>>;

    fn restored(map: &Map) -> Map {
        let mut twin: Map = postcard::from_bytes(&crate::encode(map)).unwrap();
        twin.fill(map.pages().iter().map(|page| Page::new(page.bytes())).collect()).unwrap();
        twin
    }

    fn stored(map: &Map) -> (Vec<u8>, Vec<crate::Digest>) {
        (crate::encode(map), map.pages().into_iter().map(Page::name).collect())
    }

    #[test]
    fn it_is_a_map_whose_pages_follow_its_size_and_a_restored_one_is_its_twin() {
        let mut rng = ChaCha8Rng::seed_from_u64(221);
        let mut model = BTreeMap::from_iter((0..5_000).map(|key| (key, vec![1])));
        let converted = (Vec::from_iter(model.iter().map(|(key, value)| (key, Some(value)))), None::<()>);
        let mut map = restored(&postcard::from_bytes(&crate::encode(&converted)).unwrap());
        let (mut twin, mut was_copying) = (map.clone(), false);
        for round in 0..80 {
            let known = BTreeSet::from_iter(stored(&map).1);
            for _ in 0..1_500 {
                let (key, length) = (rng.gen_range(0..16_000), rng.gen_ratio(1, 9_000).then_some(MAX_BYTES));
                let value = rng.gen_bool(0.9).then(|| vec![rng.r#gen(); length.unwrap_or(2)]);
                let (key, value) =
                    if round < 60 { (key, value) } else { (*model.keys().next().unwrap_or(&key), None) };
                [&mut map, &mut twin].into_iter().for_each(|map| map.set(key, value.clone()));
                _ = model.remove(&key);
                model.extend(value.map(|value| (key, value)));
            }
            assert_eq!(stored(&twin), stored(&map));
            twin = restored(&map);
            assert!(map.iter().eq(&model) && twin.iter().eq(&model));
            let (new, long) = (stored(&map).1, model.values().filter(|it| it.len() > 2).count() + 3);
            assert!(
                new.len() <= 4 * model.len() / BATCH + 2 * long + 4,
                "{} pages in round {round}",
                new.len()
            );
            assert!(round < 1 || new.iter().filter(|it| !known.contains(it)).count() <= 1 + COPIES + long);
            assert!(map.pages().iter().all(|page| page.bytes().len() <= MAX_BYTES));
            was_copying |= map.copying.is_some();
        }
        assert!(was_copying && model.is_empty() && map.pages().is_empty());
    }
}
