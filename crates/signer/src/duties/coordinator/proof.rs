//! Who coordinates the signature that proves a new key: its committee's lead, and then stand-bys by waves.

use std::time::Duration;

use federation::{KeyId, State};

use super::sessions::{Sessions, unproven_key};
use crate::{
    Subject, Time,
    duties::{
        roles::{Role, Roles},
        step::Step,
        waves::{Waves, wave},
    },
    timing::{ON_ITS_WAY, PROOF_PATIENCE},
};

#[derive(Default)]
pub(super) struct Proof {
    waves: Waves<KeyId>,
    /// Until when a proof of ours may still be on its way to the log.
    posted_until: Time,
}

impl Proof {
    pub fn reconcile(&mut self, step: &Step, roles: &Roles, sessions: &mut Sessions) {
        let key = unproven_key(step.state).filter(|_| step.caught_up && step.now >= self.posted_until);
        let waiting = key.zip(roles.next.as_ref());
        self.waves.advance(step.now, waiting.map(|(key, role)| (key, wave_length(step.state, role))));
        if let Some((key, role)) = waiting {
            sessions.claim(step, Subject::Proof(key), self.waves.has_come(&key, role.rank).then_some(0));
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
fn wave_length(state: &State, role: &Role) -> Duration {
    let quarter = Duration::from_millis(state.params().phase_deadline_ms) / 4;
    (role.pace.patience() + PROOF_PATIENCE).min(quarter / wave(role.max_faulty).max(1))
}
