//! The clock by which stand-bys step in, whether to coordinate, to submit or to post.
//!
//! It counts waves and not seconds, and a wave lasts as long as the work should take *at that moment*. So while
//! everyone is slow it hardly runs, and when the slowness ends nobody finds that their wave came long ago.

use std::{collections::BTreeMap, time::Duration};

use federation::Position;

use crate::{Time, duties::step::Step, timing::MAX_STEP};

/// The length of a wave that does not pass.
pub(crate) const STOPPED: Duration = Duration::MAX;

/// Stand-bys step in by waves that double in size: rank 1, then 2 and 3, then 4 to 7.
pub(crate) fn wave(rank: usize) -> u32 {
    usize::BITS - rank.leading_zeros()
}

/// For how many waves each thing has waited.
pub(crate) struct Waves<K> {
    waited: BTreeMap<K, f32>,
    advanced_at: Time,
}

impl<K> Default for Waves<K> {
    fn default() -> Self {
        Self { waited: BTreeMap::new(), advanced_at: Time::ZERO }
    }
}

impl<K: Ord> Waves<K> {
    /// Takes all that is `waiting` now, each with how long its waves last. Whatever is left out starts afresh.
    pub fn advance(&mut self, now: Time, waiting: impl IntoIterator<Item = (K, Duration)>) {
        self.advance_after(Duration::ZERO, now, waiting);
    }

    /// The same, for a caller that has chosen to stay away for a `pause`.
    pub fn advance_after(
        &mut self,
        pause: Duration,
        now: Time,
        waiting: impl IntoIterator<Item = (K, Duration)>,
    ) {
        let passed = (pause + MAX_STEP).min(now - std::mem::replace(&mut self.advanced_at, now));
        let before = std::mem::take(&mut self.waited);
        for (key, length) in waiting {
            let waited = before.get(&key).map_or(0.0, |waited| waited + passed.div_duration_f32(length));
            self.waited.insert(key, waited);
        }
    }

    /// Takes this many waves off the wait for this.
    pub fn set_back(&mut self, key: &K, waves: f32) {
        self.waited.get_mut(key).into_iter().for_each(|waited| *waited = (*waited - waves).max(0.0));
    }

    /// Whether this is waiting, and the wave has come that includes the stand-by of this rank. The lead's is at once.
    pub fn has_come(&self, key: &K, rank: usize) -> bool {
        self.waited.get(key).is_some_and(|waited| *waited >= wave(rank) as f32)
    }

    /// Whether anything has waited for a whole wave.
    pub fn is_overdue(&self) -> bool {
        self.waited.values().any(|waited| *waited >= 1.0)
    }

    pub fn is_empty(&self) -> bool {
        self.waited.is_empty()
    }
}

/// The waves of those who stand by to post something. A stalled log calls up none.
pub(crate) struct LogWaves<K> {
    waves: Waves<K>,
    /// The log's position, and when it got there.
    grown: (Position, Time),
}

impl<K> Default for LogWaves<K> {
    fn default() -> Self {
        Self { waves: Waves::default(), grown: Default::default() }
    }
}

impl<K: Ord> LogWaves<K> {
    pub fn advance(&mut self, step: &Step, waiting: impl IntoIterator<Item = (K, Duration)>) {
        if step.state.position() > self.grown.0 {
            self.grown = (step.state.position(), step.now);
        }
        let is_stalled = step.since(self.grown.1) > MAX_STEP;
        let waiting =
            waiting.into_iter().map(|(key, length)| (key, if is_stalled { STOPPED } else { length }));
        self.waves.advance(step.now, waiting);
    }

    pub fn has_come(&self, key: &K, rank: usize) -> bool {
        self.waves.has_come(key, rank)
    }
}
