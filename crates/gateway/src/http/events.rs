//! `/v1/events`. Past and live events come the same way: each client pulls them from the index, a page at a time,
//! as fast as it reads. So no event is missed at a seam, and a slow client costs one page and slows nobody.

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::{
    extract::State,
    http::HeaderMap,
    response::sse::{self, KeepAlive, Sse},
};
use client::api::{Event, Problem};
use federation::Position;
use futures::{Stream, StreamExt};
use serde::Deserialize;
use tokio::sync::{OwnedSemaphorePermit, watch};
use utoipa::IntoParams;

use super::{
    Shared,
    extract::{Query, Started},
};
use crate::{index::Place, problem::Fault, view::View};

const PAGE_BYTES: usize = 64 * 1024;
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
) -> Result<Sse<impl Stream<Item = Result<sse::Event, Infallible>>>, Problem> {
    let place =
        Arc::clone(&gateway.event_streams).try_acquire_owned().map_err(|_| gateway.problem(Fault::Busy))?;
    let resumed = headers.get("last-event-id").and_then(|id| id.to_str().ok()?.parse().ok()).map(Position);
    let after = Place::end_of(resumed.or(query.after).unwrap_or_default());
    view.check_history_after(after.position)?;
    let reader = Reader { views: gateway.views.subscribe(), after, _place: place };
    let pages = futures::stream::unfold(reader, async |mut reader| Some((reader.next_page().await?, reader)));
    Ok(Sse::new(pages.flat_map(futures::stream::iter).map(Ok))
        .keep_alive(KeepAlive::new().interval(KEEP_ALIVE)))
}

struct Reader {
    views: watch::Receiver<Arc<View>>,
    /// The last event that was given.
    after: Place,
    _place: OwnedSemaphorePermit,
}

impl Reader {
    async fn next_page(&mut self) -> Option<Vec<sse::Event>> {
        let after = self.after;
        let is_news = |view: &Arc<View>| Place::end_of(view.state.position()) > after;
        let view = Arc::clone(&*self.views.wait_for(is_news).await.ok()?);
        // The stream ends if pruning has overtaken it, and its client is told `archived` when it comes back.
        if after < Place::end_of(view.index.start().position) {
            return None;
        }
        let (page, last) = view.read(move |view| read_page(view, after)).await;
        self.after = last;
        Some(page)
    }
}

/// The next events, and the place up to which they go.
fn read_page(view: &View, after: Place) -> (Vec<sse::Event>, Place) {
    let (mut page, mut bytes) = (Vec::new(), 0);
    let mut events = view.index.events(after).peekable();
    while let Some((place, json)) = events.next() {
        let ends_block = events.peek().is_none_or(|(next, _)| next.position != place.position);
        let message = sse::Event::default().data(&json);
        page.push(if ends_block { message.id(place.position.to_string()) } else { message });
        bytes += json.len();
        if bytes >= PAGE_BYTES {
            return (page, place);
        }
    }
    (page, Place::end_of(view.state.position()))
}
