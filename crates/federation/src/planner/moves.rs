//! Moves held coins from old keys to the active one, so that their deposits can still be released when the old operators
//! have gone. A move's outputs are ordinary coins, so a held deposit is moved once at most.
//!
//! Anyone can pay an old address for ever. So no epoch waits for a move, and it gets only what the reserve has to spare.

use bitcoin::Amount;

use crate::{
    Purpose, State,
    deposits::Place,
    transaction::{DUST, HOOK, Size},
};

/// A coin must be worth this many times a move of its own, or spam would drain the reserve cheaply.
const MIN_WORTH: u64 = 4;

impl State {
    /// The least that a held coin must be worth to be moved.
    pub(crate) fn least_worth_moving(&self) -> Amount {
        (self.sweep_fee_rate().of(Size::of(1, 1).vbytes()) + HOOK) * MIN_WORTH + DUST
    }

    /// P1: a held coin leaves its record here, once.
    pub(super) fn plan_moves(&mut self) {
        let (to_move, least) = (self.held.to_move.clone(), self.least_worth_moving());
        for &coin in to_move.iter().rev().take_while(|coin| coin.amount >= least) {
            let held = &self.held.all[&coin.outpoint];
            let epoch = self.epoch_of(held.key).map(|record| record.epoch);
            let Some(epoch) = epoch.filter(|epoch| *epoch < self.active_epoch()) else {
                self.held.to_move.remove(&coin);
                continue;
            };
            if !held.is_mature(self.settled_height()) || self.vault.is_orphan(&coin.outpoint.txid) {
                continue;
            }
            let purpose = Purpose::Move { deposits: vec![coin.outpoint], parent: None };
            let draft = self.draft_pieces(purpose, epoch, vec![coin]);
            let Some(draft) = draft.filter(|it| self.can_afford(it.fee() + HOOK)) else { break };
            self.held.to_move.remove(&coin);
            self.held.all[&coin.outpoint].place = Place::Moving;
            self.launch(draft);
        }
    }
}
