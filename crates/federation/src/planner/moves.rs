//! A **move** is the reshape of held coins under an old key, so that their deposits can be released.
//! The key's holders or heirs sign it. It does not wait for cheap fees, since former members can spend those coins until then.
//!
//! Anyone can pay an old address for ever. So moves go apart from other coins, borrow nothing, and delay no retirement,
//! and only valuable coins may take what the reserve needs for a handover. Few are pending at once, since
//! sweeps are signed and mined after the moves that were planned before them.
//!
//! If former members spend one of a move's coins, it can never be mined, and P1 gives the rest to no other. So a valuable coin moves alone.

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

/// A key's pending moves fill one ledger block, and during a handover one part in this many of one.
const HANDOVER_PARTS: u64 = 8;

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

    /// Looks at each old key's largest held coins.
    pub(super) fn plan_moves(&mut self) {
        let least = least_to_move(self.sweep_fee_rate());
        let is_ready = |coin: &Coin| {
            self.held.get(&coin.outpoint).is_some_and(|held| held.is_mature(self.settled_height()))
                && !self.vault.is_orphan(&coin.outpoint.txid)
        };
        let movable =
            self.held.apart().filter(|(key, _)| !self.is_forfeited(*key)).filter_map(|(key, apart)| {
                let epoch =
                    self.epoch_of(key).map(|record| record.epoch).filter(|it| *it < self.active_epoch())?;
                let largest = apart.largest_first().take_while(|coin| coin.amount >= least);
                let largest = largest.take(RESHAPES_PER_REVIEW * self.params.max_inputs());
                Some((epoch, Vec::from_iter(largest.filter(is_ready))))
            });
        for (signer, coins) in Vec::from_iter(movable.filter(|(_, coins)| !coins.is_empty())) {
            self.move_coins(signer, coins);
        }
    }

    /// Moves the first of these coins, as far as there is room. P1: a held coin leaves its record here, once.
    fn move_coins(&mut self, signer: Epoch, mut coins: Vec<Coin>) {
        // Each key has its own room, so that moves which nobody can sign hold up no others.
        let is_its_move = |it: &&Flight| it.planned.is_best_effort() && it.planned.signer == signer;
        let pending = Vec::from_iter(self.vault.flights().filter(is_its_move).map(|it| it.planned.vbytes));
        let (mut vbytes, block) = (pending.iter().sum::<u64>(), self.params.block_vbytes);
        let room = if self.unretired_epochs().count() > 1 { block / HANDOVER_PARTS } else { block };
        for in_flight in pending.len().. {
            let bounds = self.bounds(Amount::MAX_MONEY);
            let is_alone =
                in_flight < MAX_LONE_MOVES && coins.first().is_some_and(|it| bounds.is_valuable(it));
            let next = || coins.iter().copied().take(if is_alone { 1 } else { coins.len() });
            let any = (vbytes < room).then(|| cut(next(), self.beside_a_handover(bounds))).flatten();
            // Valuable coins have a block more, which no flood of small ones can fill.
            let valuable =
                || cut(next().take_while(|it| bounds.is_valuable(it)), bounds).filter(|_| vbytes < 2 * block);
            let Some(Cut { inputs, outputs }) = any.or_else(valuable) else { return };
            vbytes += Size::of(inputs.len(), outputs.len() as u64).vbytes();
            for coin in coins.drain(..inputs.len()) {
                self.held.update(&coin.outpoint, |held| held.place = Place::Moving);
            }
            let purpose =
                Purpose::Move { deposits: inputs.iter().map(|it| it.outpoint).collect(), parent: None };
            self.launch(Draft { purpose, signer, inputs, payments: Vec::new(), change: outputs });
            self.planner.request_review();
        }
    }
}
