//! P5, as far as a history can show it: no small group knows a key, and nothing that was published gives one away.
//! What lies in nodes' memory and on their disks takes a scan.

use std::collections::{HashMap, HashSet};

use federation::{Digest, Event};

use super::keys::Activation;
use crate::{
    History,
    history::{key_at, ledger::Ledger},
};

pub(super) fn check(history: &History, ledger: &Ledger, activations: &[Activation]) -> Vec<String> {
    let mut found = Vec::new();

    // Both a threshold of members and the counted dealers together know the key.
    for Activation { epoch, committee, dealers, .. } in activations {
        let Some(committee) = committee else { continue };
        if 3 * committee.threshold() <= 2 * committee.members.len() {
            found.push(format!("epoch {epoch}'s threshold is not above two thirds"));
        }
        if dealers.len() < committee.threshold() {
            found.push(format!("epoch {epoch}'s key is known to only {} dealers", dealers.len()));
        }
    }

    // From two different signatures with one nonce, anyone can compute the key.
    let mut signatures = HashMap::new();
    for seen in ledger.signed() {
        for input in seen.versions.iter().flat_map(|version| &version.input) {
            let Some((nonce, rest)) = input.witness.nth(0).and_then(|bytes| bytes.split_at_checked(32))
            else {
                continue;
            };
            if let Some((other, _)) =
                signatures.insert(nonce, (seen.txid, rest)).filter(|(_, other)| *other != rest)
            {
                found.push(format!("signatures in {other} and {} share a nonce", seen.txid));
            }
        }
    }

    // Members sign a payout again while the log lacks its signatures, so the ledger may never see those on the log.
    let plans: HashMap<_, _> = history
        .events()
        .filter_map(|(_, event)| match event {
            Event::Planned { transaction } => Some((transaction.number, transaction)),
            _ => None,
        })
        .collect();
    for (plan, published) in history.published().filter_map(|(number, all)| Some((plans.get(&number)?, all)))
    {
        for (input, signature) in published.iter().enumerate().take(plan.inputs.len()) {
            let (nonce, rest) = signature.as_ref().split_at(32);
            let is_new = signatures.get(nonce).is_none_or(|(_, known)| *known != rest);
            if is_new
                && key_at(&plan.signer_key, plan.inputs[input].number.0.into())
                    .signed(&Digest(plan.sighashes(input..input + 1)[0]), signature)
                && let Some((other, _)) = signatures.insert(nonce, (plan.txid, rest))
            {
                found.push(format!("signatures in {other} and, on the log, {} share a nonce", plan.txid));
            }
        }
    }

    let mut used = HashSet::new();
    for repeat in history.nonce_uses.iter().filter(|answer| !used.insert(&answer.nonce)) {
        found.push(format!("{} answered twice with one nonce", repeat.signer));
    }
    found
}
