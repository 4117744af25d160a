//! Keeps small coins from taking the reserve below zero.
//!
//! Anyone can send us any number of coins, cheaply while fees are low, and the reserve pays to spend each of them. A
//! deposit that would cost more than it is worth is held, and one that is credited is credited in full. So what is left
//! to bound is their number: small coins, and held ones, are handled only with what the reserve has to spare.

use bitcoin::Amount;

use crate::{
    Params, State,
    books::signed,
    coin::Coin,
    params::MAX_FEE_COVER_PERCENT,
    transaction::{DUST, Size},
    vault::Flight,
};

/// A coin is small if spending it at the highest fee rate takes more than one part in this many of it.
const SMALL_COIN_FEES: u64 = 4;
/// The reserve keeps enough to sweep the large coins this often: once for a handover, and as much for the payouts after it.
const SWEEPS_KEPT: u64 = 2;

impl Params {
    /// The lowest `min_deposit` that is allowed: a coin that pays for its own input at any fee rate, and leaves an output.
    pub fn least_min_deposit(&self) -> Amount {
        self.dearest_input() * self.fee_cover_percent.clamp(100, MAX_FEE_COVER_PERCENT) / 100 + DUST
    }

    /// Whether this coin is handled only with the [spare reserve](State::spare_reserve).
    pub(crate) fn is_small(&self, coin: &Coin) -> bool {
        coin.amount < self.dearest_input() * SMALL_COIN_FEES
    }

    /// It is capped, since `max_fee_rate` may not have been checked yet.
    fn dearest_input(&self) -> Amount {
        Amount::from_sat(self.max_fee_rate.0.saturating_mul(Size::INPUT_VBYTES)).min(Amount::MAX_MONEY)
    }
}

impl State {
    /// What the reserve can spend on small and held coins. It takes time in proportion to the large coins.
    pub fn spare_reserve(&self) -> Amount {
        let kept = self.params.reserve_floor + self.kept_for_large_coins();
        (self.net_reserve() - signed(kept)).to_unsigned().unwrap_or_default()
    }

    /// What the reserve keeps above its floor, at today's fee rate, however many small coins wait.
    pub(crate) fn kept_for_large_coins(&self) -> Amount {
        let is_large = |coin: &Coin| !self.params.is_small(coin);
        let free = self.vault.pools().flat_map(|(_, pool)| pool.largest_first().take_while(is_large));
        let arriving = self.vault.awaited_flights().flat_map(Flight::arriving).filter(is_large);
        let young = self.young_coins().map(|(_, coin)| coin).filter(is_large);
        self.kept_for(free.chain(arriving).chain(young).count() as u64)
    }

    /// What the reserve keeps for this many large coins.
    pub(crate) fn kept_for(&self, coins: u64) -> Amount {
        self.sweep_fee_rate().of(SWEEPS_KEPT * Size::INPUT_VBYTES * coins)
    }

    /// As much of `wanted` as the reserve can spare. While it is ample, this takes no pass over the free coins.
    pub(crate) fn spare_up_to(&self, wanted: Amount) -> Amount {
        let free = self.vault.pools().map(|(_, pool)| pool.count());
        let young = self.young_tallies().values().map(|young| young.count);
        let arriving = self.vault.flights().map(|flight| flight.planned.change.len() as u64);
        let is_ample = self.can_afford(wanted + self.kept_for(free.chain(young).chain(arriving).sum()));
        if is_ample && !self.is_short() { wanted } else { wanted.min(self.spare_reserve()) }
    }

    /// What moves may spend. The small coins that are yet to be swept come first, as a retirement waits for them.
    pub(crate) fn spare_for_moves(&self) -> Amount {
        let old =
            self.vault.pools().filter(|(epoch, _)| *epoch < self.active_epoch() && !self.is_retired(*epoch));
        let small = old.flat_map(|(_, pool)| {
            pool.smallest_from(Amount::ZERO).take_while(|coin| self.params.is_small(coin))
        });
        self.spare_reserve().checked_sub(self.kept_for(small.count() as u64)).unwrap_or_default()
    }

    /// Takes the small coins out of a sweep's inputs unless the reserve can spare their fee.
    /// Returns whether it took any.
    pub(crate) fn drop_unaffordable_small_coins(&self, inputs: &mut Vec<Coin>) -> bool {
        let small = inputs.iter().filter(|coin| self.params.is_small(coin)).count();
        let fee = self.sweep_fee_rate().of(Size::of(small, 1).vbytes());
        let is_unaffordable = small > 0 && fee > self.spare_up_to(fee);
        inputs.retain(|coin| !is_unaffordable || !self.params.is_small(coin));
        is_unaffordable
    }
}
