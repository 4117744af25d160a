//! The version of the rules: of everything that [`State::apply`](crate::State::apply) does with a block.
//!
//! One build knows one set of rules. Each [`Volume`](crate::Volume) names its own, and a process that comes to one with
//! others stops, and leaves the rest to the [release](Rules::release) that knows them. That takes over from the snapshot
//! of the volume's last block. So no block is ever applied under the wrong rules.
//! A build whose behaviour has changed under the same number is caught by [`crate::attestation`].

pub(crate) mod version_4;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The rules of this build. Raise it with any change to what a block does, or to how the state is encoded.
/// CONTRIBUTING.md says how to record the log that pins it.
pub const RULES: Rules = Rules(5);

/// A version of the rules.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(transparent)]
pub struct Rules(pub u32);

/// A log that this build cannot follow.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this part of the log runs under version {0} of the rules, and this build of custody knows only version {RULES}: \
     it takes a release whose `custody --version` says \"rules {0}\""
)]
pub struct OtherRules(pub Rules);

impl Rules {
    /// Fails unless these are the rules of this build.
    pub fn check(self) -> Result<(), OtherRules> {
        if self == RULES { Ok(()) } else { Err(OtherRules(self)) }
    }

    /// The name under which operators install the release that has these rules.
    pub fn release(self) -> String {
        format!("custody-rules-{self}")
    }

    /// The version after this one. A release can take over only from the one before it.
    pub fn next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

impl std::fmt::Display for Rules {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}
