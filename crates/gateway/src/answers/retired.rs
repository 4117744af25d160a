//! What becomes of retired keys and of deposits to them, in words.

use std::collections::BTreeMap;

use client::api::{NodeProblem, Severity};
use federation::{
    Amount, Card, Epoch, Key, State,
    bequests::KeyState,
    books::{Books, Tally},
    ceremony::AbortReason,
    deposits::{Held, Place},
};

/// A late deposit's move is planned within this many settled blocks, and a bequest usually ends within them.
const MOVE_BLOCKS: u64 = 6;
/// Nothing can be done for a deposit that is lost or too small, so it raises an alarm for about a day only.
const NOTICE_BLOCKS: u64 = 144;

/// Why the signer with this identity must stay for retired keys, if it must.
pub(super) fn still_needed(state: &State, identity: &Key) -> Option<String> {
    let epochs: Vec<_> = state.to_bequeath(identity).map(|epoch| epoch.to_string()).collect();
    (!epochs.is_empty()).then(|| {
        format!("The active committee has yet to inherit its keys of these epochs: {}.", epochs.join(", "))
    })
}

/// A former member answers no poll, so only a bequest can show that it is gone.
pub(super) fn problem(state: &State, card: &Card) -> Option<NodeProblem> {
    let failures = state.failed_bequests(state.to_bequeath(&card.identity).next()?);
    match failures.filter(|it| it.reason == AbortReason::TooFewDealers && it.failed.contains(&card.name)) {
        Some(_) => super::problem(Severity::Critical, "absent", "the last bequest failed for lack of it"),
        None => super::problem(Severity::Warning, "awaited", "it must run until its key is inherited"),
    }
}

/// The message of the alarm `coins_frozen`. Anyone can pay an old address, so held money counts only beyond the reserve.
pub(super) fn frozen(books: &Books) -> Option<String> {
    let held = if books.shortfall > Some(Amount::ZERO) { books.frozen_held } else { Amount::ZERO };
    (books.frozen + held > Amount::ZERO).then(|| {
        format!(
            "{} sat can be spent only by a retired key, and cover no debt. Its operators must run their signers.",
            (books.frozen + books.frozen_held).to_sat()
        )
    })
}

/// The message of the alarm `deposits_held`.
pub(super) fn held(state: &State, books: &Books) -> Option<String> {
    let count = books.held.count.saturating_sub(state.late_deposits_on_time());
    (count > 0).then(|| format!("Deposits that wait for the custodians: {count}."))
}

/// The sentences of the alarm `bequest_failed`.
pub(super) fn failed_bequests(state: &State) -> impl Iterator<Item = String> {
    state.unbequeathed().filter_map(|epoch| {
        let failures = state.failed_bequests(epoch)?;
        let who = match failures.reason {
            AbortReason::TooFewDealers => {
                format!("members of epoch {} dealt no sound share", state.holders(epoch).epoch)
            }
            _ => "heirs did not answer".into(),
        };
        let failed = failures.failed.join(", ");
        Some(format!("The key of epoch {epoch} is not inherited, since these {who}: {failed}."))
    })
}

/// The sentences of the alarm `deposits_stranded`.
pub(super) fn stranded(state: &State) -> impl Iterator<Item = String> {
    let (least, mut tallies) = (state.least_worth_moving(), BTreeMap::<_, Tally>::new());
    for held in state.held_deposits() {
        if let Some(cause) = why_unmoved(state, held, least) {
            tallies.entry(cause).or_default().add(held.deposit.amount);
        }
    }
    tallies.into_iter().map(|((epoch, why), Tally { count, amount })| {
        format!(
            "Deposits to epoch {epoch} that cannot move, since {why}: {count}, with {} sat.",
            amount.to_sat()
        )
    })
}

fn why_unmoved(state: &State, held: &Held, least: Amount) -> Option<(Epoch, &'static str)> {
    let record = state.epoch_of(held.key).filter(|record| record.retired_time.is_some())?;
    let (epoch, age) = (record.epoch, state.settled_height().since(held.deposit.height));
    let is_overdue = state.settled_height().since(held.usable_from) > MOVE_BLOCKS;
    let why = match (held.place, state.key_state(epoch)) {
        (Place::Vault(_) | Place::Lost, _) => None,
        _ if state.vault().is_orphan(&held.deposit.outpoint.txid) => None,
        (_, KeyState::Forfeited) => (age < NOTICE_BLOCKS).then_some("its key is forfeited"),
        (Place::Apart, _) if held.deposit.amount < least => {
            let is_told = age < NOTICE_BLOCKS && held.deposit.amount >= state.params().min_deposit;
            is_told.then_some("they are not worth the fee")
        }
        (_, KeyState::AwaitingBequest) => {
            let is_stuck = age > MOVE_BLOCKS || state.failed_bequests(epoch).is_some();
            is_stuck.then_some("its key is not inherited, and the former members who hold it do not sign")
        }
        (Place::Apart, _) => is_overdue.then_some("fees are too high for them, or the reserve cannot pay"),
        (Place::Moving, _) => is_overdue.then_some("their move is not signed or not mined"),
    };
    Some((epoch, why?))
}
