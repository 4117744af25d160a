//! How many signatures a background session may be for. Each key has a stake of its own, since each has its own liars.
//!
//! One liar wastes the work of everyone else in its session, and a partial signature proves nothing to third parties,
//! so each coordinator has to find each liar for itself. It does that with small sessions. A sweep begins with a trial
//! of one signature, which finds those that always fail. After a failure the coordinator stakes next to nothing, and
//! doubles that with each success. A later failure then wastes no more than has been signed since the one before,
//! plus [`MIN_STAKE`].
//!
//! Long runs of successes pay for failures in advance. So when a provider is lost, which spoils every open session of every
//! coordinator, they all go on at full size (journal/192-the-sweep-after-a-loss.md).

use federation::transaction::MAX_INPUTS;

use super::MAX_BACKGROUND;
use crate::{Time, timing::MIN_SWEEP_WAVE};

const MIN_STAKE: usize = 8;
/// Where nothing fails, a sweep transaction takes one session.
const MAX_STAKE: usize = MAX_INPUTS;
/// So many signatures pay for one failure.
const LONG_RUN: usize = 3 * MAX_STAKE;

pub(super) struct Stake {
    limit: usize,
    /// The signatures that have yet to pay for a failure.
    saved: usize,
    /// When a session last succeeded, unless there has been a rest since.
    won_at: Option<Time>,
}

impl Default for Stake {
    fn default() -> Self {
        Self { limit: MAX_STAKE, saved: 0, won_at: None }
    }
}

impl Stake {
    pub fn limit(&self) -> usize {
        if self.won_at.is_some() { self.limit } else { 1 }
    }

    pub fn lose(&mut self) {
        match self.saved.checked_sub(LONG_RUN) {
            Some(left) => self.saved = left,
            None => (self.limit, self.saved) = (MIN_STAKE, 0),
        }
    }

    /// A session has made this many signatures.
    pub fn win(&mut self, now: Time, signatures: usize) {
        (self.limit, self.won_at) = ((2 * signatures).clamp(self.limit, MAX_STAKE), Some(now));
        self.saved = (self.saved + signatures).min(MAX_BACKGROUND * LONG_RUN);
    }

    /// We have nothing to sign with this key. By the next time, any member may have changed, unless it is only the gap
    /// between two of the ledger's blocks in one sweep.
    pub fn rest(&mut self, now: Time) {
        if self.won_at.take_if(|at| now > *at + MIN_SWEEP_WAVE).is_some() {
            self.saved = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(sessions: usize, failures: usize) -> Stake {
        let mut stake = Stake::default();
        (0..sessions).for_each(|_| stake.win(Time::ZERO, MAX_STAKE));
        (0..failures).for_each(|_| stake.lose());
        stake
    }

    #[test]
    fn three_whole_sessions_pay_for_a_failure_and_no_run_for_more_than_can_be_open() {
        let limits = [(2, 1), (3, 1), (5, 2), (100, 3), (100, 4)].map(|it| after(it.0, it.1).limit());
        assert_eq!(limits, [MIN_STAKE, MAX_STAKE, MIN_STAKE, MAX_STAKE, MIN_STAKE]);
    }

    #[test]
    fn only_a_long_rest_calls_for_another_trial() {
        let mut stake = after(9, 0);
        stake.rest(MIN_SWEEP_WAVE);
        assert_eq!(stake.limit(), MAX_STAKE);
        stake.rest(2 * MIN_SWEEP_WAVE);
        assert_eq!((stake.limit(), stake.saved), (1, 0));
    }
}
