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

use client::api::{NodeProblem, Severity};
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
