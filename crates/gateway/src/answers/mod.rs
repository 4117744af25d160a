//! Turns a [`View`](crate::view::View) into the API's answers.

mod advice;
pub(crate) mod alarms;
pub(crate) mod copies;
pub(crate) mod doubt;
pub(crate) mod dust;
pub(crate) mod funds;
pub(crate) mod health;
pub(crate) mod members;
pub(crate) mod overview;
pub(crate) mod replicas;
mod retired;
pub(crate) mod rotation;
pub(crate) mod signers;
mod slow;
mod stalls;
pub(crate) mod status;

use std::time::Duration;

use client::api::{NodeProblem, Severity, Slow};
use federation::{Committee, MemberIndex};

/// The names of the members that pass a test, in the committee's order.
fn names(committee: &Committee, test: impl Fn(MemberIndex) -> bool) -> Vec<String> {
    committee.iter().filter(|(member, _)| test(*member)).map(|(_, card)| card.name.clone()).collect()
}

fn sentences(all: impl Iterator<Item = String>) -> Option<String> {
    all.reduce(|text, next| format!("{text} {next}"))
}

fn problem(severity: Severity, title: &str, detail: impl Into<String>) -> Option<NodeProblem> {
    Some(NodeProblem { severity, title: title.into(), detail: detail.into() })
}

/// The first of these causes whose delay is not 0. Stops hold up all else, so they come before them.
fn why_slow(late: Option<Duration>, others: &[(&str, u16)]) -> Option<Slow> {
    let late = late.map(|it| ("it keeps stopping, or its link is slow", it.as_millis() as u64));
    let (cause, delay_ms) =
        late.or(others.iter().find(|it| it.1 > 0).map(|&(cause, ms)| (cause, ms.into())))?;
    Some(Slow { cause: cause.into(), delay_ms })
}
