//! Who coordinates a sweep, or any other transaction that is not a payout.
//!
//! They are dealt out in rotation, so that each has an *owner*. If the owner falls silent, its first stand-by takes
//! over. An owner that answers pings and does nothing looks like one that has a backlog, and signing twice would only
//! add to that. So owners are measured against one another: while more are behind than can be liars, the work is slow
//! for everyone. Once the rest have caught up, stand-bys come by waves, each a third as long as the work has taken so far.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use federation::{Epoch, MemberIndex, PlanNumber};

use super::sessions::Sessions;
use crate::{
    Lane, Subject, Time,
    duties::{
        relayer::{Relayer, Standing, Tracked},
        roles::{Role, Roles},
        step::Step,
        waves::Waves,
    },
    timing::{BACKGROUND_GRACE, CROWDED_SWEEP_WAVE, MAX_SWEEP_WAVE, MIN_SWEEP_WAVE, REVIEW_EVERY},
};

#[derive(Default)]
pub(super) struct Sweeps {
    waves: Waves<PlanNumber>,
    review_at: Time,
    /// From the last review to that time.
    gap: Duration,
}

/// One key's unsigned transactions, oldest first. Keys have different liars, so none has a say in another's waves.
struct Backlog<'a> {
    role: &'a Role,
    flights: Vec<&'a Tracked>,
}

impl Sweeps {
    pub fn reconcile(
        &mut self,
        step: &Step,
        roles: &Roles,
        relayer: &Relayer,
        sessions: &mut Sessions,
        lags: bool,
    ) {
        if step.now < self.review_at {
            return;
        }
        let pause = std::mem::replace(&mut self.gap, relayer.review_gap()).saturating_sub(REVIEW_EVERY);
        self.review_at = step.now + self.gap;
        let mut backlogs: BTreeMap<Epoch, Backlog> = BTreeMap::new();
        for flight in relayer.unsigned(Lane::Background) {
            let Some(role) = roles.to_sign(&flight.planned) else {
                sessions.claim(step, Subject::of(&flight.planned), None);
                continue;
            };
            backlogs
                .entry(flight.planned.signer)
                .or_insert(Backlog { role, flights: Vec::new() })
                .flights
                .push(flight);
        }
        let lengths = backlogs.values().flat_map(|backlog| backlog.wave_lengths(step, lags));
        self.waves.advance_after(pause, step.now, lengths);
        for backlog in backlogs.values() {
            let late = backlog.flights.iter().filter(|flight| self.waves.has_come(&flight.planned.number, 1));
            let late_owners = late.map(|flight| backlog.owner(flight)).collect();
            for flight in &backlog.flights {
                sessions.claim(
                    step,
                    Subject::of(&flight.planned),
                    self.rank_if_due(backlog, flight, &late_owners),
                );
            }
        }
        sessions.wake(Lane::Background);
    }

    /// Whether a transaction that could be signed is not.
    pub fn is_waiting(&self) -> bool {
        !self.waves.is_empty()
    }

    /// Our place in line for this flight, if our wave has come: 0 for its owner, 1 for the first stand-by, and so on.
    /// If the owner is gone, that stand-by takes its place, and the flight its turn by age. Nobody waits for a stand-by that is late with its own work.
    fn rank_if_due(
        &self,
        backlog: &Backlog,
        flight: &Tracked,
        late: &BTreeSet<MemberIndex>,
    ) -> Option<usize> {
        let (number, owner, me) = (flight.planned.number, backlog.owner(flight), backlog.role.me);
        if owner == me {
            return (!matches!(flight.standing, Standing::Unknown | Standing::Unclear)).then_some(0);
        }
        // One that the mempool holds is here because it is stuck, and the log lacks its signatures.
        let is_undone = matches!(flight.standing, Standing::Missing | Standing::Pooled);
        if !is_undone || backlog.is_there(owner) && !self.waves.has_come(&number, 1) {
            return None;
        }
        let is_before_us = |member: &MemberIndex| {
            *member == owner || lot(number, *member) < lot(number, me) && !late.contains(member)
        };
        let before_us = backlog
            .role
            .pace
            .members()
            .filter(is_before_us)
            .filter(|member| backlog.is_there(*member))
            .count();
        self.waves.has_come(&number, before_us).then_some(before_us)
    }
}

impl Backlog<'_> {
    fn owner(&self, flight: &Tracked) -> MemberIndex {
        MemberIndex((flight.planned.number.0 % self.role.pace.members().len() as u64) as u16)
    }

    fn is_there(&self, member: MemberIndex) -> bool {
        !self.role.pace.is_silent(member, BACKGROUND_GRACE)
    }

    /// A transaction is compared only with those that were planned before it or with it, so that no stream of new ones
    /// can hide it.
    fn wave_lengths(&self, step: &Step, lags: bool) -> impl Iterator<Item = (PlanNumber, Duration)> {
        let age =
            |flight: &Tracked| Duration::from_millis(step.state.uptime().since(flight.planned.planned_at));
        let mut behind = BTreeSet::new();
        let one_too_many = self.flights.iter().find(|flight| {
            behind.extend(Some(self.owner(flight)).filter(|owner| self.is_there(*owner)));
            behind.len() > self.role.max_faulty
        });
        self.flights.iter().map(move |flight| {
            let is_crowded =
                lags || one_too_many.is_some_and(|other| age(flight) <= age(other) + MIN_SWEEP_WAVE);
            let length = (age(flight) / 3).clamp(MIN_SWEEP_WAVE, MAX_SWEEP_WAVE);
            (flight.planned.number, if is_crowded { CROWDED_SWEEP_WAVE } else { length })
        })
    }
}

/// Orders the stand-bys differently for each flight, so that a dead region's work is spread over everyone else.
fn lot(number: PlanNumber, member: MemberIndex) -> u64 {
    const ODD: u64 = 0x9E37_79B9_7F4A_7C15;
    let mixed = (number.0 << 16 | u64::from(member.0)).wrapping_mul(ODD);
    (mixed ^ mixed >> 32).wrapping_mul(ODD)
}
