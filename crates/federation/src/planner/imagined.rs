//! Payouts that only a [forecast](crate::settlement::Forecast) plans, on its own copy of the state.

use bitcoin::Amount;

use super::{draft::Draft, selection::cost_of};
use crate::{Purpose, State, transaction::Size};

impl State {
    /// Borrows the coin that a payout of this amount would, and so moves it to the active key. It pays nobody, and the least fee.
    pub(crate) fn imagine_a_payout(&mut self, amount: Amount) {
        let cost = cost_of(Size::of(1, 0), self.params.min_fee_rate);
        let need = amount + cost + self.params.min_deposit;
        let fit = self.paying_pools().find_map(|(epoch, pool)| Some((epoch, pool.best_fit(need)?)));
        let Some((signer, coin)) = fit else { return };
        self.vault.take(signer, &[coin]);
        let (inputs, change) = (vec![coin], vec![coin.amount - cost]);
        self.launch(Draft { purpose: Purpose::Payout, signer, inputs, payments: Vec::new(), change });
    }
}
