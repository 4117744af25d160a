//! P1 and P4, as the events alone show them.

use std::collections::{HashSet, VecDeque};

use bitcoin::{Amount, OutPoint};
use federation::{Planned, transaction::Payment};
use serde::{Deserialize, Serialize};

use super::failure::{Check, require};

/// Every coin that was planned, and every withdrawal that is accepted but in no payout yet.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Spending {
    spent: HashSet<OutPoint>,
    unpaid: VecDeque<Payment>,
    accepted: u64,
}

impl Spending {
    /// Sequence numbers have no gaps.
    pub fn accept(&mut self, payment: Payment) -> Check {
        let (sequence, next) = (payment.sequence, self.accepted);
        self.unpaid.push_back(payment);
        self.accepted += 1;
        require(sequence.0 == next, || format!("withdrawal {sequence} is accepted in place of {next}"))
    }

    /// No coin is planned twice, and payouts hold the accepted withdrawals, exactly and in order.
    pub fn plan(&mut self, transaction: &Planned) -> Check {
        for coin in &transaction.inputs {
            require(self.spent.insert(coin.outpoint), || format!("coin {} is planned twice", coin.outpoint))?;
        }
        for payment in &transaction.payments {
            require(self.unpaid.pop_front().as_ref() == Some(payment), || {
                format!("withdrawal {} is paid out of order, or not as it was accepted", payment.sequence)
            })?;
        }
        let spent: Amount = transaction.inputs.iter().map(|coin| coin.amount).sum();
        let made = transaction.paid() + transaction.change.iter().copied().sum() + transaction.fee;
        require(spent == made, || format!("transaction {} does not add up", transaction.txid))
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::{ScriptBuf, Txid, hashes::Hash};
    use federation::{Purpose, Sequence, coin::Coin};

    use super::*;

    fn payment(sequence: u64) -> Payment {
        Payment { sequence: Sequence(sequence), amount: Amount::ONE_BTC, script: ScriptBuf::new() }
    }

    fn payout(coin: u32, payment: Payment) -> Planned {
        Planned {
            number: Default::default(),
            txid: Txid::all_zeros(),
            version: 3,
            purpose: Purpose::Payout,
            signer: Default::default(),
            signer_key: Default::default(),
            inputs: vec![Coin { amount: Amount::ONE_BTC, outpoint: OutPoint::new(Txid::all_zeros(), coin) }],
            payments: vec![payment],
            destination: Default::default(),
            destination_key: Default::default(),
            change: Vec::new(),
            fee: Amount::ZERO,
            vbytes: 0,
            planned_at: Default::default(),
            planned_tip: Default::default(),
        }
    }

    #[test]
    fn each_check_can_fail() {
        let after_one_payout = |next: Planned| {
            let mut spending = Spending::default();
            (0..3).try_for_each(|sequence| spending.accept(payment(sequence))).unwrap();
            spending.plan(&payout(0, payment(0))).unwrap();
            spending.plan(&next)
        };
        let elsewhere = Payment { script: vec![0x51].into(), ..payment(1) };
        assert_eq!(after_one_payout(payout(1, payment(1))), Ok(()));
        assert!(after_one_payout(payout(0, payment(1))).unwrap_err().contains("planned twice"));
        assert!(after_one_payout(payout(1, payment(2))).unwrap_err().contains("out of order"));
        assert!(after_one_payout(payout(1, elsewhere)).unwrap_err().contains("not as it was accepted"));
        assert!(after_one_payout(Planned { fee: Amount::ONE_SAT, ..payout(1, payment(1)) }).is_err());
        assert!(Spending::default().accept(payment(1)).is_err());
    }
}
