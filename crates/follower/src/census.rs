//! Who has the finished volumes. A replica's readiness, all pruning and `may-leave` ask that here, so that an operator who
//! obeys them never deletes the last copy of one.
//!
//! Each of today's replicas signs what it has as its [`Holdings`]. **Only a copy that exists now counts.** That a replica has pruned a
//! volume, or given it up, says nothing of where it is today. Silence proves nothing, and nor does the word of f liars.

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
    /// How long its disk has lately taken over a sync, if that is slow, and otherwise 0.
    #[serde(default)]
    pub disk_ms: u16,
    /// The same for how long the others have found it late.
    #[serde(default)]
    pub late_ms: u16,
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
    /// It has pruned or given up all before this one.
    pub first_kept: u64,
    /// Those that its own archive, or a cut's file beside that, holds now. An earlier release does not tell them.
    #[serde(default)]
    pub in_archive: Runs,
    /// Those that are on its disk up to their last block, with a certificate for that.
    pub whole: BTreeSet<u64>,
}

/// A set of volumes, as the first and the last of each run, in rising order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Runs(Vec<(u64, u64)>);

impl Runs {
    /// Adds a volume that comes after all that it has.
    pub fn push(&mut self, volume: u64) {
        match self.0.last_mut() {
            Some((_, last)) if *last + 1 == volume => *last = volume,
            _ => self.0.push((volume, volume)),
        }
    }

    /// Whether it has this volume.
    pub fn contains(&self, volume: u64) -> bool {
        let run = self.0.get(self.0.partition_point(|(_, last)| *last < volume));
        run.is_some_and(|(first, _)| *first <= volume)
    }
}

impl Holdings {
    /// What a replica of this bulletin says now, if it answers.
    pub async fn of(cluster: &Cluster, replica: &ReplicaInfo) -> Option<Self> {
        Some(Health::of(cluster, replica).await?.holdings)
    }

    /// Whether it has all of the volume, on its disk or in its archive.
    pub fn has(&self, volume: u64) -> bool {
        self.whole.contains(&volume) || self.in_archive.contains(volume)
    }

    /// Those that it lacks, and has not given up, of the volumes before the `current` one.
    pub fn lacking(&self, current: u64) -> impl Iterator<Item = u64> {
        (self.first_kept..current).filter(|volume| !self.has(*volume))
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

    /// The same, with those that are silent.
    fn at_most(&self, test: impl Fn(&Holdings) -> bool) -> usize {
        self.answers.len() - self.count(|it| !test(it))
    }

    /// Whether an honest replica's archive holds all of the volume. Only then may a node without the file delete what it has.
    pub fn is_archived(&self, volume: u64) -> bool {
        self.count(|it| it.in_archive.contains(volume)) > self.max_faulty
    }

    /// Whether the next disk to be replaced could hold the last copy of the volume, unless the asker has one. It cannot if every
    /// replica says that its disk has none.
    pub fn needs_a_copy(&self, volume: u64) -> bool {
        !self.is_archived(volume) && self.at_most(|it| it.whole.contains(&volume)) > 0
    }

    /// The same for a replica that is running out of room, and that f replicas must not keep waiting.
    pub fn is_worth_a_wait(&self, volume: u64) -> bool {
        !self.is_archived(volume) && self.at_most(|it| it.whole.contains(&volume)) > self.max_faulty
    }

    /// Whether more than f replicas have the volume.
    pub fn has_an_honest_holder(&self, volume: u64) -> bool {
        self.count(|it| it.has(volume)) > self.max_faulty
    }

    /// Whether the volume's own replicas may go. Disks get replaced, so unless it is archived, all but f must have it.
    pub fn is_kept(&self, volume: u64) -> bool {
        self.is_archived(volume) || self.count(|it| it.has(volume)) + self.max_faulty >= self.answers.len()
    }

    /// Whether no more than f replicas have the volume, even if all that are silent do.
    pub fn is_scarce(&self, volume: u64) -> bool {
        self.at_most(|it| it.has(volume)) <= self.max_faulty
    }

    /// Whether any replica says that it has the volume.
    pub fn is_claimed(&self, volume: u64) -> bool {
        self.count(|it| it.has(volume)) > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of volume 0, each replica says that it is `w`hole, pruned and `a`rchived, `g`iven up or `l`acking, or is `s`ilent.
    fn census(answers: &str) -> Census {
        let answer = |it| {
            (it != 's').then(|| Holdings {
                first_kept: matches!(it, 'a' | 'g').into(),
                in_archive: Runs(Vec::from_iter((it == 'a').then_some((0, 0)))),
                whole: (it == 'w').then_some(0).into_iter().collect(),
            })
        };
        Census { answers: answers.chars().map(answer).collect(), max_faulty: 1 }
    }

    fn check(rule: fn(&Census, u64) -> bool, yes: &str, no: &str) {
        for (cases, expected) in [(yes, true), (no, false)] {
            cases.split(' ').for_each(|case| assert_eq!(rule(&census(case), 0), expected, "{case}"));
        }
    }

    #[test]
    fn neither_silence_nor_one_liar_nor_giving_up_excuses_a_copy() {
        check(Census::needs_a_copy, "wll sll sss aww als alw ggw ggs", "aaw aas lll all ggl");
    }

    #[test]
    fn one_replica_cannot_keep_another_from_bounding_its_disk() {
        check(Census::is_worth_a_wait, "wwll wsll awwl", "wlll sall aaww");
    }

    #[test]
    fn only_the_archives_of_more_than_f_replicas_make_a_volume_archived() {
        check(Census::is_archived, "aaww aass", "awww asss gggg aggg");
    }

    #[test]
    fn a_volume_is_kept_only_by_those_who_have_it() {
        check(Census::is_kept, "wwws wwal aagg", "wwls llll gggg aggg wagg");
    }

    #[test]
    fn a_volume_is_scarce_once_all_but_f_say_that_they_lack_it() {
        check(Census::is_scarce, "gggg aggg wlll sggl", "wagg asgg ssss");
    }

    #[test]
    fn an_earlier_release_vouches_for_no_archive() {
        let said = r#"{"position":9,"first_kept":2,"archived":3,"whole":[2]}"#;
        let Health { holdings, .. } = serde_json::from_str(said).unwrap();
        assert_eq!((holdings.has(1), holdings.has(2), holdings.in_archive), (false, true, Runs::default()));
    }

    #[test]
    fn runs_hold_just_what_was_added() {
        let (mut runs, added) = (Runs::default(), [1, 2, 3, 5, 8, 9]);
        added.iter().for_each(|volume| runs.push(*volume));
        assert_eq!(Vec::from_iter((0..12).filter(|volume| runs.contains(*volume))), added);
        assert_eq!(serde_json::to_string(&runs).unwrap(), "[[1,3],[5,5],[8,9]]");
    }
}
