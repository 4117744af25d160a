//! `GET /snapshots` lists checkpoints, one a line and newest first. `GET /snapshots/{checkpoint}` gives one,
//! and `GET /pages/{hash}` a page that it names.
//!
//! A snapshot holds nothing that the public log does not.

use std::path::PathBuf;

use axum::{
    Router,
    body::Body,
    extract::{Path, State},
    http::StatusCode,
    routing::get,
};
use tokio::fs::File;
use tokio_util::io::ReaderStream;

use super::Store;

const CHUNK_BYTES: usize = 256 << 10;

/// Serves these snapshots and their pages to other nodes.
pub fn router(store: Store) -> Router {
    Router::new()
        .route("/snapshots", get(list))
        .route("/snapshots/{checkpoint}", get(download))
        .route("/pages/{hash}", get(page))
        .with_state(store)
}

async fn list(State(store): State<Store>) -> Result<String, StatusCode> {
    let all = store.list().map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?;
    Ok(all.iter().map(|checkpoint| format!("{checkpoint}\n")).collect())
}

async fn download(State(store): State<Store>, Path(name): Path<String>) -> Result<Body, StatusCode> {
    let checkpoint = name.parse().map_err(|_| StatusCode::NOT_FOUND)?;
    send(store.path(checkpoint)).await
}

async fn page(State(store): State<Store>, Path(name): Path<String>) -> Result<Body, StatusCode> {
    send(store.pages.path(name.parse().map_err(|_| StatusCode::NOT_FOUND)?)).await
}

async fn send(path: PathBuf) -> Result<Body, StatusCode> {
    let file = File::open(path).await.map_err(|_| StatusCode::NOT_FOUND)?;
    Ok(Body::from_stream(ReaderStream::with_capacity(file, CHUNK_BYTES)))
}
