//! `/v1/controls` and `/v1/orders`.

use axum::{Json, extract::State};
use client::api::*;
use federation::Key;

use super::{
    Shared,
    extract::{Body, Segments, Started},
    requests::decide,
};
use crate::{
    index::{Decision, Outcome},
    problem::Fault,
    view::View,
};

/// Changes an account's policy, freezes it, cancels an announced request or closes order numbers, as the `control` in
/// `terms` says. The `address` must be empty, and the `amount` 0.
#[utoipa::path(post, path = "/v1/controls", operation_id = "control", request_body = SignedRequest, responses(
    (status = 200, body = Accepted, description = "It is done. The `sequence` is always 0."),
    (status = 400, description = "Malformed, badly signed, or from an unknown account or key. It was not passed on."),
    (status = 409, description = "This account has used this id for other contents."),
    (status = 422, description = "Refused, for good."),
    (status = 503, description = "Undecided. With the code `delayed` it is announced: send it again when it is due."),
))]
pub(super) async fn submit(
    State(gateway): State<Shared>,
    Body(request): Body<SignedRequest>,
) -> Result<Json<Accepted>, Problem> {
    decide(&gateway, &request, RequestKind::Control).await
}

/// The request that has used an account's order number.
#[utoipa::path(
    get,
    path = "/v1/orders/{account}/{order}",
    operation_id = "order",
    params(("account" = AccountName, Path), ("order" = u64, Path)),
    responses((status = 200, body = UsedOrder), (status = 404, description = "It is unused at this position."))
)]
pub(super) async fn order(
    State(gateway): State<Shared>,
    Segments((AccountName(account), order)): Segments<(AccountName, u64)>,
    Started(view): Started,
) -> Result<Json<UsedOrder>, Problem> {
    gateway.final_or_present(view, move |view| find(view, &account, order), |_| true).await.map(Json)
}

pub(super) fn find(view: &View, account: &Key, order: u64) -> Result<UsedOrder, Problem> {
    let position = view.state.position();
    if !view.state.used_orders().contains(account, order) {
        return Err(Fault::NotFound("used order number").at(position));
    }
    let decision = match view.index.payment_of(account, order) {
        // A control may close a number that was paid before the index begins.
        None => {
            view.check_history_after(Default::default()).map(|()| view.index.closing_of(account, order))?
        }
        payment => payment,
    };
    let Some(Decision { request, outcome: Outcome::Accepted(sequence, fee), .. }) = decision else {
        return Err(Fault::Unrecorded.at(position));
    };
    Ok(UsedOrder { position, request, sequence, fee })
}
