//! What a surge did: who was turned away, how the others fared, and how soon fresh requests were served as before.

use std::ops::Range;

use serde::Serialize;

use crate::bench::percentile;
use crate::history::{ENDLESS, Wait};

/// The figures of a surge. `docs/testing.md` defines them.
#[derive(Clone, Copy, Debug, Serialize)]
#[allow(missing_docs, reason = "the document says it")]
pub struct Surge {
    pub sent: usize,
    pub turned_away: usize,
    pub accepted_per_s: f64,
    pub accepted_p99_ms: f64,
    pub accepted_unpaid: usize,
    pub normal_ms: f64,
    pub recovery_s: f64,
}

impl Surge {
    pub(super) fn of(waits: &[Wait], times_us: Range<u64>) -> Self {
        let during = || waits.iter().filter(|wait| times_us.contains(&wait.scheduled_us));
        let accepted = || during().filter(|wait| wait.sequence.is_some());
        let before = waits.iter().filter(|wait| wait.scheduled_us < times_us.start);
        let normal_ms = 2.0 * percentile(before.filter(|it| it.sequence.is_some()).map(|it| it.wait_ms), 99);
        let recovery_s = match waits.iter().rposition(|wait| wait.wait_ms > normal_ms) {
            Some(last) if last + 1 == waits.len() => ENDLESS,
            Some(last) => waits[last].scheduled_us.saturating_sub(times_us.end) as f64 / 1e6,
            None => 0.0,
        };
        let seconds = (times_us.end - times_us.start) as f64 / 1e6;
        Self {
            sent: during().count(),
            turned_away: during().count() - accepted().count(),
            accepted_per_s: (accepted().count() as f64 / seconds).round(),
            accepted_p99_ms: percentile(accepted().map(|wait| wait.wait_ms), 99),
            accepted_unpaid: waits.iter().filter(|it| it.sequence.is_some() && it.wait_ms >= ENDLESS).count(),
            normal_ms,
            recovery_s,
        }
    }
}

#[cfg(test)]
mod tests {
    use federation::Sequence;

    use super::*;

    /// One request a second, with a surge in seconds 2 and 3.
    fn surge(waits_ms: &[f64]) -> Surge {
        let wait = |(second, &wait_ms): (u64, &f64)| Wait {
            scheduled_us: second * 1_000_000,
            sequence: (wait_ms < ENDLESS).then_some(Sequence(second)),
            wait_ms,
            send_lag_ms: 0.0,
            acceptance_ms: 0.0,
            planning_ms: 0.0,
            mined_blocks: 0.0,
        };
        Surge::of(&(0..).zip(waits_ms).map(wait).collect::<Vec<_>>(), 2_000_000..4_000_000)
    }

    #[test]
    fn recovery_ends_with_the_last_request_that_is_slow_or_turned_away() {
        let relapse = surge(&[90.0, 100.0, 900.0, ENDLESS, 500.0, 100.0, ENDLESS, 200.0]);
        assert_eq!((relapse.turned_away, relapse.accepted_p99_ms, relapse.recovery_s), (1, 900.0, 2.0));
        assert_eq!(surge(&[90.0, 100.0, 900.0, 900.0, 100.0]).recovery_s, 0.0);
        assert_eq!(surge(&[90.0, 100.0, 900.0, 900.0, 100.0, 201.0]).recovery_s, ENDLESS);
    }
}
