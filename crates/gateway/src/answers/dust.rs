//! Where the dust lies that the state has only counted. The state has each key's total, and the index has each deposit's epoch.

use federation::{
    KeyId, State,
    deposits::{Deposit, HoldReason},
};

use crate::index::Place;

/// The keys that this early dust may lie under. `number` is that of its event. There are several only if it came during a
/// ceremony that followed an aborted one, and both keys have such dust.
fn keys(state: &State, number: u64, deposit: &Deposit) -> Vec<KeyId> {
    let held_at = Place::of_number(number).position;
    let could_be_paid = |id| {
        let Some(epoch) = state.epoch_of(id) else {
            return state.is_forfeited(id) || held_at >= state.newest_ceremony().started_at;
        };
        let started_at = state.ceremony(epoch.ceremony).expect("an epoch has a ceremony").started_at;
        (started_at..=epoch.activated_at).contains(&held_at)
    };
    let paid = state.counted_dust().filter(|(id, it, _)| it.epoch == deposit.epoch && could_be_paid(*id));
    paid.map(|(id, ..)| id).collect()
}

/// Whether a held deposit is known to lie under a forfeited key, as that of an aborted ceremony is.
pub(crate) fn is_lost(state: &State, number: u64, deposit: &Deposit, reason: HoldReason) -> bool {
    if reason != HoldReason::Early || state.held_deposit(&deposit.outpoint).is_some() {
        return state.is_lost_deposit(deposit, reason);
    }
    let keys = keys(state, number, deposit);
    !keys.is_empty() && keys.iter().all(|id| state.is_forfeited(*id))
}
