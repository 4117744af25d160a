//! Every way in which a call can fail, with its status and its stable code.

use axum::http::StatusCode;
use bitcoin::Network;
use client::api::{BadAddress, Problem};
use federation::{
    AddressNumber, Position,
    withdrawals::{Deferral, Refusal},
};
use serde::Serialize;

#[derive(Debug, thiserror::Error)]
pub(crate) enum Fault {
    #[error("{0}")]
    Malformed(String),
    #[error("the body is too large to be a request")]
    TooLarge,
    #[error(transparent)]
    BadAddress(BadAddress),
    #[error(
        "a withdrawal pays an address, a transfer pays an account, a new deposit address is for an account with the amount 0, a control has no recipient, and each has its own path"
    )]
    WrongRecipient,
    #[error("the request is not signed by its account for this federation")]
    BadSignature,
    #[error("nothing has ever been credited to this account")]
    UnknownAccount,
    #[error(
        "a signer is no key of the account's present policy, or the id is another key's or another request's"
    )]
    UnknownKey,
    #[error("there is no such {0}")]
    NotFound(&'static str),
    #[error("no deposit address with the number {0} has been opened")]
    Unopened(AddressNumber),
    #[error("this resource does not take this method")]
    Method,
    #[error("this account has used this id for other contents")]
    Conflict,
    #[error(transparent)]
    Refused(Refusal),
    /// What a quote says of a request that would be refused.
    #[error("such a request would be refused: {0}")]
    WouldRefuse(Refusal),
    #[error("the request expired before it was decided")]
    Expired,
    #[error(transparent)]
    Deferred(Deferral),
    #[error("this gateway is catching up, or cannot reach the log")]
    CatchingUp,
    #[error(
        "too few members confirm this gateway's log; a request may still be accepted, so sign no other in its place"
    )]
    Unconfirmed,
    #[error("this gateway has too many calls in progress")]
    Busy,
    #[error("this gateway did not get the body in time, so it knows nothing of the request")]
    SlowBody,
    #[error("the request was passed on, and has no decision yet")]
    Undecided,
    #[error(
        "this gateway has lost its record of the request, which may have been accepted; ask another gateway"
    )]
    Unrecorded,
    #[error("this gateway's lines of the account do not add up; ask another gateway")]
    Unbalanced,
    #[error(
        "this gateway's history begins after position {0}; ask an older gateway, or the archive with `custody log find`"
    )]
    Archived(Position),
}

impl Fault {
    pub(crate) fn bad_address(text: &str, network: Network) -> Self {
        Self::BadAddress(BadAddress::of(text, network))
    }

    pub fn at(self, position: Position) -> Problem {
        let (status, code) = match &self {
            Self::Malformed(_) => (400, "malformed".into()),
            Self::TooLarge => (400, "too_large".into()),
            Self::BadAddress(_) | Self::WrongRecipient => (400, "bad_address".into()),
            Self::BadSignature => (400, "bad_signature".into()),
            Self::UnknownAccount => (400, "unknown_account".into()),
            Self::UnknownKey => (400, "unknown_key".into()),
            Self::NotFound(_) | Self::Unopened(_) => (404, "not_found".into()),
            Self::Method => (405, "method_not_allowed".into()),
            Self::Conflict => (409, "id_conflict".into()),
            Self::Refused(reason) => (422, name_of(reason)),
            Self::WouldRefuse(reason) => (if reason.is_lasting() { 400 } else { 422 }, name_of(reason)),
            Self::Expired => (422, "expired".into()),
            Self::Deferred(reason) => (503, name_of(reason)),
            Self::CatchingUp | Self::Unconfirmed => (503, "catching_up".into()),
            Self::Busy | Self::SlowBody => (503, "busy".into()),
            Self::Undecided | Self::Unrecorded => (503, "undecided".into()),
            Self::Unbalanced => (503, "unbalanced".into()),
            Self::Archived(_) => (503, "archived".into()),
        };
        let title =
            StatusCode::from_u16(status).ok().and_then(|it| it.canonical_reason()).unwrap_or_default().into();
        Problem {
            kind: "about:blank".into(),
            title,
            status,
            code,
            detail: self.to_string(),
            position,
            price: None,
            retry_after_s: None,
            first: None,
        }
    }
}

/// A reason's code is the name that events give it.
fn name_of(reason: &impl Serialize) -> String {
    serde_json::to_value(reason).and_then(serde_json::from_value).expect("a reason is a plain name")
}
