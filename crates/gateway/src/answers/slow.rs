//! Why withdrawals are slow: the stage that holds them up, and the nodes or the accounts that do.
//!
//! A node is named only by this gateway's own timing of its answers, or by its own word. So a liar can blame only itself.

use std::collections::BTreeMap;

use client::{api::Replicas, words::names};

use super::signers::{Signers, Standing};
use crate::waits::Pace;

/// The message of the alarm `nodes_slow`. Nodes with one cause share a sentence.
pub(super) fn nodes(signers: &Signers, replicas: &Replicas) -> Option<String> {
    let signers = signers.slow().map(|(name, why)| ("signers", name, why));
    let replicas = replicas.items.iter().filter_map(|it| Some(("replicas", &it.name, it.slow.as_ref()?)));
    let mut alike = BTreeMap::<_, Vec<String>>::new();
    for (kind, name, why) in signers.chain(replicas) {
        let group = alike.entry((kind, &why.cause)).or_default();
        group.extend(Some(name.clone()).filter(|it| !group.contains(it)));
    }
    super::sentences(alike.iter().map(|((kind, why), who)| format!("Slow {kind}: {} ({why}).", names(who))))
}

/// Whether the others are too few to do without the slow nodes. Liars alone cannot make that so.
pub(super) fn are_needed(signers: &Signers, replicas: &Replicas) -> bool {
    let (slow, sound): (Vec<_>, Vec<_>) =
        replicas.items.iter().filter(|it| it.reachable).partition(|it| it.slow.is_some());
    !slow.is_empty() && sound.len() < replicas.needed.into()
        || signers.keys.iter().any(Standing::needs_the_slow)
}

/// The message of the alarm `withdrawals_slow`, given that of `nodes_slow`, and whether those nodes are needed.
pub(super) fn withdrawals(pace: &Pace, nodes: Option<&str>, are_needed: bool) -> Option<String> {
    let wait = pace.wait.as_ref().filter(|_| pace.is_slow)?;
    let accounts = if are_needed { String::new() } else { accounts(pace) };
    Some(format!(
        "Withdrawals wait: {wait}. {}{accounts}",
        nodes.unwrap_or("No node is slower than the others.")
    ))
}

/// A sentence on who asks most, after a space, if anyone does.
pub(super) fn accounts(Pace { flooding, withdrawals, busiest, .. }: &Pace) -> String {
    let flood = flooding
        .iter()
        .map(|wait| format!(" Accounts that flood this gateway wait behind their own requests: {wait}."));
    let each = Vec::from_iter(busiest.iter().map(|(account, count)| format!("{account} has {count}")));
    if each.is_empty() {
        String::new()
    } else {
        format!(" Of the last {withdrawals} withdrawals, {}.{}", each.join(", "), String::from_iter(flood))
    }
}
