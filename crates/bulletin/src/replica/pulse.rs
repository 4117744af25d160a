//! How long a replica may go without a new final block, and still call the log growing. No I/O, and no clock.
//!
//! That is two seconds, unless the log is so slow that its blocks are older than that whenever they become final. So the
//! replica times each final view by its steady clock, from the end of the view before, and allows a few times the quickest of
//! the last `2f + 1`. No timestamp enters this. A leader can drag out its own views, but an honest one's is among those.
//!
//! A replica that is cut off cannot tell that from a slow log. So this guides readiness and the choice of sources, and no answer.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

const LEAST_LIMIT: Duration = Duration::from_secs(2);
/// A block is the newest from its own view until the next is final, and a dead leader's view may lie between.
const LIMIT_IN_VIEWS: u32 = 4;
/// A view becomes final within a few more, or never.
const KEPT_ENDS: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Pulse {
    /// When the engine first knew that each of the last views was over, oldest first.
    ends: VecDeque<(u64, Instant)>,
    /// The newest final view, and when the engine saw that.
    last_final: Option<(u64, Instant)>,
    /// How long the last final views took, newest first.
    took: VecDeque<Duration>,
    /// The least of those, once there are enough.
    quickest: Duration,
    /// For how long the log has rested since the newest final view.
    rested: Duration,
}

impl Pulse {
    /// A quorum has moved past this view, with or without a block.
    pub fn view_ended(&mut self, view: u64, now: Instant) {
        if self.ends.back().is_none_or(|&(last, _)| view > last) {
            self.ends.push_back((view, now));
            self.ends.drain(..self.ends.len().saturating_sub(KEPT_ENDS));
        }
    }

    pub fn view_finalized(&mut self, view: u64, max_faulty: usize, now: Instant) {
        if self.last_final.is_some_and(|(last, _)| view <= last) {
            return;
        }
        self.last_final = Some((view, now));
        let rested = std::mem::take(&mut self.rested);
        // A view that the engine has skipped took no time: the others are quicker than it is.
        self.view_ended(view, now);
        let began = self.ends.iter().find(|&&(ended, _)| ended + 1 >= view).map_or(now, |&(_, at)| at);
        // Liars can lead `f` views in a row, spoil an early proposal, and lead `f` more.
        let views = 2 * max_faulty + 1;
        self.took.push_front((now - began).saturating_sub(rested));
        self.took.truncate(views);
        if self.took.len() == views {
            self.quickest = self.took.iter().copied().min().unwrap_or_default();
        }
    }

    /// A log whose newest block is this old is standing still, or the replica is behind.
    pub fn limit(&self) -> Duration {
        (self.quickest * LIMIT_IN_VIEWS).max(LEAST_LIMIT)
    }

    /// The log [rests](super::rest) for this long, which says nothing against it.
    pub fn rest(&mut self, time: Duration) {
        self.rested += time;
    }

    /// The limit, and the time for which the log has rested.
    pub fn age_limit(&self) -> Duration {
        self.limit() + self.rested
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

    /// One of four replicas.
    struct Bench {
        pulse: Pulse,
        view: u64,
        now: Instant,
    }

    impl Bench {
        fn new() -> Self {
            let (mut pulse, now) = (Pulse::default(), Instant::now());
            pulse.view_ended(0, now);
            Self { pulse, view: 0, now }
        }

        /// Finalizes views that take these times, and gives the limit after each.
        fn limits_ms<const N: usize>(&mut self, views_ms: [u64; N]) -> [u128; N] {
            views_ms.map(|took_ms| {
                (self.view, self.now) = (self.view + 1, self.now + Duration::from_millis(took_ms));
                self.pulse.view_finalized(self.view, 1, self.now);
                self.pulse.limit().as_millis()
            })
        }

        fn beats_after(&self, ms: u64) -> bool {
            self.pulse.beats(self.now + Duration::from_millis(ms))
        }
    }

    #[test]
    fn three_slow_views_raise_the_limit_and_one_quick_one_restores_it() {
        let mut bench = Bench::new();
        assert!(!bench.beats_after(0));
        assert_eq!(bench.limits_ms([3_000, 2_500, 3_000]), [2_000, 2_000, 10_000]);
        assert!(bench.beats_after(9_999) && !bench.beats_after(10_000));
        assert_eq!(bench.limits_ms([500]), [2_000]);
        assert!(bench.beats_after(1_999) && !bench.beats_after(2_000));
    }

    #[test]
    fn neither_a_leader_that_drags_out_its_views_nor_an_outage_raises_the_limit() {
        let views_ms = [100, 9_000, 100, 9_000, 9_000, 100, 600_000, 9_000, 100];
        assert_eq!(Bench::new().limits_ms(views_ms), [2_000; 9]);
    }

    #[test]
    fn failed_views_and_repeated_certificates_do_not_raise_the_limit() {
        let mut bench = Bench::new();
        for _ in 0..10 {
            (bench.view, bench.now) = (bench.view + 1, bench.now + Duration::from_secs(9));
            bench.pulse.view_ended(bench.view, bench.now);
            assert_eq!(bench.limits_ms([100]), [2_000]);
        }
        for _ in 0..10 {
            bench.now += Duration::from_secs(9);
            bench.pulse.view_finalized(bench.view, 1, bench.now);
            assert!(!bench.beats_after(0));
        }
    }

    #[test]
    fn a_replica_that_hears_only_now_and_then_of_a_quick_log_keeps_its_limit() {
        let mut bench = Bench::new();
        for _ in 0..10 {
            bench.view += 30;
            assert_eq!(bench.limits_ms([3_000]), [2_000]);
        }
    }

    #[test]
    fn a_replica_stays_live_between_blocks_that_are_twenty_seconds_apart_and_for_four_views_at_most() {
        let mut bench = Bench::new();
        bench.limits_ms([20_000; 10]);
        assert!(bench.beats_after(19_999), "the log grows, but its replica is not live");
        assert!(bench.beats_after(79_999) && !bench.beats_after(80_000));
    }
}
