//! Finds the members when a follower's unconfirmed branch has crossed the end of a volume, and the replicas have lost it.
//!
//! Its reader and its poller then speak of a volume that nobody has, so they hear of no fork and from no member. The scout reads
//! the log a second time from the last block that was shown. Only a rival block that is confirmed makes the follower leave.

use std::{sync::Arc, time::Duration};

use tokio::{sync::watch, task::yield_now, time::sleep};

use crate::{
    Error, Federation, Reader, Run, apply::apply, held::Held, poller::Poller, progress::Shared,
    reader::Manner, sight::Sight, snapshots::Snapshot,
};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// The pause after a search that has found nothing.
const SEARCH_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// Resolves once the members have confirmed a rival of a block that is held, with a replica that has led to it. It searches only
/// while the log at `tip` stands still.
pub(crate) async fn find_the_members(
    federation: &Federation,
    held: &Held,
    tip: &Snapshot,
    sight: watch::Receiver<Sight>,
) -> usize {
    loop {
        stall(&sight).await;
        // A spare may still offer the lost branch, and have the highest block.
        let replica = rand::random::<usize>() % held.shown().state.volume().replicas.len();
        if search(federation, held, tip, replica).await {
            return replica;
        }
        sleep(SEARCH_AGAIN_AFTER).await;
    }
}

async fn stall(sight: &watch::Receiver<Sight>) {
    while sight.borrow().stalled_for().is_none() {
        sleep(LOOK_EVERY).await;
    }
}

/// It gives up where the log stands still too, or leads to the follower's own volume.
async fn search(federation: &Federation, held: &Held, own: &Snapshot, replica: usize) -> bool {
    let (mut federation, mut tip) = (federation.clone(), held.shown().clone());
    // What it finds may be false, so the rest of the process hears nothing of it.
    federation.volumes = watch::Sender::new(tip.state.volumes().cloned().collect());
    federation.lack = watch::Sender::default();
    let manner = Manner { stays: true, may_rewind: true, ..Manner::default() };
    let mut reader = Reader::after_in(&federation, &tip.state, tip.hash, manner);
    reader.go_to(&tip, Some(replica));
    let sight = reader.sight();
    let shared = Arc::new(Shared::new(Arc::clone(&tip.state), tip.hash, sight.clone(), true));
    let mut first_rival = None;
    let mut read_on = async || -> Result<bool, Error> {
        let mut confirmed = shared.confirmed.subscribe();
        while tip.state.volume().namespace != own.state.volume().namespace {
            tokio::select! {
                biased;
                _ = confirmed.wait_for(|it| first_rival.is_some_and(|rival| rival <= *it)) => return Ok(true),
                block = reader.next() => {
                    let (block, entries) = Run::open_one(block?, &federation.genesis.id);
                    apply(&federation, &mut tip, &block, &entries)?;
                }
            }
            let position = tip.state.position();
            first_rival = first_rival.or(Some(position).filter(|it| held.hash_at(*it) != Some(tip.hash)));
            shared.extend([(Arc::clone(&tip.state), tip.hash)]);
            reader.turn_to(tip.state.volume());
            yield_now().await;
        }
        Ok(false)
    };
    tokio::select! {
        found = read_on() => found.unwrap_or(false),
        () = stall(&sight) => false,
        never = Poller::new(federation.clone(), Arc::clone(&shared), None).run() => match never {},
    }
}
