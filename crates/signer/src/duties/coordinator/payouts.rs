//! Who coordinates a payout or its child: the lead at once, and its stand-bys by waves for as long as it stays unsigned.

use federation::PlanNumber;

use super::sessions::Sessions;
use crate::{
    Subject,
    duties::{
        relayer::{Relayer, Standing, Tracked},
        roles::Roles,
        step::Step,
        waves::Waves,
    },
    timing::WORK_PER_SIGNATURE,
};

#[derive(Default)]
pub(super) struct Payouts {
    waves: Waves<PlanNumber>,
}

impl Payouts {
    pub fn reconcile(&mut self, step: &Step, roles: &Roles, relayer: &Relayer, sessions: &mut Sessions) {
        // One that may be on the ledger already is not signed again until we have looked.
        let role = |payout: &Tracked| {
            roles.to_sign(&payout.planned).filter(|_| payout.standing != Standing::Unknown)
        };
        let waiting = relayer.unsigned_urgent().filter_map(|payout| {
            // A large payout takes even the lead a while.
            let work = WORK_PER_SIGNATURE * payout.planned.inputs.len() as u32;
            Some((payout.planned.number, role(payout)?.pace.patience() + work))
        });
        self.waves.advance(step.now, waiting);
        for payout in relayer.unsigned_urgent() {
            let is_ours =
                role(payout).is_some_and(|role| self.waves.has_come(&payout.planned.number, role.rank));
            sessions.claim(step, Subject::of(&payout.planned), is_ours.then_some(0));
        }
    }

    /// Whether a payout that could be signed is not.
    pub fn is_waiting(&self) -> bool {
        !self.waves.is_empty()
    }

    pub fn is_overdue(&self) -> bool {
        self.waves.is_overdue()
    }
}
