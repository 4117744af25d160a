//! Who coordinates a sweep, or any other transaction that is not a payout.
//!
//! They are dealt out in rotation, so that each has an *owner*. If the owner falls silent, its first stand-by takes
//! over. An owner that answers pings and does nothing is harder to tell from one that has a backlog, and signing twice
//! would only add to that. So further stand-bys come by waves that pass only while no sweep reaches the ledger.

use std::time::Duration;

use federation::{MemberIndex, PlanNumber};

use super::{Sessions, Turns, turn::Turn, waves::Waves};
use crate::{
    Lane, Subject, Time,
    duties::{
        relayer::{Relayer, Standing, Tracked},
        step::Step,
    },
    timing::{BACKGROUND_GRACE, REVIEW_EVERY, SWEEP_LULL, SWEEP_WAVE, SWEEP_WAVE_WHILE_BUSY},
};

#[derive(Default)]
pub(super) struct Sweeps {
    waves: Waves<PlanNumber>,
    review_at: Time,
}

impl Sweeps {
    pub fn reconcile(
        &mut self,
        step: &Step,
        turns: &Turns,
        relayer: &Relayer,
        sessions: &mut Sessions,
        busy_until: Time,
    ) {
        if step.now < self.review_at {
            return;
        }
        self.review_at = step.now + REVIEW_EVERY;
        let wave_length = if step.since(relayer.tracker.progress_at) <= SWEEP_LULL {
            Duration::MAX
        } else if sessions.has_background() || step.since(busy_until) <= SWEEP_LULL {
            SWEEP_WAVE_WHILE_BUSY
        } else {
            SWEEP_WAVE
        };
        let flights = || relayer.unsigned().filter(|flight| !flight.planned.is_urgent());
        let waiting = flights().filter(|flight| turns.to_sign(&flight.planned).is_some());
        self.waves.advance(step.now, waiting.map(|flight| (flight.planned.number, wave_length)));
        for flight in flights() {
            let rank = turns.to_sign(&flight.planned).and_then(|turn| self.rank_if_due(turn, flight));
            sessions.claim(step, Subject::of(&flight.planned), rank);
        }
        sessions.wake(Lane::Background);
        if !self.is_waiting() {
            sessions.rest();
        }
    }

    /// Whether a transaction that could be signed is not.
    pub fn is_waiting(&self) -> bool {
        !self.waves.is_empty()
    }

    /// Our place in line for this flight, if our turn has come: 0 for its owner, 1 for the first stand-by, and so on.
    fn rank_if_due(&self, turn: &Turn, flight: &Tracked) -> Option<usize> {
        let number = flight.planned.number;
        let owner = MemberIndex((number.0 % turn.pace.members().len() as u64) as u16);
        if owner == turn.me {
            return (flight.standing != Standing::Unknown).then_some(0);
        }
        let is_there = |member: &MemberIndex| !turn.pace.is_silent(*member, BACKGROUND_GRACE);
        if flight.standing != Standing::Missing || is_there(&owner) && !self.waves.has_come(&number, 1) {
            return None;
        }
        let is_before_us =
            |member: &MemberIndex| *member == owner || lot(number, *member) < lot(number, turn.me);
        let before_us = turn.pace.members().filter(is_before_us).filter(is_there).count();
        self.waves.has_come(&number, before_us).then_some(before_us + 1)
    }
}

/// Orders the stand-bys differently for each flight, so that a dead region's work is spread over everyone else.
fn lot(number: PlanNumber, member: MemberIndex) -> u64 {
    const ODD: u64 = 0x9E37_79B9_7F4A_7C15;
    let mixed = (number.0 << 16 | u64::from(member.0)).wrapping_mul(ODD);
    (mixed ^ mixed >> 32).wrapping_mul(ODD)
}
