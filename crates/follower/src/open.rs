//! Checking entries' signatures, which is most of the cost of following the log.

use std::{num::NonZero, sync::LazyLock, thread};

use bulletin::Block;
use federation::{Digest, Entry, entry::BadEntry};

/// A large batch costs less for each signature, so work is split late. A follower that falls behind thereby gets
/// faster, even on a host with no core to spare.
const ENTRIES_PER_THREAD: usize = 1_024;
/// History is taken in runs of about this many entries, or blocks.
const RUN_ENTRIES: usize = 8_192;
const RUN_BLOCKS: usize = 256;

static MAX_THREADS: LazyLock<usize> =
    LazyLock::new(|| thread::available_parallelism().map_or(1, NonZero::get).min(16));

/// Consecutive blocks that are opened together, so that history keeps all threads busy.
#[derive(Default)]
pub struct Run {
    blocks: Vec<Block>,
    entries: usize,
}

impl Run {
    /// Adds the next block.
    pub fn push(&mut self, block: Block) {
        self.entries += block.entries.len();
        self.blocks.push(block);
    }

    /// Whether it is long enough to be opened.
    pub fn is_full(&self) -> bool {
        self.entries >= RUN_ENTRIES || self.blocks.len() >= RUN_BLOCKS
    }

    /// One block with its entries, less the junk.
    pub fn open_one(block: Block, federation: &Digest) -> (Block, Vec<Entry>) {
        Self { blocks: vec![block], entries: 0 }.open(federation).remove(0)
    }

    /// Each block with its entries, less the junk.
    pub fn open(self, federation: &Digest) -> Vec<(Block, Vec<Entry>)> {
        let all: Vec<&[u8]> =
            self.blocks.iter().flat_map(|block| &block.entries).map(|bytes| &**bytes).collect();
        let mut opened = open_all(&all, federation).into_iter();
        let with_entries = |block: Block| {
            let entries = opened.by_ref().take(block.entries.len()).flatten().collect();
            (block, entries)
        };
        self.blocks.into_iter().map(with_entries).collect()
    }
}

fn open_all(entries: &[&[u8]], federation: &Digest) -> Vec<Result<Entry, BadEntry>> {
    let open = |part: &[&[u8]]| Entry::open_all(part, federation);
    let threads = (entries.len() / ENTRIES_PER_THREAD).clamp(1, *MAX_THREADS);
    let mut parts = entries.chunks(entries.len().div_ceil(threads).max(1));
    let own = parts.next().unwrap_or_default();
    thread::scope(|scope| {
        let helpers: Vec<_> = parts.map(|part| scope.spawn(move || open(part))).collect();
        let mut opened = open(own);
        opened.extend(helpers.into_iter().flat_map(|helper| helper.join().expect("opening never panics")));
        opened
    })
}
