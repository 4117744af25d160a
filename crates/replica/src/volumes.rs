//! Tells the replica which volumes there are. It keeps the list on disk, so that after a restart it can vote before its
//! follower has a state.
//!
//! That list and the first volume to keep are written with checksums. A damaged file counts as missing, as on a new disk.
//! One with no checksum is an earlier release's or an operator's, and is believed.

use std::{convert::Infallible, fs, io, ops::RangeInclusive, path::Path, sync::Arc, time::Duration};

use bulletin::export::Part;
use federation::{Position, Volume};
use follower::{Error, Federation, cut::adopt::Folder};
use serde_json::Value;
use sha2::{Digest, Sha256};
use tokio::{sync::watch, task::spawn_blocking, time::sleep};

use crate::inventory::Inventory;

const FILE: &str = "volumes.json";
/// Where pruning writes the number of the first volume to keep.
const FIRST_KEPT_FILE: &str = "first-volume";
/// A field of each listed volume, so that an earlier release that takes over can still read the list.
const CHECKSUM: &str = "checksum";
/// How soon a running replica lets go of the files of a volume that has been pruned.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Takes in the volumes that this replica knew when it last ran, or else its bookmark's: it must not take a past volume for
/// the current one. It blocks.
pub(super) fn recall(federation: &Federation, data_dir: &Path) -> Result<(), Error> {
    let path = data_dir.join(FILE);
    match read(&path, decode_list)? {
        Some(volumes) => volumes.iter().for_each(|volume| federation.learn(volume)),
        None if federation.bookmarks()?.is_empty() => {}
        None => federation.learn_from_bookmark(&federation.opening_state()?)?,
    }
    // It is looked at each second, so only this look complains.
    read(&data_dir.join(FIRST_KEPT_FILE), decode_first_kept).map(drop)
}

/// Takes any new cut. The volumes of a dropped branch go, since others will have their numbers. It blocks.
pub(super) fn adopt_cuts(
    federation: &Federation,
    data_dir: &Path,
    engine: &bulletin::Config,
) -> Result<Federation, Error> {
    let path = data_dir.join(FILE);
    Folder { path: data_dir.into(), signer: None, needs_every_block: false }.adopt(
        federation,
        Position(0),
        |kept| {
            let (own, volumes) = (read(&path, decode_list)?.unwrap_or_default(), kept.to_vec());
            let first_other = own.iter().zip(&volumes).position(|(own, kept)| own != kept);
            let first_new = first_other.unwrap_or(volumes.len() - 1) as u64;
            // Else it would give up the volumes that take those numbers, unarchived.
            if first_kept(data_dir) > first_new {
                set_first_kept(data_dir, first_new)?;
            }
            let forgotten = engine.forget_from(first_new);
            let saved = forgotten.and_then(|()| service::write_atomically(&path, encode_list(&volumes)));
            saved.map_err(|error| Error::file(data_dir, error))
        },
    )
}

/// What a file holds, unless it is missing or damaged.
fn read<T>(path: &Path, decode: fn(&[u8]) -> Option<T>) -> Result<Option<T>, Error> {
    let contents = match fs::read(path) {
        Ok(bytes) => decode(&bytes),
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        Err(error) => return Err(Error::file(path, error)),
    };
    if contents.is_none() {
        tracing::warn!(path = %path.display(), "this file is damaged; carrying on without it");
    }
    Ok(contents)
}

/// It does not depend on the order of fields.
fn checksum(mut value: Value) -> String {
    value.sort_all_objects();
    federation::Digest(Sha256::digest(value.to_string()).into()).to_string()
}

fn encode_list(volumes: &[Arc<Volume>]) -> String {
    let encode = |volume| {
        let mut fields = serde_json::to_value(volume).expect("a volume is plain data");
        fields[CHECKSUM] = checksum(fields.clone()).into();
        fields
    };
    volumes.iter().map(encode).collect::<Value>().to_string()
}

fn decode_list(bytes: &[u8]) -> Option<Vec<Arc<Volume>>> {
    let decode = |mut fields: Value| {
        let written = fields.as_object_mut()?.remove(CHECKSUM);
        let is_sound = written.is_none_or(|written| written == checksum(fields.clone()));
        serde_json::from_value(fields).ok().filter(|_| is_sound)
    };
    serde_json::from_slice::<Vec<Value>>(bytes).ok()?.into_iter().map(decode).collect()
}

