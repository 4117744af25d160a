//! Which replica a reader takes blocks from, and when it leaves. No I/O, and no clock.

use std::{cmp::Reverse, time::Duration};

use service::{Backoff, Shun};
use tokio::time::Instant;

/// How long a source may take over a block that another replica has proved final, beside round trips.
pub(super) const PATIENCE: Duration = Duration::from_millis(150);
/// The same for a replica's own readers, on which no payout waits. It must leave them caught up.
pub(crate) const PATIENCE_BESIDE_A_REPLICA: Duration = Duration::from_secs(1);
/// Patience doubles with each source that is too slow: the trouble may be our own link or processor.
const MAX_DOUBLINGS: u32 = 5;
/// It halves again after this long without a failure. Readers that left a full link in a herd would fill the next one.
const FORGIVE_AFTER: Duration = Duration::from_secs(10);
/// Patience also allows for twice the queueing that answers meet, up to this.
const MAX_QUEUEING: Duration = Duration::from_millis(500);
/// A source that delivers this much before its deadline is not slow, although it still owes blocks: we are far behind.
const FAST_ENOUGH_BYTES: usize = 512 << 10;
/// Round trips within this of each other count as equally near.
const NEAR: Duration = Duration::from_millis(20);
/// How long a source that was left is a last resort, or twice this after a relapse.
const SHUN_FOR: Duration = Duration::from_secs(10);
/// And this many times as long as it had kept us waiting, or liars that are near could keep a reader between them.
const SHUN_PER_WAIT: u32 = 20;
/// The same for one that said that it limps. That may be a false verdict, or it may be well only for moments.
const SHUN_FOR_A_LIMP: Backoff = Backoff { first: Duration::from_secs(1), longest: Duration::from_secs(32) };
/// An answer older than this no longer shows that a replica is up.
const ANSWER_LIFETIME: Duration = Duration::from_secs(2);

/// What is known of one replica.
#[derive(Clone, Default)]
struct Standing {
    /// When it was last asked for an answer that it gave. Cleared when it is left.
    heard_at: Option<Instant>,
    /// The same, if it signed that answer.
    signed_at: Option<Instant>,
    /// The same, for an answer which said that its log is growing.
    live_at: Option<Instant>,
    /// Whether it has ever said so. A spare never does.
    was_live: bool,
    height: u64,
    round_trip: Option<Duration>,
    /// The most that its recent answers took beyond that.
    queueing: Duration,
    shun: Shun<Instant>,
}

/// A height that is known to be final, and that the source has not delivered.
struct Debt {
    height: u64,
    due: Instant,
    paid_bytes: usize,
    since: Instant,
    /// How much had come at the last deadline.
    received_bytes: u64,
}

pub(super) struct Sources {
    replicas: Vec<Standing>,
    /// Breaks ties differently for each reader, so that they spread over the replicas.
    favourite: usize,
    current: Option<usize>,
    delivered: u64,
    debt: Option<Debt>,
    least_patience: Duration,
    /// A source that keeps sending gets this much more time, which doubles as patience does. It may be passing a large block
    /// through a thin link, and to start again elsewhere would only add to that. A liar can trickle junk for as long.
    extension: Duration,
    failures: u32,
    /// When `failures` last changed.
    failed_at: Option<Instant>,
}

impl Sources {
    pub fn new(replicas: usize, favourite: usize, delivered: u64, extension: Duration) -> Self {
        let replicas = vec![Standing::default(); replicas];
        Self {
            replicas,
            favourite,
            current: None,
            delivered,
            debt: None,
            least_patience: PATIENCE,
            extension,
            failures: 0,
            failed_at: None,
        }
    }

    pub fn with_patience(self, least_patience: Duration) -> Self {
        Self { least_patience, ..self }
    }

    pub fn current(&self) -> Option<usize> {
        self.current
    }

