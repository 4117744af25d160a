//! The signer's anchor, which keeps P1 even if the bulletin forks.
//!
//! Before it signs, a signer has made durable the position and hash that it acts on, and it never follows a log
//! that does not extend them. Two branches then cannot both spend a coin, unless `2t - n` signers also lie or
//! have lost their disks. [`Guard`] decides, and does no I/O; [`AnchorFile`] only stores.

use std::{
    fs::{File, OpenOptions},
    io::{self, Read},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use bulletin::{Fork, Hash};
use federation::{Event, Position, State};
use sha2::{Digest, Sha256};

use crate::Error;

/// A block of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Anchor {
    /// Its position.
    pub position: Position,
    /// Its hash, which commits to all before it.
    pub hash: Hash,
}

impl Anchor {
    /// Checks the hash that some log has at this position.
    pub fn check(&self, hash: Hash) -> Result<(), Fork> {
        if hash == self.hash {
            Ok(())
        } else {
            Err(Fork { height: self.position.0, ours: self.hash, theirs: hash })
        }
    }
}

/// What a signer may do with a block's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Sign nothing: this log has not yet been seen to reach the anchor.
    Wait,
    /// Make this durable, then sign.
    Record(Anchor),
    /// Sign: all that there is to sign lies at or before the durable anchor.
    Go,
}

/// Decides when the anchor must move.
#[derive(Debug)]
pub struct Guard {
    anchor: Option<Anchor>,
    /// False until the first block at or past the anchor, as a snapshot may hold plans that came after it.
    covered: bool,
}

impl Guard {
    /// Starts from what the disk holds. It must be shown every block from the anchor's on, unless the caller has
    /// seen for itself that the log extends the anchor.
    pub fn new(anchor: Option<Anchor>) -> Self {
        Self { anchor, covered: false }
    }

    /// Judges the next block, given its hash and what applying it gave.
    pub fn observe(&mut self, state: &State, hash: Hash, events: &[Event]) -> Result<Step, Fork> {
        let position = state.position();
        // Moving at each snapshot too means that a restart from one never begins beyond the anchor.
        let moves = !self.covered || state.is_snapshot_due() || events.iter().any(gives_work_to_sign);
        let step = match self.anchor {
            Some(anchor) if position < anchor.position => return Ok(Step::Wait),
            Some(anchor) if position == anchor.position => anchor.check(hash).map(|()| Step::Go)?,
            _ if moves => Step::Record(*self.anchor.insert(Anchor { position, hash })),
            _ => Step::Go,
        };
        self.covered = true;
        Ok(step)
    }
}

fn gives_work_to_sign(event: &Event) -> bool {
    matches!(event, Event::Planned { .. } | Event::ProvingOpened { .. })
}

/// Each slot has a disk block of its own, so that a torn write cannot reach the other.
const SLOT_BYTES: usize = 4096;
const RECORD_BYTES: usize = 8 + 32 + 32;

/// Two checksummed slots, written in turn and in place: one `fdatasync`, and no change to any metadata.
#[derive(Debug)]
pub struct AnchorFile {
    path: PathBuf,
    file: File,
    next_slot: usize,
}

impl AnchorFile {
    /// Opens or creates the file, and gives the newest anchor that is whole.
    pub fn open(path: &Path) -> Result<(Self, Option<Anchor>), Error> {
        Self::try_open(path).map_err(|error| Error::file(path, error))
    }

    fn try_open(path: &Path) -> io::Result<(Self, Option<Anchor>)> {
        let mut bytes = Vec::new();
        if path.try_exists()? {
            File::open(path)?.take(2 * SLOT_BYTES as u64).read_to_end(&mut bytes)?;
        }
        let slots = bytes.chunks(SLOT_BYTES).enumerate();
        let whole = slots.filter_map(|(slot, bytes)| Some((slot, decode(bytes)?)));
        let (slot, anchor) = whole.max_by_key(|(_, anchor)| anchor.position).unzip();
        if anchor.is_none() && bytes.iter().any(|byte| *byte != 0) {
            tracing::warn!(path = %path.display(), "the anchor is damaged; carrying on as after a lost disk");
        }
        if bytes.len() < 2 * SLOT_BYTES {
            bytes.resize(2 * SLOT_BYTES, 0);
            service::write_atomically(path, bytes)?;
        }
        let file = OpenOptions::new().write(true).open(path)?;
        // A process that was killed between its write and its sync leaves an anchor that is not durable yet.
        file.sync_data()?;
        Ok((Self { path: path.into(), file, next_slot: slot.map_or(0, |slot| 1 - slot) }, anchor))
    }

    /// Makes `anchor` durable. A failure is fatal, since a failed sync cannot be retried.
    pub fn record(&mut self, anchor: Anchor) -> Result<(), Error> {
        let written = self.file.write_all_at(&encode(anchor), (self.next_slot * SLOT_BYTES) as u64);
        written.and_then(|()| self.file.sync_data()).map_err(|error| Error::file(&self.path, error))?;
        self.next_slot = 1 - self.next_slot;
        Ok(())
    }
}

fn encode(anchor: Anchor) -> Vec<u8> {
    let mut record = [&anchor.position.0.to_be_bytes()[..], &anchor.hash].concat();
    record.extend(Sha256::digest(&record));
    record
}

fn decode(slot: &[u8]) -> Option<Anchor> {
    let record = slot.get(..RECORD_BYTES)?;
    let (position, rest) = record.split_first_chunk()?;
    let anchor = Anchor { position: Position(u64::from_be_bytes(*position)), hash: *rest.first_chunk()? };
    (encode(anchor) == record).then_some(anchor)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_torn_write_leaves_the_anchor_before_it() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("anchor");
        let at = |position| Anchor { position: Position(position), hash: [position as u8; 32] };
        let (mut file, found) = AnchorFile::open(&path).unwrap();
        assert_eq!(found, None);
        (1..=3).for_each(|position| file.record(at(position)).unwrap());
        assert_eq!(AnchorFile::open(&path).unwrap().1, Some(at(3)));

        // Twice, since the write after a restart must again spare the last whole slot.
        for _ in 0..2 {
            let (torn, found) = AnchorFile::open(&path).unwrap();
            assert_eq!(found, Some(at(3)));
            torn.file.write_all_at(&encode(at(4))[..50], (torn.next_slot * SLOT_BYTES) as u64).unwrap();
        }
        assert_eq!(AnchorFile::open(&path).unwrap().1, Some(at(3)));
    }
}
