//! `/v1/descriptors`: what a watch-only wallet needs to see the vault.

use std::collections::BTreeSet;

use axum::Json;
use client::api::Descriptors;
use federation::{Key, Position, books::Tally};
use miniscript::descriptor::checksum::desc_checksum;
use tokio::sync::Semaphore;

use super::extract::Present;
use crate::view::View;

/// A large vault takes a core for about a second, and anyone may ask.
static TURN: Semaphore = Semaphore::const_new(1);

/// Output descriptors that cover every coin of the vault: `tr()` for each epoch, oldest first, and then `rawtr()` for
/// each other address that holds a coin now, or may hold dust that is only counted.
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
    others.extend(state.counted_dust_keys());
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
        history_after: Position(0),
        uncovered: Tally::default(),
        items: items.collect(),
    }
}
