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
/// A spare output is not weighed at all if it costs one part in this many. So a sweep has one, whose margin is thin.
const NEGLIGIBLE: u64 = 20;
/// A payout pays more than was set aside at acceptance only if the reserve could pay this many times as much.
const RESERVE_MARGIN: u64 = 10;

impl State {
    /// The most that a batch may come to with one change output. A spare output and one more coin then still fit, and
    /// longer counts of both.
    pub(super) fn max_batch_vbytes(&self) -> u64 {
        self.max_vbytes().min(MAX_PAYOUT_VBYTES - Size::CHANGE_VBYTES - Size::INPUT_VBYTES - 4)
    }

    /// How many change outputs a transaction should have. With one, its first child must pay `max_fee_rate`. A spare is
    /// worth making and spending if that costs less than such a child, times the chance of a rise before the next block.
    pub(super) fn rescue_outputs(&self, size: Size, fee_rate: FeeRate) -> u64 {
        let premium = fee_rate.of(Size::CHANGE_VBYTES + Size::INPUT_VBYTES);
        let exposure_ms = self.params.block_interval_ms.min(RISE_EVERY_MS);
        let risk = self.rescue_cost(size.vbytes()) * exposure_ms / RISE_EVERY_MS;
        let is_negligible = premium * NEGLIGIBLE <= fee_rate.of(size.vbytes());
        // One rise makes the next far more likely.
        let lasting = self.lasting_fee_rate();
        let has_risen = self.market_fee_rate() > lasting + lasting.0 / 4;
        if premium < risk || is_negligible || has_risen { 2 } else { 1 }
    }

    /// What an output must hold for a child that takes a transaction of this size to `max_fee_rate`, padding included.
    fn rescue_cost(&self, vbytes: u64) -> Amount {
        self.params.max_fee_rate.of(vbytes + Size::of(1, 1).vbytes() + MAX_CHILD_VBYTES) + DUST
    }

    /// The change with which a payout of this size needs no other coin for its children.
    pub(super) fn change_for_children(&self, size: Size, fee_rate: FeeRate) -> Amount {
        let outputs = self.rescue_outputs(size, fee_rate);
        (self.rescue_cost(size.with_change(outputs).vbytes()) + fee_rate.of(Size::CHANGE_VBYTES)) * outputs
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
        let (size, surplus) = (bare.with_inputs(inputs.len()).with_change(1), value_of(&inputs) - paid);
        let is_oversized = size.vbytes() > MAX_PAYOUT_VBYTES;
        let (better_rate, more_coins) = if is_oversized {
            // Its recipient could keep any child out. At the maximum it needs none.
            (self.params.max_fee_rate, self.coins_to_prepay(signer, size, surplus))
        } else {
            // The market may have risen while the batch was open.
            (
                fee_rate.max(self.payout_fee_rate()),
                Vec::from_iter(self.coin_for_children(signer, size, surplus, fee_rate)),
            )
        };
        self.vault.take(signer, &more_coins);
        inputs.extend(more_coins);

        let (size, surplus) = (bare.with_inputs(inputs.len()), value_of(&inputs) - paid);
        let wanted = self.piece_count(surplus).max(self.rescue_outputs(size, fee_rate));
        let pieces = wanted.min(self.room_in_payout(size) / Size::CHANGE_VBYTES);
        let cut_at = |rate| self.cut_into_change(surplus, pieces, size, rate);
        let change = cut_at(better_rate)
            .filter(|_| self.can_easily_pay(better_rate, size))
            .or_else(|| cut_at(fee_rate));
        let change = change.expect("acceptance left room for change");
        Draft { purpose: Purpose::Payout, signer, inputs, payments, change }
    }

    /// The vbytes that can be added to a payout of version 3. Two are kept for a longer count of inputs or outputs.
    fn room_in_payout(&self, size: Size) -> u64 {
        self.max_vbytes().min(MAX_PAYOUT_VBYTES).saturating_sub(size.vbytes() + 2)
    }

    fn can_easily_pay(&self, rate: FeeRate, size: Size) -> bool {
        self.can_afford(rate.of(size.vbytes()) * RESERVE_MARGIN)
    }

    /// The further coins that a payout needs to pay `max_fee_rate`, if we have them.
    fn coins_to_prepay(&self, signer: Epoch, size: Size, surplus: Amount) -> Vec<Coin> {
        let rate = self.params.max_fee_rate;
        let need = |coins| rate.of(size.with_inputs(coins).vbytes()) + DUST;
        let room = self.max_vbytes().saturating_sub(size.vbytes() + 2) / Size::INPUT_VBYTES;
        let pool = self.vault.pool(signer).filter(|_| surplus < need(0) && self.can_easily_pay(rate, size));
        pool.and_then(|pool| pool.cover(|coins| need(coins) - surplus, room as usize)).unwrap_or_default()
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
        let has_room = self.room_in_payout(size) >= Size::INPUT_VBYTES;
        let pool = self.vault.pool(signer).filter(|_| has_room && signer != self.active_epoch())?;
        let size = size.with_inputs(1);
        let lack =
            (fee_rate.of(size.vbytes()) + self.change_for_children(size, fee_rate)).checked_sub(surplus)?;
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
            let cost = self.rescue_cost(flight.planned.vbytes);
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
