//! What keeps this process waiting, by its own clock. A node tells operators that of itself alone, so it can blame no other.

use std::{
    collections::VecDeque,
    sync::{Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

/// A sound disk or Bitcoin node seldom takes this long. Shorter waits are not kept, and so cost nothing.
const LONG: Duration = Duration::from_millis(250);
/// A part is slow once long waits fill a third of this time. So one hiccup is not, however many calls it catches.
const WINDOW: Duration = Duration::from_secs(9);

static SPELLS: [Mutex<Spells>; 3] = [const { Mutex::new(Spells(VecDeque::new())) }; 3];

/// What a node can wait for.
#[derive(Clone, Copy)]
pub enum Part {
    /// Its Bitcoin node's answer to a short question.
    Bitcoin,
    /// A sync of its copy of the log.
    Disk,
    /// The other replicas, to find it on time again.
    Peers,
}

impl Part {
    /// Notes a wait that lasted until now.
    pub fn took(self, wait: Duration) {
        if wait >= LONG {
            self.spells().add(Instant::now(), wait);
        }
    }

    /// The longest recent wait if this part is slow, and otherwise 0.
    pub fn delay_ms(self) -> u16 {
        self.spells().delay(Instant::now()).as_millis().try_into().unwrap_or(u16::MAX)
    }

    fn spells(self) -> MutexGuard<'static, Spells> {
        SPELLS[self as usize].lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Runs of overlapping waits, oldest first: when each ended, its length, and its longest wait.
struct Spells(VecDeque<(Instant, Duration, Duration)>);

impl Spells {
    fn add(&mut self, now: Instant, wait: Duration) {
        let (mut length, mut longest) = (wait, wait);
        while let Some((end, before, its)) = self.0.pop_back_if(|(end, ..)| now - *end <= length) {
            // A run that never ends must not keep its worst wait for ever.
            longest = if before < WINDOW { longest.max(its) } else { longest };
            length = length.max(now - end + before);
        }
        self.0.retain(|(end, ..)| now - *end < WINDOW);
        self.0.push_back((now, length, longest));
    }

    fn delay(&self, now: Instant) -> Duration {
        let recent = || self.0.iter().filter(|(end, ..)| now - *end < WINDOW);
        let filled: Duration = recent().map(|(end, length, _)| (WINDOW - (now - *end)).min(*length)).sum();
        recent().map(|it| it.2).max().filter(|_| filled >= WINDOW / 3).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hiccup_is_no_delay_however_many_calls_it_catches_and_a_delay_ends_by_itself() {
        let (mut spells, start, ms) = (Spells(VecDeque::new()), Instant::now(), Duration::from_millis);
        (0..10).for_each(|call| spells.add(start + ms(call), ms(2_000)));
        assert_eq!(spells.delay(start + ms(10)), Duration::ZERO);
        (1..=4).for_each(|call| spells.add(start + ms(1_000 * call), ms(300)));
        assert_eq!(spells.delay(start + ms(4_000)), ms(2_000));
        assert_eq!(spells.delay(start + ms(9_000)), Duration::ZERO);
    }
}
