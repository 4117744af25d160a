//! An old key's coins that cannot pay for their sweep are **left**, so that its committee can retire. The reserve bears their
//! value meanwhile. They are remembered, and its heirs take them back once fees have fallen.

use std::collections::BTreeMap;

use bitcoin::Amount;
use imbl::OrdSet;

use super::{
    patience::Work,
    pieces::{Bounds, Cut, cut},
    reshape::RESHAPES_PER_REVIEW,
};
use crate::{
    Epoch, Event, Key, State,
    bequests::KeyState,
    books::signed,
    coin::{Coin, output_keys, value_of},
    epochs::EpochState,
};

/// The coins that are left, by key. No set is empty.
pub(crate) type LeftCoins = BTreeMap<Epoch, OrdSet<Coin>>;

impl State {
    /// The output keys of the coins that are left. The books do not count those.
    pub fn left_coins(&self) -> impl Iterator<Item = Key> {
        self.left.iter().flat_map(|(epoch, coins)| {
            output_keys(self.activated(*epoch).group_key, &Vec::from_iter(coins.iter().copied()))
        })
    }

    /// Writes off an old key's coins if no sweep of them pays, once its patience and its grace window have ended.
    pub(super) fn leave_what_cannot_pay(&mut self, work: Work) {
        let (Work::Sweep(epoch), Some(due)) = (work, self.planner.patience.due_since(work)) else { return };
        let Some(pool) = self.vault.pool(epoch) else { return };
        let unbounded = Bounds { budget: Amount::MAX_MONEY, ..self.bounds(Amount::MAX_MONEY) };
        let most = RESHAPES_PER_REVIEW * self.params.max_inputs();
        if self.settled_height() < due + self.params.sweep_patience_blocks
            || self.epoch_state(self.activated(epoch)) == EpochState::Grace
            || cut(pool.largest_first(), unbounded).is_some()
            || !self.can_afford(pool.value()) && self.awaits_an_affordable_rate(pool)
        {
            return;
        }
        let coins: Vec<Coin> = pool.largest_first().take(most).collect();
        if self.can_afford(value_of(&coins)) {
            self.vault.take(epoch, &coins);
            self.reserve -= signed(value_of(&coins));
            self.left.entry(epoch).or_default().extend(coins.iter().copied());
            coins.into_iter().for_each(|coin| self.emit(Event::CoinLeft { epoch, coin }));
            self.planner.request_review();
        }
    }

    /// Gives each inherited key that has no free coins as many of its left ones as a sweep would take now.
    pub(super) fn recover_what_can_pay(&mut self) {
        for epoch in Vec::from_iter(self.left.keys().copied()) {
            if self.key_state(epoch) != KeyState::Inherited || self.vault.pool(epoch).is_some() {
                continue;
            }
            let on_ledger =
                self.left[&epoch].iter().rev().filter(|it| !self.vault.is_orphan(&it.outpoint.txid));
            let Some(Cut { inputs, .. }) = cut(on_ledger.copied(), self.bounds(Amount::MAX_MONEY)) else {
                continue;
            };
            let mut rest = self.left.remove(&epoch).unwrap_or_default();
            for coin in inputs {
                rest.remove(&coin);
                self.vault.add(epoch, coin);
                self.reserve += signed(coin.amount);
                self.emit(Event::CoinRecovered { epoch, coin });
            }
            self.left.extend((!rest.is_empty()).then_some((epoch, rest)));
        }
    }
}