    /// Notes a replica's answer. A `height` beyond what was delivered must have been verified.
    pub fn heard(
        &mut self,
        replica: usize,
        height: u64,
        live: bool,
        asked_at: Instant,
        round_trip: Duration,
    ) {
        let standing = &mut self.replicas[replica];
        standing.heard_at = Some(asked_at);
        standing.live_at = live.then_some(asked_at);
        standing.was_live |= live;
        standing.height = height;
        // Queues only ever add to a round trip, so the least is the distance.
        let least = standing.round_trip.map_or(round_trip, |least| least.min(round_trip));
        standing.round_trip = Some(least);
        standing.queueing = (round_trip - least).min(MAX_QUEUEING).max(standing.queueing * 15 / 16);
    }

    /// Whether this replica has answered lately.
    pub fn is_up(&self, replica: usize, now: Instant) -> bool {
        self.replicas[replica].heard_at.is_some_and(|at| now < at + ANSWER_LIFETIME)
    }

    /// The latest time since which `count` replicas have answered that their logs are growing.
    pub fn live_since(&self, count: usize) -> Option<Instant> {
        self.since(count, |standing| standing.live_at)
    }

    pub fn signed(&mut self, replica: usize, asked_at: Option<Instant>) {
        self.replicas[replica].signed_at = asked_at;
    }

    /// The latest time since which `count` replicas have signed their heads, growing or not.
    pub fn signed_since(&self, count: usize) -> Option<Instant> {
        self.since(count, |standing| standing.signed_at)
    }

    /// Drops all that this replica has said, as it was of another history.
    pub fn forget(&mut self, replica: usize) {
        (self.replicas[replica], self.debt) = (Standing::default(), None);
    }

    fn since(&self, count: usize, time: impl Fn(&Standing) -> Option<Instant>) -> Option<Instant> {
        let mut times: Vec<_> = self.replicas.iter().filter_map(time).collect();
        times.sort_unstable_by_key(|&time| Reverse(time));
        times.get(count - 1).copied()
    }

    /// Notes verified blocks from the source, and how long we then kept it waiting.
    pub fn delivered(&mut self, height: u64, bytes: usize, held_up: Duration) {
        self.delivered = height;
        let Some(debt) = &mut self.debt else { return };
        debt.paid_bytes += bytes;
        debt.due += held_up;
        if height >= debt.height || debt.paid_bytes >= FAST_ENOUGH_BYTES {
            self.debt = None;
        }
    }

    /// When the source must have delivered what others have proved final. It has sent `received_bytes` so far.
    pub fn deadline(&mut self, now: Instant, received_bytes: u64) -> Option<Instant> {
        if self.debt.is_none() && self.failed_at.is_some_and(|at| now >= at + FORGIVE_AFTER) {
            (self.failures, self.failed_at) = (self.failures.saturating_sub(1), Some(now));
        }
        let due = now + self.patience()?;
        let height = self.replicas.iter().map(|standing| standing.height).max()?;
        if self.debt.is_none() && height > self.delivered {
            self.debt = Some(Debt { height, due, paid_bytes: 0, since: now, received_bytes });
        }
        self.debt.as_ref().map(|debt| debt.due)
    }

    /// At a deadline, sets another if the source is still sending, and says whether it did.
    pub fn extend(&mut self, now: Instant, received_bytes: u64) -> bool {
        let (Some(patience), Some(debt)) = (self.patience(), &mut self.debt) else { return false };
        let is_sending = std::mem::replace(&mut debt.received_bytes, received_bytes) < received_bytes;
        debt.due = now + patience;
        let is_kept = is_sending && now < debt.since + patience + self.extension * (1 << self.failures);
        if !is_kept {
            (self.failures, self.failed_at) = ((self.failures + 1).min(MAX_DOUBLINGS), Some(now));
        }
        is_kept
    }

