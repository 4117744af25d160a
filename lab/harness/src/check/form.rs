//! Every transaction has the form that lets anyone raise its fee without a second spend of its coins.

use std::collections::HashSet;

use bitcoin::transaction::Version;
use federation::Event;

use crate::{
    History,
    history::ledger::{Ledger, is_hook},
};

const MAX_INPUTS: usize = 165;
/// BIP 431's limit on version 3.
const MAX_VBYTES: usize = 10_000;

pub(super) fn check(history: &History, ledger: &Ledger) -> Vec<String> {
    let mut found = Vec::new();
    for (txid, transaction) in ledger.signed().map(|seen| (seen.txid, seen.transaction())) {
        let (inputs, vbytes) = (transaction.input.len(), transaction.vsize());
        if transaction.version != Version(3) || inputs > MAX_INPUTS || vbytes > MAX_VBYTES {
            found
                .push(format!("{txid} has version {}, {inputs} inputs and {vbytes} vB", transaction.version));
        }
        if !transaction.output.last().is_some_and(is_hook) {
            found.push(format!("{txid} does not end with a hook"));
        }
    }

    // Version 3 allows one unconfirmed generation, and that is the sponsor's.
    let (mut unsettled, mut cuts) = (HashSet::new(), 0);
    for (_, event) in history.events() {
        match event {
            Event::Cut { .. } => cuts += 1,
            Event::Planned { transaction } => {
                let unsigned = transaction.unsigned();
                if unsigned.lock_time.to_consensus_u32() != cuts || unsigned.is_lock_time_enabled() {
                    found.push(format!("{} is not final, or its lock time is not {cuts}", transaction.txid));
                }
                if transaction.inputs.iter().any(|coin| unsettled.contains(&coin.outpoint.txid)) {
                    found.push(format!("{} spends a coin that has not settled", transaction.txid));
                }
                let is_idle = (transaction.inputs.len(), transaction.change.len()) == (1, 1)
                    && transaction.signer == transaction.destination;
                if is_idle && !transaction.is_payout() {
                    found.push(format!("{} turns one coin into one under the same key", transaction.txid));
                }
                unsettled.insert(transaction.txid);
            }
            Event::Settled { transaction, .. } => drop(unsettled.remove(&transaction.txid)),
            _ => {}
        }
    }
    found
}
