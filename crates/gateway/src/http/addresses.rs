//! `/v1/addresses`.

use axum::{Json, extract::State};
use client::api::*;
use federation::{AddressNumber, Position, Sequence};

use super::{
    Shared,
    cursor::Cursor,
    extract::{Body, DEFAULT_PAGE, Present, Query, Segments, page_size},
    requests::decide,
};
use crate::{index::Decision, problem::Fault, view::View};

/// Opens a deposit address for the account in `address`, and waits for the log to decide it. The `amount` must be 0.
#[utoipa::path(post, path = "/v1/addresses", operation_id = "open_address", request_body = SignedRequest, responses(
    (status = 200, body = Accepted, description = "The `sequence` is the address's number. Every gateway says the same."),
    (status = 400, description = "Malformed, badly signed, or from an unknown account. It was not passed on."),
    (status = 409, description = "This account has used this id for other contents."),
    (status = 422, description = "Refused, for good."),
    (status = 503, description = "Undecided. Send the same request again, here or elsewhere."),
))]
pub(super) async fn submit(
    State(gateway): State<Shared>,
    Body(request): Body<SignedRequest>,
) -> Result<Json<Accepted>, Problem> {
    decide(&gateway, &request, RequestKind::Opening).await
}

/// Who owns a numbered deposit address, and where to pay it now.
#[utoipa::path(
    get,
    path = "/v1/addresses/{number}",
    operation_id = "address",
    params(("number" = AddressNumber, Path)),
    responses((status = 200, body = DepositAddress), (status = 404, description = "It has not been opened."))
)]
pub(super) async fn one(
    Segments(number): Segments<AddressNumber>,
    Present(view): Present,
) -> Result<Json<DepositAddress>, Problem> {
    let find = move |view: &View| {
        let wanted = u64::from(number.0);
        let opening = view.index.openings(None, wanted.saturating_sub(1)).next().filter(|it| it.0 == wanted);
        let address = describe(view, number, opening.map(|(_, decision)| decision));
        address.ok_or_else(|| Fault::Unopened(number).at(view.state.position()))
    };
    view.read(find).await.map(Json)
}

/// Lists numbered deposit addresses.
#[utoipa::path(
    get,
    path = "/v1/addresses",
    operation_id = "addresses",
    params(AddressQuery),
    responses((status = 200, body = Page<DepositAddress>))
)]
pub(super) async fn list(
    Query(query): Query<AddressQuery>,
    Present(view): Present,
) -> Result<Json<Page<DepositAddress>>, Problem> {
    view.read(move |view| page(view, &query)).await.map(Json)
}

fn page(view: &View, query: &AddressQuery) -> Result<Page<DepositAddress>, Problem> {
    // Openings are never pruned, so only a bookmark leaves any out.
    let end = u64::from(view.state.opened_addresses()) + 1;
    let (first, history_after) = match view.index.openings(None, 0).next().map_or(end, |(first, _)| first) {
        1 => (0, Position(0)),
        first => (first, view.index.start().position),
    };
    let cursor = Cursor::by_sequence(view, Sequence(first)..Sequence(end), query.after.as_deref(), false)?;
    let openings = view.index.openings(query.account.map(|name| name.0), cursor.after.unwrap_or(0));
    let show =
        |(number, decision)| Some((number, describe(view, AddressNumber(number as u32), Some(decision))?));
    let page = cursor.page(view, page_size(query.limit, DEFAULT_PAGE), openings.filter_map(show))?;
    Ok(Page { caught_up: true, history_after, ..page })
}

fn describe(
    View { state, .. }: &View,
    number: AddressNumber,
    opening: Option<Decision>,
) -> Option<DepositAddress> {
    Some(DepositAddress {
        position: state.position(),
        number,
        account: state.owner_of(number)?,
        address: state.address(&state.active()?.group_key.at(number)?).to_string(),
        request: opening.map(|Decision { request, time, .. }| Opening {
            account: request.account,
            id: request.id,
            max_fee: request.max_fee,
            terms: request.terms,
            decided_time: time,
        }),
    })
}
