//! How the engine's folder is divided among volumes: each name in it starts with a volume's number.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
};

use service::disk;

use super::node::Node;

/// The partition with the [journal](super::journal).
pub(super) const JOURNAL: &str = "journal";

/// The name under which the engine stores something of this volume.
pub(super) fn partition(node: &Node, name: &str) -> String {
    format!("{}-{name}", node.number)
}

/// Whether an engine has ever voted in this volume from this data folder.
pub(super) fn has_votes(data_dir: &Path, number: u64) -> io::Result<bool> {
    data_dir.join("engine").join(format!("{number}-{JOURNAL}")).try_exists()
}

/// What a failure leaves behind goes with the next volume.
pub(super) fn forget_votes_before(folder: &Path, number: u64) -> io::Result<()> {
    let volumes: BTreeSet<_> = list(folder)?.into_iter().map(|(volume, _)| volume).collect();
    for &volume in volumes.range(..number) {
        disk::open(mark(folder, volume))?;
        finish_forgetting(folder, volume)?;
    }
    Ok(())
}

/// Deletes a volume's partitions if they are marked. A replica that is killed meanwhile may come back to that volume, and its
/// engine can start from all of its files or from none, but not from some.
pub(super) fn finish_forgetting(folder: &Path, number: u64) -> io::Result<()> {
    let mark = mark(folder, number);
    if !mark.try_exists()? {
        return Ok(());
    }
    for (_, path) in list(folder)?.into_iter().filter(|(volume, path)| *volume == number && *path != mark) {
        disk::remove_folder(path)?;
    }
    // A mark that came back after a power cut would take new votes with it.
    disk::remove(mark)
}

/// Deletes all that a data folder has of this volume and the later ones. If it is cut short, it must be repeated before a start.
pub(super) fn forget_from(data_dir: &Path, first: u64) -> io::Result<()> {
    for (folder, prefix) in [(data_dir.join("engine"), ""), (data_dir.into(), "log-")] {
        if !folder.try_exists()? {
            continue;
        }
        for entry in fs::read_dir(&folder)? {
            let path = entry?.path();
            let name = path.file_name().and_then(|name| name.to_str()?.strip_prefix(prefix));
            if name.and_then(|name| name.split('-').next()?.parse().ok()) >= Some(first) {
                disk::remove(path)?;
            }
        }
        // An earlier run may have been killed before its last sync.
        disk::sync_folder(folder)?;
    }
    Ok(())
}

/// An empty file, which exists for as long as the volume's partitions are being deleted.
fn mark(folder: &Path, number: u64) -> PathBuf {
    folder.join(format!("{number}-forgotten"))
}

/// Every partition and mark, with its volume.
fn list(folder: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let volume = entry.file_name().to_str().and_then(|name| name.split_once('-')?.0.parse().ok());
        found.extend(volume.map(|volume| (volume, entry.path())));
    }
    Ok(found)
}
