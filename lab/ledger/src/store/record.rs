//! The record of submissions. It is read from disk, so a flood of them costs next to no memory.

use std::collections::HashMap;
use std::path::Path;

use bitcoin::{Txid, Wtxid};
use serde::{Deserialize, Serialize};

use super::frames::{Frames, Reader, Syncer, Torn};
use crate::model::Submission;

/// One offset is remembered for this many rows.
const ROWS_PER_MARK: u64 = 256;
/// A repeat comes within seconds of the original. One that comes much later is stored in full again.
const MAX_RECENT: usize = 50_000;

/// A frame is a row and then, unless an earlier frame has them, the transaction's bytes.
#[derive(Serialize, Deserialize)]
pub struct Row {
    pub unix_us: u64,
    pub user: String,
    pub txid: Txid,
    pub reason: Option<String>,
    /// The offset of that earlier frame.
    repeats: Option<u64>,
}

pub struct Record {
    frames: Frames,
    count: u64,
    marks: Vec<u64>,
    recent: HashMap<Wtxid, u64>,
}

impl Record {
    /// Shows `visit` each row that is not a repeat, with its transaction.
    pub(super) fn open(
        path: &Path,
        mut visit: impl FnMut(&Row, &[u8]) -> anyhow::Result<()>,
    ) -> anyhow::Result<Self> {
        let (mut count, mut marks) = (0, Vec::new());
        let frames = Frames::open(path, Torn::Tail, |offset, payload| {
            marks.extend((count % ROWS_PER_MARK == 0).then_some(offset));
            count += 1;
            let (row, bytes) = postcard::take_from_bytes::<Row>(payload)?;
            if row.repeats.is_none() { visit(&row, bytes) } else { Ok(()) }
        })?;
        Ok(Self { frames, count, marks, recent: HashMap::new() })
    }

    /// Hands the row to the kernel, without waiting for the disk.
    pub fn append(&mut self, submission: Submission) -> anyhow::Result<()> {
        let Submission { unix_us, user, tx, verdict } = submission;
        let repeats = self.recent.get(&tx.wtxid).copied();
        let reason = verdict.err().map(|rejection| rejection.to_string());
        let mut payload = postcard::to_stdvec(&Row { unix_us, user, txid: tx.txid, reason, repeats })?;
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
    pub fn rows(&self, from: u64) -> impl Iterator<Item = anyhow::Result<crate::sim::Submission>> + use<> {
        let reader = self.frames.reader();
        let mark = usize::try_from(from / ROWS_PER_MARK).ok().and_then(|mark| self.marks.get(mark));
        let mut offset = mark.copied().unwrap_or_default();
        (from - from % ROWS_PER_MARK..self.count).filter_map(move |index| {
            let payload = reader.frame(offset).map(|(payload, next)| {
                offset = next;
                payload
            });
            (index >= from).then(|| describe(index, &payload?, &reader))
        })
    }

    pub fn syncer(&self) -> Syncer {
        self.frames.syncer()
    }
}

fn describe(index: u64, payload: &[u8], reader: &Reader) -> anyhow::Result<crate::sim::Submission> {
    let (Row { unix_us, user, txid, reason, repeats }, bytes) = postcard::take_from_bytes(payload)?;
    let hex = match repeats {
        None => const_hex::encode(bytes),
        Some(offset) => const_hex::encode(postcard::take_from_bytes::<Row>(&reader.frame(offset)?.0)?.1),
    };
    Ok(crate::sim::Submission { index, unix_us, user, txid, hex, accepted: reason.is_none(), reason })
}
