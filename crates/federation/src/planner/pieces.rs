//! The size of the coins that the planner makes.
//!
//! A payout ties up its whole coin until it settles, so coins must be small beside the vault. Each coin costs fees
//! to make, to spend and to sweep, so they must be few. The planner aims for a **piece**: one part in `pool_coins`
//! of the vault.

use bitcoin::Amount;

use super::{child::OUTPUTS_FOR_CHILDREN, draft::Draft};
use crate::{
    Epoch, FeeRate, Purpose, State,
    coin::{Coin, value_of},
    reserve::Priority,
    transaction::{DUST, Size},
};

/// No piece is smaller: it would cost more than it is worth.
const MIN_PIECE: Amount = Amount::from_sat(100_000);
/// A payout of a few coins to one recipient.
const LONE_PAYOUT_VBYTES: u64 = 400;
/// A new coin must be worth this many times what it costs to make and to spend, or high fees would eat the vault.
const MIN_WORTH: u64 = 20;

impl State {
    pub(crate) fn piece(&self) -> Amount {
        // A piece funds a payout by itself. Else small vaults would pay for many inputs, and then split the change again.
        let least = if self.params.are_prices_on() { self.least_for_children() } else { Amount::ZERO };
        self.piece_of(self.planner.vault_value).max(least)
    }

    /// About the least change with which a lone withdrawal need not be prepaid.
    pub(crate) fn least_for_children(&self) -> Amount {
        self.child_money(LONE_PAYOUT_VBYTES) + self.last_child_money(LONE_PAYOUT_VBYTES)
    }

    pub(crate) fn piece_of(&self, vault: Amount) -> Amount {
        (vault / self.params.pool_coins).max(MIN_PIECE)
    }

    /// The smallest coin that we choose to make. It can pay for a sweep of its own at any fee rate, so it is never left.
    pub(super) fn least_change(&self) -> Amount {
        self.params.max_fee_rate.of(Size::of(1, 1).vbytes()) + DUST
    }

    /// A transaction that turns `inputs` into pieces under the active key, unless they are not worth its fee. It has an
    /// output for each bid that it may need, even if those are small.
    pub(super) fn draft_pieces(&self, purpose: Purpose, signer: Epoch, inputs: Vec<Coin>) -> Option<Draft> {
        let (value, size, fee_rate) = (value_of(&inputs), Size::of(inputs.len(), 0), self.sweep_fee_rate());
        let wanted = (value.to_sat() / self.piece().to_sat()).max(OUTPUTS_FOR_CHILDREN);
        let pieces = self.output_count(wanted, value, size, self.max_vbytes(), fee_rate).max(1);
        let (count, dearest_input) = (pieces.max(self.bids_needed()), self.params.dearest_input());
        // Dust that cannot pay for its outputs is not worth its fee: a small rise would cost the maximum, in good coins.
        let is_dust = purpose.is_reshaping() && inputs.iter().all(|coin| coin.amount < dearest_input);
        let fewest = if is_dust { count } else { pieces };
        let least = |count| match purpose {
            // A split is of our own choosing, and so makes no crumb.
            Purpose::Split => self.least_change(),
            // A move's children add no coins, so it needs no output that is not worth spending.
            Purpose::Move { .. } if count > pieces => fee_rate.of(Size::INPUT_VBYTES) * MIN_WORTH + DUST,
            _ => DUST,
        };
        let cut = |count| cut_into_change(value, count, size, fee_rate, least(count));
        let change = (fewest..=count).rev().find_map(cut)?;
        let mut draft = Draft { purpose, signer, inputs, payments: Vec::new(), change };
        // A large first output would be split again, just when a request waits for the merge.
        if draft.purpose != Purpose::Split && (draft.purpose != Purpose::Merge || self.is_tiny()) {
            self.save_for_the_last_bid(&mut draft);
        }
        Some(draft)
    }

    /// How many of the `wanted` change outputs fit beside `size` within `limit` vbytes, and are worth making from `value`.
    /// Those that children do not need only make the vault more liquid, which can wait for the reserve.
    pub(super) fn output_count(
        &self,
        wanted: u64,
        value: Amount,
        size: Size,
        limit: u64,
        fee_rate: FeeRate,
    ) -> u64 {
        // Two bytes are kept for a longer count of outputs.
        let room = limit.saturating_sub(size.vbytes() + 2) / Size::CHANGE_VBYTES;
        let worth = fee_rate.of(Size::CHANGE_VBYTES + Size::INPUT_VBYTES) * MIN_WORTH + self.least_change();
        let rest = value.checked_sub(fee_rate.of(size.vbytes())).unwrap_or_default();
        let count = wanted.min(room).min(rest.to_sat() / worth.to_sat());
        if count <= OUTPUTS_FOR_CHILDREN {
            return count;
        }
        let each = self.cost_of_a_coin(fee_rate);
        let affordable = self.affordable(Priority::Optional, each * count).to_unsigned().unwrap_or_default();
        // Outputs that take the place of inputs add no coin. Without them a handover would leave a few giants, which fund
        // few payouts. They leave half of the headroom for children.
        let headroom = self.headroom().to_unsigned().ok().filter(|_| self.params.are_prices_on());
        let renewed =
            headroom.unwrap_or_default() / 2 / self.params.max_fee_rate.of(Size::CHANGE_VBYTES).to_sat();
        let renewed = renewed.to_sat().min(size.renewed_coins()).min(count);
        (affordable.to_sat() / each.to_sat()).max(renewed).max(OUTPUTS_FOR_CHILDREN)
    }
}

/// Pays the fee out of `value`, and cuts the rest into `count` equal outputs, unless they would hold less than `least`.
pub(super) fn cut_into_change(
    value: Amount,
    count: u64,
    size: Size,
    fee_rate: FeeRate,
    least: Amount,
) -> Option<Vec<Amount>> {
    let rest = value.checked_sub(fee_rate.of(size.with_change(count).vbytes()))?;
    let mut change = vec![Some(rest / count).filter(|each| *each >= least)?; count as usize];
    change[0] += rest % count;
    Some(change)
}
