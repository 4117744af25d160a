//! The log's budget: how many bytes each leader may put on it.
//!
//! A replica sends every block to each of its readers, and every reader checks every entry. So the log must grow no
//! faster than links and processors allow, whoever writes and whoever leads. The cluster fixes that rate, and nothing
//! that happens later moves it. Each leader earns all of it, and only one leads at a time. Every voter keeps a token bucket for each leader, and
//! gives no vote to a block that would overdraw it. One such bucket would count only the blocks that this voter was shown, and a
//! leader could spend each voter's in turn. So it keeps a second, which pays for every block of that leader's that enters the log.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

use crate::{
    Cluster, Hash,
    block::{ENTRY_OVERHEAD_BYTES, MAX_BODY_BYTES, MAX_ENTRY_BYTES, RawBlock, Tagged},
    cluster::BURST,
};

/// However short an entry is, every reader may have to check a signature for it.
pub(super) const MIN_COST_BYTES: usize = 256;
/// A leader can save up for one entry of any size, and no more.
pub(super) const MAX_SAVED_BYTES: usize = ENTRY_OVERHEAD_BYTES + MAX_ENTRY_BYTES;
/// Proposals take unequal times to arrive, so a voter lets a leader spend this far ahead.
const JITTER: Duration = Duration::from_millis(250);

/// A block with entries enters the log within far fewer views of its quorum, or never.
const KEPT_NOTARIZED: usize = 256;

/// What an append takes of the budget.
pub(super) fn cost(append: &Tagged) -> usize {
    append.encoded_len().max(MIN_COST_BYTES)
}

/// What a leader may spend on its next block.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Room {
    /// What it has earned since its last block.
    pub earned_bytes: usize,
    /// What its earlier blocks left unspent. This only tops up an entry that does not fit in the rest.
    pub saved_bytes: usize,
}

/// What one leader may still spend, by one count.
#[derive(Clone, Copy)]
struct Bucket {
    bytes_per_s: f64,
    max_earned_bytes: f64,
    balance_bytes: f64,
    /// A new bucket is as if it had been earning for ever.
    updated_at: Option<Instant>,
}

impl Bucket {
    fn new(cluster: &Cluster) -> Self {
        let max_earned_bytes = cluster.bytes_in(BURST).min(MAX_BODY_BYTES - MAX_SAVED_BYTES) as f64;
        let bytes_per_s = f64::from(cluster.bytes_per_s.get());
        Self { bytes_per_s, max_earned_bytes, balance_bytes: 0.0, updated_at: None }
    }

    /// Credits what the leader has earned up to this time. No time is credited twice.
    fn earn(&mut self, now: Instant) -> Room {
        let seconds =
            self.updated_at.map_or(f64::INFINITY, |at| now.saturating_duration_since(at).as_secs_f64());
        self.updated_at = self.updated_at.max(Some(now));
        let earned = seconds * self.bytes_per_s;
        self.balance_bytes =
            (self.balance_bytes + earned).min(self.max_earned_bytes + MAX_SAVED_BYTES as f64);
        let earned = earned.min(self.max_earned_bytes);
        let saved_bytes = MAX_SAVED_BYTES.min((self.balance_bytes - earned) as usize);
        Room { earned_bytes: earned as usize, saved_bytes }
    }

    /// Charges a block's entries, and says whether the bucket could pay. If not, it is left as it was.
    fn spend(&mut self, appends: impl Iterator<Item = Tagged>) -> bool {
        let cost = cost_of_all(appends);
        let left = self.balance_bytes - cost;
        // Jitter moves a block, and makes none larger.
        let can_pay = left >= -JITTER.as_secs_f64() * self.bytes_per_s
            && cost <= self.max_earned_bytes + MAX_SAVED_BYTES as f64;
        if can_pay {
            self.balance_bytes = left;
        }
        can_pay
    }
}

fn cost_of_all(appends: impl Iterator<Item = Tagged>) -> f64 {
    appends.map(|append| cost(&append)).sum::<usize>() as f64
}

/// What each leader has left, as one replica sees it. Leaders go by their places in the cluster.
pub(super) struct Budget {
    /// These pay for the blocks that this replica has proposed or voted for, final or not.
    voted: Vec<Bucket>,
    /// These pay for the blocks of its log, whoever voted for them.
    logged: Vec<Bucket>,
    /// The last blocks that have had a quorum, with their leaders, which a block does not name.
    notarized: VecDeque<(Hash, usize)>,
}

