//! Holds the sweep's thread back while a payout is being signed on a busy host.
//!
//! A payout needs a processor in every member of a quorum, several times over. Members learn of it together, so their sweeps
//! all stop together, which rests that each takes by itself cannot do (journal/72-a-hundred-on-one-host.md).

use std::{
    sync::{Condvar, Mutex},
    time::{Duration, Instant},
};

/// The thread may wait here for this many times as long as it has rested. So on an idle host it never does, and no stream of
/// payouts can starve it.
const WAITS_PER_REST: u32 = 2;
/// It can save up this much, which is enough for a payout that needs a second session.
const MAX_SAVED: Duration = Duration::from_millis(300);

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

    /// Adds what a `rest` earns to what is `saved`, and spends that for as long as the gate is shut.
    pub fn pass(&self, saved: &mut Duration, rest: Duration) {
        *saved = self.wait(MAX_SAVED.min(*saved + WAITS_PER_REST * rest));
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
    fn a_thread_that_never_rests_saves_nothing() {
        let mut saved = Duration::ZERO;
        Gate::default().pass(&mut saved, Duration::ZERO);
        assert_eq!(saved, Duration::ZERO);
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
