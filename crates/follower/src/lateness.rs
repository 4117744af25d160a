//! Which nodes answer late, among signers or among replicas. It reads no clock.
//!
//! Only the asker's own timing of signed answers counts, so no node's word can blame another. Each is measured against its own
//! quickest answer, which allows for distance, and against the others, which allows for a pause or a slow link of the asker's.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

/// A lying relay can hold a member's answer back for less than half of this.
const LATE: Duration = Duration::from_millis(500);
/// No distance explains more.
const FURTHEST: Duration = Duration::from_millis(600);
const ROUND: Duration = Duration::from_secs(1);
/// A node is slow while it has been late in so many of so many rounds.
const LATE_ROUNDS: usize = 4;
const ROUNDS: usize = 10;

/// Times are read from any one clock that never goes back.
#[derive(Default)]
pub struct Lateness {
    nodes: BTreeMap<[u8; 32], Record>,
    judged_at: Duration,
}

#[derive(Default)]
struct Record {
    quickest: Option<Duration>,
    /// When it was asked the first question that it has yet to answer.
    owed_since: Option<Duration>,
    /// Its slowest answer in this round.
    slowest: Duration,
    /// How late it was in each, newest first: with an answer that came, and with one that had not.
    rounds: VecDeque<[Duration; 2]>,
}

impl Record {
    fn delays(&self, now: Duration) -> [Duration; 2] {
        let owed = self.owed_since.map_or(Duration::ZERO, |since| now.saturating_sub(since));
        [self.slowest, owed].map(|it| it.saturating_sub(self.quickest.unwrap_or(FURTHEST).min(FURTHEST)))
    }
}

impl Lateness {
    /// The node with this key has been put a question.
    pub fn asked(&mut self, node: [u8; 32], now: Duration) {
        self.nodes.entry(node).or_default().owed_since.get_or_insert(now);
    }

    /// It has answered the question of that time.
    pub fn answered(&mut self, node: &[u8; 32], asked: Duration, now: Duration) {
        let (Some(record), took) = (self.nodes.get_mut(node), now.saturating_sub(asked)) else { return };
        // One that has been stopped may skip the older questions.
        let owed_since = record.owed_since.take_if(|since| *since <= asked).unwrap_or(asked);
        record.slowest = record.slowest.max(now.saturating_sub(owed_since));
        record.quickest = Some(record.quickest.map_or(took, |it| it.min(took)));
    }

    /// Forgets all other nodes. One that was down or starting thus comes back with a clean record.
    pub fn retain(&mut self, is_up: impl Fn(&[u8; 32]) -> bool) {
        self.nodes.retain(|node, _| is_up(node));
    }

    /// Ends the round, if it is due.
    pub fn judge(&mut self, now: Duration) {
        if now < self.judged_at + ROUND {
            return;
        }
        self.judged_at = now;
        let mut all = Vec::from_iter(self.nodes.values().filter_map(|it| it.delays(now).into_iter().max()));
        all.sort_unstable();
        // The quickest third has an honest node.
        let common = all.get(all.len().saturating_sub(1) / 3).copied().unwrap_or_default();
        for record in self.nodes.values_mut() {
            record.rounds.push_front(record.delays(now).map(|it| it.saturating_sub(common)));
            record.rounds.truncate(ROUNDS);
            record.slowest = Duration::ZERO;
        }
    }

    /// How late it has answered, if it is slow. One that has just died has not answered late.
    pub fn slow(&self, node: &[u8; 32]) -> Option<Duration> {
        let rounds = &self.nodes.get(node)?.rounds;
        let late = rounds.iter().filter(|round| round.iter().any(|it| *it >= LATE));
        let worst = late.clone().flatten().max().copied();
        worst.filter(|_| late.clone().count() >= LATE_ROUNDS && late.clone().any(|[came, _]| *came >= LATE))
    }

    /// Whether an answer that was late in the last round has still not come.
    pub fn is_overdue(&self, node: &[u8; 32]) -> bool {
        let owing =
            self.nodes.get(node).filter(|it| it.owed_since.is_some_and(|since| since < self.judged_at));
        owing.and_then(|it| it.rounds.front()).is_some_and(|[_, owed]| *owed >= LATE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Asks four nodes each second. Gives those that are slow at the end.
    fn slow_after(seconds: u64, took_ms: impl Fn(u8, u64) -> Option<u64>) -> Vec<u8> {
        let (mut it, ms) = (Lateness::default(), Duration::from_millis);
        for second in 0..seconds {
            for node in 0..4 {
                it.asked([node; 32], ms(1_000 * second));
                if let Some(took) = took_ms(node, second) {
                    it.answered(&[node; 32], ms(1_000 * second), ms(1_000 * second + took));
                }
            }
            it.judge(ms(1_000 * (second + 1)));
        }
        (0..4).filter(|node| it.slow(&[*node; 32]).is_some()).collect()
    }

    #[test]
    fn those_that_keep_stopping_are_slow_until_they_cease() {
        let took = |node, second| Some(if node < 2 && second < 10 && second % 2 == 1 { 900 } else { 5 });
        assert_eq!((slow_after(10, took), slow_after(18, took)), (vec![0, 1], vec![]));
    }

    #[test]
    fn one_that_skips_the_questions_of_its_stops_is_slow_too() {
        assert_eq!(slow_after(10, |node, second| (node > 0 || second % 3 == 0).then_some(5)), [0]);
    }

    #[test]
    fn distance_a_death_and_the_askers_own_link_make_nobody_slow_whatever_a_liar_does() {
        assert_eq!(slow_after(20, |node, _| Some(if node == 0 { 590 } else { 5 })), [0; 0]);
        assert_eq!(slow_after(20, |node, second| (node > 0 || second < 15).then_some(5)), [0; 0]);
        // The liar has always dawdled, so it alone seems no later once our link is slow.
        assert_eq!(
            slow_after(20, |node, second| Some(if node == 0 || second > 9 { 600 } else { 5 })),
            [0; 0]
        );
    }
}
