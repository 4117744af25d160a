//! The log's budget: how many bytes each leader may put on it.
//!
//! A replica sends every block to each of its readers, and every reader checks every entry. So the log must grow no
//! faster than links and processors allow, whoever writes and whoever leads. The cluster fixes that rate, and nothing
//! that happens later moves it. Each leader earns an equal share. Every voter keeps a token bucket for each leader, and
//! gives no vote to a block that would overdraw it. It also charges the blocks that got their quorum without its vote, or a
//! leader could spend each voter's bucket in turn.

use std::{collections::BTreeMap, time::Duration};

use tokio::time::Instant;

use crate::{
    Cluster, Hash,
    block::{ENTRY_OVERHEAD_BYTES, MAX_BODY_BYTES, MAX_ENTRY_BYTES, Tagged},
    cluster::BURST,
};

/// However short an entry is, every reader may have to check a signature for it.
pub(super) const MIN_COST_BYTES: usize = 256;
/// A leader can save up for one entry of any size, and no more.
const MAX_SAVED_BYTES: usize = ENTRY_OVERHEAD_BYTES + MAX_ENTRY_BYTES;
/// Proposals take unequal times to arrive, so a voter lets a leader spend this far ahead.
const JITTER: Duration = Duration::from_millis(250);

/// A voter that misses more of one leader's blocks in a row than this was away, and forgives the older ones.
const MAX_UNPAID_BLOCKS: usize = 16;

/// A voter that has lagged can hold a debt against an honest leader, which on a full log never has anything left to repay it.
/// So one that has voted for none of a leader's blocks for this long forgets what it has charged late.
const FORGIVE_AFTER: Duration = Duration::from_secs(5);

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

/// What one leader may still spend, as one replica sees it.
pub(super) struct Bucket {
    bytes_per_s: f64,
    max_earned_bytes: f64,
    balance_bytes: f64,
    /// A new bucket is as if it had been earning for ever.
    updated_at: Option<Instant>,
    /// The leader's blocks that have had a quorum, by their views.
    notarized: BTreeMap<u64, Hash>,
    /// The view of the last block that this voter judged, and that block if it was charged.
    judged: (u64, Option<Hash>),
    /// When it last judged that the bucket pays.
    paid_at: Option<Instant>,
}

impl Bucket {
    pub fn new(cluster: &Cluster, leaders: usize) -> Self {
        let max_earned_bytes = cluster.bytes_in(BURST).min(MAX_BODY_BYTES - MAX_SAVED_BYTES) as f64;
        let bytes_per_s = f64::from(cluster.bytes_per_s.get()) / leaders as f64;
        let (notarized, judged, paid_at) = Default::default();
        Self {
            bytes_per_s,
            max_earned_bytes,
            balance_bytes: 0.0,
            updated_at: None,
            notarized,
            judged,
            paid_at,
        }
    }

    fn max_bytes(&self) -> f64 {
        self.max_earned_bytes + MAX_SAVED_BYTES as f64
    }

    /// Credits what the leader has earned since the last call.
    pub fn earn(&mut self, now: Instant) -> Room {
        let seconds = self.updated_at.replace(now).map_or(f64::INFINITY, |at| (now - at).as_secs_f64());
        let earned = seconds * self.bytes_per_s;
        self.balance_bytes = (self.balance_bytes + earned).min(self.max_bytes());
        let earned = earned.min(self.max_earned_bytes);
        let saved_bytes = MAX_SAVED_BYTES.min((self.balance_bytes - earned) as usize);
        Room { earned_bytes: earned as usize, saved_bytes }
    }

    /// Charges a block's entries, and says whether the bucket could pay. If not, it is left as it was.
    pub fn spend(&mut self, appends: impl Iterator<Item = Tagged>) -> bool {
        let left = self.balance_bytes - appends.map(|append| cost(&append)).sum::<usize>() as f64;
        let can_pay = left >= -JITTER.as_secs_f64() * self.bytes_per_s;
        if can_pay {
            self.balance_bytes = left;
        }
        can_pay
    }

    /// Whether the bucket pays for the block of this view.
    pub fn judge(
        &mut self,
        view: u64,
        block: Hash,
        appends: impl Iterator<Item = Tagged>,
        now: Instant,
    ) -> bool {
        self.earn(now);
        if let Some(since) = self.paid_at.map(|at| now - at).filter(|since| *since >= FORGIVE_AFTER) {
            // Without late charges, the bucket would hold at least this.
            let earned = (since - JITTER).as_secs_f64() * self.bytes_per_s;
            self.balance_bytes = self.balance_bytes.max(earned.min(self.max_bytes()));
        }
        let can_pay = self.spend(appends);
        self.judged = (view, can_pay.then_some(block));
        self.paid_at = can_pay.then_some(now).or(self.paid_at);
        can_pay
    }

    pub fn note_notarized(&mut self, view: u64, block: Hash) {
        self.notarized.insert(view, block);
        if self.notarized.len() > MAX_UNPAID_BLOCKS {
            self.notarized.pop_first();
        }
    }

