//! What can go wrong with a call.

use serde::{Deserialize, Serialize};

/// Core's error codes.
pub mod code {
    /// Anything else, such as a wrong number of parameters.
    pub const MISC: i32 = -1;
    /// A parameter has the wrong JSON type.
    pub const TYPE: i32 = -3;
    /// No such block, transaction or address.
    pub const NOT_FOUND: i32 = -5;
    /// A parameter is out of range, such as a height above the tip.
    pub const INVALID_PARAMETER: i32 = -8;
    /// The bytes are not a transaction.
    pub const DESERIALIZATION: i32 = -22;
    /// Mostly `bad-txns-inputs-missingorspent`. That is a missing parent, a conflict with a mined transaction,
    /// or this very transaction mined and its outputs spent: only blocks tell which.
    pub const VERIFY: i32 = -25;
    /// The transaction is invalid, or against the mempool's policy.
    pub const REJECTED: i32 = -26;
    /// The transaction is mined, and has an unspent output.
    pub const ALREADY_IN_CHAIN: i32 = -27;
    /// The node is starting.
    pub const WARMING_UP: i32 = -28;
    /// The JSON is not a request.
    pub const INVALID_REQUEST: i32 = -32600;
    /// No such method.
    pub const METHOD_NOT_FOUND: i32 = -32601;
    /// The body is not JSON.
    pub const PARSE: i32 = -32700;
}

/// The node's own refusal, word for word.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message} (code {code})")]
pub struct RpcError {
    /// One of [`code`].
    pub code: i32,
    /// For a rejected transaction, this starts with the reason, such as `dust`.
    pub message: String,
}

/// Why a call gave no result. None of these contains the password.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The node answered, and refused.
    #[error("the ledger refused: {0}")]
    Rpc(#[from] RpcError),
    /// There was no answer in time. The call may have taken effect all the same.
    #[error("the ledger did not answer: {0}")]
    Unreachable(String),
    /// The node does not know this user and password.
    #[error("the ledger does not accept this user name and password")]
    Unauthorized,
    /// The node forbids us this method, or one of a batch's.
    #[error("the ledger does not allow {0}: see its -rpcwhitelist and -rpcallowip")]
    Forbidden(String),
    /// The HTTP server turned the call away: 503 if it is overloaded, 413 if the request is too large.
    #[error("the ledger answered with HTTP status {0}")]
    Status(u16),
    /// The answer is not what this method returns.
    #[error("the ledger's answer is malformed: {0}")]
    Malformed(String),
    /// The node said that it took a transaction, and does not have it.
    #[error(
        "the ledger accepted it, but its mempool does not hold it, as when -privatebroadcast finds no peer"
    )]
    NotKept,
    /// The client was given neither form of a URL.
    #[error(
        "the ledger's URL must look like http://user:password@host:port or http://host:port?cookie=/path: {0}"
    )]
    Url(String),
}

impl Error {
    /// Core's error code, if the node itself refused.
    pub fn code(&self) -> Option<i32> {
        match self {
            Self::Rpc(error) => Some(error.code),
            _ => None,
        }
    }

    pub(crate) fn malformed(error: impl ToString) -> Self {
        Self::Malformed(error.to_string())
    }
}

impl From<reqwest::Error> for Error {
    fn from(error: reqwest::Error) -> Self {
        // The innermost cause is the one that says something, such as "Connection refused".
        let mut cause: &dyn std::error::Error = &error;
        while let Some(inner) = cause.source() {
            cause = inner;
        }
        Self::Unreachable(cause.to_string())
    }
}
