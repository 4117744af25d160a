//! Streams of events. Past and live ones come the same way: each client pulls them from the index, a page at a time, as
//! fast as it reads. So no event is missed at a seam, and a slow client slows nobody. The newest pages are made only once.

use std::{collections::BTreeMap, fmt::Write, ops::Bound, sync::Arc};

use axum::body::Bytes;
use futures::{Stream, StreamExt, future::ready, stream::unfold};
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore, watch};

use crate::{index::Place, view::View};

const MAX_STREAMS: usize = 512;
const PAGE_BYTES: usize = 64 * 1024;
const SHARED_PAGES: usize = 256;

/// The text of some events, and the place up to which they go.
type Page = (Bytes, Place);
/// By the place after which they begin.
type Pages = Mutex<BTreeMap<Place, Arc<OnceCell<Page>>>>;

pub(crate) struct Streams {
    seats: Arc<Semaphore>,
    pages: Arc<Pages>,
}

impl Streams {
    /// They never end by themselves, so they get only a quarter of the connections.
    pub fn new(connections: usize) -> Self {
        Self {
            seats: Arc::new(Semaphore::new(MAX_STREAMS.min(connections.div_ceil(4)))),
            pages: Arc::default(),
        }
    }

    /// The text of all events after this place, unless too many streams are open.
    pub fn open(
        &self,
        views: watch::Receiver<Arc<View>>,
        after: Place,
    ) -> Option<impl Stream<Item = Bytes> + use<>> {
        let start =
            (Arc::clone(&self.seats).try_acquire_owned().ok()?, Arc::clone(&self.pages), views, after);
        let texts = unfold(start, |(seat, pages, mut views, after)| async move {
            let is_news = |view: &Arc<View>| Place::end_of(view.state.position()) > after;
            let view = Arc::clone(&*views.wait_for(is_news).await.ok()?);
            // The stream ends if pruning has overtaken it, and its client is told `archived` when it comes back.
            if after < Place::end_of(view.index.start().position) {
                return None;
            }
            let (page, until) = share(&pages, after);
            // In a task, since this stream is not polled while its client does not read, and others may wait for the page.
            let read = async move {
                (
                    page.get_or_init(|| view.read(move |view| read_page(view, after, until))).await.clone(),
                    seat,
                )
            };
            let ((text, last), seat) = tokio::spawn(read).await.ok()?;
            Some((text, (seat, pages, views, last)))
        });
        Some(texts.filter(|text| ready(!text.is_empty())))
    }
}

/// The page after this place, and where the next shared one begins. It ends there at the latest, so streams fall into step.
fn share(pages: &Pages, after: Place) -> (Arc<OnceCell<Page>>, Option<Place>) {
    let mut pages = pages.lock();
    let page = Arc::clone(pages.entry(after).or_default());
    if pages.len() > SHARED_PAGES {
        pages.pop_first();
    }
    (page, pages.range((Bound::Excluded(after), Bound::Unbounded)).next().map(|(start, _)| *start))
}

fn read_page(view: &View, after: Place, until: Option<Place>) -> Page {
    let end = until.into_iter().fold(Place::end_of(view.state.position()), Place::min);
    let (mut text, mut events) = (String::new(), view.index.events(after).peekable());
    while let Some((place, json)) = events.next_if(|(place, _)| *place <= end) {
        let _ = match events.peek().is_none_or(|(next, _)| next.position != place.position) {
            true => write!(text, "data: {json}\nid: {}\n\n", place.position),
            false => write!(text, "data: {json}\n\n"),
        };
        if text.len() >= PAGE_BYTES {
            return (text.into(), place);
        }
    }
    (text.into(), end)
}
