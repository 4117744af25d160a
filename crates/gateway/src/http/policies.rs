//! `/v1/controls` and `/v1/orders`.

use axum::{Json, extract::State};
use client::api::*;

use super::{
    Shared,
    extract::{Body, Segments, Started},
    requests::{decide, used_order},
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
    gateway.final_or_present(view, move |view| used_order(view, &account, order), |_| true).await.map(Json)
}
