//! `/v1/descriptors`: what a watch-only wallet needs to see the vault.

use std::collections::{BTreeMap, BTreeSet};

use axum::Json;
use client::api::Descriptors;
use federation::{AddressNumber, Key, Position, books::Tally};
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
/// A stranger chooses how many keys have dust, so no more addresses than this are listed on a presumption.
const MAX_PRESUMED: u32 = 100_000;

/// Output descriptors that cover every coin of the vault: `tr()` for each epoch, oldest first, and then `rawtr()` for
/// each other address that holds a coin now, or may hold dust that is only counted.
#[utoipa::path(get, path = "/v1/descriptors", responses((status = 200, body = Descriptors)))]
pub(super) async fn descriptors(Present(view): Present) -> Json<Descriptors> {
    let turn = TURN.acquire().await;
    let list = view.read(move |view| {
        let _turn = turn;
        all(view, MAX_PRESUMED)
    });
    Json(list.await)
}

pub(super) fn all(view: &View, max_presumed: u32) -> Descriptors {
    let state = &view.state;
    let mut others: BTreeSet<Key> = state.settled_coins().map(|(key, _)| key).collect();
    let (of_older_dust, uncovered) = locate_older_dust(view, max_presumed);
    others.extend(state.counted_dust_keys().chain(of_older_dust));
    others.extend(state.left_coins());
    let mut descriptors = Vec::new();
    for epoch in state.epochs() {
        let key = state.ceremony(epoch.ceremony).and_then(|it| it.key()).expect("an epoch has a key");
        descriptors.push(format!("tr({})", key.internal_key()));
        others.remove(&epoch.group_key);
    }
    descriptors.extend(others.iter().map(|key| format!("rawtr({key})")));
    let items = descriptors.iter().map(|it| format!("{it}#{}", desc_checksum(it).expect("it is ASCII")));
    Descriptors {
        position: state.position(),
        caught_up: true,
        history_after: if uncovered.count > 0 { view.index.start().position } else { Position(0) },
        uncovered,
        items: items.collect(),
    }
}

/// The state does not know where the dust lies that rules 4 counted. This gives the keys of what the index has. For the rest it
/// gives every address that could have been paid, as far as there is `room`, and the total of what is still left.
fn locate_older_dust(View { state, index, .. }: &View, mut room: u32) -> (Vec<Key>, Tally) {
    let owed = state.counted_dust().filter(|(id, ..)| !state.is_forfeited(*id));
    let older =
        owed.filter_map(|(id, it, tally)| Some((id, (it.key, state.last_presumed_dust_address(id)?, tally))));
    let (mut unlocated, mut addresses) = (BTreeMap::from_iter(older), BTreeSet::new());
    let has_any = !unlocated.is_empty();
    for (number, DepositRecord { deposit, held, .. }) in
        index.deposits(DepositList::Held, 0).take_while(|_| has_any)
    {
        let Some(reason) = held.filter(|_| state.held_deposit(&deposit.outpoint).is_none()) else { continue };
        let keys = dust::keys(state, number, &deposit, reason);
        for (id, key) in &keys {
            let Some((.., left)) = unlocated.get_mut(id) else { continue };
            addresses.insert((*key, deposit.number));
            if keys.len() == 1 {
                left.count = left.count.saturating_sub(1);
                left.amount = left.amount.checked_sub(deposit.amount).unwrap_or_default();
            }
        }
    }
    let mut keys = Vec::from_iter(addresses.into_iter().filter_map(|(key, number)| key.at(number)));
    let (mut uncovered, lacks_any) =
        (Tally::default(), index.origin().unwrap_or(index.start().position) > Position(0));
    for (key, last, left) in unlocated.into_values().filter(|(.., left)| lacks_any && left.count > 0) {
        if last.0 < room {
            room -= last.0 + 1;
            keys.extend(
                key.at_each(&Vec::from_iter((0..=last.0).map(AddressNumber)))
                    .expect("a ceremony has made the key"),
            );
        } else {
            uncovered += left;
        }
    }
    (keys, uncovered)
}
