//! The one rule for a peer that has let us down: it is the last choice for a while, and **only time forgives.**
//!
//! No good answer and no new connection shortens that while, so a liar can buy nothing with them. It doubles with each
//! relapse, so liars that relieve one another waste a shrinking share of our time. It reads no clock.

use std::{ops::Add, time::Duration};

use crate::Backoff;

/// One peer's record, with times of type `T`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shun<T = Duration> {
    until: Option<T>,
    /// How many of its terms in a row began soon after the last one ended.
    relapses: u32,
}

impl<T> Default for Shun<T> {
    fn default() -> Self {
        Self { until: None, relapses: 0 }
    }
}

impl<T: Copy + Ord + Add<Duration, Output = T>> Shun<T> {
    /// Shuns the peer for `term.first`, doubled for each relapse up to `term.longest`. A relapse is a fault within
    /// `term.longest` of the last term's end. Faults during a term are no relapse, since one cause often has many.
    pub fn fault(&mut self, now: T, term: Backoff) {
        if let Some(ended) = self.until.filter(|until| *until <= now) {
            self.relapses = if now < ended + term.longest { self.relapses.saturating_add(1) } else { 0 };
        }
        let length = term.first.saturating_mul(2u32.saturating_pow(self.relapses)).min(term.longest);
        self.until = self.until.max(Some(now + length));
    }

    /// When its term ends, if it has one now. Sort peers by this: the blameless come first.
    pub fn until(&self, now: T) -> Option<T> {
        self.until.filter(|until| now < *until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const TERM: Backoff = Backoff { first: SECOND, longest: Duration::from_secs(4) };

    /// How long a peer is shunned for after each of its faults, which come in these seconds.
    fn terms_s<const N: usize>(faults_s: [u32; N]) -> [u64; N] {
        let mut shun = Shun::default();
        faults_s.map(|second| SECOND * second).map(|now| {
            shun.fault(now, TERM);
            (shun.until(now).unwrap() - now).as_secs()
        })
    }

    #[test]
    fn relapses_double_the_term_but_faults_that_come_together_or_far_apart_do_not() {
        assert_eq!(terms_s([0, 1, 3, 7, 11]), [1, 2, 4, 4, 4]);
        assert_eq!(terms_s([0, 0, 0]), [1, 1, 1]);
        assert_eq!(terms_s([0, 1, 7]), [1, 2, 1]);
    }

    #[test]
    fn a_small_fault_does_not_shorten_the_term_of_a_grave_one() {
        let mut shun = Shun::default();
        shun.fault(SECOND, Backoff { first: 60 * SECOND, longest: 60 * SECOND });
        shun.fault(2 * SECOND, TERM);
        assert_eq!([60, 61].map(|second| shun.until(SECOND * second)), [Some(61 * SECOND), None]);
    }
}
