//! Tells those who are turned away when to come back.
//!
//! If all were told "in a second", a backlog of 400,000 requests would make 400,000 calls a second, and refusing them
//! would take the processors and the link that should serve them. Backing off blindly has the opposite fault: everyone is still
//! asleep when there is room again. So each is given a turn at the end of a queue, and returns come at an even rate,
//! however many wait. The queue is only the time at which it ends. It reserves nothing, and nobody has to join it.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::api::Problem;

/// 10,000 returns a second for those who found it full. That is all that a federation accepts, so that one gateway alone
/// keeps it busy. Turning them all away again takes about one core.
const WHILE_FULL: Duration = Duration::from_micros(100);
/// 500 a second while it can decide nothing. That takes 2 Mbit/s, and leaves even a thin link free to catch up with the log.
const WHILE_STALLED: Duration = Duration::from_millis(2);
/// A queue grows no longer, since those in it may have gone away or be forgers.
const LONGEST: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Turns {
    full: Queue,
    stalled: Queue,
}

impl Turns {
    /// In how many seconds a request that got this answer should come back. `None` leaves that to the client.
    pub fn give(&self, problem: &Problem, now: Instant) -> Option<u32> {
        match problem.status {
            503 if problem.is_shed() => Some(self.full.join(now, WHILE_FULL).max(1)),
            // Any depositor can get these from a healthy gateway, and so could keep the queue long.
            503 if matches!(&*problem.code, "future_id" | "coins_in_flight") => None,
            503 => Some(self.stalled.join(now, WHILE_STALLED)).filter(|seconds| *seconds > 0),
            _ => None,
        }
    }
}

#[derive(Default)]
struct Queue {
    ends_at: Mutex<Option<Instant>>,
}

impl Queue {
    /// The next free turn, in whole seconds from `now`.
    fn join(&self, now: Instant, spacing: Duration) -> u32 {
        let mut ends_at = self.ends_at.lock();
        let mut wait = ends_at.map_or(Duration::ZERO, |end| end.saturating_duration_since(now)) + spacing;
        if wait <= LONGEST {
            *ends_at = Some(now + wait);
        } else {
            wait = LONGEST.mul_f64(rand::random());
        }
        wait.as_secs() as u32
    }
}

#[cfg(test)]
mod tests {
    use federation::{Position, withdrawals::Deferral};

    use super::*;
    use crate::problem::Fault;

    /// How many of a crowd are asked back in each second. Those who are left to themselves count for second 0.
    fn returns(turns: &Turns, fault: Fault, crowd: usize, now: Instant) -> [usize; 61] {
        let (problem, mut returns) = (fault.at(Position(1)), [0; 61]);
        (0..crowd).for_each(|_| returns[turns.give(&problem, now).unwrap_or(0) as usize] += 1);
        returns
    }

    #[test]
    fn a_crowd_is_asked_back_at_an_even_rate_and_a_latecomer_in_a_second() {
        let (turns, now) = (Turns::default(), Instant::now());
        let crowd = returns(&turns, Fault::Busy, 200_000, now);
        assert_eq!((crowd[0], &crowd[2..20], crowd[21]), (0, &[10_000; 18][..], 0));
        assert_eq!(returns(&turns, Fault::Busy, 1_000_000, now)[0], 0);
        assert_eq!(returns(&turns, Fault::Busy, 1, now + LONGEST)[1], 1);
    }

    #[test]
    fn requests_from_the_future_put_nobody_else_off() {
        let (turns, now) = (Turns::default(), Instant::now());
        returns(&turns, Fault::Deferred(Deferral::FutureId), 30_000, now);
        assert_eq!(returns(&turns, Fault::Undecided, 1, now)[0], 1);
    }

    /// Found by `lab/chaos thin 3 3`: after an outage, the retries filled the link over which it had to catch up.
    #[test]
    fn a_gateway_that_is_behind_asks_few_enough_back_for_a_thin_link() {
        let crowd = returns(&Turns::default(), Fault::CatchingUp, 5_000, Instant::now());
        assert!(crowd.iter().all(|count| *count <= 500) && crowd[11] == 0, "{crowd:?}");
    }
}
