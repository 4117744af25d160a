//! The log's time never comes back, so a replica is slow to believe that its clock has leapt ahead.
//!
//! A running process can tell a leap from an outage, since its steady clock counts only the outage. The leap may still be
//! true, as when a machine wakes, so it is believed in the end, or once enough other replicas have the same time. Until then
//! the replica votes for nothing, and a clock that is put right meanwhile has done no harm.

use std::collections::HashSet;

use tokio::time::Instant;

/// A clock agrees with the log if it is this near to the newest block. A leap of this much is believed at once.
const NEAR_MS: u64 = 60_000;
/// The rest of a leap is believed after one part in this many of it has passed.
const SHARE: u64 = 100;

#[derive(Default)]
pub(super) struct Leaps {
    /// The last reading that agreed with the log, and when it was taken.
    agreed: Option<(u64, Instant)>,
    is_in_doubt: bool,
    /// The replicas that have had this replica's time during this doubt, by their places in the cluster.
    seconders: HashSet<usize>,
}

impl Leaps {
    /// Whether to go by this reading, taken `at` this moment, for a child of a block with this timestamp.
    pub fn believes(&mut self, now_ms: u64, at: Instant, parent_ms: u64) -> bool {
        if now_ms.abs_diff(parent_ms) <= NEAR_MS {
            self.agreed = Some((now_ms, at));
        }
        let is_in_doubt = self.agreed.is_some_and(|(then_ms, then)| {
            now_ms > then_ms + NEAR_MS + SHARE * at.saturating_duration_since(then).as_millis() as u64
        });
        if is_in_doubt && !self.is_in_doubt {
            tracing::error!(
                ahead_of_the_log_s = now_ms.saturating_sub(parent_ms) / 1_000,
                "the clock has leapt ahead, so this replica does not vote for now; put the clock right, \
                 and restart the replica only if the clock is right"
            );
        }
        if !is_in_doubt {
            self.seconders.clear();
        }
        self.is_in_doubt = is_in_doubt;
        !is_in_doubt
    }

    /// This replica believes a time that fits our reading. More of those than can lie end a doubt. The log may be unable to move
    /// without us, and so to agree with our clock.
    pub fn seconded(&mut self, now_ms: u64, at: Instant, place: usize, max_faulty: usize) {
        self.seconders.extend(self.is_in_doubt.then_some(place));
        if self.seconders.len() > max_faulty {
            *self = Self { agreed: Some((now_ms, at)), ..Self::default() };
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const DAY_MS: u64 = 86_400_000;

    #[test]
    fn only_a_leap_that_the_log_has_not_made_is_doubted_and_not_for_ever() {
        let start = Instant::now();
        let believes = |now_ms, after_s, parent_ms| {
            let mut leaps = Leaps::default();
            assert!(leaps.believes(DAY_MS, start, DAY_MS));
            leaps.believes(now_ms, start + Duration::from_secs(after_s), parent_ms)
        };
        assert!(!believes(2 * DAY_MS, 863, DAY_MS));
        assert!(believes(2 * DAY_MS, 864, DAY_MS));
        assert!(believes(DAY_MS + NEAR_MS, 0, DAY_MS));
        assert!(believes(2 * DAY_MS, 86_400, DAY_MS), "the log has stood still");
        assert!(believes(2 * DAY_MS, 1, 2 * DAY_MS), "this machine alone has slept");
        assert!(believes(0, 1, DAY_MS), "a clock that was set back moves nothing");
        assert!(Leaps::default().believes(2 * DAY_MS, start, DAY_MS), "a start after an outage");
    }

    #[test]
    fn more_replicas_than_can_lie_end_one_doubt() {
        let (at, mut leaps) = (Instant::now(), Leaps::default());
        let is_seconded = |leaps: &mut Leaps, place| {
            leaps.seconded(2 * DAY_MS, at, place, 1);
            leaps.believes(2 * DAY_MS, at, DAY_MS)
        };
        for place in [1, 1, 2] {
            assert!(leaps.believes(DAY_MS, at, DAY_MS));
            assert!(!leaps.believes(2 * DAY_MS, at, DAY_MS));
            assert!(!is_seconded(&mut leaps, place), "an earlier doubt's seconder counts");
        }
        assert!(!is_seconded(&mut leaps, 2), "one liar counts twice");
        assert!(is_seconded(&mut leaps, 1));
        assert!(!leaps.believes(3 * DAY_MS, at, DAY_MS));
    }
}
