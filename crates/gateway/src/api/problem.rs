//! Errors, as RFC 9457 has them.

use federation::{Amount, Position};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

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
    /// - 400: `malformed`, `too_large`, `bad_address`, `bad_signature`, `unknown_account`
    /// - 404 and 405: `not_found`, `method_not_allowed`
    /// - 409: `id_conflict`
    /// - 422: `bad_destination`, `dust`, `insufficient_balance`, `not_available`, `fee_too_low`,
    ///   `insufficient_liquidity`, `reserve_low`, `over_limit`, `expired`
    /// - 503: `catching_up`, `busy`, `undecided`, `archived`, `unbalanced`, `founding`, `halted`, `short`,
    ///   `overloaded`, `fees_too_high`, `paused`, `future_id`, `coins_in_flight`, `awaiting_signatures`, `awaiting_block`, `limited`
    pub code: String,
    /// The same for people. Its wording may change.
    pub detail: String,
    /// The log position that this answer reflects.
    pub position: Position,
    /// With `fee_too_low`: what the withdrawal would have cost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub price: Option<Amount>,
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
        )
    }
}
