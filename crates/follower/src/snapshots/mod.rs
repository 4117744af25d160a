//! Snapshots: the `taker` makes them in the background, the `store` keeps them on disk, replicas `serve` them, and
//! a wiped node can `fetch` one.

mod fetch;
mod format;
mod serve;
mod store;
mod taker;

use std::sync::Arc;

use federation::Position;
use tokio::task::spawn_blocking;

pub use self::format::Snapshot;
pub(crate) use self::{serve::router, store::Store, taker::Taker};
use crate::{Error, Federation};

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
