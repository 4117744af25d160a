//! Dropping the records of old volumes. A volume goes once all three hold, whether or not the signer has caught up:
//!
//! - the signer has records two volumes on, so the anchor is not among them;
//! - it is archived, since till then they may be the only copy that outlasts the replicas;
//! - the signer has a sound and durable snapshot from its end or later, so no restart needs them.

use std::{
    convert::Infallible,
    pin::pin,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use federation::Position;
use service::{Backoff, disk};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::Records;
use crate::{Error, Federation, bound::Alarm, files::blocking, snapshots::Store};

/// Between looks for old volumes. While one is not archived, each look asks every replica.
const ASK_IF_ARCHIVED: Backoff = Backoff { first: Duration::from_secs(1), longest: Duration::from_secs(16) };
/// A signer that catches up writes no more while it has more volumes than this, and the oldest can be dropped.
const MAX_VOLUMES: usize = 4;
/// A snapshot is due at each volume's end, and is written in the background.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(5);
/// New records wait no longer for an archive, whose storage may hang.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(15);
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// Shared by the writer of new records and the task that drops old ones.
#[derive(Default)]
pub(super) struct Room {
    bell: Notify,
    /// Whether the last look has left a volume that should go.
    is_stuck: AtomicBool,
}

impl Room {
    pub fn look_again(&self) {
        self.bell.notify_one();
    }
}

impl Records {
    /// Whether old volumes are about to be dropped, and new records should wait for that.
    pub fn awaits_room(&self) -> Result<bool, Error> {
        Ok(!self.room.is_stuck.load(Relaxed) && self.old_volumes()?.len() + 2 > MAX_VOLUMES)
    }

    /// Those that lie two or more before the newest record's, oldest first.
    fn old_volumes(&self) -> Result<Vec<u64>, Error> {
        let newest = self.newest.lock().keys().next_back().copied().unwrap_or(0);
        Ok(self.volumes()?.into_iter().filter(|number| *number < newest.saturating_sub(1)).collect())
    }
}

pub(crate) async fn drop_archived(federation: Federation, records: Records, snapshots: Store) -> Infallible {
    let (alarm, mut pause) = (Alarm::default(), ASK_IF_ARCHIVED.first);
    loop {
        let outcome = drop_old(&federation, &records, &snapshots, &alarm).await;
        records.room.is_stuck.store(outcome != Ok(true), Relaxed);
        alarm.follow(&outcome);
        pause = if outcome.is_ok() { ASK_IF_ARCHIVED.first } else { ASK_IF_ARCHIVED.longest.min(2 * pause) };
        let _ = timeout(pause, records.room.bell.notified()).await;
    }
}

/// Says whether it has dropped all. A signer that replays its own records has yet to learn of their volumes.
async fn drop_old(
    federation: &Federation,
    records: &Records,
    snapshots: &Store,
    alarm: &Alarm,
) -> Result<bool, String> {
    let failed = |error: Error| error.to_string();
    for number in records.old_volumes().map_err(failed)? {
        let volumes = federation.volumes();
        let Some([volume, next, ..]) = volumes.get(number as usize..) else { return Ok(false) };
        let mut answer = pin!(federation.is_archived(volume));
        let is_archived = match timeout(ARCHIVE_TIMEOUT, &mut answer).await {
            Ok(is_archived) => is_archived,
            Err(_) => {
                records.room.is_stuck.store(true, Relaxed);
                alarm.follow::<()>(&Err(format!(
                    "volume {number} is not archived, unless in this signer's archive, which is slow"
                )));
                answer.await
            }
        };
        if !is_archived.map_err(failed)? {
            return Err(format!("volume {number} is not archived"));
        }
        if !has_a_snapshot(snapshots, next.base).await.map_err(failed)? {
            return Err(format!("this signer has no sound snapshot from after volume {number}"));
        }
        records.newest.lock().remove(&number);
        let folder = records.volume_folder(number);
        blocking(move || Ok(disk::remove(folder)?)).await.map_err(failed)?;
    }
    Ok(true)
}

async fn has_a_snapshot(snapshots: &Store, from: Position) -> Result<bool, Error> {
    let (snapshots, started) = (snapshots.clone(), Instant::now());
    while snapshots.list()?.iter().all(|it| it.position < from) && started.elapsed() < SNAPSHOT_TIMEOUT {
        sleep(LOOK_EVERY).await;
    }
    blocking(move || snapshots.secures(from)).await
}
