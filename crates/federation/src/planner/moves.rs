//! Moves held coins to the active key, each to an output of its own, so that they can still be released when
//! the old operators have gone.

use std::collections::BTreeMap;

use bitcoin::{Amount, OutPoint};

use super::Draft;
use crate::{
    Epoch, FeeRate, Purpose, State,
    coin::Coin,
    transaction::{DUST, Size},
};

const MAX_INPUTS: u64 = 100;
/// The reserve pays for moves. A coin must be worth this many times its fee, or spam would drain it cheaply.
const MIN_WORTH: u64 = 4;

/// Each coin pays for a whole transaction of its own, so any number of them pay for theirs.
fn fee_at(rate: FeeRate) -> Amount {
    rate.of(Size::of(1, 1).vbytes())
}

fn is_worth_moving(amount: Amount, rate: FeeRate) -> bool {
    amount >= fee_at(rate) * MIN_WORTH + DUST
}

impl State {
    /// Whether this coin is worth its fee now, or may be once a spike has passed.
    pub(crate) fn is_due_to_move(&self, coin: Coin) -> bool {
        is_worth_moving(
            coin.amount,
            if self.is_fee_spike() { self.params.min_fee_rate } else { self.sweep_fee_rate() },
        )
    }

    /// What it would cost to move the held coins that a retirement waits for.
    pub(super) fn cost_of_moves(&self) -> Amount {
        let awaited = self.held_deposits().filter(|held| !held.is_best_effort(&self.params));
        fee_at(self.sweep_fee_rate()) * awaited.count() as u64
    }

    pub(super) fn plan_moves(&mut self) {
        let fee = fee_at(self.sweep_fee_rate());
        let max_inputs = MAX_INPUTS.min(self.max_vbytes() / Size::of(1, 1).vbytes()) as usize;
        for ((signer, best_effort), mut coins) in self.take_movable(fee) {
            // A child spends the last output first.
            coins.sort_by_key(|(_, coin)| *coin);
            for group in coins.chunks(max_inputs) {
                let (deposits, inputs): (Vec<OutPoint>, Vec<Coin>) = group.iter().copied().unzip();
                let change = inputs.iter().map(|coin| coin.amount - fee).collect();
                let purpose = Purpose::Move { deposits, best_effort, parent: None };
                self.launch(Draft { purpose, signer, inputs, payments: Vec::new(), change });
            }
        }
    }

    /// Takes the held coins that should move now, grouped by their epoch and by whether it waits for them.
    /// P1: a held coin leaves its record here, once. Coins that are passed over stay in the report.
    fn take_movable(&mut self, fee: Amount) -> BTreeMap<(Epoch, bool), Vec<(OutPoint, Coin)>> {
        let mut moving: BTreeMap<_, Vec<_>> = BTreeMap::new();
        let (rate, mut spare) = (self.sweep_fee_rate(), None::<Amount>);
        let to_move = self.held.to_move.clone();
        for &(amount, deposit) in
            to_move.iter().rev().take_while(|(amount, _)| is_worth_moving(*amount, rate))
        {
            let held = &self.held.all[&deposit];
            let old = self
                .epoch_of(held.key)
                .map(|record| record.epoch)
                .filter(|epoch| *epoch < self.active_epoch());
            let coin = held.coin.filter(|coin| is_worth_moving(coin.amount, self.params.min_fee_rate));
            let (Some(epoch), Some(coin)) = (old, coin) else {
                self.held.to_move.remove(&(amount, deposit));
                continue;
            };
            if !is_worth_moving(coin.amount, rate)
                || !held.is_mature(self.settled_height())
                || self.vault.is_orphan(&coin.outpoint.txid)
            {
                continue;
            }
            // Anyone can pay us without a memo, or pay an old address for ever. That must not spend depositors' money.
            spare = spare.unwrap_or_else(|| self.spare_for_moves()).checked_sub(fee);
            if spare.is_none() {
                break;
            }
            moving.entry((epoch, held.is_best_effort(&self.params))).or_default().push((deposit, coin));
            self.held.to_move.remove(&(amount, deposit));
            self.held.all[&deposit].coin = None;
        }
        moving
    }
}
