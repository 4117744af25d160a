//! Spreads a block's bytes out in time, on their way to one reader.
//!
//! A block goes to all readers in the same instant. Written whole, the copies overflow the queue of the replica's link,
//! and whoever loses a packet there waits 200 ms or more for it. So each feed gets small slices, at its share of the
//! link. The kernel's own pacing is no substitute: it sends whole segments, and where those are large one holds a block.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// A feed gets this much of its rate in one write. One slice for every feed must fit in the link's queue.
const SLICE: Duration = Duration::from_millis(5);
/// A timer can fire this late, and a feed may make up for that.
const TIMER_ERROR: Duration = Duration::from_millis(2);

/// When one feed's next slice may leave.
pub(super) struct Pacer(Instant);

impl Pacer {
    pub fn new() -> Self {
        Self(Instant::now())
    }

    /// Waits until a slice may leave at this rate, and says how many of these bytes it holds.
    pub async fn next_slice(&mut self, waiting_bytes: usize, bytes_per_s: f64) -> usize {
        if self.0 > Instant::now() {
            sleep_until(self.0).await;
        }
        let bytes = waiting_bytes.min((SLICE.as_secs_f64() * bytes_per_s).ceil() as usize);
        self.0 =
            self.0.max(Instant::now() - TIMER_ERROR) + Duration::from_secs_f64(bytes as f64 / bytes_per_s);
        bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_block_leaves_in_slices_at_the_feeds_rate_however_long_the_feed_was_idle() {
        let mut pacer = Pacer::new();
        tokio::time::sleep(Duration::from_secs(60)).await;
        let (started, mut left) = (Instant::now(), 100_000);
        while left > 0 {
            let slice = pacer.next_slice(left, 1_000_000.0).await;
            assert!(slice <= 5_000);
            left -= slice;
        }
        assert!((90..=100).contains(&started.elapsed().as_millis()), "{:?}", started.elapsed());
    }
}