    fn patience(&self) -> Option<Duration> {
        let round_trip = self.replicas[self.current?].round_trip.unwrap_or_default();
        let patience = (PATIENCE + 3 * round_trip.min(PATIENCE * 2)) * (1 << self.failures);
        Some((patience + 2 * self.queueing()).max(self.least_patience))
    }

    /// What more than `f` replicas' answers have met lately, so that no liar sets it. Replicas pass on the same blocks, so
    /// on thin links their queues fill alike.
    fn queueing(&self) -> Duration {
        let mut delays: Vec<_> = self.replicas.iter().map(|standing| Reverse(standing.queueing)).collect();
        let max_faulty = (delays.len() - 1) / 3;
        delays.select_nth_unstable(max_faulty).1.0
    }

    /// Gives up on the source.
    pub fn leave(&mut self, now: Instant) {
        if let Some(source) = self.current.take() {
            let waited = self.debt.as_ref().map_or(Duration::ZERO, |debt| now - debt.since);
            let term = SHUN_FOR + waited * SHUN_PER_WAIT;
            self.replicas[source].shun.fault(now, Backoff { first: term, longest: 2 * term });
            self.replicas[source].heard_at = None;
        }
        // Whoever has been silent meanwhile may have been lost with it, and must answer again before it is chosen.
        if let Some(debt) = self.debt.take() {
            let top = self.replicas.iter().map(|standing| standing.height).max().unwrap_or(0);
            for standing in self.replicas.iter_mut().filter(|it| it.height < top) {
                standing.heard_at.take_if(|at| *at < debt.since);
            }
        }
    }

