//! How a check says that it does not hold.

use federation::Position;
use serde::{Deserialize, Serialize};

/// Where a log fails, and why.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("the log fails at position {position}: {reason}")]
pub struct Failure {
    /// All before it passed.
    pub position: Position,
    /// What is wrong there.
    pub reason: String,
}

impl Failure {
    pub(super) fn at(position: u64, reason: impl ToString) -> Self {
        Self { position: Position(position), reason: reason.to_string() }
    }
}

/// The error is a reason, which the auditor gives its position.
pub(super) type Check = Result<(), String>;

pub(super) fn require(holds: bool, problem: impl FnOnce() -> String) -> Check {
    if holds { Ok(()) } else { Err(problem()) }
}
