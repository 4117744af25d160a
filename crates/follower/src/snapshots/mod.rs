//! Snapshots: taken in the background, kept on disk, served to others, and fetched by a wiped node.
//!
//! A snapshot is the state's bytes, then the hash of the block that it reflects. Every node makes the same bytes
//! at the same positions, and names the file by its [`Checkpoint`], so the name is also the checksum.

mod fetch;
mod serve;
mod store;
mod taker;

use std::sync::Arc;

use bulletin::Hash;
use federation::{Checkpoint, Digest, Position, State};
use sha2::{Digest as _, Sha256};
use tokio::task::spawn_blocking;

pub(crate) use self::{serve::router, store::Store, taker::Taker};
use crate::{Error, Federation};

/// A state, and the hash of its last block.
#[derive(Clone)]
pub struct Snapshot {
    /// The state.
    pub state: Arc<State>,
    /// Where it stands in the log's hash chain.
    pub hash: Hash,
}

impl Snapshot {
    /// Its name and its bytes.
    pub fn encode(&self) -> (Checkpoint, Vec<u8>) {
        let mut bytes = self.state.snapshot();
        bytes.extend(self.hash);
        (name(self.state.position(), &bytes), bytes)
    }

    /// The snapshot that `checkpoint` names, if these are its bytes. Nothing is parsed before that is known.
    pub fn decode(checkpoint: Checkpoint, bytes: &[u8], opening: &State) -> Option<Self> {
        let (state, hash) =
            bytes.split_last_chunk().filter(|_| name(checkpoint.position, bytes) == checkpoint)?;
        let state = opening.restore(state).ok().filter(|state| state.position() == checkpoint.position)?;
        Some(Self { state: Arc::new(state), hash: *hash })
    }
}

fn name(position: Position, bytes: &[u8]) -> Checkpoint {
    Checkpoint { position, bytes: bytes.len() as u64, digest: Digest(Sha256::digest(bytes).into()) }
}

/// The newest state at or before `limit` that this node can believe: its own, a fetched one, or genesis.
pub(crate) async fn starting_point(
    federation: &Federation,
    store: Option<Store>,
    limit: Position,
) -> Result<Snapshot, Error> {
    let (described, kept) = (federation.clone(), store.clone());
    let (opening, own) = blocking(move || {
        let opening = Arc::new(described.opening_state()?);
        let own = kept.map(|store| store.newest(limit, &opening)).transpose()?.flatten();
        Ok((opening, own))
    })
    .await?;
    let mut found = own;
    if let (None, Some(recovery)) = (&found, &federation.recovery) {
        found = fetch::fetch(federation, recovery, limit, &opening, store).await?;
    }
    let start = match found {
        Some(snapshot) => snapshot,
        None => {
            Snapshot { state: opening, hash: bulletin::block_at(federation.cluster.clone(), 0).await?.hash }
        }
    };
    metrics::gauge!("follower_start_position").set(start.state.position().0 as f64);
    Ok(start)
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    spawn_blocking(work).await.unwrap_or(Err(Error::Stopped))
}
