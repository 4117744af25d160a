//! Keeps large entries from entering the log faster than its readers can take them.
//!
//! A replica sends every block to each of its readers, so a link that takes in a megabyte at once needs many seconds to
//! pass it on. Each later block waits behind it, with its payouts, and consensus shares that link. So large entries
//! wait in the pool instead, where small ones can pass them. As in TCP, readers send receipts, and only a window of
//! bytes is on its way. No link's speed has to be configured.

use std::{
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use crate::{
    block::{MAX_ENTRY_BYTES, RawBlock, Tagged},
    lock,
};

/// Requests, votes and ordinary reports are smaller than this.
const LARGE_ENTRY_BYTES: usize = 2 << 10;
/// A ceremony's dealings at 43-of-64 just fit. With 18 readers, it takes a link of 100 Mbit/s 0.4 s.
const WINDOW_BYTES: usize = 2 * MAX_ENTRY_BYTES;
/// Anyone can be a slow reader, so large entries get this much whatever the receipts say.
const LEAST_BYTES_PER_S: u32 = 32 << 10;

/// What an append takes of the window.
pub(super) fn large_bytes(append: &Tagged) -> usize {
    Some(append.entry.len()).filter(|bytes| *bytes >= LARGE_ENTRY_BYTES).unwrap_or(0)
}

pub(super) fn large_bytes_in(block: &RawBlock) -> usize {
    block.appends().map(|append| large_bytes(&append)).sum()
}

/// How many bytes of large entries a block may have, when this many are on their way to the readers, and the last
/// block that had any is this old.
pub(super) fn allowance(bytes_on_their_way: usize, since_last: Duration) -> usize {
    let least = since_last.saturating_mul(LEAST_BYTES_PER_S).as_secs().min(MAX_ENTRY_BYTES as u64);
    WINDOW_BYTES.saturating_sub(bytes_on_their_way).max(least as usize)
}

/// The readers that send receipts, each with the offset in the log that it has reached.
#[derive(Default)]
pub(super) struct Audience(Mutex<Vec<Weak<AtomicU64>>>);

/// One reader's part in the audience, until this is dropped.
pub(super) struct Place(Arc<AtomicU64>);

impl Place {
    pub fn reached(&self, offset: u64) {
        self.0.store(offset, Ordering::Relaxed);
    }
}

impl Audience {
    pub fn admit(&self) -> Place {
        let (mut readers, place) = (lock(&self.0), Arc::default());
        readers.retain(|reader| reader.strong_count() > 0);
        readers.push(Arc::downgrade(&place));
        Place(place)
    }

    /// How far the median reader is short of `end`. A few that are paused or read history hold nobody up.
    pub fn backlog_bytes(&self, end: u64) -> usize {
        let readers = lock(&self.0);
        let mut offsets: Vec<_> =
            readers.iter().filter_map(Weak::upgrade).map(|offset| offset.load(Ordering::Relaxed)).collect();
        offsets.sort_unstable();
        offsets.get(offsets.len() / 2).map_or(0, |offset| end.saturating_sub(*offset) as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_most_of_the_readers_that_are_still_there_make_a_backlog() {
        let audience = Audience::default();
        let mut places = Vec::from([1000, 0, 900].map(|offset| {
            let place = audience.admit();
            place.reached(offset);
            place
        }));
        assert_eq!(audience.backlog_bytes(1000), 100);
        places[2].reached(200);
        assert_eq!(audience.backlog_bytes(1000), 800);
        places.clear();
        assert_eq!(audience.backlog_bytes(1000), 0);
    }

    #[test]
    fn slow_readers_cannot_keep_the_largest_entry_out() {
        assert_eq!(allowance(usize::MAX, Duration::ZERO), 0);
        assert_eq!(allowance(usize::MAX, Duration::from_secs(4)), MAX_ENTRY_BYTES);
    }
}
