//! Tells those who are turned away when to come back.
//!
//! If all were told "in a second", a backlog of 400,000 requests would make 400,000 calls a second, and refusing them
//! would take the processors that should serve them. Backing off blindly has the opposite fault: everyone is still
//! asleep when there is room again. So each is given a turn at the end of a queue, and returns come at an even rate,
//! however many wait. The queue is only the time at which it ends. It reserves nothing, and nobody has to join it.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// 10,000 returns a second. That is all that a federation accepts, so that one gateway alone keeps it busy. Turning them
/// all away again takes about one core.
const SPACING: Duration = Duration::from_micros(100);
/// The queue grows no longer, since those in it may have gone away or be forgers.
const LONGEST: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Turns {
    ends_at: Mutex<Option<Instant>>,
}

impl Turns {
    /// The next free turn, in whole seconds from `now`, and at least one.
    pub fn take(&self, now: Instant) -> u32 {
        let mut ends_at = self.ends_at.lock();
        let mut wait = ends_at.map_or(Duration::ZERO, |end| end.saturating_duration_since(now)) + SPACING;
        if wait <= LONGEST {
            *ends_at = Some(now + wait);
        } else {
            wait = LONGEST.mul_f64(rand::random());
        }
        (wait.as_secs() as u32).max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_is_asked_back_at_an_even_rate_and_a_latecomer_in_a_second() {
        let (turns, now) = (Turns::default(), Instant::now());
        let mut returns = [0; 61];
        (0..200_000).for_each(|_| returns[turns.take(now) as usize] += 1);
        assert_eq!((returns[0], &returns[2..20], returns[21]), (0, &[10_000; 18][..], 0));
        assert!((0..1_000_000).all(|_| turns.take(now) <= 60));
        assert_eq!(turns.take(now + LONGEST), 1);
    }
}
