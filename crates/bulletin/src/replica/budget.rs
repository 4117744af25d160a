//! The log's budget: how many bytes each leader may put on it.
//!
//! A replica sends every block to each of its readers, and every reader checks every entry. So the log must grow no
//! faster than links and processors allow, whoever writes and whoever leads. The cluster fixes that rate, and nothing
//! that happens later moves it. Each leader earns an equal share. Every voter keeps a token bucket for each leader, and
//! gives no vote to a block that would overdraw it.

use std::time::Duration;

use tokio::time::Instant;

use crate::{
    Cluster,
    block::{ENTRY_OVERHEAD_BYTES, MAX_BODY_BYTES, MAX_ENTRY_BYTES, Tagged},
    cluster::BURST,
};

/// However short an entry is, every reader may have to check a signature for it.
pub(super) const MIN_COST_BYTES: usize = 256;
/// A leader can save up for one entry of any size, and no more.
const MAX_SAVED_BYTES: usize = ENTRY_OVERHEAD_BYTES + MAX_ENTRY_BYTES;
/// Proposals take unequal times to arrive, so a voter lets a leader spend this far ahead.
const JITTER: Duration = Duration::from_millis(250);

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
}

impl Bucket {
    pub fn new(cluster: &Cluster, leaders: usize) -> Self {
        let max_earned_bytes = cluster.bytes_in(BURST).min(MAX_BODY_BYTES - MAX_SAVED_BYTES) as f64;
        let bytes_per_s = f64::from(cluster.bytes_per_s.get()) / leaders as f64;
        Self { bytes_per_s, max_earned_bytes, balance_bytes: 0.0, updated_at: None }
    }

    /// Credits what the leader has earned since the last call.
    pub fn earn(&mut self, now: Instant) -> Room {
        let seconds = self.updated_at.replace(now).map_or(f64::INFINITY, |at| (now - at).as_secs_f64());
        let earned = seconds * self.bytes_per_s;
        self.balance_bytes =
            (self.balance_bytes + earned).min(self.max_earned_bytes + MAX_SAVED_BYTES as f64);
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
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a voter lets one of two leaders put on a log of 100 kB/s in 100 s, if it tries this block 40 times a second.
    fn passed_bytes(entries: usize, entry_bytes: usize) -> usize {
        let cluster = Cluster {
            namespace: [0; 32],
            replicas: Vec::new(),
            mirrors: Vec::new(),
            bytes_per_s: 100_000.try_into().unwrap(),
        };
        let (start, entry) = (Instant::now(), Tagged { tag: 0, entry: vec![0; entry_bytes].into() });
        let mut bucket = Bucket::new(&cluster, 2);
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
}
