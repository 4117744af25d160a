//! What accounts are charged, and what that leaves them, as the events alone show it.

use std::{collections::BTreeMap, ops::RangeInclusive};

use bitcoin::{Amount, OutPoint};
use federation::{
    Event, FeeRate, Params, State,
    deposits::{Deposit, HoldReason},
};
use serde::{Deserialize, Serialize};

use super::failure::{Check, require};

/// What a taproot input adds to a transaction, and what an output does besides its script.
const INPUT_VBYTES: u64 = 58;
const OUTPUT_VBYTES: u64 = 9;

/// The sum of all balances. Since the books must balance, it also pins the reserve.
#[derive(Serialize, Deserialize)]
pub(super) struct Charges {
    pub balances: Amount,
    /// The fees that held deposits have paid.
    prepaid: BTreeMap<OutPoint, Amount>,
}

impl Charges {
    pub fn new(state: &State) -> Self {
        let held = state.held_deposits().map(|held| (held.deposit.outpoint, held.deposit.fee));
        Self { balances: state.accounts().total(), prepaid: held.collect() }
    }

    /// Each user pays at least for its own output or input at `rate`, and no more than it has allowed.
    pub fn take(&mut self, event: &Event, params: &Params, rate: FeeRate) -> Check {
        let least = |vbytes| rate.of(vbytes) * params.fee_cover_percent / 100;
        let due = |&Deposit { amount, .. }: &Deposit| {
            least(INPUT_VBYTES).min(amount)..=if params.fee_cover_percent > 0 { amount } else { Amount::ZERO }
        };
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
            Event::DepositHeld { deposit, reason } => {
                let pays_now = *reason == HoldReason::NoMemo && deposit.amount >= params.min_deposit;
                self.prepaid.insert(deposit.outpoint, deposit.fee);
                check_deposit(deposit, if pays_now { due(deposit) } else { Amount::ZERO..=Amount::ZERO })
            }
            Event::DepositCredited { deposit } | Event::DepositReleased { deposit, .. } => {
                let paid = self.prepaid.remove(&deposit.outpoint).filter(|fee| *fee > Amount::ZERO);
                check_deposit(deposit, paid.map_or(due(deposit), |paid| paid..=paid))?;
                self.balances += deposit.amount - deposit.fee;
                Ok(())
            }
            _ => Ok(()),
        }
    }
}

fn check_deposit(&Deposit { outpoint, fee, .. }: &Deposit, due: RangeInclusive<Amount>) -> Check {
    require(due.contains(&fee), || format!("deposit {outpoint} is wrongly charged {fee}"))
}
