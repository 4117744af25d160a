//! Damage at the end of the records, where it can move the anchor back. Anywhere else it stays, and the blocks are fetched again.
//!
//! A **torn** write was never synced, so the signer never vouched for it. Anything else is **rot**, as is an end before the [note](super::synced) of what was synced, and the signer may have vouched for
//! what it hides. Both are set aside. Rot also leaves a mark, and until the signer has caught up it tells no starting replica and no
//! cut where its records end.

use std::{
    convert::Infallible,
    fs,
    future::pending,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    time::Duration,
};

use bulletin::Record;
use service::disk;
use tokio::time::sleep;

use super::{Batch, Records, Segment, batch::is_torn};
use crate::{Error, Progress, anchor::Anchor, files::blocking};

/// An empty file among the volumes' folders.
const MARK: &str = "rotted";
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// What a segment's whole batches hold.
#[derive(Default)]
pub(super) struct Contents {
    /// Where the last one starts and ends.
    pub last_batch: usize,
    pub bytes: usize,
    pub last: Option<Record>,
    anchor: Option<Anchor>,
    damage: Option<Damage>,
}

/// What follows them.
#[derive(Clone, Copy, PartialEq)]
enum Damage {
    Torn,
    Rotted,
}

impl Segment {
    pub(super) fn contents(&self) -> Result<Contents, Error> {
        let file = fs::read(&self.path).map_err(|error| Error::file(&self.path, error))?;
        let whole = Batch::all(&file).last().map_or_else(Contents::default, |batch| Contents {
            last_batch: batch.start(),
            bytes: batch.end,
            last: batch.records().pop(),
            anchor: batch.anchor,
            damage: None,
        });
        let damage = match self.last {
            // It was synced before it was closed.
            Some(_) => (whole.last.as_ref().map(Record::height) < self.last).then_some(Damage::Rotted),
            None if whole.bytes == file.len() && !file.is_empty() => None,
            None if is_torn(&file, whole.bytes) => Some(Damage::Torn),
            None => Some(Damage::Rotted),
        };
        Ok(Contents { damage, ..whole })
    }

    /// Moves all from this offset on to a file beside it, which goes when its volume does.
    pub(super) fn set_aside_from(&self, offset: usize) -> io::Result<PathBuf> {
        let name = format!("damaged-{}-from-{offset}-at-{}", self.first, service::now_us());
        let aside = self.path.with_file_name(name);
        match offset {
            0 => disk::rename(&self.path, &aside)?,
            _ => disk::set_tail_aside(&self.path, offset as u64, &aside)?,
        }
        Ok(aside)
    }
}

impl Records {
    /// The segments from the newest back to the one with the anchor, each with its volume.
    fn ends(&self) -> Result<Vec<(u64, Segment, Contents)>, Error> {
        let mut ends = Vec::new();
        for volume in self.volumes()?.into_iter().rev() {
            for segment in self.newest_first(volume)? {
                let contents = match segment.contents() {
                    // A running signer has just closed it.
                    Err(_) if !self.segments(volume)?.iter().any(|it| it.path == segment.path) => {
                        return self.ends();
                    }
                    contents => contents?,
                };
                let has_the_anchor = contents.anchor.is_some();
                ends.push((volume, segment, contents));
                if has_the_anchor {
                    return Ok(ends);
                }
            }
        }
        Ok(ends)
    }

    /// Sets aside all that cannot be read after the anchor, and gives that. The caller holds the lock.
    pub(super) fn mend_the_end(&self) -> Result<Option<Anchor>, Error> {
        let ends = self.ends()?;
        if anchor_among(&ends).map(|it| it.position).unwrap_or_default() < self.synced() {
            disk::open(self.folder.join(MARK))?;
            tracing::error!(synced = %self.synced(), "the last records have rotted, or are gone; fetching them again");
            self.forget_the_synced()?;
        }
        for (volume, segment, Contents { bytes, last, damage, .. }) in &ends {
            let path = segment.path.display();
            match damage {
                None => {}
                Some(Damage::Torn) => {
                    tracing::warn!(%path, "the last write was torn; carrying on from the records before it");
                    match segment.set_aside_from(*bytes) {
                        // That is what tore it, and the signer must start before it can drop anything.
                        Err(error)
                            if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) =>
                        {
                            if *bytes == 0 {
                                disk::remove(&segment.path)
                            } else {
                                disk::truncate(&segment.path, *bytes as u64)
                            }?
                        }
                        outcome => drop(outcome?),
                    }
                }
                Some(Damage::Rotted) => {
                    // The mark comes first, since afterwards nothing else shows the rot.
                    disk::open(self.folder.join(MARK))?;
                    let aside = segment.set_aside_from(*bytes)?;
                    tracing::error!(%path, aside = %aside.display(), "the last records have rotted; fetching them again");
                    if let Some(last) = last.as_ref().filter(|_| segment.last.is_some()) {
                        disk::rename(&segment.path, self.closed_path(*volume, segment.first, last.height()))?;
                    }
                }
            }
        }
        Ok(anchor_among(&ends))
    }

    /// Whether a start has found rot at their end, and the signer has not caught up since.
    pub fn has_rotted(&self) -> Result<bool, Error> {
        self.folder.join(MARK).try_exists().map_err(|error| Error::file(&self.folder, error))
    }

    pub(super) fn forget_the_rot(&self) -> Result<(), Error> {
        Ok(disk::remove(self.folder.join(MARK))?)
    }
}

fn anchor_among(ends: &[(u64, Segment, Contents)]) -> Option<Anchor> {
    ends.last().and_then(|(.., contents)| contents.anchor)
}

/// Why the signer with this data folder may have vouched for a later block than its anchor. It may be running. It blocks.
pub fn doubt(data_dir: &Path) -> Result<Option<String>, Error> {
    let records = Records::at(data_dir);
    let (synced, ends) = (records.synced(), records.ends()?);
    let reached = anchor_among(&ends).map(|it| it.position).unwrap_or_default();
    // A running signer may have begun to take a cut meanwhile.
    let is_rotted = reached < synced.min(records.synced())
        || ends.iter().any(|(.., contents)| contents.damage == Some(Damage::Rotted));
    let reason = "the end of this signer's records has rotted, so it may have vouched for later blocks than it can name";
    Ok((is_rotted || records.has_rotted()?).then(|| reason.into()))
}

/// Removes the mark once the signer has all that was confirmed.
pub(crate) async fn end_the_doubt(records: Records, progress: Progress) -> Infallible {
    let has_rotted = || progress.0.known.lock().has_rotted;
    while has_rotted() {
        sleep(LOOK_EVERY).await;
        if progress.is_caught_up() {
            let records = records.clone();
            if let Err(error) = blocking(move || records.forget_the_rot()).await {
                tracing::warn!(%error, "at its next start this signer will doubt its records again");
            }
            progress.0.known.lock().has_rotted = false;
        }
    }
    pending().await
}
