//! Hands old keys' coins to the active key, largest first, while withdrawals keep flowing.
//!
//! The sweep has no state of its own. At every review, whatever an old key holds beyond its float is swept, so
//! late change, deposits in the grace window and rotations on top of one another need no special case.

use bitcoin::Amount;

use super::Draft;
use crate::{
    Epoch, Event, Purpose, State,
    books::signed,
    coin::{Coin, value_of},
    epochs::EpochState,
    transaction::Size,
};

/// Small enough that signing one delays nothing, and that a sweep spreads over every coordinator.
pub const MAX_SWEEP_INPUTS: u64 = 200;
/// Planning a whole sweep in one block of the log would stall every node's payouts at once.
const MAX_SWEEPS_PER_BLOCK: usize = 8;
/// An epoch's unsettled sweeps fill at most this many ledger blocks, besides those that wait for their depth.
const WINDOW_BLOCKS: u64 = 6;

impl State {
    pub(super) fn plan_sweeps(&mut self) {
        let active = self.active_epoch();
        let old: Vec<Epoch> =
            self.vault.pools().map(|(epoch, _)| epoch).filter(|epoch| *epoch < active).collect();
        if old.is_empty() {
            return;
        }
        if !self.active_key_can_pay() {
            for &epoch in &old {
                self.sweep(epoch, self.float(epoch));
            }
            // A vault may be too small ever to pass that test. Its float goes once there is no more to wait for.
            if self
                .vault
                .awaited_flights()
                .any(|f| f.planned.purpose == Purpose::Sweep && self.can_sign(f.planned.signer))
            {
                return;
            }
        }
        for epoch in old {
            self.sweep(epoch, Vec::new());
        }
    }

    /// About what the reserve needs above its floor to sweep every coin to a new key, at today's fee rate.
    pub fn sweep_cost(&self) -> Amount {
        let holdings = self.books().coins.into_values();
        let coins: u64 =
            holdings.map(|of| of.free.count + of.young.count + of.reserved.count + of.arriving.count).sum();
        let outputs = coins.min(self.params.pool_coins);
        self.sweep_fee_rate().of(coins * Size::INPUT_VBYTES + outputs * Size::CHANGE_VBYTES)
            + self.cost_of_moves()
            + self.kept_for_large_coins()
    }

    /// Twice the outflow that we expect until a transaction planned now has settled.
    fn float_value(&self) -> Amount {
        self.planner.demand.over(2 * self.planner.settle_ms)
    }

    fn active_key_can_pay(&self) -> bool {
        let enough = self.params.pool_coins / 20;
        self.vault
            .pool(self.active_epoch())
            .is_some_and(|p| p.count() >= enough && p.value() >= self.float_value())
    }

    /// The large coins that an old key keeps to pay withdrawals, largest first. They are at most half of the
    /// vault, so that the active key has the other half by the time that they go.
    fn float(&self, epoch: Epoch) -> Vec<Coin> {
        let Some(pool) = self.vault.pool(epoch).filter(|_| self.can_sign(epoch)) else { return Vec::new() };
        let (count, wanted) = ((self.params.pool_coins * 3 / 20) as usize, self.float_value());
        let (mut float, mut value) = (Vec::new(), Amount::ZERO);
        for coin in pool.largest_first().take(10 * self.params.pool_coins as usize) {
            if float.len() >= count && value >= wanted {
                break;
            }
            if value + coin.amount <= self.planner.vault_value / 2 {
                value += coin.amount;
                float.push(coin);
            }
        }
        float
    }

    /// Plans the next sweeps of an epoch's coins, all but `float`.
    fn sweep(&mut self, epoch: Epoch, float: Vec<Coin>) {
        let fee_rate = self.sweep_fee_rate();
        let max_inputs = MAX_SWEEP_INPUTS.min(self.max_vbytes() / 2 / Size::INPUT_VBYTES) as usize;
        for _ in 0..MAX_SWEEPS_PER_BLOCK {
            let Some(pool) = self.vault.pool(epoch) else { return };
            let (flying_coins, flying_vbytes) = self.sweeps_in_flight(epoch);
            if flying_vbytes >= (WINDOW_BLOCKS + self.params.confirmation_depth) * self.params.block_vbytes {
                return;
            }
            let worthwhile =
                pool.largest_first().take_while(|coin| coin.amount > fee_rate.of(Size::INPUT_VBYTES));
            let unkept = worthwhile.filter(|coin| float.binary_search_by(|kept| coin.cmp(kept)).is_err());
            let mut inputs: Vec<Coin> = unkept.take(max_inputs).collect();
            if self.drop_unaffordable_small_coins(&mut inputs) && inputs.is_empty() {
                return;
            }

            // Each sweep makes its part of the new pool, so that rotations neither shrink nor bloat it.
            let (count, value) = (inputs.len() as u64, value_of(&inputs));
            let part = (self.params.pool_coins * count).div_ceil(pool.count() + flying_coins).min(count);
            let pieces = part.max(self.piece_count(value));
            let Some(change) = self.cut_into_change(value, pieces, Size::of(inputs.len(), 0), fee_rate)
            else {
                if float.is_empty() {
                    self.leave_the_rest(epoch);
                }
                return;
            };
            // Fees beyond the reserve are depositors' money. If they stay this high, a handover must still end.
            if self.is_fee_spike() && !self.can_afford(value - change.iter().copied().sum()) {
                return;
            }
            self.vault.take(epoch, &inputs);
            self.launch(Draft {
                purpose: Purpose::Sweep,
                signer: epoch,
                inputs,
                payments: Vec::new(),
                change,
            });
        }
        self.planner.request_review();
    }

    /// How many coins this epoch's unsettled sweeps spend, and how large they are.
    fn sweeps_in_flight(&self, epoch: Epoch) -> (u64, u64) {
        let planned = self.vault.awaited_flights().map(|flight| &flight.planned);
        let sweeps = planned.filter(|planned| planned.purpose == Purpose::Sweep && planned.signer == epoch);
        sweeps
            .fold((0, 0), |(coins, vbytes), sweep| (coins + sweep.inputs.len() as u64, vbytes + sweep.vbytes))
    }

    /// Writes off coins that are not worth their fee, but only in the final pass and in no spike: fees may yet fall.
    /// A reserve that cannot bear the loss must be topped up first.
    fn leave_the_rest(&mut self, epoch: Epoch) {
        if self.epoch_state(self.activated(epoch)) == EpochState::Grace || self.is_fee_spike() {
            return;
        }
        let coins: Vec<Coin> =
            self.vault.pool(epoch).into_iter().flat_map(|pool| pool.largest_first()).collect();
        if self.reserve < signed(value_of(&coins)) {
            return;
        }
        self.vault.take(epoch, &coins);
        self.reserve -= signed(value_of(&coins));
        for coin in coins {
            self.emit(Event::CoinLeft { epoch, coin });
        }
    }
}
