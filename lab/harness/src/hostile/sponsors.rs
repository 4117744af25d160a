//! Sponsors get the signatures that they need, and pay no more than they may.

use std::collections::HashMap;

use bitcoin::{Amount, ScriptBuf, Txid};
use federation::{Event, FeeRate, PlanNumber, Planned};

use crate::{
    History,
    history::ledger::{Ledger, is_hook},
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
        let kept: Amount = outputs.iter().map(|output| output.value).sum();
        let fee = spent.iter().map(|coin| coin.value).sum::<Amount>().checked_sub(kept).unwrap_or_default();
        let vbytes = parent.transaction().vsize() as u64 + EXTRA_VBYTES;
        let cap = highest.of(vbytes);
        if fee > cap
            && crate::check::bid_in_a_lag(history, sent[&txid]).is_none_or(|bid| fee > bid.of(vbytes))
        {
            found.push(format!("the child {txid} pays {fee}, where a sponsor may pay {cap}"));
        }
    }
    found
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
