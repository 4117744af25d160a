//! The federation at one confirmed block, for the dashboard.

use client::api::{DepositStatus, EpochView, KnownState, Members, Replicas, Reserves, Waits};

use super::{doubt::Doubt, funds, members, rotation, signers::Signers, status};
use crate::{index::DepositList, view::View};

/// Of held deposits, and of stuck transactions.
const LISTED: usize = 10;

pub(crate) fn known(
    view: &View,
    doubt: &Doubt,
    signers: &Signers,
    replicas: &Replicas,
    waits: Waits,
) -> KnownState {
    let (state, caught_up) = (&*view.state, doubt.is_none());
    let mut epochs = EpochView::all(state);
    if !caught_up {
        epochs.iter_mut().for_each(|epoch| epoch.address.clear());
    }
    // Before the start, the index may have deposits to keys that the state does not know.
    let held = view.index.deposits(DepositList::Held, 0).take_while(|_| view.started);
    let held = held.filter(|(_, record)| record.is_listed(Some(DepositStatus::Held), None));
    let stuck = || state.vault().flights().filter(|flight| state.is_stuck(flight));
    let (lost, releasable) = (state.vault().lost_with_deposits(), state.releasable());
    KnownState {
        status: status::status(view, signers, caught_up, doubt.stalled_for, doubt.unconfirmed_for),
        reserves: Reserves::of(state, caught_up),
        members: Members { caught_up, ..members::members(state, signers, replicas) },
        waits,
        epochs,
        ceremony: rotation::ceremony(state, state.newest_ceremony()),
        motions: rotation::motions(state),
        operators: if caught_up { members::operators(state, signers, replicas) } else { Vec::new() },
        held: held.take(LISTED).map(|it| funds::deposit(view, &releasable, it)).collect(),
        stuck: stuck().take(LISTED).map(|flight| funds::transaction(state, flight, &lost)).collect(),
        stuck_count: stuck().count() as u64,
    }
}
