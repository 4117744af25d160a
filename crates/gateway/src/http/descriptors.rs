//! `/v1/descriptors`: what a watch-only wallet needs to see the vault.

use std::collections::{BTreeMap, BTreeSet};

use axum::Json;
use client::api::Descriptors;
use federation::{Key, Position, books::Tally};
use miniscript::descriptor::checksum::desc_checksum;
use tokio::sync::Semaphore;

use super::extract::Present;
use crate::{
    answers::dust,
    index::{DepositList, DepositRecord},
    view::View,
};

/// A large vault takes a core for about a second, and anyone may ask.
static TURN: Semaphore = Semaphore::const_new(1);

/// Output descriptors that cover every coin of the vault: `tr()` for each epoch, oldest first, and then `rawtr()` for
/// each other address that holds a coin now. A gateway that started from a trusted snapshot says how much dust they may miss.
#[utoipa::path(get, path = "/v1/descriptors", responses((status = 200, body = Descriptors)))]
pub(super) async fn descriptors(Present(view): Present) -> Json<Descriptors> {
    let turn = TURN.acquire().await;
    let list = view.read(move |view| {
        let _turn = turn;
        all(view)
    });
    Json(list.await)
}

pub(super) fn all(view: &View) -> Descriptors {
    let state = &view.state;
    let mut others: BTreeSet<Key> = state.settled_coins().map(|(key, _)| key).collect();
    let (of_dust, uncovered) = locate_counted_dust(view);
    others.extend(of_dust);
    let mut descriptors = Vec::new();
    for epoch in state.epochs() {
        let key = state.ceremony(epoch.ceremony).and_then(|it| it.key()).expect("an epoch has a key");
        descriptors.push(format!("tr({})", key.internal_key()));
        others.remove(&epoch.group_key);
    }
    descriptors.extend(others.iter().map(|key| format!("rawtr({key})")));
    let items = descriptors.iter().map(|it| format!("{it}#{}", desc_checksum(it).expect("it is ASCII")));
    let history_after = if uncovered.count > 0 { view.index.start().position } else { Position(0) };
    Descriptors {
        position: state.position(),
        caught_up: true,
        history_after,
        uncovered,
        items: items.collect(),
    }
}

/// Only the index knows where it lies, and one that began at a snapshot lacks what is older. So this gives the keys of the
/// dust that it has, and the total of the rest.
fn locate_counted_dust(View { state, index, .. }: &View) -> (Vec<Key>, Tally) {
    let owed = state.counted_dust().filter(|(id, ..)| !state.is_forfeited(*id));
    let mut unlocated: BTreeMap<_, _> = owed.map(|(id, _, tally)| (id, tally)).collect();
    let mut addresses = BTreeSet::new();
    let held = index.deposits(DepositList::Held, 0).take_while(|_| state.has_counted_dust());
    for (number, DepositRecord { deposit, held, .. }) in held {
        let Some(reason) = held.filter(|_| state.held_deposit(&deposit.outpoint).is_none()) else { continue };
        let keys = dust::keys(state, number, &deposit, reason);
        for (id, key) in &keys {
            let Some(left) = unlocated.get_mut(id) else { continue };
            addresses.insert((*key, deposit.number));
            if keys.len() == 1 {
                left.count = left.count.saturating_sub(1);
                left.amount = left.amount.checked_sub(deposit.amount).unwrap_or_default();
            }
        }
    }
    let mut uncovered = Tally::default();
    if index.origin().unwrap_or(index.start().position) > Position(0) {
        unlocated.into_values().for_each(|tally| uncovered += tally);
    }
    (addresses.into_iter().filter_map(|(key, number)| key.at(number)).collect(), uncovered)
}