impl Budget {
    pub fn new(cluster: &Cluster, replicas: usize) -> Self {
        let buckets = vec![Bucket::new(cluster); replicas];
        Self { voted: buckets.clone(), logged: buckets, notarized: VecDeque::new() }
    }

    /// Charges this replica's own block, whose entries `select` chooses.
    pub fn propose(
        &mut self,
        me: usize,
        now: Instant,
        select: impl FnOnce(Room) -> Vec<Tagged>,
    ) -> Vec<Tagged> {
        let appends = select(self.voted[me].earn(now));
        self.voted[me].spend(appends.iter().cloned());
        appends
    }

    /// Whether this leader can pay for its proposal, which is then charged.
    pub fn judge(&mut self, leader: usize, block: &RawBlock, now: Instant) -> bool {
        // A copy, since the blocks that are yet to enter the log were earned before now.
        let (mut logged, voted) = (self.logged[leader], &mut self.voted[leader]);
        logged.earn(now);
        voted.earn(now);
        block.is_empty() || logged.spend(block.appends()) && voted.spend(block.appends())
    }

    pub fn note_notarized(&mut self, leader: usize, block: Hash) {
        if !self.notarized.contains(&(block, leader)) {
            self.notarized.push_front((block, leader));
            self.notarized.truncate(KEPT_NOTARIZED);
        }
    }

