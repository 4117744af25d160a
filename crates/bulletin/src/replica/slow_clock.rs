//! Timeouts that grow when they prove too short.
//!
//! Simplex finalizes nothing unless a view can finish within its timeouts, and the engine's are fixed.
//! So the engine is given a clock of its own, which runs slower while views pass and none becomes
//! final. A cluster that has lost its quorum passes no views, so it heals at full speed.

use std::time::Duration;

use tokio::time::Instant;

const MAX_STRETCH: u32 = 32;
/// After this many final views at one stretch, half of it is tried.
const RECOVERY_VIEWS: u32 = 32;

pub(super) struct SlowClock {
    /// How many times slower than real time the clock runs.
    stretch: u32,
    /// While the log [rests](super::rest).
    is_stopped: bool,
    /// A real time, and what the clock showed then.
    set_at: (Instant, Duration),
    /// Faulty leaders explain this many failed views in a row, with some to spare.
    excusable_views: u32,
    last_view: u64,
    unfinal_views: u32,
    final_views: u32,
}

impl SlowClock {
    pub fn new(max_faulty: usize, now: Instant) -> Self {
        let excusable_views = max_faulty as u32 + 2;
        let set_at = (now, Duration::ZERO);
        Self {
            stretch: 1,
            is_stopped: false,
            set_at,
            excusable_views,
            last_view: 0,
            unfinal_views: 0,
            final_views: 0,
        }
    }

    pub fn stretch(&self) -> u32 {
        self.stretch
    }

    /// The slow clock's reading.
    pub fn elapsed(&self, now: Instant) -> Duration {
        let run = if self.is_stopped { Duration::ZERO } else { now.saturating_duration_since(self.set_at.0) };
        self.set_at.1 + run / self.stretch
    }

    pub fn set_stopped(&mut self, is_stopped: bool, now: Instant) {
        (self.set_at, self.is_stopped) = ((now, self.elapsed(now)), is_stopped);
    }

    /// A quorum has moved past this view, with or without a block.
    pub fn view_ended(&mut self, view: u64, now: Instant) {
        if view > self.last_view {
            self.last_view = view;
            self.unfinal_views += 1;
            if self.unfinal_views > self.excusable_views {
                self.set_stretch(self.stretch * 2, now);
            }
        }
    }

    pub fn view_finalized(&mut self, now: Instant) {
        self.unfinal_views = 0;
        self.final_views += 1;
        if self.final_views >= RECOVERY_VIEWS {
            self.set_stretch(self.stretch / 2, now);
        }
    }

    fn set_stretch(&mut self, stretch: u32, now: Instant) {
        self.set_at = (now, self.elapsed(now));
        self.stretch = stretch.clamp(1, MAX_STRETCH);
        (self.unfinal_views, self.final_views) = (0, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dead_leader_stretches_nothing() {
        let now = Instant::now();
        let mut clock = SlowClock::new(1, now);
        for view in 1..100 {
            clock.view_ended(view, now);
            if view % 4 != 0 {
                clock.view_finalized(now);
            }
            assert_eq!(clock.stretch(), 1);
        }
    }

    /// Timeouts after a hundred views that have each failed in this time.
    fn after_failed_views(each: Duration) -> (SlowClock, Instant) {
        let start = Instant::now();
        let mut clock = SlowClock::new(1, start);
        (1..=100).for_each(|view| clock.view_ended(view.into(), start + each * view));
        (clock, start + each * 100)
    }

    #[test]
    #[should_panic(expected = "no leader has time enough")]
    fn known_bug_433_timeouts_grow_until_very_slow_disks_can_meet_them() {
        let (three_syncs, leader_timeout) = (Duration::from_secs(9), Duration::from_millis(200));
        let stretch = after_failed_views(three_syncs).0.stretch();
        assert!(leader_timeout * stretch > three_syncs, "no leader has time enough");
    }

    #[test]
    #[should_panic(expected = "a faulty leader still has long turns")]
    fn known_bug_433_timeouts_shrink_once_views_are_quick_again() {
        let (mut clock, now) = after_failed_views(Duration::from_secs(1));
        (1..=30).for_each(|view| clock.view_finalized(now + Duration::from_millis(25) * view));
        assert!(clock.stretch() <= 2, "a faulty leader still has long turns");
    }

    #[test]
    fn failed_views_slow_the_clock_and_final_ones_restore_it() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let mut clock = SlowClock::new(1, start);
        (1..=8).for_each(|view| clock.view_ended(view, start + second));
        assert_eq!(clock.elapsed(start + 5 * second), 2 * second);
        (0..2 * RECOVERY_VIEWS).for_each(|_| clock.view_finalized(start + 5 * second));
        assert_eq!(clock.elapsed(start + 6 * second), 3 * second);
    }
}
