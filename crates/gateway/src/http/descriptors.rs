//! `/v1/descriptors`: what a watch-only wallet needs to see the vault.

use std::collections::BTreeSet;

use axum::Json;
use client::api::List;
use federation::Key;
use miniscript::descriptor::checksum::desc_checksum;
use tokio::sync::Semaphore;

use super::extract::Present;
use crate::{index::DepositList, view::View};

/// A large vault takes a core for about a second, and anyone may ask.
static TURN: Semaphore = Semaphore::const_new(1);

/// Output descriptors that cover every coin of the vault: `tr()` for each epoch, oldest first, and then `rawtr()` for
/// each other address that holds a coin now.
#[utoipa::path(get, path = "/v1/descriptors", responses((status = 200, body = List<String>)))]
pub(super) async fn descriptors(Present(view): Present) -> Json<List<String>> {
    let turn = TURN.acquire().await;
    let list = view.read(move |view| {
        let _turn = turn;
        view.list(true, all(view))
    });
    Json(list.await)
}

fn all(view: &View) -> Vec<String> {
    let state = &view.state;
    let mut others: BTreeSet<Key> = state.settled_coins().map(|(key, _)| key).collect();
    if state.has_counted_dust() {
        others.extend(keys_of_counted_dust(view));
    }
    let mut descriptors = Vec::new();
    for epoch in state.epochs() {
        let key = state.ceremony(epoch.ceremony).and_then(|it| it.key()).expect("an epoch has a key");
        descriptors.push(format!("tr({})", key.internal_key()));
        others.remove(&epoch.group_key);
    }
    descriptors.extend(others.iter().map(|key| format!("rawtr({key})")));
    descriptors.iter().map(|it| format!("{it}#{}", desc_checksum(it).expect("it is ASCII"))).collect()
}

/// Only the index knows where it lies.
fn keys_of_counted_dust(View { state, index, .. }: &View) -> impl Iterator<Item = Key> {
    let counted = index.deposits(DepositList::Held, 0).map(|(_, record)| record).filter(|record| {
        state.held_deposit(&record.deposit.outpoint).is_none()
            && record.held.is_some_and(|reason| !state.is_lost_deposit(&record.deposit, reason))
    });
    let addresses: BTreeSet<_> =
        counted.map(|record| (record.deposit.epoch, record.deposit.number)).collect();
    addresses.into_iter().filter_map(|(epoch, number)| state.epoch(epoch)?.group_key.at(number))
}
