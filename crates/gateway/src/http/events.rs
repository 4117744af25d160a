//! `/v1/events`, as server-sent events.

use std::{convert::Infallible, time::Duration};

use axum::{
    body::{Body, Bytes},
    extract::State,
    http::{HeaderMap, header},
    response::IntoResponse,
};
use client::api::{Event, Problem};
use federation::Position;
use futures::{StreamExt, stream::unfold};
use serde::Deserialize;
use tokio::time::timeout;
use utoipa::IntoParams;

use super::{
    Shared,
    extract::{Query, Started},
};
use crate::{index::Place, problem::Fault};

/// Only a write shows that a client has gone, and frees its place.
const KEEP_ALIVE: Duration = Duration::from_secs(5);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct EventQuery {
    /// Gives the events of the blocks after this one, or all of them. A `Last-Event-ID` header overrides it.
    after: Option<Position>,
}

/// The state machine's events: first the past ones, and then as they happen.
///
/// The last event of each block has the block's position as its `id`. A client that resumes from there misses
/// nothing, and can tell a repeat by its `position` and `index`.
#[utoipa::path(
    get,
    path = "/v1/events",
    operation_id = "events",
    params(EventQuery),
    responses((status = 200, body = Event, content_type = "text/event-stream"))
)]
pub(super) async fn stream(
    State(gateway): State<Shared>,
    Query(query): Query<EventQuery>,
    headers: HeaderMap,
    Started(view): Started,
) -> Result<impl IntoResponse, Problem> {
    let resumed = headers.get("last-event-id").and_then(|id| id.to_str().ok()?.parse().ok()).map(Position);
    let after = Place::end_of(resumed.or(query.after).unwrap_or_default());
    let pages =
        gateway.streams.open(gateway.views.subscribe(), after).ok_or_else(|| gateway.problem(Fault::Busy))?;
    view.check_history_after(after.position)?;
    let kept_alive = unfold(pages.boxed(), async |mut pages| {
        let next = timeout(KEEP_ALIVE, pages.next()).await.unwrap_or(Some(Bytes::from_static(b":\n\n")))?;
        Some((Ok::<_, Infallible>(next), pages))
    });
    let headers = [(header::CONTENT_TYPE, "text/event-stream"), (header::CACHE_CONTROL, "no-cache")];
    Ok((headers, Body::from_stream(kept_alive)))
}
