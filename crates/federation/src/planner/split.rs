//! Keeps the vault's value spread over many coins, so that payouts in flight tie up little of it.

use bitcoin::Amount;

use super::Draft;
use crate::{
    FeeRate, Purpose, State,
    coin::{Coin, value_of},
    transaction::{DUST, Size},
};

/// Splitting makes no smaller coin: it would cost more than it is worth.
const MIN_PIECE: Amount = Amount::from_sat(100_000);
/// A new coin must be worth this many times what it costs to make and to spend, or high fees would eat the vault.
const MIN_WORTH: u64 = 20;
/// With no deposit or withdrawal for this long, the whole vault may be in splits at once.
const IDLE_MS: u64 = 30_000;
const MAX_SPLITS_PER_REVIEW: usize = 64;

impl State {
    /// How many coins `value` should become. It is one, unless `value` is giant beside the rest of the vault.
    pub(super) fn piece_count(&self, value: Amount) -> u64 {
        // Coins are left alone up to twice this, so their value is spread over at least 3/10 of `pool_coins`.
        let piece = (self.planner.vault_value * 5 / (3 * self.params.pool_coins)).max(MIN_PIECE);
        (value.to_sat() / piece.to_sat()).max(1)
    }

    /// Pays the fee out of `value`, and cuts the rest into equal change outputs: `pieces` of them, or as many as
    /// fit beside `size` and are worth their fee. `None` if not even one stays above dust.
    ///
    /// Only the first output is needed. The reserve must be able to pay for any more.
    pub(super) fn cut_into_change(
        &self,
        value: Amount,
        pieces: u64,
        size: Size,
        fee_rate: FeeRate,
    ) -> Option<Vec<Amount>> {
        // Two bytes are kept for a longer count of outputs.
        let room = self.max_vbytes().saturating_sub(size.vbytes() + 2) / Size::CHANGE_VBYTES;
        let upkeep = fee_rate.of(Size::CHANGE_VBYTES + Size::INPUT_VBYTES);
        let worthwhile = value.to_sat() / (upkeep * MIN_WORTH).to_sat();
        (1..=pieces.min(room).min(worthwhile).max(1)).rev().find_map(|count| {
            let fee = fee_rate.of(size.with_change(count).vbytes());
            let rest = value.checked_sub(fee).filter(|_| count == 1 || self.can_afford(fee))?;
            let mut change = vec![Some(rest / count).filter(|piece| *piece >= DUST)?; count as usize];
            change[0] += rest % count;
            Some(change)
        })
    }

    /// A coin in a split funds nothing until that settles, so a busy vault lends splits a quarter of its value.
    pub(super) fn plan_splits(&mut self) {
        let epoch = self.active_epoch();
        let Some(pool) = self.vault.pool(epoch) else { return };
        let giants = pool.largest_first().take_while(|coin| self.piece_count(coin.amount) > 1);
        let giants: Vec<Coin> = giants.take(MAX_SPLITS_PER_REVIEW).collect();

        let idle = self.planner.last_activity.is_none_or(|last| self.uptime.since(last) > IDLE_MS);
        let splits = self.vault.awaited_flights().filter(|flight| flight.planned.purpose == Purpose::Split);
        let lent: Amount = splits.map(|flight| value_of(&flight.planned.inputs)).sum();
        let mut budget =
            if idle { Amount::MAX } else { (self.free_value() / 4).checked_sub(lent).unwrap_or_default() };

        let fee_rate = self.sweep_fee_rate();
        for coin in giants {
            let pieces = self.piece_count(coin.amount);
            let change = self
                .cut_into_change(coin.amount, pieces, Size::of(1, 0), fee_rate)
                .filter(|change| change.len() > 1);
            if let (Some(change), Some(left)) = (change, budget.checked_sub(coin.amount)) {
                budget = left;
                self.vault.take(epoch, &[coin]);
                self.launch(Draft {
                    purpose: Purpose::Split,
                    signer: epoch,
                    inputs: vec![coin],
                    payments: vec![],
                    change,
                });
            }
        }
    }
}
