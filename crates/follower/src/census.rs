//! Who has the finished volumes. A replica's readiness, `prune` and `may-leave` all ask that here, so that an operator who
//! obeys them never deletes the last copy of one.
//!
//! Each of today's replicas signs what it has as its [`Holdings`]. Silence proves nothing, and nor does the word of f liars.

use std::collections::BTreeSet;

use bulletin::{Cluster, ReplicaInfo};
use federation::{Position, Rules, Term};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::Federation;

/// What a replica says of itself. It guides operators and readiness, and no vote or signature.
#[derive(Serialize, Deserialize)]
pub struct Health {
    /// How far its own state has come. Only that tells it of a new volume.
    pub position: Position,
    /// How many cuts that state has passed.
    #[serde(default)]
    pub term: Term,
    /// The next version of the rules, if the release for it is installed and could read the node's files.
    pub next_release: Option<Rules>,
    /// Its Unix time. An earlier release does not tell it.
    pub clock_ms: Option<u64>,
    /// The names of the replicas of its volume that it has no link to.
    #[serde(default)]
    pub unlinked: Vec<String>,
    /// Whether it cannot keep its disk within its limit.
    #[serde(default)]
    pub is_disk_unbounded: bool,
    /// The names of the replicas or signers that it must hear from before it votes.
    #[serde(default)]
    pub awaited: Vec<String>,
    /// What it has of the finished volumes.
    #[serde(flatten)]
    pub holdings: Holdings,
}

impl Health {
    /// What a replica of this bulletin says now, if it answers.
    pub async fn of(cluster: &Cluster, replica: &ReplicaInfo) -> Option<Self> {
        serde_json::from_slice(&cluster.health_of(replica).await.ok()?).ok()
    }
}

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
    pub fn lacking(&self, current: u64) -> impl Iterator<Item = u64> {
        (0..current).filter(|volume| self.lacks(*volume))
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
    pub async fn take(federation: &Federation, asker: Option<&[u8; 32]>) -> Self {
        let cluster = federation.cluster();
        let others = cluster.replicas.iter().filter(|replica| Some(&replica.key) != asker);
        let answers = join_all(others.map(|replica| Holdings::of(&cluster, replica))).await;
        Self { answers, max_faulty: cluster.max_faulty() }
    }

    fn count(&self, test: impl Fn(&Holdings) -> bool) -> usize {
        self.answers.iter().flatten().filter(|holdings| test(holdings)).count()
    }

    /// Whether an honest replica has pruned the volume, which shows that an archive has held all of it.
    pub fn is_pruned(&self, volume: u64) -> bool {
        self.count(|it| volume < it.first_kept) > self.max_faulty
    }

    /// Whether an honest replica has found all of the volume in an archive.
    pub(crate) fn is_archived(&self, volume: u64) -> bool {
        self.count(|it| volume < it.archived.max(it.first_kept)) > self.max_faulty
    }

    /// Whether the next disk to be replaced could hold the last copy of the volume, unless the asker has one. It cannot if every
    /// replica says that it has none, whether or not they remember pruning it.
    pub fn needs_a_copy(&self, volume: u64) -> bool {
        !self.is_pruned(volume) && self.count(|it| !it.whole.contains(&volume)) < self.answers.len()
    }

    /// Whether all but f of the replicas have the volume, or have pruned it. Those that have been removed may then go.
    pub fn is_kept(&self, volume: u64) -> bool {
        self.count(|it| !it.lacks(volume)) + self.max_faulty >= self.answers.len()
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
