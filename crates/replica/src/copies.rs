//! A running replica's own copies of the finished volumes, and which of those it must wait for.

use std::{collections::BTreeSet, convert::Infallible, sync::OnceLock, time::Duration};

use bulletin::Status;
use follower::{
    Federation,
    bound::Alarm,
    census::{Census, Holdings},
};
use tokio::{sync::watch, time::sleep};

use crate::inventory::Inventory;

/// How often a replica that lacks a volume asks the others about it.
const ASK_EVERY: Duration = Duration::from_secs(1);

/// Where a running replica's own holdings come from.
pub(super) struct Stock {
    kept: watch::Receiver<Vec<bulletin::Volume>>,
    /// It must be set as soon as the replica has started.
    pub status: OnceLock<Status>,
    pub inventory: Inventory,
    pub alarm: Alarm,
}

impl Stock {
    pub fn new(kept: watch::Receiver<Vec<bulletin::Volume>>, inventory: Inventory) -> Self {
        Self { kept, status: OnceLock::new(), inventory, alarm: Alarm::default() }
    }

    pub fn holdings(&self) -> Holdings {
        let first_kept = self.kept.borrow().first().map_or(0, |volume| volume.number);
        let status = self.status.wait();
        Holdings {
            first_kept,
            in_archive: self.inventory.sound(),
            whole: &status.whole_volumes().split_off(&first_kept) - &status.rotten_volumes(),
        }
    }
}

/// Keeps `excused` at the volumes that this replica lacks, and need not wait for.
pub(super) async fn keep_excusing(
    federation: &Federation,
    key: &[u8; 32],
    own: &Stock,
    excused: &watch::Sender<BTreeSet<u64>>,
) -> Infallible {
    let (mut archived, mut awaited) = (BTreeSet::new(), Vec::new());
    loop {
        let lacking: BTreeSet<_> = own.holdings().lacking(federation.volume().number).collect();
        if lacking.is_subset(&archived) {
            excused.send_replace(archived.clone());
        } else {
            let census = Census::take(federation, Some(key)).await;
            archived.extend(lacking.iter().filter(|volume| census.is_archived(**volume)));
            let is_awaited = |volume: &u64| !archived.contains(volume) && census.needs_a_copy(*volume);
            let (volumes, others): (Vec<_>, Vec<_>) = lacking.into_iter().partition(is_awaited);
            excused.send_replace(others.into_iter().chain(archived.iter().copied()).collect());
            if !volumes.is_empty() && volumes != awaited {
                tracing::info!(
                    ?volumes,
                    "not ready until it has copied these finished volumes, which another replica has or may have"
                );
            }
            awaited = volumes;
        }
        sleep(ASK_EVERY).await;
    }
}
