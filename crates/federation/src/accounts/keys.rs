//! The keys of the accounts that came after the founding, numbered from 0 in the order of their coming. The list only
//! grows, so a full page never changes, and no choice of keys decides what goes where.

use std::{
    sync::{Arc, LazyLock, Mutex, OnceLock},
    thread,
};

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

use crate::{
    Key,
    page::{MAX_BYTES, Page, SLOTS},
};

/// Each process draws its own, so that nobody can choose keys that share a bucket. No answer depends on it.
static HASHER: LazyLock<ahash::RandomState> = LazyLock::new(ahash::RandomState::new);

/// A new table is filled with this many hints for neighbouring buckets at a time. One by one, each would miss the cache.
const BATCH: usize = 1_024;
/// So many buckets are neighbours, and there are as many such groups.
const GROUP: usize = 1 << u8::BITS;
/// A starting node waits for the table, so up to this many threads fill it. No answer depends on the order in a bucket.
const INDEXERS: usize = 8;
/// Fewer are not worth a thread.
const MIN_PAGES_PER_INDEXER: usize = 2;

/// One more byte of a key's hash, and then its number.
type Hint = [u8; 5];
/// Consecutive keys, after the number of the first.
type Run<'a> = (u32, &'a [[u8; 32]]);
/// A hash table whose buckets are copied on write. It points into the pages, and so holds no key a second time.
type Buckets = OrdMap<u16, Arc<Vec<Hint>>>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Keys {
    /// By their place in the list of pages.
    #[serde(deserialize_with = "crate::decode_map")]
    pages: OrdMap<usize, Page>,
    /// Those that fill no page yet.
    newest: Vector<Key>,
    /// Built when it is first needed, since many a restored state is only looked at.
    #[serde(skip)]
    buckets: OnceLock<Buckets>,
}

impl Keys {
    pub fn count(&self) -> u32 {
        (self.pages.len() * SLOTS + self.newest.len()) as u32
    }

    pub fn get(&self, number: u32) -> Option<Key> {
        let number = number as usize;
        match number.checked_sub(self.pages.len() * SLOTS) {
            Some(place) => self.newest.get(place).copied(),
            None => Some(Key(self.pages[&(number / SLOTS)].bytes().as_chunks().0[number % SLOTS])),
        }
    }

    pub fn number(&self, key: &Key) -> Option<u32> {
        let (bucket, [wanted, ..]) = hint(&key.0, 0);
        let likely = self.buckets().get(&bucket)?.iter().filter(|[tag, ..]| *tag == wanted);
        likely.map(|[_, number @ ..]| u32::from_le_bytes(*number)).find(|it| self.get(*it) == Some(*key))
    }

    /// The caller has checked that it is new.
    pub fn push(&mut self, key: Key) -> u32 {
        let number = self.count();
        let (bucket, hint) = hint(&key.0, number);
        self.buckets();
        let bucket = self.buckets.get_mut().expect("they are built").entry(bucket).or_default();
        *bucket = Arc::new([&bucket[..], &[hint]].concat());
        self.newest.push_back(key);
        self.fold();
        number
    }

    fn fold(&mut self) {
        while self.newest.len() >= SLOTS {
            let keys: Vec<_> = self.newest.slice(..SLOTS).iter().map(|key| key.0).collect();
            self.pages.insert(self.pages.len(), Page::new(keys.into_flattened()));
        }
    }

    pub fn pages(&self) -> impl Iterator<Item = &Page> {
        self.pages.values()
    }

    /// Gives a decoded list its pages, unless they do not fit. A converted one has none yet, and this makes them.
    pub fn fill(&mut self, pages: &mut impl Iterator<Item = Page>) -> Option<()> {
        let fits = |page: &Page| page.bytes().len() == MAX_BYTES;
        let filled = (0..self.pages.len()).map(|place| Some((place, pages.next().filter(fits)?)));
        self.pages = filled.collect::<Option<_>>()?;
        self.fold();
        Some(())
    }

    pub fn buckets(&self) -> &Buckets {
        self.buckets.get_or_init(|| if self.count() > 0 { self.index() } else { Buckets::new() })
    }

    /// Counts first, so that no bucket has room to spare.
    fn index(&self) -> Buckets {
        let newest = Vec::from_iter(self.newest.iter().map(|key| key.0));
        let paged = self.pages().map(|page| page.bytes().as_chunks().0);
        let runs: Vec<Run> = (0..).step_by(SLOTS).zip(paged.chain([&newest[..]])).collect();
        let counts = in_parts(&runs, |part| {
            let mut counts = vec![0_u32; GROUP * GROUP];
            hints(part).for_each(|(bucket, _)| counts[usize::from(bucket)] += 1);
            counts
        });
        let empty = |bucket: usize| Vec::with_capacity(counts.iter().map(|it| it[bucket] as usize).sum());
        let group = |number| Mutex::new(Vec::from_iter((number * GROUP..).take(GROUP).map(empty)));
        let groups = Vec::from_iter((0..GROUP).map(group));
        in_parts(&runs, |part| file(part, &groups));
        let buckets = groups.into_iter().flat_map(|group| group.into_inner().expect("filing never panics"));
        let used = (0..=u16::MAX).zip(buckets).filter(|(_, hints)| !hints.is_empty());
        used.map(|(bucket, hints)| (bucket, Arc::new(hints))).collect()
    }
}

/// Shares the runs out. The calling thread takes the first part, so a short list needs no other.
fn in_parts<T: Send>(runs: &[Run], work: impl Fn(&[Run]) -> T + Sync) -> Vec<T> {
    let mut parts = runs.chunks(runs.len().div_ceil(INDEXERS).max(MIN_PAGES_PER_INDEXER));
    let own = parts.next().unwrap_or_default();
    thread::scope(|scope| {
        let others: Vec<_> = parts.map(|part| scope.spawn(|| work(part))).collect();
        let theirs = others.into_iter().map(|other| other.join().expect("indexing never panics"));
        [work(own)].into_iter().chain(theirs).collect()
    })
}

fn file(runs: &[Run], groups: &[Mutex<Vec<Vec<Hint>>>]) {
    let flush = |group: usize, batch: &mut Vec<(u16, Hint)>| {
        let mut buckets = groups[group].lock().expect("filing never panics");
        batch.drain(..).for_each(|(bucket, hint)| buckets[usize::from(bucket) % GROUP].push(hint));
    };
    let mut batches = vec![Vec::new(); GROUP];
    hints(runs).for_each(|(bucket, hint)| {
        let group = usize::from(bucket) / GROUP;
        batches[group].push((bucket, hint));
        if batches[group].len() == BATCH {
            flush(group, &mut batches[group]);
        }
    });
    batches.iter_mut().enumerate().for_each(|(group, batch)| flush(group, batch));
}

fn hints(runs: &[Run]) -> impl Iterator<Item = (u16, Hint)> {
    runs.iter().flat_map(|(first, keys)| keys.iter().zip(*first..).map(|(key, number)| hint(key, number)))
}

/// A key's bucket, and what that holds for it.
fn hint(key: &[u8; 32], number: u32) -> (u16, Hint) {
    let (hash, [a, b, c, d]) = (HASHER.hash_one(key), number.to_le_bytes());
    (hash as u16, [(hash >> u16::BITS) as u8, a, b, c, d])
}
