//! Timeouts that grow when they prove too short.
//!
//! Simplex finalizes nothing unless a view can finish within its timeouts, and the engine's are fixed.
//! So the engine is given a clock of its own, which runs slower while views pass and none becomes
//! final. A cluster that has lost its quorum passes no views, so it heals at full speed.
//!
//! Both ways follow the time that views really take, by the median of several, which neither `f` leaders nor one outage can set.

use std::time::Duration;

use tokio::time::Instant;

use super::Timing;

/// Views can fail for a reason that no timeout cures, and the first views after that must not take long. So doubling ends here.
const MAX_DOUBLED_STRETCH: u32 = 32;
/// Only views that outlast their timeouts, as on very slow disks, lead beyond it.
const MAX_STRETCH: u32 = 512;
/// A leader gets so many times as long as failed views have taken beyond their timeouts.
const OVERRUNS: u32 = 2;
/// It needs no more than so many times as long as final views take.
const FINAL_VIEWS: u32 = 4;
/// That is judged by at least this many.
const MIN_SAMPLE: usize = 9;
/// After this many final views at one stretch, half of it is tried.
const RECOVERY_VIEWS: u32 = 32;

pub(super) struct SlowClock {
    /// How many times slower than real time the clock runs.
    stretch: u32,
    /// While the log [rests](super::rest).
    is_stopped: bool,
    /// A real time, and what the clock showed then.
    set_at: (Instant, Duration),
    max_faulty: usize,
    timing: Timing,
    /// The last view that has ended, and when.
    last_view: (u64, Instant),
    /// How long each view has taken since the last final one.
    unfinal: Vec<Duration>,
    last_final: Instant,
    /// The times between the last few final views.
    gaps: Vec<Duration>,
    final_views: u32,
}

impl SlowClock {
    pub fn new(max_faulty: usize, timing: Timing, now: Instant) -> Self {
        let set_at = (now, Duration::ZERO);
        Self {
            stretch: 1,
            is_stopped: false,
            set_at,
            max_faulty,
            timing,
            last_view: (0, now),
            unfinal: Vec::new(),
            last_final: now,
            gaps: Vec::new(),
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
        if view <= self.last_view.0 {
            return;
        }
        self.unfinal.push(now - std::mem::replace(&mut self.last_view, (view, now)).1);
        // Faulty leaders explain `f` failed views in a row, and two are to spare.
        if self.unfinal.len() > self.max_faulty + 2 {
            let timeout = Duration::from_millis(self.timing.view_timeout_ms) * self.stretch;
            let overrun = median(&mut self.unfinal).saturating_sub(timeout);
            let doubled = (2 * self.stretch).min(MAX_DOUBLED_STRETCH).max(self.stretch);
            self.set_stretch(doubled.max(self.stretch_for(overrun * OVERRUNS)), now);
        }
    }

    pub fn view_finalized(&mut self, now: Instant) {
        self.unfinal.clear();
        self.gaps.push(now - std::mem::replace(&mut self.last_final, now));
        self.final_views += 1;
        if self.final_views >= RECOVERY_VIEWS {
            self.set_stretch(self.stretch / 2, now);
        } else if self.gaps.len() >= MIN_SAMPLE.max(2 * self.max_faulty + 1) {
            let gap = median(&mut std::mem::take(&mut self.gaps));
            let enough = self.stretch_for(gap * FINAL_VIEWS);
            if enough < self.stretch {
                self.set_stretch(enough, now);
            }
        }
    }

    /// How long a leader has now.
    pub fn leader_timeout(&self) -> Duration {
        Duration::from_millis(self.timing.leader_timeout_ms) * self.stretch
    }

    /// The stretch that gives a leader this long.
    fn stretch_for(&self, time: Duration) -> u32 {
        time.as_millis().div_ceil(self.timing.leader_timeout_ms.into()).min(MAX_STRETCH.into()) as u32
    }

    fn set_stretch(&mut self, stretch: u32, now: Instant) {
        self.set_at = (now, self.elapsed(now));
        self.stretch = stretch.max(1);
        (self.unfinal, self.gaps, self.final_views) = Default::default();
    }
}

/// The lower of the middle two, if their number is even.
fn median(times: &mut [Duration]) -> Duration {
    *times.select_nth_unstable((times.len() - 1) / 2).1
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Preset;

    #[test]
    fn a_dead_leader_stretches_nothing() {
        let now = Instant::now();
        let mut clock = SlowClock::new(1, Preset::OneSite.timing(), now);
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
        let mut clock = SlowClock::new(1, Preset::OneSite.timing(), start);
        (1..=100).for_each(|view| clock.view_ended(view.into(), start + each * view));
        (clock, start + each * 100)
    }

    #[test]
    fn timeouts_grow_until_very_slow_disks_can_meet_them() {
        let (three_syncs, leader_timeout) = (Duration::from_secs(9), Duration::from_millis(200));
        let stretch = after_failed_views(three_syncs).0.stretch();
        assert!(leader_timeout * stretch > three_syncs, "no leader has time enough");
    }

    #[test]
    fn timeouts_shrink_once_views_are_quick_again() {
        let (mut clock, now) = after_failed_views(Duration::from_secs(1));
        (1..=30).for_each(|view| clock.view_finalized(now + Duration::from_millis(25) * view));
        assert!(clock.stretch() <= 2, "a faulty leader still has long turns");
    }

    #[test]
    fn views_that_fail_by_their_timeouts_alone_stretch_no_further_however_long_that_lasts() {
        let mut now = Instant::now();
        let mut clock = SlowClock::new(1, Preset::OneSite.timing(), now);
        for view in 1..1_000 {
            // One in each four lasts for an outage.
            now +=
                Duration::from_millis(if view % 4 == 0 { 600_000 } else { 310 * u64::from(clock.stretch()) });
            clock.view_ended(view, now);
        }
        assert_eq!(clock.stretch(), MAX_DOUBLED_STRETCH);
    }

    #[test]
    fn failed_views_slow_the_clock_and_final_ones_restore_it() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let mut clock = SlowClock::new(1, Preset::OneSite.timing(), start);
        (1..=8).for_each(|view| clock.view_ended(view, start + second));
        assert_eq!(clock.elapsed(start + 5 * second), 2 * second);
        (0..2 * RECOVERY_VIEWS).for_each(|_| clock.view_finalized(start + 5 * second));
        assert_eq!(clock.elapsed(start + 6 * second), 3 * second);
    }
}
