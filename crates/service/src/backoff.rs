//! The one rule for doing anything again: **when things are slow, nobody sends more.**
//!
//! A node cannot tell a lost message from a slow one, and if it is slow, sending it again makes it slower. So:
//!
//! - what is still on its way is not sent again;
//! - each repeat waits twice as long as the one before ([`Backoff`], [`Retry`]), and repeats never stop;
//! - where one sender has many things to repeat, it works on a fixed number of them at a time.
//!
//! Nothing here reads a clock or draws a random number, so the simulator replays it exactly. A time is a reading of any
//! clock that never goes back. The best clock is one that stands still while what we wait for does, such as the log's
//! uptime.

use std::time::Duration;

/// How long to pause between tries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backoff {
    /// The least pause after the first try.
    pub first: Duration,
    /// The least pause doubles with each try, up to this.
    pub longest: Duration,
}

impl Backoff {
    /// The pause after `repeats + 1` tries. Up to half as much again is added, so that those who failed together do
    /// not return together. For that, each sender passes another `seed`, which may be the same every time.
    pub fn pause(self, repeats: u32, seed: u64) -> Duration {
        let least = self.first.saturating_mul(2u32.saturating_pow(repeats)).min(self.longest);
        // Fibonacci hashing: neighbouring seeds and tries get top bits that are far apart.
        let jitter = seed.wrapping_add(repeats.into()).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56;
        least.saturating_add(least / 512 * jitter as u32)
    }
}

/// The tries of one thing. Replace it with the default when the thing has succeeded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Retry {
    tries: u32,
    due_at: Duration,
}

impl Retry {
    /// Whether to try now: at once the first time, and then after each pause. If so, the try is counted.
    pub fn is_due(&mut self, now: Duration, backoff: Backoff, seed: u64) -> bool {
        let due = now >= self.due_at;
        if due {
            self.tried(now, backoff, seed);
        }
        due
    }

    /// Counts a try, and starts the pause after it.
    pub fn tried(&mut self, now: Duration, backoff: Backoff, seed: u64) {
        self.due_at = now.saturating_add(backoff.pause(self.tries, seed));
        self.tries = self.tries.saturating_add(1);
    }

    /// When the pause ends.
    pub fn due_at(&self) -> Duration {
        self.due_at
    }

    /// How many tries have been counted.
    pub fn tries(&self) -> u32 {
        self.tries
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const BACKOFF: Backoff = Backoff { first: SECOND, longest: Duration::from_secs(8) };

    #[test]
    fn pauses_double_up_to_the_longest_and_never_end() {
        for (repeats, least_s) in [(0, 1), (1, 2), (2, 4), (3, 8), (4, 8), (u32::MAX, 8)] {
            let least = SECOND * least_s;
            assert!((0..100).all(|seed| (least..least * 3 / 2).contains(&BACKOFF.pause(repeats, seed))));
        }
    }

    #[test]
    fn those_who_failed_together_return_apart() {
        let pauses: BTreeSet<_> = (0..64).map(|seed| BACKOFF.pause(0, seed)).collect();
        assert_eq!(pauses.len(), 64);
    }

    #[test]
    fn a_retry_is_due_at_once_and_then_after_each_pause() {
        let mut retry = Retry::default();
        let due = (0..8).filter(|&second| retry.is_due(SECOND * second, BACKOFF, 0));
        assert_eq!(due.collect::<Vec<_>>(), [0, 1, 4]);
    }
}
