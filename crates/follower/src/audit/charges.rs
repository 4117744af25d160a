//! What accounts are charged, and what that leaves them, as the events alone show it.

use bitcoin::Amount;
use federation::{Event, FeeRate, Params, deposits::Deposit};
use serde::{Deserialize, Serialize};

use super::failure::{Check, require};

/// What a taproot input adds to a transaction, and what an output does besides its script.
const INPUT_VBYTES: u64 = 58;
const OUTPUT_VBYTES: u64 = 9;

/// The sum of all balances. Since the books must balance, it also pins the reserve.
#[derive(Serialize, Deserialize)]
pub(super) struct Charges {
    pub balances: Amount,
}

impl Charges {
    /// Each user pays at least for its own output or input at `rate`, and no more than it has allowed.
    pub fn take(&mut self, event: &Event, params: &Params, rate: FeeRate) -> Check {
        let least = |vbytes| rate.of(vbytes) * params.fee_cover_percent / 100;
        match event {
            Event::Accepted { request, fee, .. } | Event::Transferred { request, fee, .. } => {
                let least = params.withdrawal_fee + least(OUTPUT_VBYTES + request.script.len() as u64);
                let most = request.max_fee.unwrap_or(params.withdrawal_fee);
                let leaves = if request.payee().is_some() { *fee } else { request.amount + *fee };
                self.balances = self.balances.checked_sub(leaves).ok_or("balances are overdrawn")?;
                require((least..=most).contains(fee), || {
                    format!("request {} is wrongly charged {fee}", request.id)
                })
            }
            Event::DepositCredited { deposit } | Event::DepositReleased { deposit, .. } => {
                let &Deposit { outpoint, amount, fee, .. } = deposit;
                let most = if params.fee_cover_percent > 0 { amount } else { Amount::ZERO };
                let is_right = (least(INPUT_VBYTES).min(amount)..=most).contains(&fee);
                require(is_right, || format!("deposit {outpoint} is wrongly charged {fee}"))?;
                self.balances += amount - fee;
                Ok(())
            }
            _ => Ok(()),
        }
    }
}
