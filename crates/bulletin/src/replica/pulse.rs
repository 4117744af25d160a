//! How long a replica may go without a new final block, and still call the log growing. No I/O, and no clock.
//!
//! That is two seconds, unless links or disks are so slow that blocks are older than that whenever they become final. The
//! [lookout](super::lookout) measures that with the nearest quorum, so neither a leader nor a timestamp enters it.
//!
//! A replica that is cut off cannot tell that from a slow log. So this guides readiness and the choice of sources, and no answer.

use std::time::{Duration, Instant};

const LEAST_LIMIT: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct Pulse {
    /// The newest final view, and when the engine saw that.
    last_final: Option<(u64, Instant)>,
    /// How long a block could take then.
    block_time: Duration,
    /// For how long the log has rested since.
    rested: Duration,
}

impl Pulse {
    pub fn view_finalized(&mut self, view: u64, block_time: Duration, now: Instant) {
        if self.last_final.is_none_or(|(last, _)| last < view) {
            *self = Self { last_final: Some((view, now)), block_time, rested: Duration::ZERO };
        }
    }

    /// The others have found this replica late for a while.
    pub fn limp(&mut self) {
        self.last_final = None;
    }

    /// The log [rests](crate::Admission::rest) for this long, which says nothing against it.
    pub fn rest(&mut self, time: Duration) {
        self.rested += time;
    }

    /// A log whose newest block is this old is standing still, or the replica is behind.
    pub fn age_limit(&self) -> Duration {
        self.block_time.max(LEAST_LIMIT) + self.rested
    }

    /// Whether the engine has seen a block become final within the limit. If not, it is cut off, or its disk hangs, or the
    /// log stands still.
    pub fn beats(&self, now: Instant) -> bool {
        self.last_final.is_some_and(|(_, at)| now - at < self.age_limit())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_follows_slow_blocks_and_rests_and_no_repeated_certificate_renews_it() {
        let (mut pulse, start) = (Pulse::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        assert!(!pulse.beats(start));
        pulse.view_finalized(1, Duration::from_secs(9), start);
        assert!(pulse.beats(at(8_999)) && !pulse.beats(at(9_000)));
        pulse.view_finalized(2, Duration::from_millis(300), at(1_000));
        pulse.view_finalized(2, Duration::from_millis(300), at(2_000));
        assert!(pulse.beats(at(2_999)) && !pulse.beats(at(3_000)));
        pulse.rest(Duration::from_secs(1));
        assert!(pulse.beats(at(3_999)) && !pulse.beats(at(4_000)));
    }
}
