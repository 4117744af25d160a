//! Pruning: a replica gives up its oldest volumes. Only its operator's command or [limit](crate::keeper) does that, and no peer.
//!
//! It writes the number of the first volume to keep in a file, which a running replica looks at each second.

use std::{fs, io, path::Path};

use federation::Volume;
use follower::{Error, Federation, census::Census, snapshots::Store};
use serde::Serialize;
use service::config::resolve;

use crate::{
    Config,
    volumes::{self, first_kept},
};

const NOT_ARCHIVED: &str = "the archive beside the genesis file lacks it";
const NOT_KNOWN_TO_BE_ARCHIVED: &str =
    "the archive beside the genesis file lacks it, and too few replicas say that they have pruned it";

/// What [`prune`] has done.
#[derive(Debug, Serialize)]
pub struct Pruned {
    /// The volumes that it deleted.
    pub pruned: Vec<u64>,
    /// The oldest that the replica still keeps.
    pub first_kept: u64,
    /// Why it keeps that one.
    pub reason: &'static str,
}

/// Deletes, from the oldest on, each volume that the archive holds whole and that a later snapshot has passed. The replica
/// may be running. `file` is where `config` was read from. It deletes files on the caller's thread.
pub async fn prune(config: &Config, file: &Path) -> Result<Pruned, Error> {
    let (federation, data_dir) = (config.federation(file)?, resolve(file, &config.data_dir));
    federation.check_folder(&data_dir)?;
    volumes::recall(&federation, &data_dir)?;
    prune_before(&federation, &data_dir, &config.engine(&data_dir), u64::MAX).await
}

/// The same, but it keeps the volume with the number `kept`, and all after it.
pub(super) async fn prune_before(
    federation: &Federation,
    data_dir: &Path,
    engine: &bulletin::Config,
    kept: u64,
) -> Result<Pruned, Error> {
    let volumes = federation.volumes();
    let snapshots = Store::open(data_dir, None)?.list()?;
    let mut done =
        Pruned { pruned: Vec::new(), first_kept: first_kept(data_dir), reason: "it has not ended" };
    // Until then, nodes that restart or are a little behind may still read the volume before it.
    let has_snapshot_in = |next: &Volume| snapshots.first().is_some_and(|newest| newest.position > next.base);
    // An earlier run may have been cut short. But no number in a file shows that blocks are archived.
    let given_up = volumes.iter().zip(volumes.iter().skip(1)).take(done.first_kept as usize);
    for (volume, _) in given_up.filter(|(_, next)| has_snapshot_in(next)) {
        if engine.has_blocks_of(volume.number) {
            let Some(path) = federation.archived(volume) else { continue };
            federation.secure(volume, &path).await?;
            done.pruned.push(volume.number);
        }
        delete(engine, volume.number)?;
    }
    while let Some([volume, next, ..]) = volumes.get(done.first_kept as usize..)
        && volume.number < kept
    {
        if !has_snapshot_in(next) {
            return Ok(Pruned { reason: "no snapshot has been taken since it ended", ..done });
        }
        match federation.archived(volume) {
            Some(path) => federation.secure(volume, &path).await?,
            None if engine.has_blocks_of(volume.number) => {
                return Ok(Pruned { reason: NOT_ARCHIVED, ..done });
            }
            // To have no block of it yet does not show that others have pruned it. Only their word does.
            None if Census::take(federation, None).await.is_pruned(volume.number) => {}
            None => return Ok(Pruned { reason: NOT_KNOWN_TO_BE_ARCHIVED, ..done }),
        }
        // The note comes first, so that no replica opens a volume that is half deleted. But it too needs room.
        match volumes::set_first_kept(data_dir, next.number) {
            Err(error)
                if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) =>
            {
                delete(engine, volume.number)?;
                volumes::set_first_kept(data_dir, next.number)?;
            }
            noted => noted?,
        }
        delete(engine, volume.number)?;
        done.pruned.push(volume.number);
        done.first_kept = next.number;
    }
    Ok(done)
}

fn delete(engine: &bulletin::Config, volume: u64) -> Result<(), Error> {
    let folder = engine.log_folder(volume);
    match fs::remove_dir_all(&folder) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(Error::file(folder, error)),
        _ => Ok(()),
    }
}
