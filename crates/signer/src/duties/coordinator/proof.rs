//! Who coordinates the signature that proves a new key: its committee's lead, and then stand-bys by waves.

use std::time::Duration;

use federation::{KeyId, State, ceremony::Phase};

use super::{Sessions, Turns, turn::Turn, waves::Waves};
use crate::{
    Subject, Time,
    duties::step::Step,
    timing::{ON_ITS_WAY, PROOF_PATIENCE, wave},
};

#[derive(Default)]
pub(super) struct Proof {
    waves: Waves<KeyId>,
    /// Until when a proof of ours may still be on its way to the log.
    posted_until: Time,
}

impl Proof {
    pub fn reconcile(&mut self, step: &Step, turns: &Turns, sessions: &mut Sessions) {
        let key = unproven_key(step.state).filter(|_| step.caught_up && step.now >= self.posted_until);
        let waiting = key.zip(turns.next.as_ref());
        self.waves.advance(step.now, waiting.map(|(key, turn)| (key, wave_length(step.state, turn))));
        if let Some((key, turn)) = waiting {
            sessions.claim(step, Subject::Proof(key), self.waves.has_come(&key, turn.rank).then_some(0));
        }
    }

    pub fn posted(&mut self, now: Time) {
        self.posted_until = now + ON_ITS_WAY;
    }

    pub fn is_waiting(&self) -> bool {
        !self.waves.is_empty()
    }

    pub fn is_overdue(&self) -> bool {
        self.waves.is_overdue()
    }
}

/// Liars may hold the first n − t places. An honest member's wave must still come in the phase's first quarter.
fn wave_length(state: &State, turn: &Turn) -> Duration {
    let liars = state.newest_ceremony().committee.max_faulty();
    let quarter = Duration::from_millis(state.params().phase_deadline_ms) / 4;
    (turn.pace.patience() + PROOF_PATIENCE).min(quarter / wave(liars).max(1))
}

/// The key that the running ceremony still needs a threshold signature from.
pub(super) fn unproven_key(state: &State) -> Option<KeyId> {
    match state.running_ceremony()?.phase {
        Phase::Proving { key_id, signed: false, .. } => Some(key_id),
        _ => None,
    }
}
