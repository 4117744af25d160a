//! How the engine's folder is divided among volumes: each name in it starts with a volume's number.

use std::{fs, io, path::Path};

use super::node::Node;

/// The name under which the engine stores something of this volume.
pub(super) fn partition(node: &Node, name: &str) -> String {
    format!("{}-{name}", node.number)
}

/// What a failure leaves behind goes with the next volume.
pub(super) fn forget_votes_before(folder: &Path, number: u64) -> io::Result<()> {
    for partition in fs::read_dir(folder)? {
        let partition = partition?;
        let volume = partition.file_name().to_str().and_then(|name| name.split_once('-')?.0.parse().ok());
        if volume.is_some_and(|volume: u64| volume < number) {
            fs::remove_dir_all(partition.path())?;
        }
    }
    Ok(())
}
