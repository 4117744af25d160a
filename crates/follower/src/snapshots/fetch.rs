//! How a wiped node comes to believe a snapshot.
//!
//! A retired committee could sign an invented one, and an invented hand-over to go with it. So no signature is
//! taken from a source. The node reads the *certified log* from a state that it trusts, learns from it who was active
//! when ([`Succession`]), and asks the sources only for bytes whose hash it already knows.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use bulletin::Block;
use federation::{Checkpoint, Position, RULES, State, succession::Succession};
use futures::{StreamExt, stream::FuturesUnordered};
use rand::seq::SliceRandom;
use tokio::time::timeout;

use super::{
    Snapshot, Store,
    source::{Gatherer, Source},
};
use crate::{Error, Federation, Reader, anchor::Anchor, genesis::patiently};

/// Sources keep only their newest few.
const CANDIDATES: usize = 3;
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// A snapshot after `trusted`, and no later than `limit`. Without one the node replays, which is slower and just as right.
/// A node waits for a silent log, and a command does not.
pub(super) async fn fetch(
    federation: &Federation,
    trusted: &Snapshot,
    limit: Position,
    opening: &Arc<State>,
    store: Option<&Store>,
) -> Result<Option<Snapshot>, Error> {
    let is_node = store.is_some();
    let mut sources = Source::all_of(federation);
    let is_wanted = |offer: &Checkpoint| trusted.state.position() < offer.position && offer.position <= limit;
    // This spares a new federation's nodes the search. A lie here costs only time.
    let offers: FuturesUnordered<_> = sources.iter().map(Source::offers).collect();
    if limit <= trusted.state.position() || !offers.any(async |offers| offers.iter().any(is_wanted)).await {
        return Ok(None);
    }
    sources.shuffle(&mut rand::thread_rng());
    let mut gatherer = Gatherer::new(&sources, store, &trusted.state);
    for checkpoint in signed_after(federation, trusted, is_wanted, is_node).await? {
        for source in &sources {
            let Some(bytes) = source.snapshot(checkpoint).await else { continue };
            let Some(snapshot) = gatherer.complete(checkpoint, bytes, opening).await else { break };
            // The reader would notice another branch too, but only once the node had this state in hand.
            let Some(hash) = wait(federation.hash_at(checkpoint.position), is_node).await else {
                return Ok(None);
            };
            Anchor { position: checkpoint.position, hash: snapshot.hash }.check(hash?)?;
            tracing::info!(%checkpoint, "fetched a snapshot");
            return Ok(Some(snapshot));
        }
    }
    tracing::warn!("no source has a snapshot that this node can trust; replaying the log");
    Ok(None)
}

/// The last few checkpoints that were signed by the committee of their time, newest first.
async fn signed_after(
    federation: &Federation,
    trusted: &Snapshot,
    is_wanted: impl Fn(&Checkpoint) -> bool,
    is_node: bool,
) -> Result<VecDeque<Checkpoint>, Error> {
    let mut succession = Succession::after(&trusted.state);
    let mut reader = Reader::after(federation, &trusted.state, trusted.hash);
    let (started, mut signed) = (Instant::now(), VecDeque::new());
    // Another release reads on where the rules change.
    while succession.volume().rules == RULES {
        // The log may stand still until this very node has a state.
        let next = wait(next_unless_caught_up(&mut reader), is_node).await;
        let Some(block) = next.flatten().transpose()? else { break };
        federation.advance(&mut succession, &block)?;
        reader.turn_to(succession.volume());
        let newest = succession.signed_checkpoint().filter(&is_wanted);
        if let Some(newest) = newest.filter(|newest| signed.front() != Some(newest)) {
            signed.push_front(newest);
            signed.truncate(CANDIDATES);
        }
    }
    tracing::info!(took = ?started.elapsed(), "read the log, to learn whose checkpoints count");
    Ok(signed)
}

async fn next_unless_caught_up(reader: &mut Reader) -> Option<Result<Block, Error>> {
    while !reader.is_caught_up() {
        if let Ok(block) = timeout(LOOK_EVERY, reader.next()).await {
            return Some(block);
        }
    }
    None
}

async fn wait<T>(answer: impl Future<Output = T>, is_node: bool) -> Option<T> {
    if is_node { Some(answer.await) } else { patiently(answer).await.ok() }
}
