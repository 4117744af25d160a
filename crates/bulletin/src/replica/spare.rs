//! What a replica owes the voters of a volume that does not list it.
//!
//! Its reader shows them its newest certificate, and one that starts then votes only beyond that block. Voters read only from
//! one another, so if all have lost the block, the log stands still until the spare hands it over.

use std::{convert::Infallible, future::pending, sync::Arc, thread, time::Duration};

use tokio::{sync::mpsc, time::sleep};

use super::{log::Log, node::Node, shelf::Shelf};
use crate::Record;

/// A log that has grown more recently than this lacks nothing.
const STILL_AFTER: Duration = Duration::from_secs(2);
const QUEUED_RECORDS: usize = 4;

/// Offers its blocks whenever the log stands still, until a later volume has begun. [`super::former`] goes on from there.
pub(super) async fn give_what_it_shows(shelf: &Shelf, node: &Node) -> Infallible {
    let keep_offering = async {
        loop {
            let height = node.log.height();
            tokio::select! {
                never = offer_once_still(node) => return never,
                () = node.log.reached(height + 1) => {}
            }
        }
    };
    if node.me.is_none() {
        tokio::select! {
            never = keep_offering => return never,
            () = shelf.is_superseded(node) => {}
        }
    }
    pending().await
}

async fn offer_once_still(node: &Node) -> Infallible {
    sleep(STILL_AFTER).await;
    let Some(newest) = node.log.certified().and_then(|record| record.certified()) else {
        return pending().await;
    };
    node.log.persist(newest.height).await;
    let cluster = node.volume.borrow().cluster.clone();
    cluster.resupply_voters(&newest, |from| stream(Arc::clone(&node.log), from, newest.height)).await
}

pub(super) fn stream(log: Arc<Log>, from: u64, last: u64) -> mpsc::Receiver<Record> {
    let (sender, receiver) = mpsc::channel(QUEUED_RECORDS);
    thread::spawn(move || {
        (from.max(1)..=last).try_for_each(|height| sender.blocking_send(log.record(height).ok()?).ok())
    });
    receiver
}
