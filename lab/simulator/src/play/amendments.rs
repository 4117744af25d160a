//! Custodians amend the federation, alone or with a rotation, and the log changes hands.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use federation::{
    Amendment, Committee, Params, State, Statement, governance::Action, volume::ReplicaSignature,
};
use follower::snapshots::Snapshot;
use rand::{Rng, seq::SliceRandom};

use crate::{
    scenario::pick,
    time::ms,
    world::{World, agenda::Due, faults::Place},
};

/// Faults strike up to this many blocks of the log before or after the custodians' votes are sent.
const AROUND_BLOCKS: u32 = 6;
/// The longest that the new replicas take to make their first block.
const LONGEST_CHANGE: Duration = ms(1_500);

/// What is changed, and to what. The others are fixed, or would change what the scenario's faults mean.
const CHOICES: [(&str, &[u64]); 11] = [
    ("withdrawal_fee", &[0, 500, 1_000, 5_000]),
    ("fee_cover_percent", &[0, 100, 125]),
    ("min_fee_rate", &[1, 3, 20]),
    ("max_fee_rate", &[200, 500]),
    ("min_deposit", &[40_000, 400_000]),
    ("grace_blocks", &[0, 2, 5]),
    ("batch_interval_ms", &[0, 100, 2_000]),
    ("liquidity_patience_ms", &[2_000, 20_000]),
    ("fee_patience_blocks", &[3, 6]),
    ("pool_coins", &[20, 40]),
    ("snapshot_interval", &[100, 400, 100_000]),
];

const NEAR_FORKS: [&str; 7] = [
    "forks 3 blocks before a volume's last",
    "forks 2 blocks before a volume's last",
    "forks 1 block before a volume's last",
    "forks at a volume's last block",
    "forks at a volume's first block",
    "forks at a volume's second block",
    "forks at a volume's third block",
];

/// Each of them brings a new replica, which no end by size does.
fn count_amendments(state: &State) -> usize {
    state.volumes().zip(state.volumes().skip(1)).filter(|(one, next)| one.replicas != next.replicas).count()
}

impl World {
    /// The running signers of a branch sign the snapshot of its last block, if an end by size may wait for that.
    pub fn sign_checkpoint(&mut self, branch: usize, snapshot: &Snapshot) {
        let state = &snapshot.state;
        if !state.is_snapshot_due() || state.params().volume_bytes == Params::default().volume_bytes {
            return;
        }
        let (checkpoint, _) = snapshot.encode();
        for pid in self.signers.running() {
            if let Some(member) =
                self.signers.host_of(pid).filter(|it| it.branch == branch).map(|it| it.member)
            {
                let entry =
                    Statement::Checkpoint(checkpoint).seal(state, &self.people.operators[member].identity);
                self.post(Place::Member(member), branch, entry);
            }
        }
    }

    /// Whether every amendment has been carried.
    pub fn has_amended(&self, state: &State) -> bool {
        count_amendments(state) >= self.scenario.amendments.len()
    }

    /// Half the time, puts the next amendment, and has it carry the `rotation` that is due. Says whether it did.
    pub fn amend_instead(&mut self, state: &State, rotation: Option<&Arc<Committee>>) -> bool {
        let is_possible = self.people.schedule.is_some() && state.running_ceremony().is_none();
        if self.has_amended(state) || !is_possible || self.rng.gen_bool(0.5) {
            return false;
        }
        let mut amendment =
            Amendment { params: self.draw_changes(state), committee: rotation.cloned(), ..state.amendment() };
        // The log is not made by replicas here, so a new one is only a new card.
        let key = bulletin::ReplicaKey::generate(&mut self.rng);
        amendment.replicas[0].key = key.public();
        let signature = key.sign_for_amendment(&state.volume().namespace.0, &amendment.digest().0);
        amendment.signatures.push(ReplicaSignature(signature));
        let lead = self.scenario.log_pace * AROUND_BLOCKS;
        for fault in std::mem::take(&mut self.scenario.amendments[count_amendments(state)]) {
            let delay = self.up_to(2 * lead);
            self.faults.calm_from = self.faults.calm_from.max(self.now + delay);
            self.after(delay, Due::Strike(fault));
        }
        self.after(lead, Due::Amend(Arc::new(amendment)));
        true
    }

    /// On a forked log, the votes may reach both branches.
    pub fn send_amendment(&mut self, amendment: Arc<Amendment>) {
        for branch in 0..self.rng.gen_range(1..=self.log.branches.len()) {
            self.vote_on(branch, &self.log.state(), Action::Amend(Arc::clone(&amendment)));
        }
    }

    /// Counts a fork that came close to the end of a volume, by the first block in which its branches differ.
    pub fn count_fork_near_amendment(&mut self) {
        let [one, other] = &self.log.branches[..] else { return };
        let first = one.blocks.iter().zip(&other.blocks).take_while(|(a, b)| a.hash == b.hash).count();
        for volume in one.head().state.volumes().skip(1) {
            let place = (first + NEAR_FORKS.len() / 2).checked_sub(volume.base.0 as usize);
            place.and_then(|place| NEAR_FORKS.get(place)).into_iter().for_each(|it| self.findings.count(it));
        }
    }

    fn draw_changes(&mut self, state: &State) -> BTreeMap<String, u64> {
        loop {
            let count = self.rng.gen_range(0..=5);
            let chosen: Vec<_> = CHOICES.choose_multiple(&mut self.rng, count).collect();
            let draw = |(name, values): &(&str, &[u64])| (name.to_string(), pick(&mut self.rng, values));
            let changes = chosen.into_iter().map(draw).collect();
            if state.params().amended(&changes).expect("none is fixed").check().is_ok() {
                return changes;
            }
        }
    }

    /// What the old replicas still held goes to the new ones, as writers send it again.
    pub fn change_volume(&mut self) {
        let pause = self.up_to(LONGEST_CHANGE);
        self.faults.outage_until = self.faults.outage_until.max(self.now + pause);
    }
}
