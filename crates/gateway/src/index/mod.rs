//! What the state machine forgets, kept for ever: decisions, payouts, deposits and events.
//!
//! All of it is one ordered keyspace, and each block of the log is one atomic batch that also moves the [`Head`].
//! So after any crash the index is the log up to some position, with no holes. That is why nothing here syncs.
//! Rot can make a hole, as the store drops the damaged end of one journal and reads on in the next. So each start
//! counts the blocks.

mod events;
mod read;
mod records;
mod sheets;
#[cfg(test)]
mod tests;
mod write;

use std::{path::Path, sync::Arc, thread};

use federation::{Event, Position, Timestamp};
use fjall::{Database, Keyspace, KeyspaceCreateOptions};
pub(crate) use read::Snapshot;
pub(crate) use records::{Decision, DepositList, DepositRecord, Outcome};
use records::{Head, Table, decode};
use write::Batch;

/// Another format gets another folder, and is built from the log.
const FOLDER: &str = "index-2";
const CACHE_BYTES: u64 = 32 << 20;
/// This much is read back after a crash, and held in memory meanwhile.
const MEMTABLE_BYTES: u64 = 32 << 20;
const JOURNAL_BYTES: u64 = 128 << 20;
/// No block takes under 64 bytes of a journal. Older ones are in tables, where rot makes a read fail.
const JOURNAL_BLOCKS: u64 = JOURNAL_BYTES / 64;
/// One thread takes half a second to count that many.
const COUNTING_THREADS: u64 = 4;

/// Why the index cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The disk or the store failed.
    #[error("cannot use the index: {0}")]
    Store(#[from] fjall::Error),
    /// Part of the store's journal is lost.
    #[error("the index lacks some blocks before its last")]
    Hole,
    /// The bulletin has forked, or has lost its history.
    #[error("the log's block {0} is not the one that this gateway has indexed")]
    Fork(Position),
}

pub(crate) struct Index {
    database: Database,
    keyspace: Keyspace,
    head: Arc<Head>,
}

impl Index {
    /// Opens the index in this data folder, or starts an empty one.
    pub fn open(data_dir: &Path) -> Result<Self, Error> {
        let folder = data_dir.join(FOLDER);
        Self::open_whole(&folder).or_else(|error| {
            tracing::warn!(%error, "the index is damaged, and will be rebuilt from the log");
            std::fs::remove_dir_all(&folder).map_err(fjall::Error::from)?;
            Self::open_whole(&folder)
        })
    }

    fn open_whole(folder: &Path) -> Result<Self, Error> {
        let (database, keyspace) = open_store(folder)?;
        let head: Head = keyspace.get(Table::Head.key(&[]))?.as_deref().map(decode).unwrap_or_default();
        let (last, expected) = (head.position.0, head.position.0.min(JOURNAL_BLOCKS));
        if count_blocks(&keyspace, last + 1 - expected, expected)? != expected {
            return Err(Error::Hole);
        }
        Ok(Self { database, keyspace, head: Arc::new(head) })
    }

    /// Every block up to this one is indexed.
    pub fn position(&self) -> Position {
        self.head.position
    }

    /// Adds the next block. One that it has already is skipped.
    pub fn add(
        &mut self,
        position: Position,
        time: Timestamp,
        hash: [u8; 32],
        events: &[Event],
    ) -> Result<(), Error> {
        if position == self.position() && hash != self.head.hash {
            return Err(Error::Fork(position));
        } else if position <= self.position() {
            return Ok(());
        }
        assert_eq!(position, self.position() + 1, "the index would have a hole");
        let mut batch = Batch::new(&self.keyspace, Head { position, hash, ..Head::clone(&self.head) }, time);
        for (index, event) in (0..).zip(events) {
            batch.add(index, event)?;
        }
        self.head = Arc::new(batch.commit(&self.database)?);
        Ok(())
    }

    /// Makes the next start index the log from genesis again.
    pub fn discard(&self) -> Result<(), Error> {
        Ok(self.keyspace.clear()?)
    }

    /// The index as it is now, whatever is added later.
    pub fn snapshot(&self) -> Snapshot {
        Snapshot::new(self.database.snapshot(), self.keyspace.clone(), Arc::clone(&self.head))
    }
}

/// How many of the `span` blocks from `first` on are there.
fn count_blocks(keyspace: &Keyspace, first: u64, span: u64) -> fjall::Result<u64> {
    let bound = |part: u64| Table::Blocks.numbered(first + span * part / COUNTING_THREADS);
    let count = |part| keyspace.range(bound(part)..bound(part + 1)).map(|block| block.key().map(|_| 1)).sum();
    thread::scope(|scope| {
        let parts: Vec<_> = (0..COUNTING_THREADS).map(|part| scope.spawn(move || count(part))).collect();
        parts
            .into_iter()
            .map(|part| -> fjall::Result<u64> { part.join().expect("counting never panics") })
            .sum()
    })
}

fn open_store(folder: &Path) -> fjall::Result<(Database, Keyspace)> {
    let builder = Database::builder(folder).cache_size(CACHE_BYTES).max_journaling_size(JOURNAL_BYTES);
    let database = builder.worker_threads(2).open()?;
    let keyspace =
        database.keyspace("index", || KeyspaceCreateOptions::default().max_memtable_size(MEMTABLE_BYTES))?;
    Ok((database, keyspace))
}
