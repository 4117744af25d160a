//! `/v1/search`. Each result comes with the number of its event, so results are in the log's order, and have a cursor.

use std::collections::BTreeMap;

use axum::Json;
use bitcoin::{Script, Txid};
use client::api::*;
use federation::{RequestId, Sequence, deposits::HoldReason};

use super::{
    cursor::Cursor,
    extract::{DEFAULT_PAGE, Present, Query, page_size},
};
use crate::{
    answers::funds,
    index::{Decision, DepositList, DepositRecord, Place, Subject, unseen_dust_places},
    problem::Fault,
    view::View,
};

/// Finds a txid, an account, a request's id, or an address that has been paid. Results come oldest first.
#[utoipa::path(get, path = "/v1/search", params(SearchQuery), responses((status = 200, body = Page<Found>)))]
pub(super) async fn search(
    Query(query): Query<SearchQuery>,
    Present(view): Present,
) -> Result<Json<Page<Found>>, Problem> {
    view.read(move |view| page(view, &query)).await.map(Json)
}

pub(super) fn page(view: &View, query: &SearchQuery) -> Result<Page<Found>, Problem> {
    let (text, size, state) = (query.q.trim(), page_size(query.limit, DEFAULT_PAGE), &view.state);
    let cursor = cursor(view, text, query.after.as_deref())?;
    let (after, mut found) = (cursor.after.unwrap_or(0), Vec::new());
    let after_event = after.max(Place::end_of(view.index.filed_after()).number());
    if let Ok(AccountName(account)) = text.parse() {
        // 64 hex digits can be either.
        if let Ok(txid) = text.parse() {
            found = in_transaction(view, &cursor, txid, after_event, size);
            let deposits = view.index.deposits(DepositList::In(txid), after);
            found.extend(
                show(
                    view,
                    deposits.filter(|(key, it)| it.is_listed(None, None) || cursor.is_unmet(*key, it)),
                )
                .take(size),
            );
            found.sort_by_key(|(number, _)| *number);
        }
        if found.is_empty() && query.after.is_none() && state.accounts().balance(&account).is_some() {
            found.push((
                Place::end_of(state.position()).number(),
                Found::Account(funds::account(state, account)),
            ));
        }
    } else if let Ok(id) = text.parse::<RequestId>() {
        found.extend(mentions(view, &cursor, id.as_bytes(), after_event).take(size));
    } else if let Some(script) = script_of(text, state.network()) {
        let older = show(view, held_at_the_start(view, &script, after));
        found.extend(older.chain(mentions(view, &cursor, script.as_bytes(), after_event)).take(size));
    } else {
        let detail = format!(
            "`q` is no whole txid, account, request id or address of the {} network",
            state.network()
        );
        return Err(Fault::Malformed(detail).at(state.position()));
    }
    Ok(Page {
        caught_up: true,
        history_after: view.index.filed_after(),
        ..cursor.page(view, size, found.into_iter())?
    })
}

/// A deposit that was held where the index begins keeps its place when it is released, so a search begins with those.
fn cursor(view: &View, text: &str, after: Option<&str>) -> Result<Cursor, Problem> {
    if view.index.filed_after() > view.index.start().position {
        return Cursor::in_books(view, after);
    }
    let before = unseen_dust_places().start - 1;
    let first = match text.parse() {
        Ok(txid) => view.index.deposits(DepositList::In(txid), before).next(),
        Err(_) => {
            script_of(text, view.state.network()).and_then(|it| held_at_the_start(view, &it, before).next())
        }
    };
    let has_unseen = first.is_some_and(|(at, _)| unseen_dust_places().contains(&at));
    Cursor::of_deposits(view, after, view.index.last_unseen_dust(None).filter(|_| has_unseen).or(Some(0)))
}

/// Those that paid this script. Before rules 5, the release of dust that the index never saw did not name its address.
fn held_at_the_start(view: &View, script: &Script, after: u64) -> impl Iterator<Item = (u64, DepositRecord)> {
    let (end, mut is_paid) = (Place::end_of(view.index.start().position).number(), BTreeMap::new());
    let older = view.index.deposits(DepositList::All, after).take_while(move |(number, _)| *number <= end);
    older.filter(move |(number, DepositRecord { deposit, held, counted_in, .. })| {
        let key = || view.state.epoch(deposit.epoch)?.group_key.at(deposit.number);
        (counted_in.is_some() || !unseen_dust_places().contains(number))
            && *held != Some(HoldReason::Early)
            && *is_paid
                .entry((deposit.epoch, deposit.number))
                .or_insert_with(|| key().is_some_and(|key| key.script() == *script))
    })
}

fn show(
    view: &View,
    deposits: impl Iterator<Item = (u64, DepositRecord)>,
) -> impl Iterator<Item = (u64, Found)> {
    let releasable = view.state.releasable();
    deposits.map(move |it| (it.0, Found::Deposit(funds::deposit(view, &releasable, it))))
}

fn mentions(view: &View, cursor: &Cursor, term: &[u8], after: u64) -> impl Iterator<Item = (u64, Found)> {
    let releasable = view.state.releasable();
    view.index.mentions(term, after).filter_map(move |(number, subject)| {
        let found = match subject {
            Subject::Decided(it) if it.request.opens().is_none() && it.request.control().is_none() => {
                decided(view, it)
            }
            Subject::Decided(_)
            | Subject::Announced { .. }
            | Subject::Transaction { .. }
            | Subject::ReserveFunded { .. } => {
                let (_, json) = view.index.events(Place::of_number(number - 1)).next()?;
                Found::Event(serde_json::from_str(&json).expect("the store holds only what we wrote"))
            }
            _ => {
                let (key, record) = view.index.deposits(DepositList::All, number - 1).next()?;
                (record.is_listed(None, None) || cursor.is_unmet(key, &record)).then_some(())?;
                Found::Deposit(funds::deposit(view, &releasable, (key, record)))
            }
        };
        Some((number, found))
    })
}

fn decided(view: &View, decision: Decision) -> Found {
    let transfer = funds::transfer(view, decision.clone()).map(Found::Transfer);
    transfer.unwrap_or_else(|| Found::Withdrawal(funds::withdrawal(view, decision)))
}

/// At least the first `size` results for a txid of ours: its events and the withdrawals that it pays.
fn in_transaction(view: &View, cursor: &Cursor, txid: Txid, after: u64, size: usize) -> Vec<(u64, Found)> {
    let mut found: Vec<_> = mentions(view, cursor, txid.as_ref(), 0).collect();
    if let Some((_, Found::Event(event))) = found.first()
        && let Some(payments) = event.fields.get("transaction").and_then(|it| it["payments"].as_array())
        && let Some(first) = payments.first().and_then(|payment| payment["sequence"].as_u64())
    {
        let paid = view.index.accepted_in(Sequence(first)..Sequence(first + payments.len() as u64));
        let wanted = paid.filter(|(number, _)| *number > after).take(size);
        found.extend(wanted.map(|(number, decision)| (number, decided(view, decision))));
    }
    found.retain(|(number, _)| *number > after);
    found
}
