//! What a transaction is given when it is planned, so that a `child` can get it mined later: outputs to spend, and
//! money under the same key.

use bitcoin::Amount;

use super::Draft;
use crate::{
    Epoch, FeeRate, Purpose, State,
    coin::{Coin, value_of},
    transaction::{DUST, MAX_CHILD_VBYTES, MAX_PAYOUT_VBYTES, Payment, Size},
};

/// We insure against one rise in fees that outruns a transaction's margin in this much time.
const RISE_EVERY_MS: u64 = 3_600_000;
/// A payout pays more than was set aside at acceptance only if the reserve could pay this many times as much.
const RESERVE_MARGIN: u64 = 10;

impl State {
    /// The most that a batch may come to with one change output. A spare output and one more coin then still fit.
    pub(super) fn max_batch_vbytes(&self) -> u64 {
        self.max_vbytes().min(MAX_PAYOUT_VBYTES - Size::CHANGE_VBYTES - Size::INPUT_VBYTES - 4)
    }

    /// How many change outputs a transaction should have. With one, its first child must pay `max_fee_rate`. A spare is
    /// worth making and spending if that costs less than such a child, times the chance of a rise before the next block.
    pub(super) fn rescue_outputs(&self, size: Size, fee_rate: FeeRate) -> u64 {
        let premium = fee_rate.of(Size::CHANGE_VBYTES + Size::INPUT_VBYTES);
        let exposure_ms = self.params.block_interval_ms.min(RISE_EVERY_MS);
        let risk = self.rescue_cost(size.vbytes()) * exposure_ms / RISE_EVERY_MS;
        if premium < risk { 2 } else { 1 }
    }

    /// What an output must hold for a child that takes a transaction of this size to `max_fee_rate`.
    fn rescue_cost(&self, vbytes: u64) -> Amount {
        self.params.max_fee_rate.of(vbytes + Size::of(1, 1).vbytes()) + DUST
    }

    /// The payout for a batch, whose `inputs` cover its payments, one change output, and its fee at `fee_rate`.
    pub(super) fn draft_payout(
        &mut self,
        signer: Epoch,
        mut inputs: Vec<Coin>,
        payments: Vec<Payment>,
        fee_rate: FeeRate,
    ) -> Draft {
        let paid: Amount = payments.iter().map(|payment| payment.amount).sum();
        let bare = payments.iter().fold(Size::default(), |size, payment| size.with_payment(&payment.script));
        // Version 3 cannot hold it, so its recipient could pin it. It pays the maximum at once, and needs no child.
        let is_oversized = bare.with_inputs(inputs.len()).with_change(1).vbytes() > MAX_PAYOUT_VBYTES;
        let limit = if is_oversized { self.max_vbytes() } else { self.max_vbytes().min(MAX_PAYOUT_VBYTES) };
        let room = |size: Size, each: u64| limit.saturating_sub(size.vbytes() + 2) / each;

        // The market may have risen while the batch was open.
        let wanted_rate =
            if is_oversized { self.params.max_fee_rate } else { fee_rate.max(self.payout_fee_rate()) };
        let is_affordable =
            |state: &Self, size: Size| state.can_afford(wanted_rate.of(size.vbytes()) * RESERVE_MARGIN);

        let (size, surplus) = (bare.with_inputs(inputs.len()).with_change(1), value_of(&inputs) - paid);
        let room_for_coins = room(size, Size::INPUT_VBYTES) as usize;
        let extra = if is_oversized && is_affordable(self, size) {
            let need = |coins| wanted_rate.of(size.with_inputs(coins).vbytes()) + DUST;
            let pool = self.vault.pool(signer).filter(|_| surplus < need(0));
            pool.and_then(|pool| pool.cover(|coins| need(coins) - surplus, room_for_coins))
                .unwrap_or_default()
        } else {
            self.coin_for_children(signer, size, surplus, fee_rate)
                .filter(|_| room_for_coins > 0)
                .into_iter()
                .collect()
        };
        self.vault.take(signer, &extra);
        inputs.extend(extra);

        let (size, surplus) = (bare.with_inputs(inputs.len()), value_of(&inputs) - paid);
        let most = if is_oversized { 1 } else { room(size, Size::CHANGE_VBYTES).max(1) };
        let pieces = self.piece_count(surplus).max(self.rescue_outputs(size, fee_rate)).min(most);
        let raised =
            self.cut_into_change(surplus, pieces, size, wanted_rate).filter(|_| is_affordable(self, size));
        let change = raised.or_else(|| self.cut_into_change(surplus, pieces, size, fee_rate));
        Draft {
            purpose: Purpose::Payout,
            signer,
            inputs,
            payments,
            change: change.expect("acceptance left room for change"),
        }
    }

    /// An old key's payout sends its change to a key that may have no settled coin to top a child up with. If that
    /// change is small, it takes along one more coin.
    fn coin_for_children(
        &self,
        signer: Epoch,
        size: Size,
        surplus: Amount,
        fee_rate: FeeRate,
    ) -> Option<Coin> {
        let pool = self.vault.pool(signer).filter(|_| signer != self.active_epoch())?;
        let outputs = self.rescue_outputs(size, fee_rate);
        let vbytes = size.with_inputs(1).with_change(outputs - 1).vbytes();
        let lack = (self.rescue_cost(vbytes) * outputs).checked_sub(surplus)?;
        let coin = pool.best_fit(lack).or_else(|| pool.largest_first().next())?;
        (coin.amount >= lack.min(surplus * 2) && coin.amount > fee_rate.of(Size::INPUT_VBYTES + 2))
            .then_some(coin)
    }

    /// How many of its largest coins an old key keeps out of its sweep, for the children of flights that bring it too
    /// little change to pay for their own.
    pub(super) fn top_up_count(&self, epoch: Epoch) -> usize {
        let Some(pool) = self.vault.pool(epoch) else { return 0 };
        let (mut kept, mut largest) = (0, pool.largest_first());
        for flight in self.flights_awaited_by(epoch).filter(|flight| flight.planned.destination == epoch) {
            let cost = self.rescue_cost(flight.planned.vbytes + MAX_CHILD_VBYTES);
            for output in flight.arriving().rev().take(2) {
                let mut have = output.amount;
                while have < cost
                    && let Some(coin) = largest.next()
                {
                    have += coin.amount;
                    kept += 1;
                }
            }
        }
        kept
    }
}
