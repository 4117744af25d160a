//! P1 and P4, as the events alone show them.

use std::collections::{HashSet, VecDeque};

use bitcoin::{Amount, OutPoint};
use federation::{
    Planned,
    transaction::{HOOK, Payment},
};
use serde::{Deserialize, Serialize};

use crate::failure::{Check, require};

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

    /// No coin is planned twice, and payouts hold the accepted withdrawals, exactly and in order. Each has a hook.
    pub fn plan(&mut self, transaction: &Planned) -> Check {
        for coin in &transaction.inputs {
            require(self.spent.insert(coin.outpoint), || format!("coin {} is planned twice", coin.outpoint))?;
        }
        for payment in &transaction.payments {
            // Each part but the last takes its amount off the withdrawal, which stays first in line.
            if let Some(owed) = self.unpaid.front_mut()
                && transaction.part.is_some_and(|part| part.index + 1 < part.count)
                && (owed.sequence, &owed.script) == (payment.sequence, &payment.script)
                && owed.amount > payment.amount
            {
                owed.amount -= payment.amount;
                continue;
            }
            require(self.unpaid.pop_front().as_ref() == Some(payment), || {
                format!("withdrawal {} is paid out of order, or not as it was accepted", payment.sequence)
            })?;
        }
        require(transaction.has_hook, || format!("transaction {} has no hook", transaction.txid))?;
        let spent: Amount = transaction.inputs.iter().map(|coin| coin.amount).sum();
        let made = transaction.paid() + transaction.change.iter().copied().sum() + transaction.fee + HOOK;
        require(spent == made, || format!("transaction {} does not add up", transaction.txid))
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::{ScriptBuf, Txid, hashes::Hash};
    use federation::{Purpose, Sequence, coin::Coin, transaction::Part};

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
            inputs: vec![Coin {
                amount: payment.amount + HOOK,
                outpoint: OutPoint::new(Txid::all_zeros(), coin),
                number: Default::default(),
            }],
            payments: vec![payment],
            destination: Default::default(),
            destination_key: Default::default(),
            part: None,
            has_hook: true,
            term: federation::Term(0),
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
        assert!(after_one_payout(Planned { has_hook: false, ..payout(1, payment(1)) }).is_err());
        assert!(Spending::default().accept(payment(1)).is_err());
    }

    #[test]
    fn parts_must_add_up_before_the_next_withdrawal_is_paid() {
        let pay = |parts: &[(u64, u64)]| {
            let mut spending = Spending::default();
            (0..2).try_for_each(|sequence| spending.accept(payment(sequence)))?;
            for (index, &(sequence, percent)) in (0..).zip(parts) {
                let payment = Payment { amount: Amount::ONE_BTC * percent / 100, ..payment(sequence) };
                let part = Some(Part { index, count: 3 });
                spending.plan(&Planned { part, ..payout(index as u32, payment) })?;
            }
            spending.plan(&payout(9, payment(1)))
        };
        assert_eq!(pay(&[(0, 50), (0, 30), (0, 20)]), Ok(()));
        for wrong in [[(0, 50), (0, 30), (0, 19)], [(0, 50), (0, 30), (0, 21)], [(0, 50), (1, 30), (0, 20)]] {
            assert!(pay(&wrong).is_err() && pay(&wrong[..2]).is_err(), "{wrong:?}");
        }
    }
}
