//! How a handover goes on while fees are high. People rotate because they distrust a key, so finishing comes before saving.
//!
//! Only a hundredth of the vault waits for cheap fees, if the reserve can pay today's rate for all coins. A thinner reserve
//! is not hurried, since it would then lack what ends the handover once fees fall. Nothing waits under a key that is about
//! to freeze.

use std::collections::BTreeMap;

use bitcoin::Amount;

use super::{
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

    /// An old key's largest coins, for as long as it holds more than may wait and the reserve can afford to finish.
    pub(super) fn choose_excess(&self, pool: &Pool, bounds: Bounds, is_alone: bool) -> Option<Cut> {
        if self.cost_to_finish(bounds.fee_rate) > self.spare_reserve() {
            return None;
        }
        within_or_beyond(bounds, is_alone, |bounds| {
            let mut left = pool.value();
            let is_excess = |coin: &Coin| {
                left -= coin.amount;
                left + coin.amount > self.planner.vault_value / WAITING_PARTS
            };
            cut(pool.largest_first().take_while(is_excess), bounds)
        })
    }

    /// Whether this old key has lost so many members that one more would freeze its coins. A member is lost once it has been
    /// silent for as long as a sweep takes, so that no restart has the reserve pay for a spike.
    pub(super) fn is_about_to_freeze(&self, epoch: Epoch) -> bool {
        let record = self.activated(epoch);
        let Some(ceremony) = self.ceremony(record.ceremony).filter(|_| record.retired_time.is_none()) else {
            return false;
        };
        let patience_ms = self.params.presence_ms.max(self.params.settle_ms());
        let heard =
            ceremony.ready.keys().filter_map(|seat| self.heard(&record.committee.card(*seat).identity));
        let left = heard.filter(|heard| self.silence_ms(heard) <= patience_ms).count();
        // With fewer, nobody could sign what is planned.
        left == record.committee.threshold()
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
}
