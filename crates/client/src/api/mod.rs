//! What the API takes and gives. The server, the client and the OpenAPI schema all use these types.
//!
//! Amounts are satoshis, and times are Unix milliseconds on the log's clock.

mod account;
mod addresses;
mod books;
mod epochs;
mod funds;
mod health;
mod orphaned;
mod overview;
mod pasted;
mod policies;
mod problem;
mod rotation;
mod transfers;
mod waits;
mod withdrawals;

pub use account::*;
pub use addresses::*;
pub use books::*;
pub use epochs::*;
pub use federation::epochs::EpochState;
use federation::{Position, Timestamp, books::Tally};
pub use funds::*;
pub use health::*;
pub use orphaned::*;
pub use overview::*;
pub use pasted::*;
pub use policies::*;
pub use problem::*;
pub use rotation::*;
use serde::{Deserialize, Serialize};
pub use transfers::*;
use utoipa::{IntoParams, ToSchema};
pub use waits::*;
pub use withdrawals::*;

/// A whole list.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct List<T> {
    /// The log position that this answer reflects.
    pub position: Position,
    /// False if this gateway could not show that the answer is the present.
    pub caught_up: bool,
    /// The items.
    pub items: Vec<T>,
}

/// What a watch-only wallet needs to see the vault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Descriptors {
    /// The log position that this answer reflects.
    pub position: Position,
    /// Always true.
    pub caught_up: bool,
    /// The `uncovered` dust was paid up to this position. 0 if the descriptors cover every coin.
    #[serde(default)]
    pub history_after: Position,
    /// The most that the descriptors miss: dust that rules 4 counted before this gateway's history, if it could lie at over 100,000 addresses.
    #[serde(default)]
    pub uncovered: Tally,
    /// The descriptors.
    pub items: Vec<String>,
}

/// Part of a long list.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Page<T> {
    /// The log position that this answer reflects.
    pub position: Position,
    /// False if this gateway could not show that the answer is the present.
    pub caught_up: bool,
    /// The list lacks what happened up to this position, but for deposits that were held then. Of those it can lack
    /// the dust that was only counted. 0 if it lacks nothing.
    pub history_after: Position,
    /// Empty only at the end of the list.
    pub items: Vec<T>,
    /// The `after` of the next page. Every gateway goes on from exactly there, or says 503.
    pub next: String,
}

/// How to list the epochs.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct EpochQuery {
    /// Takes an answer with `caught_up: false`, in which each `address` is empty, rather than a 503.
    pub allow_old: Option<bool>,
}

/// How to list the alarms.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AlarmQuery {
    /// From a gateway that has not caught up since its start, takes the alarms about the log and a halt, rather than a 503.
    pub allow_old: Option<bool>,
}

/// How much a proof may leave out.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ProofQuery {
    /// The ceremony of a committee that the client has seen proven. The proof leaves out the votes that led up to it.
    #[param(value_type = Option<u64>)]
    pub since: Option<federation::CeremonyId>,
}

/// What a client can check with the genesis file alone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct EncodedProof {
    /// The log position that this answer reflects.
    pub position: Position,
    /// The bytes of a `Proof`, as docs/protocol.md gives them.
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^([0-9a-f]{2})+$")]
    pub proof: Vec<u8>,
    /// For a deposit: the credit to check it against.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub credit: Option<federation::sheets::Credit>,
}

/// One of the state machine's events.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Event {
    /// The block of the log that caused it.
    pub position: Position,
    /// Its place among that block's events.
    pub index: u32,
    /// That block's time.
    pub time: Timestamp,
    /// What happened, such as `accepted` or `deposit_held`.
    #[serde(rename = "type")]
    pub kind: String,
    /// The other fields, which depend on the type.
    #[serde(flatten)]
    #[schema(value_type = federation::Event)]
    pub fields: serde_json::Map<String, serde_json::Value>,
}
