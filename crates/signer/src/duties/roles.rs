//! Who coordinates, and who stands by. Nothing is elected: each member works it out from what it sees, and when two
//! disagree the worst outcome is a second set of signatures on the same transaction.
//!
//! A member leads if none of its neighbours comes before it. So each region has a lead, they race for every payout, and
//! the best placed wins without anyone having to know which that is, or to believe a claim.
//!
//! A key's transactions are coordinated by its own committee, which is needed to sign them anyway. So an old and a new
//! committee need not reach each other. The active committee coordinates for a retired key, and asks its holders or heirs.

use std::{collections::BTreeMap, time::Duration};

use federation::{CeremonyId, Committee, Epoch, MemberIndex, Planned};

use super::{pace::Pace, peers::Peers, step::Step};
use crate::{
    Time,
    timing::{MISSED_AFTER, ROLES_HOLD_FOR},
};

/// A lead and this many stand-bys are on call: they hold nonces, and keep their pings fresh.
const STAND_BYS: usize = 1;

/// Our place in one committee, at one moment.
pub(crate) struct Role {
    pub me: MemberIndex,
    pub pace: Pace,
    /// The committee's n − t.
    pub max_faulty: usize,
    /// How many members come before us and are answering.
    pub place: usize,
    /// How many of those are our neighbours. A lead has rank 0.
    pub rank: usize,
}

impl Role {
    fn new(step: &Step, peers: &Peers, committee: &Committee) -> Option<Self> {
        let (me, pace) = (committee.member(&step.me)?, Pace::measure(step, peers, committee));
        let before_us =
            || (0..me.0).map(MemberIndex).filter(|member| !pace.is_silent(*member, Duration::ZERO));
        let (place, rank) =
            (before_us().count(), before_us().filter(|member| pace.is_neighbour(*member)).count());
        Some(Self { me, pace, max_faulty: committee.max_faulty(), place, rank })
    }
}

/// Our places in all the committees that coordinate something.
pub(crate) struct Roles {
    /// In each unretired epoch that we are a member of.
    epochs: BTreeMap<Epoch, Role>,
    active: Option<Epoch>,
    /// The retired epochs that have something in flight, and a quorum that answers us.
    retired: Vec<Epoch>,
    /// In the running ceremony.
    pub next: Option<Role>,
    measured_at: Time,
}

impl Roles {
    /// `live` are the ceremonies whose keys may have something to sign.
    pub fn new(step: &Step, peers: &Peers, live: &[CeremonyId]) -> Self {
        let (state, mut epochs, mut retired) = (step.state, BTreeMap::new(), Vec::new());
        for record in state.epochs().filter(|record| live.contains(&state.sharing(record.epoch).id)) {
            if record.retired_time.is_none() {
                epochs.extend(Role::new(step, peers, &record.committee).map(|role| (record.epoch, role)));
            } else if Pace::measure(step, peers, &state.holders(record.epoch).committee).has_quorum {
                retired.push(record.epoch);
            }
        }
        let next = state.running_ceremony().and_then(|running| Role::new(step, peers, &running.committee));
        Self {
            epochs,
            active: state.active().map(|active| active.epoch),
            retired,
            next,
            measured_at: step.now,
        }
    }

    /// Measuring takes a pass through all peers. Most members are far down the line, and need not do that in every step.
    pub fn still_hold(&self, step: &Step) -> bool {
        step.since(self.measured_at) < ROLES_HOLD_FOR
            && self.active == step.state.active().map(|active| active.epoch)
            && !self.is_on_call()
    }

    /// Our place in the active committee, if we have one.
    pub fn active(&self) -> Option<&Role> {
        self.epochs.get(&self.active?)
    }

    /// Our place among those who coordinate this transaction, if we have one and a quorum of its signers answers. A
    /// committee that has left may leave flights behind for ever, and they must not keep us busy.
    pub fn to_sign(&self, planned: &Planned) -> Option<&Role> {
        if self.retired.contains(&planned.signer) {
            return self.active();
        }
        self.epochs.get(&planned.signer).filter(|role| role.pace.has_quorum)
    }

    /// Whether one of our fellow members does not answer, although the log calls it present.
    pub fn misses_a_member(&self, state: &federation::State) -> bool {
        self.epochs.keys().any(|epoch| !self.missed(state, *epoch).is_empty())
    }

    /// All such members of this epoch.
    pub fn missed(&self, state: &federation::State, epoch: Epoch) -> Vec<MemberIndex> {
        let Some((record, Role { pace, .. })) = state.epoch(epoch).zip(self.epochs.get(&epoch)) else {
            return Vec::new();
        };
        let silent = pace.members().filter(|member| pace.is_silent(*member, MISSED_AFTER));
        silent.filter(|member| state.is_present(&record.committee.card(*member).identity)).collect()
    }

    /// Our best rank in any epoch.
    pub fn rank(&self) -> Option<usize> {
        self.epochs.values().map(|role| role.rank).min()
    }

    /// Our role in the epoch where our place is best.
    pub fn best(&self) -> Option<&Role> {
        self.epochs.values().min_by_key(|role| role.place)
    }

    /// Whether we are on call where a quorum answers. A member that has just linked up, or whose link is full, hears
    /// nobody before it and takes itself for the lead. Nonces from everyone would only fill that link further.
    pub fn needs_stock(&self) -> bool {
        self.epochs.values().any(|role| role.rank <= STAND_BYS && role.pace.is_prompt)
    }

    /// Whether we lead in any epoch.
    pub fn is_lead(&self) -> bool {
        self.rank() == Some(0)
    }

    /// Whether we are a lead or one of its first stand-bys, in an epoch or in the running ceremony.
    pub fn is_on_call(&self) -> bool {
        self.epochs.values().chain(&self.next).any(|role| role.rank <= STAND_BYS)
    }
}
