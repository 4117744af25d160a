//! A **move** is the reshape of held coins under an old key, so that their deposits can be released.
//! The key's holders or heirs sign it. It does not wait for cheap fees, since former members can spend those coins until then.
//!
//! Anyone can pay an old address for ever. So moves go apart from other coins, borrow nothing, and delay no retirement,
//! and only valuable coins may take what the reserve needs for a handover.
//!
//! If former members spend one of a move's coins, it can never be mined, and P1 gives the rest to no other. So a valuable coin moves alone.

use std::collections::BTreeMap;

use bitcoin::Amount;

use super::{
    draft::Draft,
    pieces::{Cut, cut},
    reshape::RESHAPES_PER_REVIEW,
};
use crate::{
    Epoch, FeeRate, Purpose, State,
    coin::Coin,
    deposits::Place,
    transaction::{DUST, HOOK, Size},
    vault::Flight,
};

/// With this many of a key's moves in flight, further coins share moves, so that a flood of deposits is no flood of transactions.
const MAX_LONE_MOVES: usize = 64;

fn least_to_move(fee_rate: FeeRate) -> Amount {
    (fee_rate.of(Size::of(1, 1).vbytes()) + HOOK) * super::reshape::MOVE_WORTH + DUST
}

impl State {
    /// A smaller coin is not worth moving at any rate that we pay.
    pub(crate) fn least_ever_moved(&self) -> Amount {
        least_to_move(self.params.min_fee_rate)
    }

    /// The least that a held coin must be worth to be moved, now or once fees are back to their usual level.
    pub fn least_worth_moving(&self) -> Amount {
        least_to_move(self.usual_sweep_fee_rate())
    }

    /// Looks at the largest held coins. P1: a held coin leaves its record here, once.
    pub(super) fn plan_moves(&mut self) {
        let (fee_rate, active) = (self.sweep_fee_rate(), self.active_epoch());
        let least = least_to_move(fee_rate);
        let largest = self.held.to_move.iter().rev().take_while(|coin| coin.amount >= least);
        let largest: Vec<Coin> =
            largest.take(RESHAPES_PER_REVIEW * self.params.max_inputs()).copied().collect();
        let mut movable = BTreeMap::<Epoch, Vec<Coin>>::new();
        for coin in largest {
            let held = &self.held.all[&coin.outpoint];
            let is_ready =
                held.is_mature(self.settled_height()) && !self.vault.is_orphan(&coin.outpoint.txid);
            let epoch = self.epoch_of(held.key).map(|record| record.epoch);
            match epoch.filter(|epoch| *epoch < active && !self.is_forfeited(held.key)) {
                Some(epoch) => movable.entry(epoch).or_default().extend(is_ready.then_some(coin)),
                // The next activation puts it back.
                None => {
                    self.held.to_move.remove(&coin);
                    self.planner.request_review();
                }
            }
        }
        for (signer, mut coins) in movable {
            let is_its_move = |it: &&Flight| it.planned.is_best_effort() && it.planned.signer == signer;
            for in_flight in self.vault.flights().filter(is_its_move).count().. {
                let bounds = self.bounds(Amount::MAX_MONEY);
                let lean = self.beside_a_handover(bounds);
                let is_alone =
                    in_flight < MAX_LONE_MOVES && coins.first().is_some_and(|it| bounds.is_valuable(it));
                let next = || coins.iter().copied().take(if is_alone { 1 } else { coins.len() });
                let valuable = || cut(next().take_while(|it| bounds.is_valuable(it)), bounds);
                let Some(Cut { inputs, outputs }) = cut(next(), lean).or_else(valuable) else {
                    break;
                };
                for coin in coins.drain(..inputs.len()) {
                    self.held.to_move.remove(&coin);
                    self.held.all[&coin.outpoint].place = Place::Moving;
                }
                let purpose =
                    Purpose::Move { deposits: inputs.iter().map(|it| it.outpoint).collect(), parent: None };
                self.launch(Draft { purpose, signer, inputs, payments: Vec::new(), change: outputs });
                self.planner.request_review();
            }
        }
    }
}
