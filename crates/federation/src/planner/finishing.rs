//! How a handover goes on while fees are high. People rotate because they distrust a key, so finishing comes before saving.
//!
//! Only a hundredth of the vault waits for cheap fees. And a reserve that cannot pay today's rate for all coins pays what
//! it can, once the patience has run out. Sponsors add the rest, or else those sweeps are mined when fees fall.

use std::collections::BTreeMap;

use bitcoin::Amount;

use super::{
    patience::Work,
    pieces::{Bounds, Cut, cut},
    reshape::within_or_beyond,
};
use crate::{
    Epoch, FeeRate, Purpose, State,
    books::Tally,
    coin::{Coin, value_of},
    transaction::Size,
    vault::{Flight, Pool},
};

/// An old key may keep one part in this many of the vault while it waits for cheap fees.
const WAITING_PARTS: u64 = 100;
/// A spike may end well above the usual rate. So haste leaves the other coins at least one part in this many of today's.
const LATER_RATE_PARTS: u64 = 10;

impl State {
    /// What the free and immature coins of old keys cost to sweep at this rate.
    fn cost_to_finish(&self, rate: FeeRate) -> Amount {
        let free = self.vault.pools().map(|(epoch, pool)| (epoch, pool.count(), pool.value()));
        let young = self.young_tallies().iter().map(|(epoch, it)| (*epoch, it.count, it.amount));
        let cost = |(_, count, value): (Epoch, u64, Amount)| {
            let pieces = rate.of(value.to_sat() / self.piece().to_sat() * Size::CHANGE_VBYTES);
            self.params.cost_to_sweep(Tally { count, amount: Amount::ZERO }, rate) + pieces
        };
        free.chain(young).filter(|(epoch, ..)| *epoch < self.active_epoch()).map(cost).sum()
    }

    /// A sweep never takes what would end the handover at the lowest rate, if the reserve still has that much.
    pub(super) fn keeping_an_end(&self, bounds: Bounds) -> Bounds {
        let (least, spare) = (self.params.min_fee_rate, self.spare_reserve());
        if self.cost_to_finish(bounds.fee_rate) <= spare || self.cost_to_finish(least) > spare {
            return bounds;
        }
        bounds.leaving(self.cost_to_finish(least + FeeRate::per_vb(1)))
    }

    /// An old key's largest coins, for as long as it holds more than may wait.
    pub(super) fn choose_excess(&self, pool: &Pool, bounds: Bounds, is_alone: bool) -> Option<Cut> {
        let later = self.usual_sweep_fee_rate().max(bounds.fee_rate / LATER_RATE_PARTS);
        let is_covered = self.cost_to_finish(bounds.fee_rate) <= self.spare_reserve();
        let bounds = if is_covered { bounds } else { bounds.leaving(self.cost_to_finish(later)) };
        within_or_beyond(bounds, is_alone, |bounds| {
            let mut left = pool.value();
            let is_excess = |coin: &Coin| {
                left -= coin.amount;
                left + coin.amount > self.planner.vault_value / WAITING_PARTS
            };
            cut(pool.largest_first().take_while(is_excess), bounds)
        })
    }

    /// The old keys that have more than may wait, free or in sweeps. Valuable coins do not count, since those go anyway.
    pub(crate) fn keys_that_hold_too_much(&self) -> Vec<Epoch> {
        let bounds = self.bounds(Amount::MAX_MONEY);
        let mut held = BTreeMap::<Epoch, Amount>::new();
        for (epoch, pool) in self.vault.pools().filter(|(epoch, _)| *epoch < self.active_epoch()) {
            let valuable = pool.largest_first().take_while(|coin| bounds.is_valuable(coin));
            held.insert(epoch, pool.value() - valuable.map(|coin| coin.amount).sum());
        }
        for Flight { planned, .. } in self.vault.flights() {
            if planned.purpose == Purpose::Sweep && !bounds.is_valuable(&planned.inputs[0]) {
                *held.entry(planned.signer).or_default() += value_of(&planned.inputs);
            }
        }
        held.retain(|_, value| *value > self.planner.vault_value / WAITING_PARTS);
        held.into_keys().collect()
    }

    /// An old key's largest coins, at the highest rate at which the reserve can end the handover. Without a sponsor they
    /// stay borrowed until fees fall, so this is the last resort. It leaves out what is not worth a sponsor's money.
    pub(super) fn choose_underpaid(&self, epoch: Epoch, bounds: Bounds, is_alone: bool) -> Option<Cut> {
        let (pool, due) = (self.vault.pool(epoch)?, self.planner.patience.due_since(Work::Sweep(epoch))?);
        if self.settled_height() < due + self.params.sweep_patience_blocks {
            return None;
        }
        let is_affordable = |rate| self.cost_to_finish(FeeRate::per_vb(rate)) <= bounds.budget;
        let (mut low, mut high) = (self.params.min_fee_rate.whole(), bounds.fee_rate.whole());
        if !is_affordable(low) {
            return None;
        }
        while high > low + 1 {
            let middle = low.midpoint(high);
            if is_affordable(middle) { low = middle } else { high = middle }
        }
        let fee_rate = if is_affordable(high) { bounds.fee_rate } else { FeeRate::per_vb(low) };
        within_or_beyond(bounds, is_alone, |bounds| {
            let worthwhile = cut(pool.largest_first(), Bounds { budget: Amount::MAX_MONEY, ..bounds })?;
            cut(worthwhile.inputs.into_iter(), Bounds { fee_rate, ..bounds })
        })
    }
}
