//! What retired keys are still needed for, in words.

use federation::{Amount, Epoch, Key, State, books::Books, retirement::Need};

/// An answer names this many needs, and counts the rest.
const MAX_NAMED: usize = 5;

/// Why the signer with this identity must stay for a retired key, if it must.
pub(super) fn still_needed(state: &State, needs: &[(Epoch, Need)], identity: &Key) -> Option<String> {
    let is_its = |epoch: Epoch| state.epoch(epoch).is_some_and(|it| it.committee.member(identity).is_some());
    in_words(needs.chunk_by(|a, b| a.0 == b.0).filter(|of_one| is_its(of_one[0].0)).flatten())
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
    let count = Some(books.held.count - state.late_deposits_on_time()).filter(|count| *count > 0)?;
    let needs = in_words(state.needs_of_retired_keys().iter()).map(|words| format!(" {words}"));
    Some(format!("Deposits that wait for the custodians: {count}.{}", needs.unwrap_or_default()))
}

fn in_words<'a>(mut needs: impl Iterator<Item = &'a (Epoch, Need)>) -> Option<String> {
    let say = |(epoch, need): &(Epoch, Need)| match need {
        Need::Held(deposit) => format!("epoch {epoch} must move the held deposit {deposit}"),
        Need::Flight(txid) => format!("epoch {epoch} is needed for transaction {txid}"),
        Need::Coins => format!("epoch {epoch} has coins to sweep"),
        Need::Orphan(txid) => format!("the lost deposit {txid} may return to epoch {epoch}"),
        Need::Seasoning(height) => {
            format!("the last spend of epoch {epoch} can be undone until block {height} has settled")
        }
        Need::Halt => format!("the halt may undo the last spend of epoch {epoch}"),
    };
    let mut named: Vec<String> = needs.by_ref().take(MAX_NAMED).map(say).collect();
    named.extend(Some(needs.count()).filter(|rest| *rest > 0).map(|rest| format!("and {rest} more")));
    (!named.is_empty()).then(|| format!("A retired key still needs its operators: {}.", named.join("; ")))
}