    /// Picks a source if there is none, if it limps, or if a good one is clearly nearer. Returns it if it is new.
    pub fn choose(&mut self, now: Instant) -> Option<usize> {
        let distance = |index: usize| self.replicas[index].round_trip.unwrap_or_default();
        let up = (0..self.replicas.len()).filter(|&i| self.is_up(i, now));
        let shunned_until = |i: usize| self.replicas[i].shun.until(now);
        let limps = |i: &usize| self.replicas[*i].was_live && self.replicas[*i].live_at.is_none();
        let best = match self.current {
            None => up.min_by_key(|&i| {
                let place = (i + self.favourite) % self.replicas.len();
                // A log that stands still gives no more than it has, and to find that out takes all our patience.
                let end = self.replicas[i].live_at.map_or(self.replicas[i].height, |_| u64::MAX);
                let (lacks_next, steps) = (end <= self.delivered, distance(i).as_millis() / NEAR.as_millis());
                (lacks_next, shunned_until(i), Reverse(end), steps, place)
            }),
            // It may still deliver each block just in time. But the replicas measure one another better than we can.
            Some(source) if limps(&source) => up
                .filter(|&i| shunned_until(i).is_none() && self.replicas[i].live_at.is_some())
                .filter(|&i| self.replicas[i].height > self.replicas[source].height)
                .min_by_key(|&i| distance(i)),
            // What is on its way would be sent twice.
            Some(_) if self.debt.is_some() => None,
            Some(source) => up
                .filter(|&i| shunned_until(i).is_none() && self.replicas[i].live_at.is_some())
                .filter(|&i| distance(i) + NEAR < distance(source))
                .min_by_key(|&i| distance(i)),
        }?;
        if let Some(limping) = self.current.filter(limps) {
            self.replicas[limping].shun.fault(now, SHUN_FOR_A_LIMP);
        }
        (self.current, self.debt) = (Some(best), None);
        self.current
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// About that of the thinnest links.
    const EXTENSION: Duration = Duration::from_secs(3);

    /// Four replicas at `height`. Replica 2 is near, and the others are 100 ms away.
    fn hear_all(sources: &mut Sources, height: u64, now: Instant) {
        for (replica, round_trip_ms) in [100, 100, 0, 100].into_iter().enumerate() {
            sources.heard(replica, height, true, now, Duration::from_millis(round_trip_ms));
        }
    }

    #[test]
    fn a_source_that_stops_being_live_is_left_for_one_that_is_ahead() {
        let (mut sources, now) = (Sources::new(4, 0, 0, EXTENSION), Instant::now());
        hear_all(&mut sources, 10, now);
        assert_eq!(sources.choose(now), Some(2));
        sources.heard(2, 10, false, now, Duration::ZERO);
        assert_eq!(sources.choose(now), None);
        sources.heard(1, 11, true, now, Duration::from_millis(100));
        assert_eq!(sources.choose(now), Some(1));
    }

    /// Each return costs the wait until it limps again, and a new connection to a far replica.
    #[test]
    fn a_near_source_that_is_well_only_for_moments_is_gone_back_to_ever_more_seldom() {
        let (mut sources, start, mut returns) =
            (Sources::new(4, 0, 0, EXTENSION), Instant::now(), Vec::new());
        for half_second in 0..120 {
            let (now, height) = (start + Duration::from_millis(500) * half_second, u64::from(half_second));
            hear_all(&mut sources, height + 1, now);
            sources.heard(2, height, half_second % 2 == 0, now, Duration::ZERO);
            returns.extend((sources.choose(now) == Some(2)).then_some(half_second / 2));
        }
        assert_eq!(returns, [0, 2, 5, 10, 19, 36]);
    }

    #[test]
    fn of_logs_that_stand_still_the_longest_is_read_unless_its_replica_has_just_failed() {
        let (mut sources, now) = (Sources::new(4, 0, 3, EXTENSION), Instant::now());
        for expected in [3, 1] {
            for (replica, height) in [3, 5, 4, 23].into_iter().enumerate() {
                sources.heard(replica, height, false, now, Duration::ZERO);
            }
            assert_eq!(sources.choose(now), Some(expected));
            sources.leave(now);
        }
    }

    #[test]
    fn a_near_replica_that_fell_silent_with_the_source_is_not_chosen_until_it_answers() {
        let (mut sources, start) = (Sources::new(4, 0, 10, EXTENSION), Instant::now());
        let (near, far, at) = (Duration::ZERO, 5 * NEAR, |ms| start + Duration::from_millis(ms));
        (0..2).for_each(|replica| sources.heard(replica, 10, true, start, near));
        assert_eq!(sources.choose(start), Some(0));
        sources.heard(2, 11, true, at(400), far);
        let due = sources.deadline(at(500), 0).unwrap();
        sources.leave(due);
        assert_eq!(sources.choose(due), Some(2));
        sources.delivered(11, 0, Duration::ZERO);
        assert_eq!(sources.choose(at(900)), None);
        sources.heard(1, 11, true, at(900), near);
        assert_eq!(sources.choose(at(900)), Some(1));
    }

    #[test]
    fn a_trickle_of_blocks_does_not_put_off_the_deadline() {
        let (mut sources, now) = (Sources::new(4, 0, 0, EXTENSION), Instant::now());
        hear_all(&mut sources, 10, now);
        assert_eq!(sources.choose(now), Some(2));
        assert_eq!(sources.deadline(now, 0), Some(now + PATIENCE));
        sources.delivered(9, 1000, Duration::ZERO);
        assert_eq!(sources.deadline(now + PATIENCE / 2, 0), Some(now + PATIENCE));
        sources.delivered(10, 1000, Duration::ZERO);
        assert_eq!(sources.deadline(now + PATIENCE / 2, 0), None);
    }

    #[test]
    fn a_source_is_not_blamed_for_a_long_history_or_a_slow_caller() {
        let (mut sources, now) = (Sources::new(4, 0, 0, EXTENSION), Instant::now());
        hear_all(&mut sources, 1_000_000, now);
        sources.choose(now);
        sources.deadline(now, 0);
        sources.delivered(1, 1000, 9 * PATIENCE);
        assert_eq!(sources.deadline(now, 0), Some(now + 10 * PATIENCE));
        sources.delivered(2, FAST_ENOUGH_BYTES, Duration::ZERO);
        assert_eq!(sources.deadline(now + 10 * PATIENCE, 0), Some(now + 11 * PATIENCE));
    }

    /// For how many times its patience a source is kept that sends this much in each, and never the block that it owes.
    fn terms_served(bytes_in_term: impl Fn(u32) -> u64) -> u32 {
        let (mut sources, now, mut received) = (Sources::new(4, 0, 0, EXTENSION), Instant::now(), 0);
        hear_all(&mut sources, 10, now);
        sources.choose(now);
        sources.deadline(now, 0);
        let is_left = |term: &u32| {
            received += bytes_in_term(*term);
            !sources.extend(now + PATIENCE * *term, received)
        };
        (1..).find(is_left).unwrap()
    }

    #[test]
    fn a_source_is_kept_for_a_while_if_it_keeps_sending_and_not_if_it_stops() {
        assert_eq!(terms_served(|_| 10_000), 21);
        assert_eq!(terms_served(|term| if term == 1 { 100_000 } else { 0 }), 2);
        assert_eq!(terms_served(|_| 0), 1);
    }

    #[test]
    fn patience_allows_for_queues_unless_only_the_source_claims_one() {
        let (mut sources, now, queue) =
            (Sources::new(4, 0, 0, EXTENSION), Instant::now(), Duration::from_millis(300));
        hear_all(&mut sources, 10, now);
        sources.choose(now);
        sources.heard(2, 10, true, now, queue);
        assert_eq!(sources.patience(), Some(PATIENCE));
        sources.heard(0, 10, true, now, Duration::from_millis(100) + queue);
        assert_eq!(sources.patience(), Some(PATIENCE + 2 * queue));
    }

    /// The share of an hour for which a reader has an honest source, if the nearest `liars` send only junk, steadily.
    fn share_with_an_honest_source(liars: usize, failures: u32) -> f64 {
        let (mut sources, start) = (Sources::new(3 * liars + 1, 0, 0, EXTENSION), Instant::now());
        (sources.failures, sources.failed_at) = (failures, Some(start));
        let (mut received, mut served) = (0, 0);
        for height in 1..=36_000 {
            let now = start + PATIENCE * height as u32;
            for replica in 0..=3 * liars {
                sources.heard(replica, height, true, now, PATIENCE * u32::from(replica >= liars));
            }
            sources.choose(now);
            received += 10_000;
            if sources.current().is_some_and(|source| source >= liars) {
                sources.delivered(height, 0, Duration::ZERO);
                served += 1;
            }
            if sources.deadline(now, received).is_some_and(|due| due <= now) && !sources.extend(now, received)
            {
                sources.leave(now);
            }
        }
        f64::from(served) / 36_000.0
    }

    /// Two liars could pass a reader to and fro for ever, and one could keep its patience at the longest.
    #[test]
    fn near_replicas_that_keep_sending_junk_waste_little_of_a_readers_time() {
        let shares = [(1, 0), (1, MAX_DOUBLINGS), (2, 0), (2, MAX_DOUBLINGS)]
            .map(|(liars, failures)| share_with_an_honest_source(liars, failures));
        assert!(shares.iter().all(|share| *share > 0.85), "{shares:?}");
    }

    #[test]
    fn the_near_replica_is_shunned_for_a_while_and_then_preferred_again() {
        let (mut sources, now) = (Sources::new(4, 0, 0, EXTENSION), Instant::now());
        hear_all(&mut sources, 10, now);
        sources.choose(now);
        sources.leave(now);
        hear_all(&mut sources, 10, now);
        assert_eq!([sources.choose(now), sources.choose(now)], [Some(0), None]);
        hear_all(&mut sources, 20, now + SHUN_FOR);
        assert_eq!(sources.choose(now + SHUN_FOR), Some(2));
    }
}