fn encode_first_kept(first: u64) -> String {
    format!("{first} {CHECKSUM} {}", checksum(first.into()))
}

fn decode_first_kept(bytes: &[u8]) -> Option<u64> {
    let text = str::from_utf8(bytes).ok()?;
    let Some((number, _)) = text.split_once(' ') else { return text.parse().ok() };
    number.parse().ok().filter(|first| text == encode_first_kept(*first))
}

/// The oldest volume that has not been pruned.
pub(super) fn first_kept(data_dir: &Path) -> u64 {
    fs::read(data_dir.join(FIRST_KEPT_FILE)).ok().and_then(|bytes| decode_first_kept(&bytes)).unwrap_or(0)
}

pub(super) fn set_first_kept(data_dir: &Path, first: u64) -> io::Result<()> {
    service::write_atomically(data_dir.join(FIRST_KEPT_FILE), encode_first_kept(first))
}

/// What the replica is to keep. It copies back from a file only the volumes in `from_files`, and one that a cut has just ended.
pub(super) fn list(
    federation: &Federation,
    data_dir: &Path,
    from_files: &RangeInclusive<u64>,
    inventory: &Inventory,
) -> Vec<bulletin::Volume> {
    let known = federation.volumes();
    let (looked_before, in_archive) = (inventory.looked_before(), inventory.seen());
    let describe = |volume: &Arc<Volume>| {
        let (last, last_hash) = federation.ordered_end(volume).unzip();
        let is_copied = from_files.contains(&volume.number)
            || federation.cut_of(volume).is_some() && volume.number + 2 == known.len() as u64;
        let file = in_archive.contains(volume.number).then(|| Part::whole(federation.archive_path(volume)));
        let export = last.filter(|_| is_copied).and_then(|_| federation.in_a_cut(volume, 1).or(file));
        // Other replicas serve their archives, and so does this one.
        let may_be_archived = in_archive.contains(volume.number) || volume.number >= looked_before;
        let needs_no_copy = !is_copied && volume.number + 2 < known.len() as u64 && may_be_archived;
        bulletin::Volume {
            number: volume.number,
            cluster: federation.cluster_of(volume),
            opened_ms: volume.opened.0,
            last,
            last_hash,
            local: bulletin::Local {
                has_the_end: federation.cut_of(volume).is_some(),
                export,
                needs_no_copy,
            },
        }
    };
    let first = first_kept(data_dir).min(known.len() as u64 - 1);
    known.iter().skip(first as usize).map(describe).collect()
}

pub(super) async fn keep_current(
    federation: &Federation,
    data_dir: &Path,
    from_files: &RangeInclusive<u64>,
    inventory: &Inventory,
    kept: watch::Sender<Vec<bulletin::Volume>>,
) -> Result<Infallible, Error> {
    loop {
        let (newest, first) = (federation.volume(), first_kept(data_dir));
        let mut new_files = inventory.changes();
        let publish = || kept.send_replace(list(federation, data_dir, from_files, inventory));
        publish();
        let (path, text) = (data_dir.join(FILE), encode_list(&federation.volumes()));
        let save = move || service::write_atomically(&path, text);
        let saved = spawn_blocking(save).await.map_err(|_| Error::Stopped)?;
        saved.map_err(|error| Error::file(data_dir.join(FILE), error))?;
        let pruned = async {
            while first_kept(data_dir) == first {
                sleep(LOOK_EVERY).await;
                if new_files() {
                    publish();
                }
            }
        };
        tokio::select! {
            _ = federation.volume_after(&newest) => {}
            () = pruned => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_changes_the_first_volume_to_keep() {
        let sound = encode_first_kept(12).into_bytes();
        assert_eq!((decode_first_kept(&sound), decode_first_kept(b"12")), (Some(12), Some(12)));
        for bit in 0..8 * sound.len() {
            let mut damaged = sound.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(decode_first_kept(&damaged), None, "bit {bit}");
        }
    }
}
