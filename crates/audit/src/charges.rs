//! What accounts are charged, and what that leaves them, as the events alone show it.

use std::{collections::BTreeMap, ops::RangeInclusive};

use bitcoin::{Amount, OutPoint};
use federation::{Event, FeeRate, Params, State, deposits::Deposit, settlement::Memo};
use serde::{Deserialize, Serialize};

use crate::failure::{Check, require};

/// What a taproot input adds to a transaction, and what an output does besides its script.
const INPUT_VBYTES: u64 = 58;
const OUTPUT_VBYTES: u64 = 9;
/// A deposit pays for its input at no less than one part in this many of `max_fee_rate`.
const LEAST_DEPOSIT_RATE_PARTS: u64 = 10;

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

    /// Each user pays at least for its own output or input at `rate`, and no more than it has allowed. The balances follow
    /// the event whatever it was charged, so the inner failure, a wrong price, does not spoil later checks.
    pub fn take(&mut self, event: &Event, params: &Params, rate: FeeRate) -> Result<Check, String> {
        let cover = |cost| cost * params.fee_cover_percent / 100;
        let due = |&Deposit { amount, .. }: &Deposit| {
            let input = rate.max(params.max_fee_rate / LEAST_DEPOSIT_RATE_PARTS).of(INPUT_VBYTES);
            cover(input).min(amount)..=if params.fee_cover_percent > 0 { amount } else { Amount::ZERO }
        };
        Ok(match event {
            Event::Accepted { request, fee, .. }
            | Event::Transferred { request, fee, .. }
            | Event::AddressOpened { request, fee, .. } => {
                // A transfer takes no block space, and is priced by the shortest memo, however its own is written.
                let (script_bytes, leaves) = match request.payee() {
                    Some(payee) => (Memo::Account(payee).script().len(), *fee),
                    None => (request.script.len(), request.cost(*fee)),
                };
                let least = params.withdrawal_fee
                    + cover(rate.of(OUTPUT_VBYTES + script_bytes as u64))
                    + request.priority_fee();
                let most = request.max_fee.unwrap_or(params.withdrawal_fee);
                self.balances = self.balances.checked_sub(leaves).ok_or("balances are overdrawn")?;
                require((least..=most).contains(fee), || {
                    format!("request {} is wrongly charged {fee}", request.id)
                })
            }
            Event::Controlled { request, fee } | Event::Announced { request, fee, .. } => {
                let control = request.control().filter(|_| event.accepted().is_some());
                let due = control.map_or(params.withdrawal_fee, |it| it.price(params.withdrawal_fee));
                self.balances = self.balances.checked_sub(*fee).ok_or("balances are overdrawn")?;
                require(*fee == due, || format!("request {} is wrongly charged {fee}", request.id))
            }
            Event::DepositHeld { deposit, reason } => {
                let pays_now = reason.lacks_only_an_owner() && deposit.amount >= params.min_deposit;
                self.prepaid.extend((deposit.fee > Amount::ZERO).then_some((deposit.outpoint, deposit.fee)));
                check_deposit(deposit, if pays_now { due(deposit) } else { Amount::ZERO..=Amount::ZERO })
            }
            Event::DepositCredited { deposit } | Event::DepositReleased { deposit, .. } => {
                let paid = self.prepaid.remove(&deposit.outpoint).filter(|fee| *fee > Amount::ZERO);
                self.balances +=
                    deposit.amount.checked_sub(deposit.fee).ok_or("a fee exceeds its deposit")?;
                check_deposit(deposit, paid.map_or(due(deposit), |paid| paid..=paid))
            }
            Event::Disbursed { amount, .. } => {
                self.balances += *amount;
                Ok(())
            }
            _ => Ok(()),
        })
    }
}

fn check_deposit(&Deposit { outpoint, fee, .. }: &Deposit, due: RangeInclusive<Amount>) -> Check {
    require(due.contains(&fee), || format!("deposit {outpoint} is wrongly charged {fee}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wrong_price_is_a_finding_and_the_balances_still_follow() {
        let mut charges = Charges { balances: Amount::ZERO, prepaid: BTreeMap::new() };
        let (outpoint, amount, fee) = (OutPoint::null(), Amount::ONE_BTC, Amount::ONE_SAT);
        let deposit = Deposit {
            outpoint,
            amount,
            fee,
            account: None,
            epoch: Default::default(),
            height: Default::default(),
            number: Default::default(),
        };
        let params = Params { fee_cover_percent: 100, ..Params::default() };
        let price = charges.take(&Event::DepositCredited { deposit }, &params, FeeRate::per_vb(1)).unwrap();
        assert!(price.unwrap_err().contains("wrongly charged"));
        assert_eq!(charges.balances, amount - fee);
    }
}
