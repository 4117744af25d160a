//! Duties set no timers: in every step they look at the clock, and see what has become due.

use std::time::Duration;

/// A reading of a clock that never goes back. Its origin does not matter.
pub type Time = Duration;

/// A statement that has not shown up on the log after this long is posted again.
pub(crate) const REPOST_AFTER: Duration = Duration::from_secs(3);

/// Keeps something from being done again before it has had time to take effect.
#[derive(Clone, Copy, Default)]
pub(crate) struct Retry(Option<Time>);

impl Retry {
    /// True the first time, and then once in each `interval`.
    pub fn is_due(&mut self, now: Time, interval: Duration) -> bool {
        let due = self.0.is_none_or(|last| now >= last + interval);
        if due {
            self.0 = Some(now);
        }
        due
    }
}

/// Stand-bys step in by waves that double in size: rank 1, then 2 and 3, then 4 to 7.
pub(crate) fn wave(rank: usize) -> u32 {
    usize::BITS - rank.leading_zeros()
}
