//! Sponsors get the signatures that they need, and pay no more than they may.

use std::collections::HashMap;

use bitcoin::{Amount, ScriptBuf, Txid};
use federation::{Event, FeeRate, PlanNumber, Planned};

use crate::{
    History,
    history::ledger::{Ledger, Seen, is_hook},
};

/// What a sponsor may pay for beside the parent: the largest pin, and a child of its own.
const EXTRA_VBYTES: u64 = 1_000 + 153;
/// A payout's signatures have this long to reach the log, unless it settles sooner.
const PUBLICATION_US: u64 = 5_000_000;

pub(super) fn check(history: &History, ledger: &Ledger) -> Vec<String> {
    [children(history, ledger), publication(history, ledger)].concat()
}

/// Sponsors call the ledger as `p1`, `p2` and so on. They also pass on the federation's own transactions.
fn children(history: &History, ledger: &Ledger) -> Vec<String> {
    let is_sponsor = |user: &str| user.strip_prefix('p').is_some_and(|number| number.parse::<u16>().is_ok());
    let sent = history.submissions.iter().filter(|it| is_sponsor(&it.user));
    // Each with the time at which it was first sent.
    let sent: HashMap<Txid, u64> = sent.rev().map(|it| (it.transaction.compute_txid(), it.time_us)).collect();
    let highest: FeeRate = crate::check::highest_bid(history);
    let mut found = Vec::new();
    for seen in ledger.transactions.iter().filter(|seen| sent.contains_key(&seen.txid)) {
        let hook = seen.inputs().find(|coin| ledger.output(coin).is_some_and(is_hook));
        let Some(parent) = hook.and_then(|hook| ledger.get(&hook.txid)) else { continue };
        let (txid, outputs) = (seen.txid, &seen.transaction().output);
        let spent: Vec<_> = seen.inputs().filter_map(|coin| ledger.output(&coin)).collect();
        let is_own =
            |script: &ScriptBuf| spent.iter().all(|coin| is_hook(coin) || coin.script_pubkey == *script);
        if !matches!(&outputs[..], [only] if is_own(&only.script_pubkey) && !ledger.is_ours(only)) {
            found.push(format!("the child {txid} does not stay within its sponsor's wallet"));
        }
        let (fee, vbytes) = (fee_of(ledger, seen), parent.transaction().vsize() as u64 + EXTRA_VBYTES);
        let cap = highest.of(vbytes);
        let allows = |bid: FeeRate| fee <= bid.of(vbytes) || pays_for_an_eviction(ledger, seen, parent, bid);
        if !allows(highest) && !crate::check::bid_in_a_lag(history, sent[&txid]).is_some_and(allows) {
            found.push(format!("the child {txid} pays {fee}, where a sponsor may pay {cap}"));
        }
    }
    found
}

fn fee_of(ledger: &Ledger, seen: &Seen) -> Amount {
    let spent: Amount = seen.inputs().filter_map(|coin| ledger.output(&coin)).map(|coin| coin.value).sum();
    spent.checked_sub(seen.transaction().output.iter().map(|output| output.value).sum()).unwrap_or_default()
}

/// Whether a child has one coin, and pays no more than it takes to evict an earlier spend of its parent. What it has evicted
/// is not mined. If that spend is a stranger's, the pair must also keep to the ceiling.
fn pays_for_an_eviction(ledger: &Ledger, child: &Seen, parent: &Seen, bid: FeeRate) -> bool {
    let (before, from_it) = ledger
        .transactions
        .split_at(ledger.transactions.iter().take_while(|it| it.txid != child.txid).count());
    let earlier = || {
        before
            .iter()
            .filter(|it| it.is_valid())
            .chain(from_it[1..].iter().filter(|it| it.taken.is_none() && it.mined.is_some()))
    };
    let (fee, size) = (fee_of(ledger, child), |it: &Seen| it.transaction().vsize() as u64);
    let is_evicted = |rival: &Seen| {
        let (mut family, mut fees) = (vec![rival.txid], fee_of(ledger, rival));
        for later in earlier() {
            if later.inputs().any(|coin| family.contains(&coin.txid)) {
                family.push(later.txid);
                fees += fee_of(ledger, later);
            }
        }
        let by_rate = fee_of(ledger, rival).to_sat() * size(child) / size(rival) + 2;
        let wallet = &child.transaction().output[0].script_pubkey;
        let is_own =
            rival.inputs().filter_map(|coin| ledger.output(&coin)).any(|it| it.script_pubkey == *wallet);
        !(child.taken.is_some() && rival.mined.is_some())
            && fee.to_sat() <= by_rate.max(fees.to_sat() + size(child))
            && (is_own || fee + fee_of(ledger, parent) <= bid.of(size(parent) + 65) * 153 / 65)
    };
    child.inputs().count() == 2
        && earlier().filter(|it| it.inputs().any(|coin| coin.txid == parent.txid)).any(is_evicted)
}

fn publication(history: &History, ledger: &Ledger) -> Vec<String> {
    let mut published = HashMap::<PlanNumber, Vec<_>>::new();
    history
        .published()
        .for_each(|(number, signatures)| published.entry(number).or_default().push(signatures));
    let is_published = |payout: &Planned| {
        let mut tries = published.get(&payout.number).into_iter().flatten();
        tries.any(|all| all.len() == payout.inputs.len() && ledger.has_our_signature(&payout.signed(all)))
    };
    let unpublished = history.events().filter_map(|(block, event)| {
        let Event::Settled { transaction, .. } = event else { return None };
        let (_, taken_us) = ledger.get(&transaction.txid)?.taken?;
        (transaction.is_payout() && block.time_us > taken_us + PUBLICATION_US && !is_published(transaction))
            .then(|| format!("the log never had the signatures of payout #{}", transaction.number))
    });
    unpublished.collect()
}