    /// Charges a block that enters the log `now`, which is `now_ms` by the system's clock.
    ///
    /// It is charged as of its timestamp, or a voter that lags and then gets many at once would hold a debt against an honest
    /// leader. But it is never charged as of a time that has not come, so no timestamp earns a leader anything.
    /// Gives that leader, if we saw the block's quorum.
    pub fn charge(&mut self, hash: &Hash, block: &RawBlock, now: Instant, now_ms: u64) -> Option<usize> {
        let age = Duration::from_millis(now_ms.saturating_sub(block.timestamp_ms));
        let &(_, leader) = self.notarized.iter().find(|(notarized, _)| notarized == hash)?;
        self.logged[leader].earn(now.checked_sub(age)?);
        self.logged[leader].balance_bytes -= cost_of_all(block.appends());
        Some(leader)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A voter on a log of 50 kB/s.
    fn voter() -> Budget {
        let cluster = Cluster {
            namespace: [0; 32],
            replicas: Vec::new(),
            mirrors: Vec::new(),
            takes_bare_certificates: false,
            epoch: 0,
            bytes_per_s: 50_000.try_into().unwrap(),
        };
        Budget::new(&cluster, 4)
    }

    /// What a voter lets that leader put on the log in 100 s, if it tries this block 40 times a second.
    fn passed_bytes(entries: usize, entry_bytes: usize) -> usize {
        let (start, entry) = (Instant::now(), Tagged { tag: 0, entry: vec![0; entry_bytes].into() });
        let mut bucket = voter().voted[0];
        let passes = |view: &u32| {
            bucket.earn(start + Duration::from_millis(25) * *view);
            bucket.spend(std::iter::repeat_n(entry.clone(), entries))
        };
        (0..4_000).filter(passes).count() * entries * cost(&entry)
    }

    #[test]
    fn a_leader_gets_its_share_and_no_more_whatever_the_size_of_its_entries() {
        for (entries, entry_bytes) in [(1, MAX_ENTRY_BYTES), (10, 2_000), (100, 0)] {
            let passed = passed_bytes(entries, entry_bytes);
            assert!((4_900_000..5_200_000).contains(&passed), "{passed} in {entries} entries");
        }
        assert_eq!(passed_bytes(2, MAX_ENTRY_BYTES), 0);
    }

    /// A block of one entry.
    fn block(view: u64, timestamp_ms: u64, entry_bytes: usize) -> RawBlock {
        RawBlock::new(view, timestamp_ms, [0; 32], &[Tagged { tag: 0, entry: vec![0; entry_bytes].into() }])
    }

    /// Makes a block of leader 0 final at a voter, whose system's clock showed 0 at `start`.
    fn finalize(voter: &mut Budget, block: &RawBlock, start: Instant, now_ms: u64) {
        let hash = block.header().hash();
        voter.note_notarized(0, hash);
        voter.charge(&hash, block, start + Duration::from_millis(now_ms), now_ms);
    }

    /// Of four replicas, the leader's own vote and two more make a block final. This one proposes a block of 2 kB in every
    /// view in which both the voters that it asks would pay, and leaves the third out. Gives the bytes of 100 s.
    fn final_bytes(left_out: fn(usize) -> usize, stamp: fn(u64) -> u64) -> usize {
        let (start, mut voters, mut blocks) = (Instant::now(), [(); 3].map(|()| voter()), 0);
        for view in 0..4_000 {
            let (now, block) =
                (start + Duration::from_millis(25 * view), block(view, stamp(25 * view), 2_000));
            let asked = voters.iter_mut().enumerate().filter(|(voter, _)| *voter != left_out(blocks));
            let mut asked: Vec<&mut Budget> = asked.map(|(_, voter)| voter).collect();
            let would_pay = |mut bucket: Bucket| {
                bucket.earn(now);
                bucket.spend(block.appends())
            };
            if asked.iter().all(|it| would_pay(it.voted[0]) && would_pay(it.logged[0])) {
                assert!(asked.iter_mut().all(|it| it.judge(0, &block, now)));
                voters.iter_mut().for_each(|it| finalize(it, &block, start, 25 * view));
                blocks += 1;
            } else if let Some(refuser) = asked.iter_mut().find(|it| !would_pay(it.logged[0])) {
                assert!(!refuser.judge(0, &block, now), "a leader has overspent its share");
            }
        }
        blocks * 2_012
    }

    #[test]
    fn a_leader_gains_nothing_and_loses_nothing_by_showing_each_block_to_a_bare_quorum() {
        for left_out in [|_| 0, |blocks| blocks % 3, |blocks| blocks / 10 % 3] {
            let bytes = final_bytes(left_out, |now_ms| now_ms);
            assert!((4_900_000..5_200_000).contains(&bytes), "{bytes} bytes");
        }
    }

    /// The log is full, so the leader spends all that it earns. A voter wakes from a pause, judges the proposal that lay in
    /// its buffer, and jumps to the present. The blocks between were earned before that, and enter its log all at once.
    #[test]
    fn a_voter_that_has_lagged_soon_votes_again_for_an_honest_leader_of_a_full_log() {
        let (start, mut voter, mut refused) = (Instant::now(), voter(), Vec::new());
        for view in 1..1_000 {
            let block = block(view, 300 * view, 15_000 - 12);
            let now_ms = 300 * if (100..120).contains(&view) { 120 } else { view };
            if !(101..120).contains(&view) && !voter.judge(0, &block, start + Duration::from_millis(now_ms)) {
                refused.push(view);
            }
            finalize(&mut voter, &block, start, now_ms);
        }
        assert!(refused.is_empty(), "it refused {} honest blocks", refused.len());
    }

    /// The voters' clocks were ahead, and have been put right, so the log's time stands still.
    #[test]
    fn an_honest_leader_of_a_full_log_earns_while_the_timestamps_stand_still() {
        let (start, mut voter) = (Instant::now(), voter());
        for view in 1..1_000 {
            let block = block(view, 3_600_000, 15_000 - 12);
            assert!(voter.judge(0, &block, start + Duration::from_millis(300 * view)));
            finalize(&mut voter, &block, start, 300 * view);
        }
    }

    #[test]
    fn a_leader_gains_nothing_by_leaving_each_voter_out_for_long() {
        let bytes = final_bytes(|blocks| blocks / 100 % 3, |now_ms| now_ms);
        assert!(bytes < 5_200_000, "a leader has overspent its share: {bytes} bytes");
    }

    #[test]
    fn a_leader_gains_nothing_by_its_timestamps() {
        for stamp in [
            |now_ms| now_ms + 1_000,
            |now_ms| now_ms / 2_000 * 2_000 + 1_000,
            |now_ms| now_ms / 11_000 * 11_000,
        ] {
            let bytes = final_bytes(|blocks| blocks / 100 % 3, stamp);
            assert!(bytes < 5_200_000, "a leader has overspent its share: {bytes} bytes");
        }
    }
}
