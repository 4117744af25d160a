//! The store's lists of tables, whose checksums it writes and never checks.
//!
//! Each keyspace has a file `current`, which holds the number `N` of its list and the checksum of the file `vN`. Rot in a
//! list can make the store panic at every start. This knows the format of `current`, and a test fails if that changes.

use std::{
    fs,
    io::{self, ErrorKind},
    path::Path,
};

use xxhash_rust::xxh3::xxh3_128;

/// The last byte of `current` names the kind of checksum.
const XXH3: u8 = 0;

/// Whether no list in this folder contradicts its checksum. Call it before the store reads them. What is missing, or has
/// another format, is left for the store to judge.
pub(super) fn match_their_checksums(folder: &Path) -> io::Result<bool> {
    let Some(keyspaces) = if_there(fs::read_dir(folder.join("keyspaces")))? else { return Ok(true) };
    for keyspace in keyspaces {
        let keyspace = keyspace?.path();
        if let Some(current) = if_there(fs::read(keyspace.join("current")))?
            && let Some((number, [checksum @ .., XXH3])) = current.split_first_chunk()
            && let Ok(checksum) = checksum.try_into().map(u128::from_le_bytes)
            && let Some(list) =
                if_there(fs::read(keyspace.join(format!("v{}", u64::from_le_bytes(*number)))))?
            && xxh3_128(&list) != checksum
        {
            return Ok(false);
        }
    }
    Ok(true)
}

fn if_there<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    match read {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(None),
        other => other.map(Some),
    }
}
