//! Where the dust lies that the state has only counted. The state has each key's total, and the index has each deposit's epoch.

use federation::{
    Key, KeyId, State,
    deposits::{Deposit, HoldReason},
};

use crate::index::Place;

/// The keys that this dust may lie under. `number` is that of its event. There are several only if it paid a key that was
/// not active, during a ceremony that followed an aborted one, and both keys have such dust.
pub(crate) fn keys(state: &State, number: u64, deposit: &Deposit, reason: HoldReason) -> Vec<(KeyId, Key)> {
    let held_at = Place::of_number(number).position;
    let could_be_paid = |id| {
        let Some(epoch) = state.epoch_of(id) else {
            let is_newer = !state.is_forfeited(id) && held_at < state.newest_ceremony().started_at;
            return reason == HoldReason::Early && !is_newer;
        };
        let started_at = state.ceremony(epoch.ceremony).expect("an epoch has a ceremony").started_at;
        reason != HoldReason::Early || (started_at..=epoch.activated_at).contains(&held_at)
    };
    let paid = state.counted_dust().filter(|(id, it, _)| it.epoch == deposit.epoch && could_be_paid(*id));
    paid.map(|(id, it, _)| (id, it.key)).collect()
}

/// Whether a held deposit is known to lie under a forfeited key, as that of an aborted ceremony is.
pub(crate) fn is_lost(state: &State, number: u64, deposit: &Deposit, reason: HoldReason) -> bool {
    if reason != HoldReason::Early || state.held_deposit(&deposit.outpoint).is_some() {
        return state.is_lost_deposit(deposit, reason);
    }
    let keys = keys(state, number, deposit, reason);
    !keys.is_empty() && keys.iter().all(|(id, _)| state.is_forfeited(*id))
}
