//! P4 across machines. `withdrawals` judges the payouts' order by the record, in which the times of different ledger nodes
//! are estimates. So an order that rests on less than their errors is not taken on trust.

use std::collections::{BTreeMap, HashSet};

use federation::{Event, Sequence};

use crate::{
    History,
    history::ledger::{Ledger, Seen},
};

pub(super) fn check(history: &History, ledger: &Ledger) -> Vec<String> {
    if history.submissions.iter().all(|it| it.node.is_none()) {
        return Vec::new();
    }
    let (mut parts, mut passed) = (BTreeMap::<Sequence, Vec<&Seen>>::new(), HashSet::new());
    for (_, event) in history.events() {
        match event {
            Event::Planned { transaction } => {
                let taken = ledger.get(&transaction.txid).filter(|seen| seen.taken.is_some());
                for payment in transaction.payments.iter().filter(|_| taken.is_some()) {
                    parts.entry(payment.sequence).or_default().extend(taken);
                }
            }
            Event::PayoutPassed { txid } => drop(passed.insert(*txid)),
            _ => {}
        }
    }
    parts.retain(|_, parts| parts.iter().all(|part| !passed.contains(&part.txid)));

    let is_proven = |first: &Seen, second: &Seen| {
        first.txid == second.txid || first.is_surely_before(second, &history.submissions)
    };
    let unproven = parts.values().zip(parts.iter().skip(1)).filter(|(earlier, (_, later))| {
        !earlier.iter().all(|first| later.iter().all(|second| is_proven(first, second)))
    });
    unproven
        .map(|(_, (sequence, _))| {
            format!("for all its nodes' clocks tell, the ledger may have taken withdrawal {sequence} ahead of the one before it")
        })
        .collect()
}
