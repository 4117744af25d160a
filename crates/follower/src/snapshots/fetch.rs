//! How a wiped node comes to believe a snapshot.
//!
//! A retired committee could sign an invented one, and an invented hand-over to go with it. So no signature is
//! taken from a source. The node reads the *certified log*, learns from it who was active when ([`Succession`]),
//! and asks the sources only for bytes whose hash it already knows.
//!
//! An operator can spare it the history by naming a checkpoint and the active key. The name proves nothing, since it
//! may have come from a liar. The snapshot counts once the log after it shows that key's holders' [`Endorsement`].

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use bulletin::Reader;
use federation::{
    Checkpoint, Key, Position, State, Timestamp, endorsement::Endorsement, succession::Succession,
};
use futures::{StreamExt, stream::FuturesUnordered};
use rand::seq::SliceRandom;
use reqwest::Client;

use super::{Snapshot, Store, blocking};
use crate::{Error, Federation, Recovery, Trust, anchor::Anchor};

/// Sources keep only their newest few.
const CANDIDATES: usize = 3;
/// A source that is silent for this long is left.
const SILENCE: Duration = Duration::from_secs(2);
/// So is one that is slower than this. It is low, since all that was fetched is then fetched again, or else the whole log.
const MIN_BYTES_PER_S: u64 = 64 << 10;
const MAX_LIST_BYTES: u64 = 1 << 16;

/// `None` means that the node must replay from genesis, which is slower and just as right.
pub(super) async fn fetch(
    federation: &Federation,
    recovery: &Recovery,
    limit: Position,
    opening: &Arc<State>,
    store: Option<Store>,
) -> Result<Option<Snapshot>, Error> {
    let client = Client::builder().no_proxy().connect_timeout(SILENCE).read_timeout(SILENCE).build();
    let client = client.expect("a client without TLS needs nothing from the system");
    if limit == Position(0) || !any_offered(&client, &recovery.sources).await {
        return Ok(None);
    }
    let mut sources = recovery.sources.clone();
    sources.shuffle(&mut rand::thread_rng());
    for checkpoint in candidates(federation, recovery.trust, limit).await? {
        for source in &sources {
            let url = format!("{source}/snapshots/{checkpoint}");
            let Some(bytes) = download(&client, &url, checkpoint.bytes).await else { continue };
            let opening = Arc::clone(opening);
            let decode = move || Ok((Snapshot::decode(checkpoint, &bytes, &opening), bytes));
            let (Some(snapshot), bytes) = blocking(decode).await? else {
                tracing::warn!(source, %checkpoint, "a source sent other bytes than the checkpoint names");
                continue;
            };
            if let Trust::Recent { group_key, .. } = recovery.trust
                && !is_endorsed(federation, checkpoint, &snapshot.state, group_key).await?
            {
                tracing::error!(%checkpoint, %group_key, "the holders of this key have not signed this checkpoint");
                break;
            }
            // The reader would notice another branch too, but only once the node had this state in hand.
            let block = bulletin::block_at(federation.cluster.clone(), checkpoint.position.0).await?;
            Anchor { position: checkpoint.position, hash: snapshot.hash }.check(block.hash)?;
            blocking(move || store.map_or(Ok(()), |store| store.save(checkpoint, &bytes))).await?;
            tracing::info!(source, %checkpoint, "fetched a snapshot");
            return Ok(Some(snapshot));
        }
    }
    tracing::warn!("no source has a snapshot that this node can trust; replaying from genesis");
    Ok(None)
}

/// The checkpoints to ask for, newest first. All are signed, but for that of [`Trust::Recent`].
async fn candidates(
    federation: &Federation,
    trust: Trust,
    limit: Position,
) -> Result<Vec<Checkpoint>, Error> {
    let (pinned, named) = match trust {
        Trust::Founders => (None, None),
        Trust::GroupKey(key) => (Some(key), None),
        Trust::Checkpoint(named) => (None, Some(named)),
        Trust::Recent { checkpoint, .. } => {
            return Ok(Vec::from_iter((checkpoint.position <= limit).then_some(checkpoint)));
        }
    };
    let is_wanted =
        |signed: &Checkpoint| signed.position <= limit && named.is_none_or(|named| named == *signed);
    let mut succession = Succession::new(&federation.genesis);
    let mut reader = Reader::new(federation.cluster.clone(), None);
    let (started, mut signed) = (Instant::now(), VecDeque::new());
    while !reader.is_caught_up() {
        let block = reader.next().await?;
        succession.apply(&block.hash, Timestamp(block.timestamp_ms), &block.entries);
        let newest = succession.signed_checkpoint().filter(is_wanted);
        if let Some(newest) = newest.filter(|newest| signed.front() != Some(newest)) {
            signed.push_front(newest);
            signed.truncate(CANDIDATES);
        }
    }
    tracing::info!(took = ?started.elapsed(), "read the whole log, to learn whose checkpoints count");
    let since = pinned.map_or(Some(Position(0)), |key| succession.activation_of(&key));
    Ok(signed.into_iter().filter(|signed| since.is_some_and(|since| signed.position >= since)).collect())
}

/// Whether the log so far holds the signatures of a threshold of `group_key`'s holders on `checkpoint`.
async fn is_endorsed(
    federation: &Federation,
    checkpoint: Checkpoint,
    claimed: &State,
    group_key: Key,
) -> Result<bool, Error> {
    let Some(mut endorsement) = Endorsement::new(checkpoint, claimed, group_key) else { return Ok(false) };
    let (from, head) = (checkpoint.position.0, Reader::live_height(federation.cluster.clone()).await);
    if from >= head {
        return Ok(false);
    }
    // Not from the snapshot's own hash, or a forger could make the log look forked.
    let hash = bulletin::block_at(federation.cluster.clone(), from).await?.hash;
    let mut reader = Reader::new(federation.cluster.clone(), Some((from, hash)));
    for _ in from..head {
        endorsement.count(&reader.next().await?.entries);
        if endorsement.is_complete() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Spares a new federation's nodes the search. A lie here costs only time.
async fn any_offered(client: &Client, sources: &[String]) -> bool {
    let ask = async |source| download(client, &format!("{source}/snapshots"), MAX_LIST_BYTES).await;
    let answers: FuturesUnordered<_> = sources.iter().map(ask).collect();
    answers.any(async |list| list.is_some_and(|list| !list.is_empty())).await
}

async fn download(client: &Client, url: &str, max_bytes: u64) -> Option<Vec<u8>> {
    let request = client.get(url).timeout(SILENCE + Duration::from_secs(max_bytes / MIN_BYTES_PER_S));
    let mut response = request.send().await.ok()?.error_for_status().ok()?;
    let mut bytes = Vec::new();
    while let Some(chunk) = response.chunk().await.ok()? {
        bytes.extend_from_slice(&chunk);
        if bytes.len() as u64 > max_bytes {
            return None;
        }
    }
    Some(bytes)
}
