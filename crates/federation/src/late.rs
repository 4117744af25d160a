//! One vote releases all late deposits up to a height. A height that has not come yet makes it a standing order.

use crate::{
    Height, Key, State,
    deposits::{Held, HoldReason},
};

/// More than a ledger block can bring.
const MAX_RELEASED_PER_BLOCK: usize = 25_000;

impl Held {
    pub(crate) fn is_late_for_an_account(&self) -> bool {
        self.reason == HoldReason::Late
            && self.deposit.account.is_some_and(|account| account.point().is_some())
    }
}

impl State {
    /// Late deposits up to this height are released without a further vote.
    pub fn late_through(&self) -> Height {
        self.late_through
    }

    /// The held deposits that a release through this height covers, each with its account.
    pub fn late_deposits(&self, through: Height) -> impl Iterator<Item = (&Held, Key)> {
        let held = self.held.late(true, through).chain(self.held.late(false, through));
        held.filter(|held| !self.has_lost_coin(held)).filter_map(|held| Some((held, held.deposit.account?)))
    }

    /// How many of those need nobody's attention: they season, or their moves are no slower than a payout may be.
    pub fn late_deposits_on_time(&self) -> u64 {
        let patience = self.params.fee_patience_blocks + 2 * self.params.confirmation_depth;
        let is_on_time = |held: &Held| self.settled_height() <= held.usable_from + patience;
        self.late_deposits(self.late_through).filter(|(held, _)| is_on_time(held)).count() as u64
    }

    /// Runs at the end of each settled block.
    pub(crate) fn release_late_deposits(&mut self) {
        let releasable = self.releasable();
        let ready = self.held.late(true, self.late_through).filter(|held| releasable.contains(held));
        let ready = ready.filter_map(|held| Some((held.deposit.outpoint, held.deposit.account?)));
        for (deposit, account) in Vec::from_iter(ready.take(MAX_RELEASED_PER_BLOCK)) {
            self.release(&deposit, account);
        }
    }
}
