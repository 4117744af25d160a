//! A second record of how far a signer has synced. Its records alone cannot tell a shortened or blanked end from a torn write.
//!
//! The note is written after each sync, and is never synced itself. So it may be old, damaged or missing, but never claims too much.
//! It holds only in the very file that it was written to, since a backup may have copied it later than the records. And it holds only
//! until the next cut, which ends the signer's word on all earlier blocks.

use std::{
    fs::File,
    os::unix::fs::{FileExt, MetadataExt},
    time::UNIX_EPOCH,
};

use federation::{Digest, Position};
use service::disk;

use super::{Records, names};
use crate::Error;

/// Its name among the volumes' folders.
const FILE: &str = "synced";

pub(super) struct Note {
    file: File,
    /// The file's inode and time of birth, and how many cuts the signer has begun to take.
    scope: (u64, Option<u128>, usize),
}

impl Note {
    fn new(records: &Records, file: File) -> Option<Self> {
        let (about, beside) = (file.metadata().ok()?, names(records.folder.parent()?).ok()?);
        let born = about.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        let cuts = beside.iter().filter(|name| name.starts_with("cut-")).count();
        Some(Self { file, scope: (about.ino(), born.map(|it| it.as_nanos()), cuts) })
    }

    /// A signer does without it on a full disk.
    pub fn open(records: &Records) -> Option<Self> {
        Self::new(records, disk::open(records.folder.join(FILE)).ok()?)
    }

    fn encode(&self, position: Position) -> Vec<u8> {
        [&position.0.to_be_bytes()[..], &Digest::of("custody/synced/v1", &(self.scope, position)).0].concat()
    }

    pub fn write(&self, synced: Position) {
        let _an_old_note_is_true_too = self.file.write_all_at(&self.encode(synced), 0);
    }
}

impl Records {
    /// A block that the signer is known to have synced, or 0. Beside a running signer, ask this before the records.
    pub(super) fn synced(&self) -> Position {
        let read = || {
            let (file, mut bytes) = (File::open(self.folder.join(FILE)).ok()?, [0; 40]);
            file.read_exact_at(&mut bytes, 0).ok()?;
            let position = Position(u64::from_be_bytes(*bytes.first_chunk()?));
            (Note::new(self, file)?.encode(position) == bytes).then_some(position)
        };
        read().unwrap_or_default()
    }

    pub(super) fn forget_the_synced(&self) -> Result<(), Error> {
        Ok(disk::remove(self.folder.join(FILE))?)
    }
}
