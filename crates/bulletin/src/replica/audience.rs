//! Keeps large entries from entering the log faster than its readers can take them.
//!
//! A replica sends every block to each of its readers, so a link that takes in a megabyte at once needs many seconds to
//! pass it on. Each later block waits behind it, with its payouts, and consensus shares that link. So large entries
//! wait in the pool instead, where small ones can pass them. As in TCP, readers send receipts, and only a window of
//! bytes is on its way. No link's speed has to be configured.

use std::{
    sync::{Arc, Mutex, Weak},
    time::Duration,
};

use tokio::time::Instant;

use crate::{
    block::{RawBlock, Tagged},
    lock,
    wire::RECEIPT_BYTES,
};

/// Requests, votes and ordinary reports are smaller than this.
const LARGE_ENTRY_BYTES: usize = 2 << 10;
/// The window is what the median reader takes in this time. A payout can lose twice as much behind it, as a link may
/// serve its readers one after another.
const WINDOW_TIME: Duration = Duration::from_millis(100);
/// But it is at least this, with which 64 members' dealings pass a link of 20 Mbit/s in half a phase.
const MIN_WINDOW_BYTES: usize = 64 << 10;
/// A proposal shares the link with the readers, and must cross it within a timeout. So it gets only a part of the window.
const BLOCKS_PER_WINDOW: usize = 2;
/// A feed may always have this much on its way.
const MIN_FEED_BYTES: u64 = 128 << 10;
/// A round trip within one region.
const NEAR: Duration = Duration::from_millis(20);
/// A shorter piece of the log would time the distance to a reader, and not its link.
const MIN_TIMED_BYTES: u64 = 32 << 10;
/// A shaped link lets a short burst through at any speed, so a piece vouches for a window only this many times its size.
const MAX_GROWTH: u64 = 3;
/// Anyone can be a slow reader, so each leader's block has its part this often, whatever the receipts say.
const LONGEST_HOLD: Duration = Duration::from_secs(2);

/// What an append takes of the window.
pub(super) fn large_bytes(append: &Tagged) -> usize {
    Some(append.entry.len()).filter(|bytes| *bytes >= LARGE_ENTRY_BYTES).unwrap_or(0)
}

pub(super) fn large_bytes_in(block: &RawBlock) -> usize {
    block.appends().map(|append| large_bytes(&append)).sum()
}

/// The readers that send receipts.
#[derive(Default)]
pub(super) struct Audience(Mutex<Vec<Weak<Mutex<Receipts>>>>);

/// What one reader's receipts show. Offsets count the log's bytes.
#[derive(Default)]
pub(super) struct Receipts {
    reached: Option<u64>,
    /// The piece of the log that is being timed: when it was sent, and where it starts and ends.
    timed: Option<(Instant, u64, u64)>,
    /// What it would take in [`WINDOW_TIME`], by the last piece that was timed.
    window_bytes: u64,
    /// The least time that a piece has taken, which is about the round trip with no queue.
    least_time: Option<Duration>,
    /// When the bytes after this offset were sent, if they are sure to earn a receipt and have not yet.
    probe: Option<(Instant, u64)>,
    is_near: bool,
}

impl Receipts {
    /// Notes that the log is being sent from `start` to `end`.
    pub fn sending(&mut self, start: u64, end: u64, now: Instant) {
        if self.reached.is_none() || end - start >= RECEIPT_BYTES {
            self.probe.get_or_insert((now, start));
        }
        if end - start >= MIN_TIMED_BYTES {
            self.timed.get_or_insert((now, self.reached.unwrap_or(start).min(start), end));
        }
    }

    /// Whether more may be sent after `offset`, if the feed began at `start`. Left to TCP, one reader of history would fill
    /// the link's queue, and consensus would wait behind that. It gets twice what its distance needs, as in BBR.
    pub fn has_room(&self, start: u64, offset: u64) -> bool {
        let round_trips = 2.0 * self.least_time.unwrap_or_default().div_duration_f64(WINDOW_TIME);
        let most = MIN_FEED_BYTES.max((self.window_bytes as f64 * round_trips) as u64);
        offset.saturating_sub(self.reached.unwrap_or(start)) < most
    }

    /// Whether the reader has sent any.
    pub fn are_sent(&self) -> bool {
        self.reached.is_some()
    }

    /// Whether they show that the byte at this offset has arrived.
    pub fn cover(&self, offset: u64) -> bool {
        self.reached.is_some_and(|reached| reached > offset)
    }

    /// Whether one has ever come at once.
    pub fn is_near(&self) -> bool {
        self.is_near
    }

    pub fn reached(&mut self, offset: u64, now: Instant) {
        self.reached = Some(offset);
        if let Some((sent_at, _)) = self.probe.take_if(|(_, start)| *start < offset) {
            self.is_near |= now - sent_at < NEAR;
        }
        if let Some((sent_at, start, end)) = self.timed.take_if(|(_, _, end)| *end <= offset) {
            self.least_time = Some(self.least_time.unwrap_or(Duration::MAX).min(now - sent_at));
            let measured = ((end - start) as f64 * WINDOW_TIME.div_duration_f64(now - sent_at)) as u64;
            self.window_bytes = measured.min(self.window_bytes.max(MAX_GROWTH * (end - start)));
        }
    }
}

