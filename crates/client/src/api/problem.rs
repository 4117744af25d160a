//! Errors, as RFC 9457 has them.

use axum::{
    Json,
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use federation::{Amount, Position, RequestId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The media type of a [`Problem`].
pub const PROBLEM_JSON: &str = "application/problem+json";

/// The body of every answer that is not a success.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{detail} ({status} {code})")]
pub struct Problem {
    /// Always `about:blank`: go by `code`.
    #[serde(rename = "type")]
    pub kind: Box<str>,
    /// The HTTP status, in words.
    pub title: Box<str>,
    /// The HTTP status.
    pub status: u16,
    /// A stable name for what went wrong.
    ///
    /// - 400: `malformed`, `too_large`, `bad_address`, `bad_signature`, `unknown_account`, `unknown_key`
    /// - 404 and 405: `not_found`, `method_not_allowed`
    /// - 409: `id_conflict`
    /// - 422: `bad_destination`, `dust`, `insufficient_balance`, `not_available`, `fee_too_low`,
    ///   `insufficient_liquidity`, `reserve_low`, `over_limit`, `expired`, `not_allowed`, `over_daily_limit`, `frozen`,
    ///   `cancelled`, `not_announced`, `order_used`
    /// - 503: `catching_up`, `busy`, `undecided`, `archived`, `unbalanced`, `founding`, `halted`, `short`,
    ///   `overloaded`, `fees_too_high`, `paused`, `future_id`, `coins_in_flight`, `awaiting_signatures`, `awaiting_block`, `limited`,
    ///   `delayed`, `unannounced`, `account_paused`, `order_gaps`
    pub code: String,
    /// The same for people. Its wording may change.
    pub detail: String,
    /// The log position that this answer reflects.
    pub position: Position,
    /// With `fee_too_low`: what the withdrawal would have cost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub price: Option<Amount>,
    /// With `busy`, if the request has kept its place in line: after how many seconds its turn will be near.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_s: Option<u16>,
    /// With `order_used`: the request that has used the number, unless this gateway lacks that past.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first: Option<Box<RequestId>>,
}

impl Problem {
    /// Whether the call was turned away for lack of room.
    pub fn is_shed(&self) -> bool {
        matches!(&*self.code, "busy" | "overloaded")
    }

    /// Whether this one request must wait, while others may be accepted.
    pub fn is_premature(&self) -> bool {
        matches!(
            &*self.code,
            "future_id" | "coins_in_flight" | "awaiting_signatures" | "awaiting_block" | "limited"
        ) || matches!(&*self.code, "delayed" | "unannounced" | "account_paused" | "order_gaps")
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.status).unwrap_or(StatusCode::BAD_GATEWAY);
        let retry_after_s = self.retry_after_s.unwrap_or(1);
        let mut response = (status, [(header::CONTENT_TYPE, PROBLEM_JSON)], Json(self)).into_response();
        if status == StatusCode::SERVICE_UNAVAILABLE {
            response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from(retry_after_s));
        }
        response
    }
}