    /// The blocks before this view that have had a quorum, and that this voter has missed or refused.
    pub fn take_unpaid(&mut self, view: u64) -> Vec<Hash> {
        let (judged_view, paid) = self.judged;
        let earlier = self.notarized.extract_if(..view, |_, _| true);
        earlier
            .filter(|&(at, block)| at >= judged_view && Some(block) != paid)
            .map(|(_, block)| block)
            .collect()
    }

    /// Charges such a block, before what has been earned meanwhile is credited. So the bucket ends no lower than if the
    /// voter had seen the block in time, unless it was late in judging the one before.
    pub fn charge_late(&mut self, appends: impl Iterator<Item = Tagged>) {
        self.balance_bytes -= appends.map(|append| cost(&append)).sum::<usize>() as f64;
    }
}

#[cfg(test)]
mod tests {
    use std::iter::once;

    use super::*;

    /// A voter's bucket for one of two leaders, on a log of 100 kB/s.
    fn bucket() -> Bucket {
        let cluster = Cluster {
            namespace: [0; 32],
            replicas: Vec::new(),
            mirrors: Vec::new(),
            bytes_per_s: 100_000.try_into().unwrap(),
        };
        Bucket::new(&cluster, 2)
    }

    /// What a voter lets that leader put on the log in 100 s, if it tries this block 40 times a second.
    fn passed_bytes(entries: usize, entry_bytes: usize) -> usize {
        let (start, entry) = (Instant::now(), Tagged { tag: 0, entry: vec![0; entry_bytes].into() });
        let mut bucket = bucket();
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

    /// Of four replicas, the leader's own vote and two more make a block final. This one proposes a block of 2 kB in every
    /// view in which both the voters that it asks would pay, and leaves the third out. Gives the bytes of 100 s.
    fn final_bytes(left_out: fn(usize) -> usize) -> usize {
        let (start, entry) = (Instant::now(), Tagged { tag: 0, entry: vec![0; 2_000].into() });
        let (mut voters, mut blocks) = ([(); 3].map(|()| bucket()), 0);
        for view in 0..4_000 {
            let (now, hash) = (start + Duration::from_millis(25) * view, hash_of(&view.to_be_bytes()));
            let asked = voters.iter_mut().enumerate().filter(|(voter, _)| *voter != left_out(blocks));
            let mut asked: Vec<&mut Bucket> = asked.map(|(_, bucket)| bucket).collect();
            for voter in &mut asked {
                for _ in voter.take_unpaid(view.into()) {
                    voter.charge_late(once(entry.clone()));
                }
                voter.earn(now);
            }
            if asked.iter().all(|it| it.balance_bytes >= cost(&entry) as f64) {
                assert!(asked.iter_mut().all(|it| it.judge(view.into(), hash, once(entry.clone()), now)));
                voters.iter_mut().for_each(|it| it.note_notarized(view.into(), hash));
                blocks += 1;
            }
        }
        blocks * cost(&entry)
    }

    fn hash_of(bytes: &[u8]) -> Hash {
        std::array::from_fn(|place| bytes.get(place).copied().unwrap_or(0))
    }

    #[test]
    fn a_leader_gains_nothing_and_loses_nothing_by_showing_each_block_to_a_bare_quorum() {
        for left_out in [|_| 0, |blocks| blocks % 3, |blocks| blocks / 10 % 3] {
            let bytes = final_bytes(left_out);
            assert!((4_900_000..5_200_000).contains(&bytes), "{bytes} bytes");
        }
    }

    /// The log is full, so the leader spends all that it earns. A voter wakes from a pause, judges the proposal that lay in
    /// its buffer, and jumps to the present. The blocks between were earned before that, and the voter never credits it.
    #[test]
    fn a_voter_that_has_lagged_soon_votes_again_for_an_honest_leader_of_a_full_log() {
        let (start, entry) = (Instant::now(), Tagged { tag: 0, entry: vec![0; 15_000 - 12].into() });
        let (mut voter, mut refused) = (bucket(), Vec::new());
        for view in 1..1_000_u32 {
            let hash = hash_of(&view.to_be_bytes());
            if !(101..120).contains(&view) {
                let now = start + Duration::from_millis(300) * if view == 100 { 120 } else { view };
                for _ in voter.take_unpaid(view.into()) {
                    voter.charge_late(once(entry.clone()));
                }
                if !voter.judge(view.into(), hash, once(entry.clone()), now) {
                    refused.push(view);
                }
            }
            voter.note_notarized(view.into(), hash);
        }
        assert!((1..=17).contains(&refused.len()), "it refused {} honest blocks", refused.len());
    }

    /// It leaves each voter out for longer than a voter remembers.
    #[test]
    #[should_panic(expected = "a leader has overspent its share")]
    fn known_bug_46_a_leader_gains_nothing_by_leaving_each_voter_out_for_long() {
        let bytes = final_bytes(|blocks| blocks / 100 % 3);
        assert!(bytes < 5_200_000, "a leader has overspent its share: {bytes} bytes");
    }
}
