//! Which cuts a data folder has taken.
//!
//! The note is `cut-TERM-HASH.taking` until all is deleted, and then `cut-TERM-HASH`. Either keeps the node from going back, and from
//! taking a rival cut.

use std::path::{Path, PathBuf};

use super::file::CutFile;
use crate::{Error, Federation, records::names};

pub(super) const TAKING: &str = "taking";

pub(super) fn note(federation: &Federation, data_dir: &Path, file: &CutFile) -> PathBuf {
    data_dir.join(format!("cut-{}-{}", file.cut().term + 1, file.cut().id(&federation.genesis.id)))
}

/// Whether the folder has any note of the cut after this federation's last.
pub(super) fn has_note(federation: &Federation, data_dir: &Path) -> Result<bool, Error> {
    let start = format!("cut-{}-", federation.term() + 1);
    Ok(names(data_dir)?.iter().any(|name| name.starts_with(&start)))
}

/// The federation with the cuts that this node has finished taking. It fails unless the file of each that it has begun is there.
pub(super) fn with_finished_cuts(federation: &Federation, data_dir: &Path) -> Result<Federation, Error> {
    let mut federation = federation.clone();
    federation.cuts.clear();
    while has_note(&federation, data_dir)? {
        let path = federation.cut_path(federation.term() + 1);
        let file = federation.next_cut_file()?.ok_or_else(|| Error::NoCutFile(path.clone()))?;
        match note(&federation, data_dir, &file) {
            note if note.exists() => federation.add_cut(file),
            note if note.with_extension(TAKING).exists() => break,
            _ => return Err(Error::NoCutFile(path)),
        }
    }
    Ok(federation)
}

/// The same, but it fails if the node is in the midst of taking one.
pub(super) fn with_adopted_cuts(federation: &Federation, data_dir: &Path) -> Result<Federation, Error> {
    let federation = with_finished_cuts(federation, data_dir)?;
    if has_note(&federation, data_dir)? {
        return Err(Error::file(
            data_dir,
            "the node is in the midst of taking a cut; start it, and try again",
        ));
    }
    Ok(federation)
}

/// A new data folder has no branch to drop. Its node checks each cut as it replays the log, or starts beyond it.
pub(crate) fn note_all(federation: &Federation, data_dir: &Path) -> Result<(), Error> {
    let is_new = !["snapshots", "records", "bulletin"].iter().any(|name| data_dir.join(name).exists());
    let mut notes = federation.cuts.iter().filter(|_| is_new).map(|file| note(federation, data_dir, file));
    notes.try_for_each(|note| service::disk::open(&note).map(drop).map_err(|error| Error::file(note, error)))
}
