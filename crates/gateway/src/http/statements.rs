//! `/v1/accounts/{account}/statement`.

use axum::Json;
use bitcoin::Address;
use client::api::*;
use federation::{AddressNumber, Amount, Key};

use super::{
    cursor::Cursor,
    extract::{MAX_PAGE, Present, Query, Segments, page_size},
};
use crate::{
    index::{Decision, LineRecord, Outcome, Place, Subject},
    problem::Fault,
    view::View,
};

/// Every change of an account's balance, oldest first.
#[utoipa::path(
    get,
    path = "/v1/accounts/{account}/statement",
    params(("account" = AccountName, Path), StatementQuery),
    responses((status = 200, body = Statement), (status = 404, description = "No account was given."))
)]
pub(super) async fn statement(
    Segments(AccountName(account)): Segments<AccountName>,
    Query(query): Query<StatementQuery>,
    Present(view): Present,
) -> Result<Json<Statement>, Problem> {
    view.read(move |view| page(view, account, &query)).await.map(Json)
}

fn page(view: &View, account: Key, query: &StatementQuery) -> Result<Statement, Problem> {
    let (position, history_after) = (view.state.position(), view.index.filed_after());
    query.check().map_err(|error| Fault::Malformed(error.to_string()).at(position))?;
    let last_event_before = |time| match view.index.last_block_before(time) {
        Some(block) => Ok(Place::end_of(block).number()),
        None => Err(Fault::Archived(history_after).at(position)),
    };
    let cursor = Cursor::in_books(view, query.after.as_deref())?;
    let last = query.to.as_ref().map_or(Ok(u64::MAX), |to| last_event_before(to.span.end))?;
    let before_first = match query.from.as_ref().map_or(Ok(0), |from| last_event_before(from.span.start)) {
        // The cursor is past all that this gateway lacks.
        Err(_) if query.after.is_some() => 0,
        number => number?,
    };

    let size = page_size(query.limit, MAX_PAGE);
    let after = before_first.max(cursor.after.unwrap_or(0)).min(last);
    let (mut records, mut lines) = (view.index.lines(&account, after).peekable(), Vec::new());
    // Each balance is that before the next line, or else today's. So a missing line shows in the sums.
    let today = view.state.accounts().balance(&account).unwrap_or_default();
    let balance_before = |next: Option<&LineRecord>| next.map_or(today, |next| next.balance_before);
    let opening_balance = balance_before(records.peek());
    while let Some(record) = records.next_if(|next| lines.len() < size && next.place.number() <= last) {
        lines.push((record.place.number(), line(view, account, &record, balance_before(records.peek()))));
    }
    let closing_balance = balance_before(records.peek());
    let Page { items, next, .. } = cursor.page(view, size, lines.into_iter())?;
    let statement =
        Statement { position, history_after, account, opening_balance, closing_balance, items, next };
    if !statement.adds_up() {
        tracing::error!(%account, "a statement does not add up; delete the index, and the gateway rebuilds it");
        return Err(Fault::Unbalanced.at(position));
    }
    Ok(statement)
}

fn line(view: &View, account: Key, record: &LineRecord, balance: Amount) -> Line {
    let &LineRecord { place: Place { position, index }, time, ref subject, .. } = record;
    let change =
        subject.changes().into_iter().find(|it| it.account == account).expect("it was filed for that");
    let (reference, counterparty, number) = match subject {
        Subject::DepositCredited { deposit } => {
            (Some(deposit.outpoint.to_string()), None, Some(deposit.number))
        }
        Subject::DepositReleased { deposit, .. } => {
            (Some(deposit.outpoint.to_string()), None, view.index.address_of_released(record.place.number()))
        }
        Subject::Decided(Decision { request, outcome: Outcome::Accepted(sequence, _), .. }) => {
            let other = if request.account == account {
                request.payee().or(request.opens())
            } else {
                Some(request.account)
            };
            let address =
                || Address::from_script(&request.script, view.state.network()).ok().map(|it| it.to_string());
            let number = request.opens().map(|_| AddressNumber(sequence.0 as u32));
            (Some(request.id.to_string()), other.map(|it| it.to_string()).or_else(address), number)
        }
        Subject::Announced { request, .. } => (Some(request.id.to_string()), None, None),
        _ => (None, None, None),
    };
    Line {
        position,
        index,
        time,
        kind: change.kind,
        reference,
        counterparty,
        number,
        amount: change.amount,
        fee: change.fee,
        balance,
    }
}

#[cfg(test)]
mod tests;
