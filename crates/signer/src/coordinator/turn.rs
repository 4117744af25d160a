//! Whose turn it is to coordinate. Nothing is elected: each member works it out from what it sees, and when two
//! disagree the worst outcome is a second set of signatures on the same transaction.
//!
//! The active committee coordinates everything, also for older keys, since coordinating takes no share. So all
//! payouts pass through one lead, and keeping their order across epochs costs nothing.

use std::time::Duration;

use federation::{Committee, MemberIndex, PlanNumber};

use super::{pace::Pace, team::BACKGROUND_GRACE};
use crate::{
    relayer::{Standing, Tracked},
    step::Step,
    time::wave,
};

/// The lead and this many stand-bys hold nonces, and submit payouts at once.
const STAND_BYS: usize = 2;

/// Our place in one committee, at one moment.
pub(crate) struct Turn {
    me: MemberIndex,
    size: u16,
    pub pace: Pace,
    /// How many members come before us and are answering. The lead has rank 0.
    pub rank: usize,
}

impl Turn {
    pub(super) fn new(step: &Step, committee: &Committee, peers: &super::Peers) -> Option<Self> {
        let (me, pace) = (committee.member(&step.me)?, Pace::measure(step, peers, committee));
        let rank = (0..me.0).filter(|member| !pace.is_silent(MemberIndex(*member), Duration::ZERO)).count();
        Some(Self { me, size: committee.members.len() as u16, pace, rank })
    }

    pub fn is_on_call(&self) -> bool {
        self.rank <= STAND_BYS
    }

    pub(super) fn has_come_for_payout(&self, step: &Step, payout: &Tracked) -> bool {
        // A large payout takes even the lead a while.
        let patience = self.pace.patience() + super::attempt::work_time(payout.planned.inputs.len());
        payout.standing != Standing::Unknown && step.since(payout.since) >= patience * wave(self.rank)
    }

    /// Background flights are dealt out in rotation. One passes to its first heir when its owner falls silent, and
    /// to more of them with each of the `waves` of a standstill. Gives our claim to it, if our turn has come: 0 for
    /// the owner, 1 for the first heir, and so on.
    pub(super) fn claim_to_background(&self, flight: &Tracked, waves: u32) -> Option<usize> {
        let number = flight.planned.number;
        let owner = MemberIndex((number.0 % u64::from(self.size)) as u16);
        if owner == self.me {
            return (flight.standing != Standing::Unknown).then_some(0);
        }
        let is_there = |member: &MemberIndex| !self.pace.is_silent(*member, BACKGROUND_GRACE);
        if flight.standing != Standing::Missing || waves == 0 && is_there(&owner) {
            return None;
        }
        let is_before_us =
            |member: &MemberIndex| *member == owner || lot(number, *member) < lot(number, self.me);
        let rank = (0..self.size).map(MemberIndex).filter(is_before_us).filter(is_there).count();
        (waves >= wave(rank)).then_some(rank + 1)
    }
}

/// Orders the heirs differently for each flight, so that a dead region's work is spread over everyone else.
fn lot(number: PlanNumber, member: MemberIndex) -> u64 {
    const ODD: u64 = 0x9E37_79B9_7F4A_7C15;
    let mixed = (number.0 << 16 | u64::from(member.0)).wrapping_mul(ODD);
    (mixed ^ mixed >> 32).wrapping_mul(ODD)
}
