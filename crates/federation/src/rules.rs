//! The version of the rules: of everything that [`State::apply`](crate::State::apply) does with a block.
//!
//! One build knows one set of rules. A [`State`](crate::State) comes only from a genesis file or a snapshot, each of
//! which names its rules and is refused by a build with others. So no block is ever applied under the wrong ones.
//! A build whose behaviour has changed under the same number is caught by [`crate::attestation`].

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The rules of this build. Raise it with any change to what a block does, or to how the state is encoded.
/// CONTRIBUTING.md says how to record the log that pins it.
pub const RULES: Rules = Rules(2);

/// A version of the rules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(transparent)]
pub struct Rules(pub u32);

/// A log that this build cannot follow.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this federation runs under version {0} of the rules, and this build of custody knows only version {RULES}: \
     use a release whose `custody --version` says \"rules {0}\""
)]
pub struct OtherRules(pub Rules);

impl Rules {
    /// Fails unless these are the rules of this build.
    pub fn check(self) -> Result<(), OtherRules> {
        if self == RULES { Ok(()) } else { Err(OtherRules(self)) }
    }
}

impl std::fmt::Display for Rules {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}
