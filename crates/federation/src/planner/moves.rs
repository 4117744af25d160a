//! Moves held coins from old keys to the active one, so that their deposits can still be released when the old operators
//! have gone. A move's outputs are ordinary coins, so a held deposit is moved once at most.
//!
//! Anyone can pay an old address for ever. So no epoch waits for a move, and it gets only what the reserve has to spare.

use std::collections::BTreeMap;

use bitcoin::Amount;

use super::child::OUTPUTS_FOR_CHILDREN;
use crate::{
    Epoch, Purpose, State,
    books::signed,
    coin::{Coin, value_of},
    deposits::Place,
    reserve::Priority,
    transaction::{DUST, Size},
};

/// A coin must be worth this many times a move of its own, or spam would drain the reserve cheaply.
const MIN_WORTH: u64 = 4;

impl State {
    pub(super) fn plan_moves(&mut self) {
        for (signer, moves) in self.take_movable() {
            for inputs in moves {
                let deposits = inputs.iter().map(|coin| coin.outpoint).collect();
                let draft = self.draft_pieces(Purpose::Move { deposits, parent: None }, signer, inputs);
                self.launch(draft.expect("each coin is worth a move of its own"));
            }
        }
    }

    /// The least that a held coin must be worth to be moved, now or once a spike in fees is over.
    pub(crate) fn least_worth_moving(&self) -> Amount {
        let rate = self.sweep_fee_rate().min(self.params.clamp(self.lasting_fee_rate() + 1));
        rate.of(Size::of(1, 1).vbytes()) * MIN_WORTH + DUST
    }

    /// Whether a coin may join this move. Else a stranger's dust could leave a good deposit without its last bid.
    fn has_room(&self, inputs: &[Coin], coin: Coin) -> bool {
        let (count, value) = (inputs.len(), value_of(inputs));
        count < self.max_inputs()
            && (!self.params.is_dust(&coin)
                || self.can_carry_dust(count + 1, value + coin.amount)
                || !self.carry_their_last_bid(count, value))
    }

    /// Takes the coins of each move that is due, largest first. P1: a held coin leaves its record here, once.
    fn take_movable(&mut self) -> BTreeMap<Epoch, Vec<Vec<Coin>>> {
        let fee = self.sweep_fee_rate().of(Size::of(1, 1).vbytes());
        let (mut moving, mut left) = (BTreeMap::<Epoch, Vec<Vec<Coin>>>::new(), None);
        let to_move = self.held.to_move.clone();
        for &coin in to_move.iter().rev().take_while(|coin| coin.amount >= fee * MIN_WORTH + DUST) {
            let held = &self.held.all[&coin.outpoint];
            let epoch = self.epoch_of(held.key).map(|record| record.epoch);
            let Some(epoch) = epoch.filter(|epoch| *epoch < self.active_epoch()) else {
                self.held.to_move.remove(&coin);
                continue;
            };
            if !held.is_mature(self.settled_height()) || self.vault.is_orphan(&coin.outpoint.txid) {
                continue;
            }
            let left = left.get_or_insert_with(|| self.affordable(Priority::Optional, Amount::MAX_MONEY));
            // The coin that starts a move also pays for its further outputs.
            let starts =
                moving.get(&epoch).and_then(|moves| moves.last()).is_none_or(|it| !self.has_room(it, coin));
            let outputs = if starts { self.bids_needed().max(OUTPUTS_FOR_CHILDREN) } else { 1 };
            *left -= signed(self.sweep_fee_rate().of(Size::of(1, outputs).vbytes()));
            if left.is_negative() {
                break;
            }
            let moves = moving.entry(epoch).or_default();
            match moves.last_mut().filter(|_| !starts) {
                Some(inputs) => inputs.push(coin),
                None => moves.push(vec![coin]),
            }
            self.held.to_move.remove(&coin);
            self.held.all[&coin.outpoint].place = Place::Moving;
        }
        moving
    }
}
