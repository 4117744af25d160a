//! Whether a transaction that has settled is still in its block.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Whether a deep reorganisation has taken a settled transaction's block away, and it has not settled again. While the
/// federation is halted nobody knows how many blocks are lost, so that is `"unknown"`. Act only on `true` or `false`.
// It is a word and not null, which most languages would take for false.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum Orphaned {
    /// The log says whether it has.
    Known(bool),
    /// The federation is halted.
    Unknown(Unknown),
}

impl Orphaned {
    /// It is in its block, or has never settled.
    pub const NO: Self = Self::Known(false);
    /// It has lost its block.
    pub const YES: Self = Self::Known(true);
    /// It may have lost its block.
    pub const UNKNOWN: Self = Self::Unknown(Unknown::Unknown);
}

/// The word `unknown`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Unknown {
    /// Nobody can tell yet.
    Unknown,
}
