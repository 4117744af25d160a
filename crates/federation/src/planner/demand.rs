//! How fast money is leaving, which sizes a payout's coin and an old key's float.

use bitcoin::Amount;
use serde::{Deserialize, Serialize};

use crate::Uptime;

/// Moving averages over accepted withdrawals, in whole satoshis.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Demand {
    mean_amount: Amount,
    per_second: Amount,
    this_second: Amount,
    second: u64,
}

impl Demand {
    pub(super) fn record(&mut self, amount: Amount) {
        self.mean_amount =
            if self.mean_amount == Amount::ZERO { amount } else { (self.mean_amount * 63 + amount) / 64 };
        self.this_second += amount;
    }

    /// Uptime gains at most a second with each block, so no second is skipped.
    pub(super) fn advance(&mut self, now: Uptime) {
        if now.0 / 1_000 > self.second {
            self.second = now.0 / 1_000;
            self.per_second = (self.per_second * 7 + std::mem::take(&mut self.this_second)) / 8;
        }
    }

    /// The outflow to expect over this long: at least one usual withdrawal.
    pub(super) fn over(&self, span_ms: u64) -> Amount {
        let flow = (self.per_second.max(self.this_second) / 1_000).checked_mul(span_ms);
        flow.unwrap_or(Amount::MAX_MONEY).clamp(self.mean_amount.min(Amount::MAX_MONEY), Amount::MAX_MONEY)
    }
}
