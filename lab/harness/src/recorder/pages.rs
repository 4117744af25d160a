//! Reads a long list's pages side by side.
//!
//! A gateway proves the present for each page, which takes several round trips, and a list can have a thousand pages. So
//! they are fetched ahead, from guessed cursors. One counts only once the gateway's own `next` has led to it.

use std::collections::HashMap;

use federation::Event;
use futures::{StreamExt, stream};

use crate::history::LogBlock;

const PAGE_ITEMS: usize = 1_000;
const PAGES_AT_ONCE: usize = 16;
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

    /// The page after each, by its cursor. Those that fail are left to be read again in their turn.
    pub(super) async fn fetch<P, E, F>(&self, page_after: impl Fn(String) -> F) -> HashMap<String, P>
    where
        F: Future<Output = Result<P, E>>,
    {
        let reads = Vec::from_iter(self.cursors.iter().cloned().map(page_after));
        let pages: Vec<_> = stream::iter(reads).buffered(PAGES_AT_ONCE).collect().await;
        self.cursors.iter().zip(pages).filter_map(|(after, page)| Some((after.clone(), page.ok()?))).collect()
    }
}
