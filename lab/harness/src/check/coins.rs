//! P1: a coin is spent by at most one signed transaction, whether the ledger takes the second or not.

use std::collections::{HashMap, HashSet};

use federation::Event;

use crate::{History, history::ledger::Ledger};

pub(super) fn check(history: &History, ledger: &Ledger) -> Vec<String> {
    let mut found = Vec::new();

    let (mut plans, mut given) = (HashSet::new(), HashMap::new());
    for (_, event) in history.events() {
        let Event::Planned { transaction } = event else { continue };
        let txid = transaction.unsigned().compute_txid();
        plans.insert(txid);
        for coin in transaction.inputs.iter().map(|coin| coin.outpoint) {
            if let Some(other) = given.insert(coin, txid) {
                found.push(format!("the log gives coin {coin} to both {other} and {txid}"));
            }
        }
    }

    let mut spent = HashMap::new();
    for seen in ledger.signed() {
        for coin in seen.inputs() {
            if let Some(other) = spent.insert(coin, seen.txid) {
                found.push(format!(
                    "coin {coin} is spent by two signed transactions, {other} and {}",
                    seen.txid
                ));
            }
        }
        if !plans.contains(&seen.txid) {
            found.push(format!("{} is signed, but the log does not plan it", seen.txid));
        }
    }

    for bait in history.baits.iter().filter(|bait| bait.is_signed) {
        found.push(format!("{} signed without a mandate", bait.signer));
    }
    found
}
