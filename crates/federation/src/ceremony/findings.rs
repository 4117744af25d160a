//! What a member's verdicts say of the dealings and escrows that it has checked.

use serde::{Deserialize, Serialize};

use crate::{MemberIndex, MemberSet};

/// What a member has checked, by dealer. It only grows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Findings {
    /// The dealers that gave it a good share.
    pub good_shares: MemberSet,
    /// The dealers whose escrows are valid.
    pub valid_escrows: MemberSet,
    /// The dealers whose escrows are not.
    pub invalid_escrows: MemberSet,
}

impl Findings {
    /// These and the `other` together.
    pub fn with(mut self, other: Self) -> Self {
        self.good_shares.insert_all(other.good_shares);
        self.valid_escrows.insert_all(other.valid_escrows);
        self.invalid_escrows.insert_all(other.invalid_escrows);
        self
    }

    /// Whether they say anything of this dealer's escrow.
    pub fn covers_escrow(&self, dealer: MemberIndex) -> bool {
        self.valid_escrows.contains(dealer) || self.invalid_escrows.contains(dealer)
    }
}
