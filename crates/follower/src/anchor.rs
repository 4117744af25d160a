//! A signer's **anchor** is the last block whose record it has synced. It only ever moves to a descendant, or to the
//! [cut](crate::cut) that ends its term.
//!
//! So a sound member vouches for one branch, whatever the replicas do, and two branches cannot both be
//! [confirmed](crate::tally) or both spend a coin. [`Guard`] decides, and does no I/O.

use std::{fs, path::Path};

use bulletin::{Fork, Hash};
use federation::Position;
use sha2::{Digest, Sha256};

use crate::{Error, Federation, files::if_there};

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

/// What a signer may do with a block that it has applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Sign nothing: this log has not yet been seen to reach the anchor.
    Wait,
    /// Sync its record, which makes it the anchor, and then act.
    Record(Anchor),
    /// Act: it is the anchor.
    Go,
}

/// Decides when the anchor moves.
#[derive(Debug)]
pub struct Guard {
    anchor: Option<Anchor>,
}

impl Guard {
    /// Starts from what the disk holds. It must be shown every block of one chain from the anchor's on, unless the caller has
    /// seen for itself that the chain extends the anchor.
    pub fn new(anchor: Option<Anchor>) -> Self {
        Self { anchor }
    }

    /// Judges the next block. After a fork, no later block of that chain may be shown.
    pub fn observe(&mut self, block: Anchor) -> Result<Step, Fork> {
        match self.anchor {
            Some(anchor) if block.position < anchor.position => Ok(Step::Wait),
            Some(anchor) if block.position == anchor.position => anchor.check(block.hash).map(|()| Step::Go),
            _ => Ok(Step::Record(*self.anchor.insert(block))),
        }
    }
}

/// A signer's anchor, given that of its records. A cut that it has taken is on its disk too, and ends its word on all blocks before it.
pub(crate) fn newest(
    federation: &Federation,
    data_dir: &Path,
    recorded: Option<Anchor>,
) -> Result<Option<Anchor>, Error> {
    let all = [recorded, inherited(data_dir)?, federation.last_cut_block()];
    Ok(all.into_iter().flatten().max_by_key(|anchor| anchor.position))
}

/// Where the release of version 2 of the rules keeps the anchor: in two slots, each a position, a hash and their SHA-256.
const OLD_FILE: &str = "anchor";
const OLD_SLOT_BYTES: usize = 4096;

/// The anchor that such a release has left in this data folder.
pub fn inherited(data_dir: &Path) -> Result<Option<Anchor>, Error> {
    let path = data_dir.join(OLD_FILE);
    let Some(bytes) = if_there(&path, fs::read(&path))? else { return Ok(None) };
    let anchor = bytes.chunks(OLD_SLOT_BYTES).filter_map(decode_old).max_by_key(|anchor| anchor.position);
    if anchor.is_none() && bytes.iter().any(|byte| *byte != 0) {
        tracing::warn!(path = %path.display(), "the anchor is damaged; carrying on as after a lost disk");
    }
    Ok(anchor)
}

fn decode_old(slot: &[u8]) -> Option<Anchor> {
    let (fields, rest) = slot.split_first_chunk::<40>()?;
    let position = Position(u64::from_be_bytes(*fields.first_chunk()?));
    rest.starts_with(&Sha256::digest(fields)).then_some(Anchor { position, hash: *fields.last_chunk()? })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(position: u64) -> Anchor {
        Anchor { position: Position(position), hash: [position as u8; 32] }
    }

    #[test]
    fn the_anchor_moves_only_once_the_log_has_reached_it() {
        let mut guard = Guard::new(Some(at(2)));
        assert_eq!(
            [1, 2, 3].map(|it| guard.observe(at(it)).unwrap()),
            [Step::Wait, Step::Go, Step::Record(at(3))]
        );
        assert!(Guard::new(Some(at(2))).observe(Anchor { hash: [9; 32], ..at(2) }).is_err());
    }

    #[test]
    fn the_last_releases_newest_whole_slot_is_inherited() {
        let folder = tempfile::tempdir().unwrap();
        assert_eq!(inherited(folder.path()).unwrap(), None);
        let slot = |anchor: Anchor| {
            let mut slot = [&anchor.position.0.to_be_bytes()[..], &anchor.hash].concat();
            slot.extend(Sha256::digest(&slot));
            slot.resize(OLD_SLOT_BYTES, 0);
            slot
        };
        let mut bytes = [slot(at(4)), slot(at(3))].concat();
        for expected in [4, 3] {
            fs::write(folder.path().join(OLD_FILE), &bytes).unwrap();
            assert_eq!(inherited(folder.path()).unwrap(), Some(at(expected)));
            bytes[50] ^= 1;
        }
    }
}
