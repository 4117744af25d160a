//! One vote releases all late deposits up to a height. A height that has not come yet makes it a standing order.

use bitcoin::OutPoint;

use crate::{
    Height, Key, State,
    deposits::{Held, HoldReason},
};

/// More than a ledger block can bring.
const MAX_RELEASED_PER_BLOCK: usize = 25_000;

impl Held {
    /// Its place among the late deposits that name an account, if it is one.
    pub(crate) fn late_place(&self) -> Option<(Height, OutPoint)> {
        let is_named = || self.deposit.account.is_some_and(|account| account.point().is_some());
        (self.reason == HoldReason::Late && is_named())
            .then_some((self.deposit.height, self.deposit.outpoint))
    }
}

impl State {
    /// Late deposits up to this height are released without a further vote.
    pub fn late_through(&self) -> Height {
        self.late_through
    }

    /// The held deposits that a release through this height covers, oldest first, each with its account.
    pub fn late_deposits(&self, through: Height) -> impl Iterator<Item = (&Held, Key)> {
        let covered = self.held.late.iter().take_while(move |(height, _)| *height <= through);
        let held = covered.map(|(_, deposit)| &self.held.all[deposit]);
        held.filter(|held| held.deposit.amount >= self.params.min_deposit && !self.has_lost_coin(held))
            .filter_map(|held| Some((held, held.deposit.account?)))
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
        let ready = self.late_deposits(self.late_through).filter(|(held, _)| releasable.contains(held));
        let ready = ready.map(|(held, account)| (held.deposit.outpoint, account));
        for (deposit, account) in Vec::from_iter(ready.take(MAX_RELEASED_PER_BLOCK)) {
            self.release(&deposit, account);
        }
    }
}
