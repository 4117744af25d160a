//! Pruning: a replica gives up its oldest volumes. Only its operator's command or [limit](crate::keeper) does that, and no peer.
//!
//! It writes the number of the first volume to keep in a file, which a running replica looks at each second. That number only
//! ends the copying and serving of a volume. Its blocks are deleted on [proof of a copy](Pruning::may_delete), and on nothing else.

use std::{io, path::Path};

use federation::Volume;
use follower::{Error, Federation, census::Census, snapshots::Store};
use serde::Serialize;
use service::config::resolve;
use tokio::sync::OnceCell;

use crate::{
    Config,
    volumes::{self, first_kept},
};

const NOT_ARCHIVED: &str = "the archive beside the genesis file lacks it";
const AWAITED: &str = "it has yet to be copied from another replica, and too few archives hold it";

/// What [`prune`] has done.
#[derive(Debug, Serialize)]
pub struct Pruned {
    /// The volumes that it deleted, or lacked and gave up.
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
    prune_before(&federation, &data_dir, &config.engine(&data_dir), u64::MAX, Census::needs_a_copy).await
}

/// The same, but it keeps the volume with the number `kept`, and all after it. It gives up one that it lacks unless that `is_awaited`.
pub(super) async fn prune_before(
    federation: &Federation,
    data_dir: &Path,
    engine: &bulletin::Config,
    kept: u64,
    is_awaited: fn(&Census, u64) -> bool,
) -> Result<Pruned, Error> {
    let (volumes, pruning) = (federation.volumes(), Pruning { federation, engine, census: OnceCell::new() });
    let snapshots = Store::open(data_dir, None)?;
    let mut done =
        Pruned { pruned: Vec::new(), first_kept: first_kept(data_dir), reason: "it has not ended" };
    // Until then, nodes that restart or are a little behind may still read the volume before it.
    let has_snapshot_in = |next: &Volume| snapshots.secures(next.base + 1);
    let delete = |volume: &Volume| service::disk::remove(engine.log_folder(volume.number));
    // An earlier run may have been cut short, or have found no copy.
    let given_up = volumes.iter().zip(volumes.iter().skip(1)).take(done.first_kept as usize);
    for (volume, next) in given_up {
        if engine.log_folder(volume.number).exists()
            && pruning.may_delete(volume).await?
            && has_snapshot_in(next)?
        {
            done.pruned.extend(engine.has_blocks_of(volume.number).then_some(volume.number));
            delete(volume)?;
        }
    }
    while let Some([volume, next, ..]) = volumes.get(done.first_kept as usize..)
        && volume.number < kept
    {
        if !has_snapshot_in(next)? {
            return Ok(Pruned { reason: "no snapshot has been taken since it ended", ..done });
        }
        let may_delete = pruning.may_delete(volume).await?;
        if !may_delete && pruning.has_the_end(volume) {
            return Ok(Pruned { reason: NOT_ARCHIVED, ..done });
        } else if !may_delete && is_awaited(pruning.census().await, volume.number) {
            return Ok(Pruned { reason: AWAITED, ..done });
        }
        let make_room = || if may_delete { delete(volume) } else { Ok(()) };
        // The note comes first, so that no replica opens a volume that is half deleted. But it too needs room.
        match volumes::set_first_kept(data_dir, next.number) {
            Err(error)
                if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) =>
            {
                make_room()?;
                volumes::set_first_kept(data_dir, next.number)?;
            }
            noted => noted?,
        }
        make_room()?;
        done.pruned.push(volume.number);
        done.first_kept = next.number;
    }
    Ok(done)
}

/// The evidence of one run.
struct Pruning<'a> {
    federation: &'a Federation,
    engine: &'a bulletin::Config,
    census: OnceCell<Census>,
}

impl Pruning<'_> {
    /// A whole copy goes only if this replica's own archive has another. A part can never be archived here, so for that an honest
    /// replica's archive will do.
    async fn may_delete(&self, volume: &Volume) -> Result<bool, Error> {
        match self.federation.archived(volume) {
            Some(_) if !self.engine.has_blocks_of(volume.number) => Ok(true),
            Some(path) => self.federation.secure(volume, &path).await.map(|()| true),
            None => Ok(!self.has_the_end(volume) && self.census().await.is_archived(volume.number)),
        }
    }

    fn has_the_end(&self, volume: &Volume) -> bool {
        self.federation.ordered_end(volume).is_none_or(|(last, _)| self.engine.reaches(volume.number, last))
    }

    async fn census(&self) -> &Census {
        self.census.get_or_init(|| Census::take(self.federation, None)).await
    }
}
