//! All that consensus keeps on disk, in one sequence: the engine's [files](super::files), blocks, and their certificates.
//!
//! Nobody waits for a write. Instead **whatever others could see is [held](Journal::hold) until all that was written before it
//! is on disk.** So a crash looks to them like one that came a moment earlier, and one sync serves all that has gathered.

use std::{
    collections::{BTreeMap, VecDeque},
    convert::Infallible,
    io,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use commonware_runtime::{
    Metrics, ReadOptions, Storage,
    buffer::paged::{CacheRef, page_size},
};
use commonware_storage::journal::segmented::variable;
use commonware_utils::NZUsize;
use tokio::sync::{Notify, watch};

use super::log::Log;
use crate::{
    block::RawBlock,
    codec::{Field, kinds},
    lock,
};

/// The journal goes on in a new section after this much, so that old ones can be deleted.
const SECTION_BYTES: usize = 8 << 20;
/// With this much waiting for the disk, the engine waits too.
const MAX_BACKLOG_BYTES: usize = 16 << 20;
/// What something that is held counts for.
const HELD_BYTES: usize = 4 << 10;

/// The engine's files, by name.
pub(super) type Files = BTreeMap<Bytes, Vec<u8>>;

kinds! {
    pub(super) enum Item {
        /// Each section starts with all of them, by name.
        0 => Files(files: Vec<(Bytes, Bytes)>),
        /// A file gets this length, and then these bytes at this offset.
        1 => Change { name: Bytes, length: u64, offset: u64, bytes: Bytes },
        2 => Remove { name: Bytes },
        3 => Block(block: RawBlock),
        4 => Finalization(certificate: Bytes),
        /// That of a block that we may have voted to finalize.
        5 => Notarization(certificate: Bytes),
    }
}

#[derive(Default)]
struct State {
    files: Files,
    /// That of the highest block.
    height: u64,
    unwritten: Vec<Bytes>,
    held: Vec<Box<dyn FnOnce() + Send>>,
}

impl State {
    fn apply(&mut self, item: &Item) {
        match item {
            Item::Files(files) => {
                self.files = files.iter().map(|(name, bytes)| (name.clone(), bytes.to_vec())).collect()
            }
            Item::Change { name, length, offset, bytes } => {
                let file = self.files.entry(name.clone()).or_default();
                file.resize(*length as usize, 0);
                file[*offset as usize..][..bytes.len()].copy_from_slice(bytes);
            }
            Item::Remove { name } => drop(self.files.remove(name)),
            Item::Block(block) => self.height = self.height.max(block.height),
            Item::Finalization(_) | Item::Notarization(_) => {}
        }
    }
}

#[derive(Clone, Default)]
pub(super) struct Journal {
    state: Arc<Mutex<State>>,
    backlog_bytes: watch::Sender<usize>,
    is_awaited: Arc<Notify>,
}

impl Journal {
    pub fn files<T>(&self, read: impl FnOnce(&Files) -> T) -> T {
        read(&lock(&self.state).files)
    }

    pub fn write(&self, item: &Item) {
        let (bytes, mut state) = (item.to_bytes(), lock(&self.state));
        state.apply(item);
        self.backlog_bytes.send_modify(|it| *it += bytes.len());
        state.unwritten.push(bytes);
    }

    /// Does this, in its turn, once all that has been written is on disk. Someone must [`Self::sync`] for that.
    pub fn hold(&self, act: impl FnOnce() + Send + 'static) {
        let mut state = lock(&self.state);
        self.backlog_bytes.send_modify(|it| *it += HELD_BYTES);
        state.held.push(Box::new(act));
    }

    /// Starts a sync, as soon as the last has ended.
    pub fn sync(&self) {
        self.is_awaited.notify_one();
    }

    pub fn has_room(&self) -> bool {
        *self.backlog_bytes.borrow() < MAX_BACKLOG_BYTES
    }

    pub async fn room(&self) {
        if !self.has_room() {
            self.sync();
            let _ = self.backlog_bytes.subscribe().wait_for(|it| *it < MAX_BACKLOG_BYTES).await;
        }
    }
}

/// The journal's side of the disk.
pub(super) struct Disk<S: Storage + Metrics> {
    pub journal: Journal,
    sections: variable::Journal<S, Bytes>,
    /// Each section, with the greatest height of a block up to its end.
    heights: VecDeque<(u64, u64)>,
}

impl<S: Storage + Metrics> Disk<S> {
    /// Shows every item to `recall`, oldest first.
    pub async fn open(storage: S, partition: String, mut recall: impl FnMut(Item)) -> io::Result<Self> {
        let config = variable::Config {
            partition,
            compression: None,
            codec_config: (..).into(),
            page_cache: CacheRef::new(page_size(4096), NZUsize!(16)),
            write_buffer: NZUsize!(1 << 20),
        };
        let sections = variable::Journal::init(storage, config).await.map_err(io::Error::other)?;
        let replay = sections.replay(0, 0, NZUsize!(1 << 20), ReadOptions::DONT_CACHE).await;
        let (mut replay, journal) = (replay.map_err(io::Error::other)?, Journal::default());
        let mut heights = BTreeMap::from([(0, 0)]);
        while let Some(next) = replay.next().await {
            let (section, _, _, bytes) = next.map_err(io::Error::other)?;
            let (item, mut state) =
                (Item::from_bytes(bytes).map_err(io::Error::other)?, lock(&journal.state));
            state.apply(&item);
            heights.insert(section, state.height);
            recall(item);
        }
        let sections = replay.finish().map_err(io::Error::other)?;
        // A run that was killed leaves writes that can be read, and that a power cut would still lose.
        let sections = sections.sync_all().await.map_err(io::Error::other)?;
        Ok(Self { journal, sections, heights: heights.into_iter().collect() })
    }

    /// Runs for as long as the disk works.
    pub async fn keep_syncing(self, log: &Log) -> io::Result<Infallible> {
        let Self { journal, mut sections, mut heights } = self;
        let failed = io::Error::other;
        let mut section = heights.back().map_or(0, |(section, _)| *section);
        let mut section_bytes = sections.size(section).map_err(failed)? as usize;
        loop {
            journal.is_awaited.notified().await;
            let (unwritten, held, height, files) = {
                let mut state = lock(&journal.state);
                let files = state.files.iter().map(|(name, bytes)| (name.clone(), bytes.clone().into()));
                let files = (section_bytes >= SECTION_BYTES).then(|| Item::Files(files.collect()));
                (std::mem::take(&mut state.unwritten), std::mem::take(&mut state.held), state.height, files)
            };
            let began = tokio::time::Instant::now();
            for item in &unwritten {
                (sections, ..) = sections.append(section, item).await.map_err(failed)?;
            }
            if !unwritten.is_empty() {
                sections = sections.sync(section).await.map_err(failed)?;
                service::stages::Part::Disk.took(began.elapsed());
                metrics::counter!("bulletin_journal_syncs_total").increment(1);
            }
            let bytes: usize = unwritten.iter().map(Bytes::len).sum();
            journal.backlog_bytes.send_modify(|it| *it -= bytes + held.len() * HELD_BYTES);
            held.into_iter().for_each(|act| act());
            section_bytes += bytes;

            if let Some(files) = files {
                heights.pop_back();
                heights.extend([(section, height), (section + 1, height)]);
                (section, section_bytes) = (section + 1, 0);
                (sections, ..) = sections.append(section, &files.to_bytes()).await.map_err(failed)?;
                sections = sections.sync(section).await.map_err(failed)?;
                // A certificate can come a section before its block.
                while heights.len() > 2 && heights[1].1 <= log.durable_height() {
                    heights.pop_front();
                }
                (sections, _) = sections.prune(heights[0].0).await.map_err(failed)?;
            }
        }
    }
}
