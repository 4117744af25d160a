//! What the ledger does by the clock.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};

use super::node::Node;
use crate::BlockTiming;

const RECORD_SYNC_INTERVAL: Duration = Duration::from_secs(1);

/// Mines at the present interval, and starts afresh whenever that is set.
pub async fn mine(node: Arc<Node>, timing: BlockTiming) {
    let reward = crate::sim::nobody().script_pubkey();
    let mut interval_ms = node.block_interval_ms.subscribe();
    let mut last = Instant::now();
    loop {
        let mean = Duration::from_millis((*interval_ms.borrow_and_update()).min(u32::MAX.into()));
        // Counted from when the last block was due, but a pause is not made up for with a burst.
        let due = (last + timing.next_gap(mean, &mut rand::thread_rng())).max(Instant::now());
        last = tokio::select! {
            _ = interval_ms.changed() => Instant::now(),
            () = sleep_until(due), if !mean.is_zero() => {
                let mut writer = node.writer().await;
                // The interval is set by a writer too, so no block follows the answer to `sim_mining 0`.
                if interval_ms.has_changed().is_ok_and(|changed| !changed) {
                    writer.mine(reward.clone());
                }
                due
            }
        };
    }
}

/// Bounds what a power cut can take from the record while no blocks are mined.
pub async fn sync_record(node: Arc<Node>) {
    loop {
        sleep(RECORD_SYNC_INTERVAL).await;
        tokio::task::block_in_place(|| node.sync_record());
    }
}
