//! The one part of the store's journal that its checksums leave out: each batch's sequence number.
//!
//! The store takes the version of a key with the highest number for the newest. So rot in a number can bring back an old
//! record, although no block is missing. Numbers are written in rising order, and any that still rise do no harm.
//! The store has no call that reads its journal, so this knows the format, and a test fails if that changes.

use std::{
    fs::{self, File},
    io::{self, BufReader, ErrorKind, Read},
    path::Path,
};

const START: u8 = 1;
const ITEM: u8 = 2;
const END: u8 = 3;
const CLEAR: u8 = 4;
/// The store panics when its counter reaches twice this. No index comes near it.
const MAX_NUMBER: u64 = 1 << 62;

/// Whether the numbers rise through all the journals in this folder. Call it before the store reads them.
pub(super) fn is_in_order(folder: &Path) -> io::Result<bool> {
    if !folder.try_exists()? {
        return Ok(true);
    }
    let mut journals = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        let id = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".jnl")?.parse::<u64>().ok());
        journals.extend(id.map(|id| (id, path)));
    }
    journals.sort();
    let mut last = None;
    for (_, path) in journals {
        let mut journal = BufReader::with_capacity(1 << 16, File::open(path)?);
        loop {
            match next_batch(&mut journal) {
                Ok(Some(Batch { number, .. })) if Some(number) <= last || number >= MAX_NUMBER => {
                    return Ok(false);
                }
                // A store that has been cleared may count from the start again.
                Ok(Some(Batch { number, clears })) => last = (!clears).then_some(number),
                Err(error) if error.kind() != ErrorKind::UnexpectedEof => return Err(error),
                _ => break,
            }
        }
    }
    Ok(true)
}

struct Batch {
    number: u64,
    clears: bool,
}

/// `None` at anything but a whole batch. The store drops a journal from there on.
fn next_batch(journal: &mut BufReader<File>) -> io::Result<Option<Batch>> {
    let [START, _, _, _, _, number @ ..] = take::<13>(journal)? else { return Ok(None) };
    let mut batch = Batch { number: u64::from_le_bytes(number), clears: false };
    loop {
        match take(journal)? {
            [ITEM] => {
                let _kind_and_keyspace = take::<10>(journal)?;
                let key_bytes = u16::from_le_bytes(take(journal)?);
                let _uncompressed_bytes = take::<4>(journal)?;
                let value_bytes = u32::from_le_bytes(take(journal)?);
                journal.seek_relative(i64::from(key_bytes) + i64::from(value_bytes))?;
            }
            [CLEAR] => {
                let _keyspace = take::<8>(journal)?;
                batch.clears = true;
            }
            [END] => {
                let _checksum_and_trailer = take::<12>(journal)?;
                return Ok(Some(batch));
            }
            _ => return Ok(None),
        }
    }
}

fn take<const BYTES: usize>(journal: &mut impl Read) -> io::Result<[u8; BYTES]> {
    let mut bytes = [0; BYTES];
    journal.read_exact(&mut bytes)?;
    Ok(bytes)
}
