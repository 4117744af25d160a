//! Reads a long list's pages side by side.
//!
//! A gateway proves the present for each page, which takes several round trips, and a list can have a thousand pages. So
//! they are fetched ahead, from guessed cursors. One counts only once the gateway's own `next` has led to it.

use std::collections::HashMap;

use federation::Event;
use tokio::task::JoinSet;

use crate::history::LogBlock;

const PAGE_ITEMS: usize = 1_000;
/// A cursor is a position, followed by this many bits for the event's place in its block.
const EVENT_BITS: u32 = 24;

/// Every event, with the cursor that follows it.
pub(super) fn numbered(log: &[LogBlock]) -> impl Iterator<Item = (u64, &Event)> {
    log.iter().flat_map(|block| (block.position.0 << EVENT_BITS..).zip(&block.events))
}

/// Where the full pages of one list are likely to end. A wrong guess costs only time.
#[derive(Default)]
pub(super) struct Guesses {
    items: usize,
    cursors: Vec<String>,
}

impl Guesses {
    /// Counts the list's next item.
    pub(super) fn add(&mut self, cursor: u64) {
        self.items += 1;
        self.cursors.extend(self.items.is_multiple_of(PAGE_ITEMS).then(|| cursor.to_string()));
    }

    /// The page after each, by its cursor. Those that fail are left to be read again in their turn. Each is a task, since
    /// one thread takes minutes to parse the lists of five gateways.
    pub(super) async fn fetch<P, E, F>(
        &self,
        at_once: usize,
        page_after: impl Fn(String) -> F,
    ) -> HashMap<String, P>
    where
        F: Future<Output = Result<P, E>> + Send + 'static,
        P: Send + 'static,
    {
        let (mut pages, mut reads) = (HashMap::new(), JoinSet::new());
        let mut cursors = self.cursors.iter();
        loop {
            for after in cursors.by_ref().take(at_once - reads.len()).cloned() {
                let page = page_after(after.clone());
                reads.spawn(async move { Some((after, page.await.ok()?)) });
            }
            let Some(read) = reads.join_next().await else { return pages };
            pages.extend(read.expect("reading a page never panics"));
        }
    }
}
