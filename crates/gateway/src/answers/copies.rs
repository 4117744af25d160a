//! Whether today's replicas hold the log's history, in words.

use std::collections::BTreeSet;

use federation::State;
use follower::census::Census;

/// The replicas need a moment to store the end of a volume, and to say so.
const SETTLES_IN_MS: u64 = 10_000;
/// The alarm names no more volumes than this.
const NAMED: usize = 5;

/// What the replicas have just said of the finished volumes.
pub(crate) struct Copies {
    pub census: Census,
    /// Whose answers those are.
    pub names: Vec<String>,
    /// The volumes that this gateway's operator has written off.
    pub lost: BTreeSet<u64>,
}

impl Copies {
    /// The newest volume whose last copy a removed replica may hold. It was listed up to the volume `last`, and has copied later
    /// ones as a spare.
    pub fn needed_from(&self, state: &State, last: u64) -> Option<u64> {
        let is_needed = |volume: &u64| !self.census.is_kept(*volume) && !self.is_written_off(*volume);
        (0..=last)
            .rfind(is_needed)
            .or_else(|| settled(state).filter(is_needed).find(|it| !self.census.has_an_honest_holder(*it)))
    }

    /// Names a finished volume that no honest replica is known to hold. Unlike the alarm, it gives the silent no credit.
    pub fn unproven(&self, state: &State) -> Option<String> {
        let is_unproven =
            |volume: &u64| !self.census.has_an_honest_holder(*volume) && !self.is_written_off(*volume);
        settled(state).find(is_unproven).map(|volume| self.holders(volume))
    }

    /// The message of the alarm `history_at_risk`.
    pub fn alarm(&self, state: &State) -> Option<String> {
        let is_at_risk = |volume: &u64| self.census.is_scarce(*volume) && !self.is_written_off(*volume);
        let scarce = Vec::from_iter(settled(state).filter(is_at_risk));
        let named = Vec::from_iter(scarce.iter().take(NAMED).map(|volume| self.holders(*volume)));
        let (count, wanted) = (scarce.len(), self.census.max_faulty + 1);
        (count > 0).then(|| {
            format!("Finished volumes that fewer than {wanted} replicas hold, on disk or in their archives: {count}. {}", named.join(" "))
        })
    }

    /// A sentence that names the replicas that have this volume.
    pub fn holders(&self, volume: u64) -> String {
        let answers = self.names.iter().zip(&self.census.answers);
        let names = answers.filter_map(|(name, answer)| answer.as_ref()?.has(volume).then_some(&**name));
        match Vec::from_iter(names).join(", ") {
            names if names.is_empty() => format!("No replica says that it has volume {volume}."),
            names => format!("Volume {volume} is only at {names}."),
        }
    }

    fn is_written_off(&self, volume: u64) -> bool {
        self.lost.contains(&volume) && !self.census.is_claimed(volume)
    }
}

/// The volumes that ended more than a moment ago.
fn settled(state: &State) -> impl Iterator<Item = u64> {
    let successors = state.volumes().skip(1);
    successors.filter(|next| state.now().since(next.opened) > SETTLES_IN_MS).map(|next| next.number - 1)
}
