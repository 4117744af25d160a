//! The folder of snapshots.
//!
//! Files are not synced: all nodes write theirs at the same moment, and payouts wait for other syncs on the same
//! disks. After a power cut the newest may be torn. Its checksum shows that, and an older one takes its place.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use federation::{Checkpoint, Position, State};

use super::Snapshot;
use crate::Error;

/// How many of the newest snapshots are kept.
const KEPT: usize = 3;

#[derive(Clone)]
pub(crate) struct Store {
    folder: PathBuf,
}

impl Store {
    pub fn open(data_dir: &Path) -> Result<Self, Error> {
        let folder = data_dir.join("snapshots");
        fs::create_dir_all(&folder).map_err(|error| Error::file(&folder, error))?;
        Ok(Self { folder })
    }

    pub fn path(&self, checkpoint: Checkpoint) -> PathBuf {
        self.folder.join(checkpoint.to_string())
    }

    /// What the folder holds, newest first.
    pub fn list(&self) -> Result<Vec<Checkpoint>, Error> {
        let files = fs::read_dir(&self.folder).and_then(Iterator::collect::<io::Result<Vec<_>>>);
        let files = files.map_err(|error| Error::file(&self.folder, error))?;
        let mut all: Vec<Checkpoint> =
            files.iter().filter_map(|file| file.file_name().to_str()?.parse().ok()).collect();
        all.sort_unstable_by(|a, b| b.cmp(a));
        Ok(all)
    }

    /// The newest sound snapshot at or before `limit`. Damaged ones are deleted; the replay takes them again.
    pub fn newest(&self, limit: Position, opening: &State) -> Result<Option<Snapshot>, Error> {
        for checkpoint in self.list()?.into_iter().filter(|checkpoint| checkpoint.position <= limit) {
            let bytes = fs::read(self.path(checkpoint)).unwrap_or_default();
            if let Some(snapshot) = Snapshot::decode(checkpoint, &bytes, opening) {
                return Ok(Some(snapshot));
            }
            tracing::warn!(%checkpoint, "deleting a damaged snapshot");
            metrics::counter!("follower_damaged_snapshots_total").increment(1);
            self.delete(checkpoint)?;
        }
        Ok(None)
    }

    pub fn save(&self, checkpoint: Checkpoint, bytes: &[u8]) -> Result<(), Error> {
        let draft = self.folder.join("draft");
        let saved = fs::write(&draft, bytes).and_then(|()| fs::rename(&draft, self.path(checkpoint)));
        saved.map_err(|error| {
            // On a full disk, leave the operator the room that there was.
            let _ = fs::remove_file(&draft);
            Error::file(draft, error)
        })
    }

    /// Deletes all but the newest few, and the `signed` one that wiped nodes will ask for.
    pub fn prune(&self, signed: Option<Checkpoint>) -> Result<(), Error> {
        let mut old = self.list()?.into_iter().skip(KEPT).filter(|old| Some(*old) != signed);
        old.try_for_each(|old| self.delete(old))
    }

    pub fn delete(&self, checkpoint: Checkpoint) -> Result<(), Error> {
        let path = self.path(checkpoint);
        fs::remove_file(&path).map_err(|error| Error::file(path, error))
    }
}
