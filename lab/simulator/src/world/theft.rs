//! An account with a policy, of whose keys a thief has fewer than a quorum.

use std::collections::BTreeSet;

use federation::{Amount, Key, Request, RequestId, terms::Policy};
use harness::Depositors;
use threshold::Secret;

/// The account's own key, which its policy replaces. The thief always has it.
pub(crate) const OWN: u64 = 0;
pub(crate) const SPENDER: u64 = 1;
pub(crate) const APPROVERS: [u64; 3] = [2, 3, 4];
/// Each key's replacement is this much further on.
pub(crate) const REPLACED: u64 = 4;
pub(crate) const LIMIT: Amount = Amount::from_sat(60_000);
pub(crate) const DELAY_S: u64 = 4;

pub(crate) struct Theft {
    depositors: Depositors,
    /// Eight seeds in a row give the thief each set of keys that lacks a quorum.
    pub stolen: Vec<u64>,
    /// Rounds since the account has had its policy.
    pub rounds: u64,
    /// The owner's requests, each with its entry.
    pub owners: Vec<(Request, Vec<u8>)>,
    pub thiefs: Vec<(Request, Vec<u8>)>,
    /// The owner's payments under the new policy.
    pub afterwards: BTreeSet<RequestId>,
    pub is_over: bool,
}

impl Theft {
    pub fn new(depositors: Depositors, seed: u64) -> Self {
        let (spender, approver) =
            ((seed % 2 == 1).then_some(SPENDER), APPROVERS.get((seed / 2 % 4) as usize));
        let stolen = spender.into_iter().chain(approver.copied()).collect();
        let (owners, thiefs, afterwards) = Default::default();
        Self { depositors, stolen, rounds: 0, owners, thiefs, afterwards, is_over: false }
    }

    /// These come after all other people's.
    pub fn secret(&self, key: u64) -> Secret {
        self.depositors.secret(1_000 + key)
    }

    pub fn key(&self, key: u64) -> Key {
        self.secret(key).public().into()
    }

    /// The first policy, or with [`REPLACED`] the second. That has a higher limit, since a change refills none.
    pub fn policy(&self, shift: u64) -> Policy {
        let (spender, approvers) =
            (self.key(SPENDER + shift), APPROVERS.map(|it| self.key(it + shift)).into());
        Policy { spender, approvers, quorum: 2, delay_s: DELAY_S, daily_limit: LIMIT * (1 + shift) }
    }

    /// Two approvers that the thief lacks.
    pub fn safe_quorum(&self) -> Vec<u64> {
        APPROVERS.into_iter().filter(|it| !self.stolen.contains(it)).take(2).collect()
    }
}
