//! Taking final blocks from whoever [offers](crate::resupply) them, when no replica may have them any more.

use std::{
    collections::HashMap,
    io,
    net::IpAddr,
    sync::{Arc, Weak, atomic::Ordering},
    time::Duration,
};

use bytes::Bytes;
use tokio::{
    sync::Mutex,
    time::{Instant, timeout_at},
};

use super::{node::Node, shelf::Shelf};
use crate::{
    Hash,
    certificate::Finalization,
    chain::Chain,
    lock,
    wire::{self, Frames, MAX_RESPONSE_BYTES, MAX_WANTS, Response, Want},
};

/// A holder's turn lasts this long, beside the time that the largest block needs. Progress earns no more, or a liar would drip.
const TURN: Duration = Duration::from_secs(2);

/// One holder is heard at a time, since each may fill memory before a certificate comes. Addresses take turns, however
/// many connections they open.
#[derive(Default)]
pub(super) struct Turns {
    /// Each address's connections queue for its one place in the line.
    places: std::sync::Mutex<HashMap<Option<IpAddr>, Weak<Mutex<()>>>>,
    line: Mutex<()>,
}

impl Turns {
    /// The turn lasts until this is dropped.
    pub async fn wait(&self, from: Option<IpAddr>) -> impl Sized {
        let place = {
            let mut places = lock(&self.places);
            places.retain(|_, place| place.strong_count() > 0);
            let place = places.get(&from).and_then(Weak::upgrade).unwrap_or_default();
            places.insert(from, Arc::downgrade(&place));
            place
        };
        (place.lock_owned().await, self.line.lock().await)
    }
}

/// The volumes whose end it lacks, newest first.
pub(super) fn wants(shelf: &Shelf) -> Vec<Want> {
    let want = |node: &Arc<Node>| Want {
        prefix: *node.cluster.namespace.first_chunk().expect("a namespace has 32 bytes"),
        height: node.log.certified().map_or(0, |record| record.height()),
        is_starting: node.left_view.load(Ordering::Acquire) == 0 && shelf.is_needed_in(node),
    };
    let nodes = shelf.nodes.borrow().clone();
    let is_wanted =
        |node: &&Arc<Node>| !node.has_reached_the_end() && !node.volume.borrow().local.needs_no_copy;
    nodes.iter().rev().filter(is_wanted).take(MAX_WANTS).map(want).collect()
}

/// Whether this certificate proves a block beyond the log's.
pub(super) fn is_wanted(node: &Node, certificate: &Bytes) -> bool {
    let view = |certificate| node.verifier.parse(&certificate).map(|it| it.proposal.round.view());
    let own = node.log.certified().and_then(|record| view(record.certificate?));
    let is_newer = |offered: &Finalization| {
        Some(offered.proposal.round.view()) > own
            && node.verifier.certifies(certificate, &offered.proposal.payload.0)
    };
    node.verifier.parse(certificate).is_some_and(|it| is_newer(&it))
}

/// Appends the records that follow `last`, until their holder hangs up, lies or has had its turn.
pub(super) async fn take(node: &Node, frames: &mut Frames, (height, hash): (u64, Hash)) -> io::Result<()> {
    frames.decoder_mut().set_max_frame_length(MAX_RESPONSE_BYTES);
    let mut chain = Chain::new(node.verifier.clone(), height, Some(hash));
    let end = Instant::now() + TURN + node.cluster.time_for_largest_block();
    while !node.has_reached_the_end() && Instant::now() < end {
        let certified = async {
            loop {
                let record = match wire::receive(frames).await? {
                    Response::Record(record) => *record,
                    other => return Err(other.unexpected()),
                };
                let records = chain.push(record).and_then(|()| chain.certify()).map_err(io::Error::other)?;
                if !records.is_empty() {
                    return Ok(records);
                }
            }
        };
        for record in timeout_at(end, certified).await?? {
            node.log.room().await;
            node.accept(&record).map_err(io::Error::other)?;
            metrics::counter!("bulletin_resupplied_blocks_total").increment(1);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn many_connections_get_an_address_no_more_turns_than_another_has() {
        let (turns, heard) = (Turns::default(), std::sync::Mutex::new(Vec::new()));
        let offer = async |host: u8| {
            let _turn = turns.wait(Some([10, 0, 0, host].into())).await;
            lock(&heard).push(host);
            sleep(TURN).await;
        };
        join_all([1, 1, 1, 1, 2, 3].map(offer)).await;
        assert_eq!(*lock(&heard), [1, 2, 3, 1, 1, 1]);
    }
}
