//! Following transfers. One is asked for as a withdrawal is, with a [`SignedRequest`](super::SignedRequest).

use federation::{Amount, Key, Position, RequestId, Sequence, Timestamp, withdrawals::Refusal};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{AccountName, WithdrawalStatus};

/// A decided transfer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Transfer {
    /// The log position that this answer reflects.
    pub position: Position,
    /// The account that pays.
    pub account: Key,
    /// The request's id.
    pub id: RequestId,
    /// The account that is paid.
    pub to: Key,
    /// What it gets.
    #[schema(value_type = u64)]
    pub amount: Amount,
    /// What the payer paid on top of that. It is 0 if the request was refused.
    #[schema(value_type = u64)]
    pub fee: Amount,
    /// `accepted` or `refused`. Both are final.
    pub status: WithdrawalStatus,
    /// Its place among all accepted transfers, unless it was refused.
    pub sequence: Option<Sequence>,
    /// Why it was refused.
    pub reason: Option<Refusal>,
    /// Where on the log it was decided.
    pub decided_at: Position,
    /// When that was.
    pub decided_time: Timestamp,
}

/// Which accepted transfers to list. They come by sequence.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct TransferQuery {
    /// Lists only those that this account has made or received.
    pub account: Option<AccountName>,
    /// The `next` of the page before.
    pub after: Option<String>,
    /// The most items to give: 100 by default, and never more than 1,000.
    pub limit: Option<u32>,
    /// Takes an answer with `caught_up: false` rather than a 503. It is for operators, while the log stands still.
    pub allow_old: Option<bool>,
}
