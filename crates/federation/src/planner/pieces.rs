//! The size of the coins that the planner makes.
//!
//! A payout ties up its whole coin until it settles, so coins must be small beside the vault. Each coin costs fees
//! to make, to spend and to sweep, so they must be few. The planner aims for a **piece**: one part in `pool_coins`
//! of the vault.

use bitcoin::Amount;

use super::draft::Draft;
use crate::{
    Epoch, Purpose, State,
    coin::{Coin, value_of},
    transaction::{DUST, HOOK, Size},
};

/// No piece is smaller: it would cost more than it is worth.
const MIN_PIECE: Amount = Amount::from_sat(100_000);

impl State {
    pub(crate) fn piece(&self) -> Amount {
        self.piece_of(self.planner.vault_value)
    }

    pub(crate) fn piece_of(&self, vault: Amount) -> Amount {
        (vault / self.params.pool_coins).max(MIN_PIECE)
    }

    /// A transaction that turns `inputs` into pieces under the active key, unless they are not worth its fee.
    pub(super) fn draft_pieces(&self, purpose: Purpose, signer: Epoch, inputs: Vec<Coin>) -> Option<Draft> {
        let (value, size) = (value_of(&inputs), Size::of(inputs.len(), 0));
        let room = (self.params.max_vbytes() - size.vbytes() - 2) / Size::CHANGE_VBYTES;
        let count = (value.to_sat() / self.piece().to_sat()).clamp(1, room);
        let rest = value.checked_sub(self.sweep_fee_rate().of(size.with_change(count).vbytes()) + HOOK)?;
        let mut change = vec![Some(rest / count).filter(|each| *each >= DUST)?; count as usize];
        change[0] += rest % count;
        Some(Draft { purpose, signer, inputs, payments: Vec::new(), change })
    }
}
