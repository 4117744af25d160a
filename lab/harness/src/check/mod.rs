//! The history checker: one part for each promise, and a pure function of the [`History`].
//!
//! It shares no logic with the state machine, so that a bug there cannot excuse itself here. The state machine's
//! events are claims, held against the log's entries, the ledger and the clients.

mod amendments;
pub(crate) mod books;
mod brake;
mod clocks;
mod coins;
mod deposits;
mod disbursements;
mod form;
mod keys;
mod openings;
mod prices;
mod secrets;
mod statements;
mod terms;
mod withdrawals;

use std::fmt;

use rayon::prelude::*;
use serde::Serialize;

pub(crate) use self::prices::{bid_in_a_lag, highest_bid};
use crate::{History, history::ledger::Ledger};

/// One bug can break a promise a million times.
const MAX_VIOLATIONS_PER_PROMISE: usize = 20;

/// The promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Promise {
    /// A coin is spent by at most one signed transaction.
    P1,
    /// A key activates only once its transcript verifies and its committee has proven that it can sign. Only
    /// custodians can ask for one, for an amendment, or for money from the reserve.
    P2,
    /// A deposit is credited exactly once, less its fee, after the confirmation depth, or held and reported.
    P3,
    /// An accepted withdrawal is paid, in order, and its account pays the price. So is a transfer, and neither is
    /// accepted against the outflow limit or a pause. The reserve pays the ledger, and never with depositors' money.
    P4,
    /// Nothing reveals a signing key.
    P5,
}

/// One way in which a history breaks a promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    /// The promise.
    pub promise: Promise,
    /// What happened.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} is broken: {}", self.promise, self.detail)
    }
}

/// The first few violations of each promise. There are none if the history keeps them all.
pub fn check(history: &History) -> Vec<Violation> {
    let ledger = Ledger::of(history);
    let ceremonies = keys::activations(history);
    let (terms, false_amendments) = amendments::follow(history, &ceremonies);
    let parts: &[(Promise, &(dyn Fn() -> Vec<String> + Sync))] = &[
        (Promise::P1, &|| coins::check(history, &ledger)),
        (Promise::P2, &|| keys::check(history, &terms, &ceremonies)),
        (Promise::P2, &|| false_amendments.clone()),
        (Promise::P2, &|| disbursements::check(history, &ceremonies)),
        (Promise::P3, &|| deposits::check(history, &ledger, &terms, &ceremonies)),
        (Promise::P3, &|| prices::check_deposits(history, &terms)),
        (Promise::P4, &|| withdrawals::check(history, &ledger)),
        (Promise::P4, &|| clocks::check(history, &ledger)),
        (Promise::P4, &|| form::check(history, &ledger)),
        (Promise::P4, &|| books::check(history)),
        (Promise::P4, &|| books::check_floor(history, &terms)),
        (Promise::P4, &|| prices::check_withdrawals(history, &terms)),
        (Promise::P4, &|| prices::check_transfers(history, &terms)),
        (Promise::P4, &|| brake::check_limit(history, &terms)),
        (Promise::P4, &|| brake::check_pause(history, &ceremonies)),
        (Promise::P5, &|| secrets::check(history, &ledger, &ceremonies)),
    ];
    let run = |&(promise, part): &(Promise, &(dyn Fn() -> Vec<String> + Sync))| {
        part().into_iter().map(move |detail| Violation { promise, detail })
    };
    let found: Vec<Violation> = parts.par_iter().with_max_len(1).flat_map_iter(run).collect();
    let by_promise = found.chunk_by(|one, next| one.promise == next.promise);
    by_promise.flat_map(|all| all.iter().take(MAX_VIOLATIONS_PER_PROMISE)).cloned().collect()
}
