//! `GET /snapshots` lists checkpoints, one a line and newest first. `GET /snapshots/{checkpoint}` gives one.
//!
//! A snapshot holds nothing that the public log does not.

use std::sync::Arc;

use axum::{
    Router,
    body::Body,
    extract::{Path, State},
    http::StatusCode,
    routing::get,
};
use futures::StreamExt;
use tokio::{fs::File, sync::Semaphore};
use tokio_util::io::ReaderStream;

use super::Store;

/// Enough for every member of the largest committee at once.
const MAX_DOWNLOADS: usize = 128;
const CHUNK_BYTES: usize = 256 << 10;

pub(crate) fn router(store: Store) -> Router {
    Router::new()
        .route("/snapshots", get(list))
        .route("/snapshots/{checkpoint}", get(download))
        .with_state((store, Arc::new(Semaphore::new(MAX_DOWNLOADS))))
}

type Shared = State<(Store, Arc<Semaphore>)>;

async fn list(State((store, _)): Shared) -> Result<String, StatusCode> {
    let all = store.list().map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?;
    Ok(all.iter().map(|checkpoint| format!("{checkpoint}\n")).collect())
}

async fn download(State((store, slots)): Shared, Path(name): Path<String>) -> Result<Body, StatusCode> {
    let checkpoint = name.parse().map_err(|_| StatusCode::NOT_FOUND)?;
    let slot = slots.try_acquire_owned().map_err(|_| StatusCode::SERVICE_UNAVAILABLE)?;
    let file = File::open(store.path(checkpoint)).await.map_err(|_| StatusCode::NOT_FOUND)?;
    Ok(Body::from_stream(ReaderStream::with_capacity(file, CHUNK_BYTES).inspect(move |_| {
        let _held_until_the_end = &slot;
    })))
}
