//! The size of the coins that the planner makes.
//!
//! A payout ties up its whole coin until it settles, so coins must be small beside the vault. Each coin costs fees
//! to make, to spend and to sweep, so they must be few. The planner aims for a **piece**: one part in `pool_coins`
//! of the vault.

use bitcoin::Amount;

use super::Draft;
use crate::{
    Epoch, FeeRate, Purpose, State,
    coin::{Coin, value_of},
    transaction::{DUST, Size},
};

/// No piece is smaller: it would cost more than it is worth.
const MIN_PIECE: Amount = Amount::from_sat(100_000);
/// A new coin must be worth this many times what it costs to make and to spend, or high fees would eat the vault.
const MIN_WORTH: u64 = 20;
/// So many outputs are for children to spend. More only make the vault more liquid, which can wait for the reserve.
const RESCUE_OUTPUTS: u64 = 2;

impl State {
    pub(crate) fn piece(&self) -> Amount {
        (self.planner.vault_value / self.params.pool_coins).max(MIN_PIECE)
    }

    /// How many coins `value` should become. It is one, unless `value` makes two pieces.
    pub(super) fn piece_count(&self, value: Amount) -> u64 {
        (value.to_sat() / self.piece().to_sat()).max(1)
    }

    /// A transaction that turns `inputs` into pieces under the active key, unless they are not worth its fee.
    pub(super) fn draft_pieces(&self, purpose: Purpose, signer: Epoch, inputs: Vec<Coin>) -> Option<Draft> {
        let (value, size, fee_rate) = (value_of(&inputs), Size::of(inputs.len(), 0), self.sweep_fee_rate());
        let pieces = self.piece_count(value).max(self.rescue_outputs(size, fee_rate));
        let change = self.cut_into_change(value, pieces, size, fee_rate)?;
        Some(Draft { purpose, signer, inputs, payments: Vec::new(), change })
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
        (1..=self.affordable_pieces(pieces.min(room).min(worthwhile), fee_rate).max(1)).rev().find_map(
            |count| {
                let fee = fee_rate.of(size.with_change(count).vbytes());
                let rest = value.checked_sub(fee).filter(|_| count == 1 || self.can_afford(fee))?;
                let mut change = vec![Some(rest / count).filter(|piece| *piece >= DUST)?; count as usize];
                change[0] += rest % count;
                Some(change)
            },
        )
    }

    /// How many of these outputs the spare reserve can make, and keep enough for. If they could take the reserve to its
    /// floor, one giant deposit would have every withdrawal refused.
    fn affordable_pieces(&self, wanted: u64, fee_rate: FeeRate) -> u64 {
        if wanted <= RESCUE_OUTPUTS {
            return wanted;
        }
        let each = fee_rate.of(Size::CHANGE_VBYTES) + self.kept_for(1);
        (self.spare_up_to(each * wanted).to_sat() / each.to_sat()).max(RESCUE_OUTPUTS)
    }
}
