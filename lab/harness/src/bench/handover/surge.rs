//! What a surge did: how fast requests were accepted while some waited, and how soon fresh ones were served as before.

use std::ops::Range;

use serde::Serialize;

use crate::bench::percentile;
use crate::history::{ENDLESS, Wait};

const SECOND_US: u64 = 1_000_000;
/// The best rate is that of this many seconds in a row, since a single second can be a window opening.
const STEADY_SECONDS: usize = 5;

/// The figures of a surge. `docs/testing.md` defines them. `None` is "never".
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "the document says it")]
pub struct Surge {
    pub sent: usize,
    pub turned_away: usize,
    pub accepted_per_s: f64,
    pub accepted_least_per_s: usize,
    pub accepted_best_per_s: usize,
    pub accepted_each_second: Vec<usize>,
    pub accepted_p99_ms: Option<f64>,
    pub accepted_unpaid: usize,
    pub backlog_served_s: f64,
    pub normal_ms: f64,
    pub recovery_s: Option<f64>,
}

impl Surge {
    pub(super) fn of(waits: &[Wait], times_us: Range<u64>) -> Self {
        let during = || waits.iter().filter(|wait| times_us.contains(&wait.scheduled_us));
        let accepted = || during().filter(|wait| wait.sequence.is_some());
        let before = waits.iter().filter(|wait| wait.scheduled_us < times_us.start);
        let normal_ms = 2.0 * percentile(before.filter(|it| it.sequence.is_some()).map(|it| it.wait_ms), 99);

        let flow = Flow::of(waits);
        let best = flow.best_rate(times_us.start);
        // Once less than a second's work is left, a full second is no longer possible.
        let has_backlog = |end_us: &u64| *end_us <= times_us.end || flow.waiting_at(*end_us) > best;
        let ends_us = (1..).map(|second| times_us.start + second * SECOND_US).take_while(has_backlog);
        let each_second: Vec<usize> =
            ends_us.map(|end_us| flow.accepted(end_us - SECOND_US..end_us)).collect();
        let served_us = times_us.end.max(times_us.start + each_second.len() as u64 * SECOND_US);
        let seconds = |from_us: u64, to_us: u64| to_us.saturating_sub(from_us) as f64 / 1e6;
        Self {
            sent: during().count(),
            turned_away: during().count() - accepted().count(),
            accepted_per_s: (flow.accepted(times_us.start..served_us) as f64
                / seconds(times_us.start, served_us))
            .round(),
            accepted_least_per_s: each_second.iter().copied().min().unwrap_or(0),
            accepted_best_per_s: best,
            accepted_each_second: each_second,
            accepted_p99_ms: Some(percentile(accepted().map(|wait| wait.wait_ms), 99))
                .filter(|ms| *ms < ENDLESS),
            accepted_unpaid: waits.iter().filter(|it| it.sequence.is_some() && it.wait_ms >= ENDLESS).count(),
            backlog_served_s: seconds(times_us.end, served_us),
            normal_ms,
            recovery_s: match waits.iter().rposition(|wait| wait.wait_ms > normal_ms) {
                Some(last) if last + 1 == waits.len() => None,
                Some(last) => Some(seconds(served_us, waits[last].scheduled_us)),
                None => Some(0.0),
            },
        }
    }
}

/// The requests that were accepted in the end: when they fell due, and when the log accepted them. Both are sorted.
struct Flow {
    due_us: Vec<u64>,
    accepted_us: Vec<u64>,
}

impl Flow {
    fn of(waits: &[Wait]) -> Self {
        let accepted = waits.iter().filter(|wait| wait.acceptance_ms < ENDLESS);
        let (due_us, mut accepted_us): (_, Vec<u64>) =
            accepted.map(|it| (it.scheduled_us, it.scheduled_us + (it.acceptance_ms * 1e3) as u64)).unzip();
        accepted_us.sort_unstable();
        Self { due_us, accepted_us }
    }

    fn accepted(&self, times_us: Range<u64>) -> usize {
        count_before(&self.accepted_us, times_us.end) - count_before(&self.accepted_us, times_us.start)
    }

    fn waiting_at(&self, time_us: u64) -> usize {
        count_before(&self.due_us, time_us) - count_before(&self.accepted_us, time_us)
    }

    fn best_rate(&self, from_us: u64) -> usize {
        let starts_us = (from_us..=self.accepted_us.last().copied().unwrap_or(0)).step_by(SECOND_US as usize);
        let counts =
            starts_us.map(|start_us| self.accepted(start_us..start_us + STEADY_SECONDS as u64 * SECOND_US));
        counts.max().unwrap_or(0) / STEADY_SECONDS
    }
}

fn count_before(times_us: &[u64], time_us: u64) -> usize {
    times_us.partition_point(|other_us| *other_us < time_us)
}

#[cfg(test)]
mod tests {
    use federation::Sequence;

    use super::*;

    /// It is accepted at the end of its wait.
    fn wait(scheduled_us: u64, wait_ms: f64) -> Wait {
        Wait {
            scheduled_us,
            sequence: (wait_ms < ENDLESS).then_some(Sequence(scheduled_us)),
            wait_ms,
            send_lag_ms: 0.0,
            acceptance_ms: wait_ms,
            ack_ms: wait_ms,
            planning_ms: 0.0,
            mined_blocks: 0.0,
        }
    }

    /// One request a second, with a surge in seconds 2 and 3.
    fn surge(waits_ms: &[f64]) -> Surge {
        let waits = (0..).zip(waits_ms).map(|(second, &wait_ms)| wait(second * SECOND_US, wait_ms));
        Surge::of(&waits.collect::<Vec<_>>(), 2_000_000..4_000_000)
    }

    #[test]
    fn recovery_ends_with_the_last_request_that_is_slow_or_turned_away() {
        let relapse = surge(&[90.0, 100.0, 900.0, ENDLESS, 500.0, 100.0, ENDLESS, 200.0]);
        assert_eq!(
            (relapse.turned_away, relapse.accepted_p99_ms, relapse.recovery_s),
            (1, Some(900.0), Some(2.0))
        );
        assert_eq!(surge(&[90.0, 100.0, 900.0, 900.0, 100.0]).recovery_s, Some(0.0));
        assert_eq!(surge(&[90.0, 100.0, 900.0, 900.0, 100.0, 201.0]).recovery_s, None);
    }

    /// A thousand a second are offered for two seconds, and a hundred a second accepted, but none in the eighth.
    #[test]
    fn with_retries_the_accepted_rate_is_not_the_offered_one_and_a_stall_shows() {
        let queued = |index: u64| {
            let accepted_ms = index * 10 + if index < 700 { 0 } else { 1_000 };
            wait(index * 1_000, (accepted_ms - index) as f64)
        };
        let surge = Surge::of(&(0..2_000).map(queued).collect::<Vec<_>>(), 0..2 * SECOND_US);
        assert_eq!(surge.accepted_each_second, [&[100; 7][..], &[0], &[100; 11]].concat());
        assert_eq!(
            (surge.accepted_per_s, surge.accepted_least_per_s, surge.accepted_best_per_s),
            (95.0, 0, 100)
        );
        assert_eq!(surge.backlog_served_s, 17.0);
    }
}
