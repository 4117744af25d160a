//! Who has the finished volumes. A replica's readiness, `prune` and `may-leave` all ask that here, so that an operator who
//! obeys them never deletes the last copy of one.
//!
//! Each of today's replicas signs what it has as its [`Holdings`]. Silence proves nothing, and nor does the word of f liars.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bulletin::{Cluster, ReplicaInfo, Status};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, time::sleep};

use super::Health;
use crate::{Federation, bound::Alarm};

/// How often a replica that lacks a volume asks the others about it.
const ASK_EVERY: Duration = Duration::from_secs(1);

/// What one replica has of the finished volumes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    /// It has pruned all before this one.
    pub first_kept: u64,
    /// It has found all before this one archived.
    #[serde(default)]
    pub archived: u64,
    /// Those that are on its disk up to their last block, with a certificate for that.
    pub whole: BTreeSet<u64>,
}

impl Holdings {
    /// What a replica of this bulletin says now, if it answers.
    pub async fn of(cluster: &Cluster, replica: &ReplicaInfo) -> Option<Self> {
        Some(Health::of(cluster, replica).await?.holdings)
    }

    fn lacks(&self, volume: u64) -> bool {
        volume >= self.first_kept && !self.whole.contains(&volume)
    }

    /// Those that it lacks of the volumes before the `current` one.
    pub(super) fn lacking(&self, current: u64) -> impl Iterator<Item = u64> {
        (0..current).filter(|volume| self.lacks(*volume))
    }
}

/// Where a running replica's own holdings come from.
pub(super) struct Stock {
    kept: watch::Receiver<Vec<bulletin::Volume>>,
    /// It must be set as soon as the replica has started.
    pub status: OnceLock<Status>,
    pub archived: AtomicU64,
    pub alarm: Alarm,
}

impl Stock {
    pub fn new(kept: watch::Receiver<Vec<bulletin::Volume>>) -> Self {
        Self { kept, status: OnceLock::new(), archived: 0.into(), alarm: Alarm::default() }
    }

    pub fn holdings(&self) -> Holdings {
        let first_kept = self.kept.borrow().first().map_or(0, |volume| volume.number);
        Holdings {
            first_kept,
            archived: self.archived.load(Ordering::Relaxed),
            whole: self.status.wait().whole_volumes().split_off(&first_kept),
        }
    }
}

/// The answers of today's replicas.
pub struct Census {
    /// `None` stands for a replica that is silent.
    pub answers: Vec<Option<Holdings>>,
    /// How many of them may lie.
    pub max_faulty: usize,
}

impl Census {
    /// Asks all of today's replicas, but for the one with the asker's key.
    pub(crate) async fn take(federation: &Federation, asker: Option<&[u8; 32]>) -> Self {
        let cluster = federation.cluster();
        let others = cluster.replicas.iter().filter(|replica| Some(&replica.key) != asker);
        let answers = join_all(others.map(|replica| Holdings::of(&cluster, replica))).await;
        Self { answers, max_faulty: cluster.max_faulty() }
    }

    fn count(&self, test: impl Fn(&Holdings) -> bool) -> usize {
        self.answers.iter().flatten().filter(|holdings| test(holdings)).count()
    }

    /// Whether an honest replica has pruned the volume, which shows that an archive has held all of it.
    pub(super) fn is_pruned(&self, volume: u64) -> bool {
        self.count(|it| volume < it.first_kept) > self.max_faulty
    }

    /// Whether an honest replica has found all of the volume in an archive.
    pub(crate) fn is_archived(&self, volume: u64) -> bool {
        self.count(|it| volume < it.archived.max(it.first_kept)) > self.max_faulty
    }

    /// Whether the next disk to be replaced could hold the last copy of the volume, unless the asker has one. It cannot if every
    /// replica says that it has none, whether or not they remember pruning it.
    fn needs_a_copy(&self, volume: u64) -> bool {
        !self.is_pruned(volume) && self.count(|it| !it.whole.contains(&volume)) < self.answers.len()
    }

    /// Whether all but f of the replicas have the volume, or have pruned it. Those that have been removed may then go.
    pub fn is_kept(&self, volume: u64) -> bool {
        self.count(|it| !it.lacks(volume)) + self.max_faulty >= self.answers.len()
    }
}

/// Keeps `excused` at the volumes that this replica lacks, and need not wait for.
pub(super) async fn keep_excusing(
    federation: &Federation,
    key: &[u8; 32],
    own: &Stock,
    excused: &watch::Sender<BTreeSet<u64>>,
) -> Infallible {
    let (mut archived, mut awaited) = (BTreeSet::new(), Vec::new());
    loop {
        let lacking: BTreeSet<_> = own.holdings().lacking(federation.volume().number).collect();
        if lacking.is_subset(&archived) {
            excused.send_replace(archived.clone());
        } else {
            let census = Census::take(federation, Some(key)).await;
            archived.extend(lacking.iter().filter(|volume| census.is_pruned(**volume)));
            let is_awaited = |volume: &u64| !archived.contains(volume) && census.needs_a_copy(*volume);
            let (volumes, others): (Vec<_>, Vec<_>) = lacking.into_iter().partition(is_awaited);
            excused.send_replace(others.into_iter().chain(archived.iter().copied()).collect());
            if !volumes.is_empty() && volumes != awaited {
                tracing::info!(
                    ?volumes,
                    "not ready until it has copied these finished volumes, which another replica has or may have"
                );
            }
            awaited = volumes;
        }
        sleep(ASK_EVERY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of volume 0, each replica says that it is `w`hole, `a`rchived, `p`runed or `l`acking, or is `s`ilent.
    fn census(answers: &str) -> Census {
        let answer = |it| {
            let whole = (it == 'w').then_some(0).into_iter().collect();
            (it != 's').then_some(Holdings {
                first_kept: (it == 'p').into(),
                archived: (it == 'a').into(),
                whole,
            })
        };
        Census { answers: answers.chars().map(answer).collect(), max_faulty: 1 }
    }

    #[test]
    fn neither_silence_nor_one_liar_excuses_a_copy() {
        for others in ["wll", "sll", "sss", "pww", "pls", "plw"] {
            assert!(census(others).needs_a_copy(0), "{others}");
        }
        for others in ["ppw", "pps", "lll", "pll"] {
            assert!(!census(others).needs_a_copy(0), "{others}");
        }
        assert!(!census("lllp").is_pruned(0));
    }

    #[test]
    fn one_liar_cannot_pass_a_volume_off_as_archived() {
        assert!(["aaww", "apss"].iter().all(|all| census(all).is_archived(0)));
        assert!(!["awww", "psss"].iter().any(|all| census(all).is_archived(0)));
    }

    #[test]
    fn a_volume_is_kept_once_all_but_f_have_it_or_have_pruned_it() {
        assert!(["wwws", "wppl"].iter().all(|all| census(all).is_kept(0)));
        assert!(!["wwls", "llll", "ppss"].iter().any(|all| census(all).is_kept(0)));
    }
}