impl Audience {
    /// A reader counts from its first receipt, until this is dropped.
    pub fn admit(&self) -> Arc<Mutex<Receipts>> {
        let (mut readers, receipts) = (lock(&self.0), Arc::default());
        readers.retain(|reader| reader.strong_count() > 0);
        readers.push(Arc::downgrade(&receipts));
        receipts
    }

    /// The window, and how much of it is free if the log ends at `end`. It goes by the median reader, so that a few that
    /// are paused or read history hold nobody up.
    fn window(&self, end: u64) -> Window {
        let window = |reader: Arc<Mutex<Receipts>>| {
            let Receipts { reached, window_bytes, .. } = *lock(&reader);
            let bytes = MIN_WINDOW_BYTES.max(window_bytes as usize);
            Some(Window { free_bytes: bytes.saturating_sub(end.saturating_sub(reached?) as usize), bytes })
        };
        let mut windows: Vec<_> = lock(&self.0).iter().filter_map(Weak::upgrade).filter_map(window).collect();
        windows.sort_unstable();
        let unknown = Window { free_bytes: MIN_WINDOW_BYTES, bytes: MIN_WINDOW_BYTES };
        windows.get(windows.len() / 2).copied().unwrap_or(unknown)
    }

    /// Whether the readers are behind, and so this replica's link is probably full.
    pub fn is_behind(&self, end: u64) -> bool {
        let Window { free_bytes, bytes } = self.window(end);
        free_bytes < bytes / 2
    }

    /// How many bytes of large entries a block may have, if blocks that are not final yet hold `unfinal_bytes` of them,
    /// and this leader last had room for any this long ago. Its last one may overrun that, so that any size gets through.
    pub fn allowance(&self, end: u64, unfinal_bytes: usize, since_last: Duration) -> usize {
        let Window { free_bytes, bytes } = self.window(end);
        let free_bytes =
            if since_last < LONGEST_HOLD { free_bytes.saturating_sub(unfinal_bytes) } else { bytes };
        free_bytes.min(bytes / BLOCKS_PER_WINDOW)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Window {
    free_bytes: usize,
    bytes: usize,
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;

    /// A reader that has taken the log's first megabyte in this time.
    fn reader(audience: &Audience, took: Duration) -> Arc<Mutex<Receipts>> {
        let (receipts, now) = (audience.admit(), Instant::now());
        lock(&receipts).sending(0, MB, now);
        lock(&receipts).reached(MB, now + took);
        receipts
    }

    #[test]
    fn the_window_follows_the_median_reader_that_is_still_there() {
        let audience = Audience::default();
        let mut readers = Vec::from([1, 2, 100].map(|times| reader(&audience, WINDOW_TIME * times)));
        let allowance = |end, unfinal_bytes| audience.allowance(end, unfinal_bytes, Duration::ZERO);
        assert_eq!(allowance(MB, 0), 250_000);
        assert_eq!(allowance(MB + 200_000, 150_000), 150_000);
        readers.drain(..2);
        assert_eq!(allowance(MB, 0), MIN_WINDOW_BYTES / 2);
    }

    #[test]
    fn a_reader_of_history_has_twice_what_its_distance_needs_on_its_way_however_long_the_queue_grows() {
        let (mut receipts, now) = (Receipts::default(), Instant::now());
        assert!(receipts.has_room(0, 0) && !receipts.has_room(0, MIN_FEED_BYTES));
        // The link carries a megabyte in a round trip.
        for (start, end) in [(0, 1), (1, 3), (3, 6)] {
            receipts.sending(start * MB, end * MB, now);
            receipts.reached(end * MB, now + WINDOW_TIME * (end - start) as u32);
            assert!(receipts.has_room(0, (end + 1) * MB) && !receipts.has_room(0, (end + 2) * MB));
        }
    }

    #[test]
    fn a_short_piece_that_arrives_at_once_does_not_open_the_window_wide() {
        let (mut receipts, now) = (Receipts::default(), Instant::now());
        receipts.sending(0, MIN_TIMED_BYTES, now);
        receipts.reached(MIN_TIMED_BYTES, now);
        assert_eq!(receipts.window_bytes, MAX_GROWTH * MIN_TIMED_BYTES);
    }

    #[test]
    fn slow_readers_cannot_keep_large_entries_out() {
        let audience = Audience::default();
        let _reader = reader(&audience, WINDOW_TIME);
        assert_eq!(audience.allowance(100 * MB, 0, Duration::ZERO), 0);
        assert_eq!(audience.allowance(100 * MB, 0, LONGEST_HOLD), 500_000);
    }
}
