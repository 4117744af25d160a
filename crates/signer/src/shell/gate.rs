//! Holds the sweep's thread back while a payout is being signed.
//!
//! A payout needs a processor in every member of a quorum, several times over. Members learn of it together, so their sweeps
//! all stop together, which rests that each takes by itself cannot do (journal/72-a-hundred-on-one-host.md).

use std::{
    sync::{Condvar, Mutex},
    time::{Duration, Instant},
};

/// The thread may wait here for this many times as long as it has worked and rested, so no stream of payouts can starve it.
/// Rests alone would earn too little: a short job waits for its processor before it begins, and then takes no rest
/// (journal/97-the-last-series.md).
const WAITS_PER_WORK: u32 = 3;
/// It can save up this much, which is enough for a payout that needs a second session.
pub(super) const MAX_SAVED: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct Gate {
    is_shut: Mutex<bool>,
    opened: Condvar,
}

impl Gate {
    pub fn set(&self, is_shut: bool) {
        if std::mem::replace(&mut *self.is_shut.lock().expect("a panic ends the process"), is_shut)
            && !is_shut
        {
            self.opened.notify_one();
        }
    }

    /// Adds what the time `spent` on the last job earns to what is `saved`, and spends that for as long as the gate is shut.
    pub fn pass(&self, saved: &mut Duration, spent: Duration) {
        *saved = self.wait(MAX_SAVED.min(*saved + WAITS_PER_WORK * spent));
    }

    /// Returns what is left of the `limit`.
    fn wait(&self, limit: Duration) -> Duration {
        let (began, is_shut) = (Instant::now(), self.is_shut.lock().expect("a panic ends the process"));
        drop(self.opened.wait_timeout_while(is_shut, limit, |is_shut| *is_shut));
        limit.saturating_sub(began.elapsed())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3_600);

    #[test]
    fn a_payout_that_is_never_signed_holds_the_sweep_for_what_it_has_saved_and_no_longer() {
        let (gate, began, mut saved) = (Gate::default(), Instant::now(), Duration::ZERO);
        gate.set(true);
        gate.pass(&mut saved, HOUR);
        assert!(began.elapsed() >= MAX_SAVED);
        assert_eq!(saved, Duration::ZERO);
    }

    #[test]
    fn a_thread_saves_only_in_proportion_to_its_work() {
        let mut saved = Duration::ZERO;
        Gate::default().pass(&mut saved, Duration::ZERO);
        assert_eq!(saved, Duration::ZERO);
        let (began, earned) = (Instant::now(), Duration::from_millis(6));
        Gate::default().pass(&mut saved, Duration::from_millis(2));
        assert!((earned.saturating_sub(began.elapsed())..=earned).contains(&saved));
    }

    #[test]
    fn the_sweep_goes_on_when_the_payout_is_signed() {
        let gate = Gate::default();
        for _ in 0..100 {
            gate.set(true);
            std::thread::scope(|scope| {
                scope.spawn(|| gate.set(false));
                assert!(gate.wait(HOUR / 20) > Duration::ZERO);
            });
        }
    }
}
