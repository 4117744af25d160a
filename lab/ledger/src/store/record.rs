//! The record of submissions. It is read from disk, so a flood of them costs next to no memory.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::path::Path;
use std::sync::Arc;

use bitcoin::{Txid, Wtxid};
use serde::{Deserialize, Serialize};

use super::frames::{Frames, Reader, Syncer, Torn};
use crate::model::{Submission, Tx};
use crate::sim;

/// One offset is remembered for this many rows.
const ROWS_PER_MARK: u64 = 16;
/// A repeat comes within seconds of the original. One that comes much later is stored in full again.
const MAX_RECENT: usize = 50_000;

/// A frame is a row and then, unless an earlier frame has them, the transaction's bytes.
#[derive(Serialize, Deserialize)]
pub struct Row {
    pub unix_us: u64,
    pub user: String,
    pub txid: Txid,
    pub reason: Option<String>,
    rest: Rest,
}

/// A number is the offset of that earlier frame.
#[derive(Serialize, Deserialize)]
enum Rest {
    Whole,
    Repeats(u64),
    Reported(Origin, Option<u64>),
}

/// Which provider's node gave a verdict.
#[derive(Serialize, Deserialize)]
pub struct Origin {
    pub node: String,
    /// Its place in that node's own record.
    pub index: u64,
    /// How far off the row's time may be, which has been moved to our clock.
    pub error_us: u64,
}

impl Row {
    pub fn origin(&self) -> Option<&Origin> {
        if let Rest::Reported(origin, _) = &self.rest { Some(origin) } else { None }
    }

    fn repeats(&self) -> Option<u64> {
        match self.rest {
            Rest::Whole => None,
            Rest::Repeats(offset) => Some(offset),
            Rest::Reported(_, offset) => offset,
        }
    }
}

/// What is to be recorded.
pub struct Verdict {
    pub unix_us: u64,
    pub user: String,
    pub tx: Arc<Tx>,
    pub reason: Option<String>,
    pub origin: Option<Origin>,
}

impl From<Submission> for Verdict {
    fn from(Submission { unix_us, user, tx, verdict }: Submission) -> Self {
        Self { unix_us, user, tx, reason: verdict.err().map(|rejection| rejection.to_string()), origin: None }
    }
}

pub struct Record {
    frames: Frames,
    count: u64,
    marks: Vec<u64>,
    recent: HashMap<Wtxid, u64>,
}

impl Record {
    /// Shows `visit` each row, with its transaction unless it is a repeat.
    pub(super) fn open(
        path: &Path,
        mut visit: impl FnMut(&Row, Option<&[u8]>) -> anyhow::Result<()>,
    ) -> anyhow::Result<Self> {
        let (mut count, mut marks) = (0, Vec::new());
        let frames = Frames::open(path, Torn::Tail, |offset, payload| {
            marks.extend((count % ROWS_PER_MARK == 0).then_some(offset));
            count += 1;
            let (row, bytes) = postcard::take_from_bytes::<Row>(payload)?;
            visit(&row, row.repeats().is_none().then_some(bytes))
        })?;
        Ok(Self { frames, count, marks, recent: HashMap::new() })
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    /// Hands the row to the kernel, without waiting for the disk.
    pub fn append(&mut self, Verdict { unix_us, user, tx, reason, origin }: Verdict) -> anyhow::Result<()> {
        let repeats = self.recent.get(&tx.wtxid).copied();
        let rest = match origin {
            Some(origin) => Rest::Reported(origin, repeats),
            None => repeats.map_or(Rest::Whole, Rest::Repeats),
        };
        let mut payload = postcard::to_stdvec(&Row { unix_us, user, txid: tx.txid, reason, rest })?;
        if repeats.is_none() {
            payload.extend(tx.encode());
        }
        let offset = self.frames.append(&payload)?;
        self.marks.extend(self.count.is_multiple_of(ROWS_PER_MARK).then_some(offset));
        self.count += 1;
        if self.recent.len() >= MAX_RECENT {
            self.recent.clear();
        }
        self.recent.entry(tx.wtxid).or_insert(offset);
        Ok(())
    }

    /// The rows from index `from` to the present end. Reading them holds up no writer.
    pub fn rows(&self, from: u64) -> Rows {
        let mark = usize::try_from(from / ROWS_PER_MARK).ok().and_then(|mark| self.marks.get(mark));
        Rows { reader: self.frames.reader(), mark: mark.copied().unwrap_or_default(), from, end: self.count }
    }

    pub fn syncer(&self) -> Syncer {
        self.frames.syncer()
    }
}

pub struct Rows {
    reader: Reader,
    /// The offset of the last marked row up to `from`.
    mark: u64,
    from: u64,
    end: u64,
}

impl Rows {
    /// The first `limit` of them, or as many as have `max_bytes` of transactions, but at least one. A `brief` page gives
    /// each transaction once.
    pub fn page(self, limit: usize, max_bytes: usize, brief: bool) -> anyhow::Result<Vec<sim::Submission>> {
        let (mut page, mut page_bytes, mut given, mut next) = (Vec::new(), 0, HashMap::new(), self.mark);
        for index in self.from - self.from % ROWS_PER_MARK..self.end {
            if page.len() >= limit {
                break;
            }
            let (payload, after) = self.reader.frame(next)?;
            let offset = std::mem::replace(&mut next, after);
            if index < self.from {
                continue;
            }
            let (row, bytes) = postcard::take_from_bytes::<Row>(&payload)?;
            let same_as = match given.entry(row.repeats().unwrap_or(offset)) {
                Entry::Occupied(first) => brief.then_some(*first.get()),
                Entry::Vacant(place) => {
                    place.insert(index);
                    None
                }
            };
            let hex = match (same_as, row.repeats()) {
                (Some(_), _) => String::new(),
                (None, None) => const_hex::encode(bytes),
                (None, Some(earlier)) => {
                    const_hex::encode(postcard::take_from_bytes::<Row>(&self.reader.frame(earlier)?.0)?.1)
                }
            };
            page_bytes += hex.len() / 2;
            if page_bytes > max_bytes && !page.is_empty() {
                break;
            }
            let (node, error_us) = row.origin().map_or((None, 0), |it| (Some(it.node.clone()), it.error_us));
            let (accepted, Row { unix_us, user, txid, reason, .. }) = (row.reason.is_none(), row);
            page.push(sim::Submission {
                index,
                unix_us,
                user,
                txid,
                hex,
                accepted,
                reason,
                node,
                error_us,
                same_as,
            });
        }
        Ok(page)
    }
}
