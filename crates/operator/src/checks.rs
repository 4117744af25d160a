//! A list of things that were tried, each with what was found.

use std::fmt;

use anyhow::{Result, bail};
use federation::settlement::Forecast;
use serde::Serialize;
use service::logins::without_logins;

/// The outcome of some checks.
#[derive(Serialize)]
pub struct Checks {
    ok: bool,
    checks: Vec<Check>,
    /// The handover that a motion would begin or change.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) forecast: Option<Forecast>,
}

#[derive(Serialize)]
struct Check {
    subject: String,
    outcome: Outcome,
    detail: String,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Outcome {
    Ok,
    Warning,
    Failed,
}

impl Checks {
    pub(crate) fn new() -> Self {
        Self { ok: true, checks: Vec::new(), forecast: None }
    }

    /// Records a check that must pass.
    pub fn require(&mut self, subject: &str, found: Result<String>) {
        self.ok &= found.is_ok();
        self.record(subject, found, Outcome::Failed);
    }

    /// Records a check that should pass.
    pub(crate) fn advise(&mut self, subject: &str, found: Result<String>) {
        self.record(subject, found, Outcome::Warning);
    }

    fn record(&mut self, subject: &str, found: Result<String>, on_error: Outcome) {
        let (outcome, detail) =
            found.map_or_else(|e| (on_error, without_logins(&e)), |fine| (Outcome::Ok, without_logins(fine)));
        self.checks.push(Check { subject: subject.into(), outcome, detail });
    }

    /// The first failure, if there is one.
    pub fn verdict(&self) -> Result<()> {
        match self.checks.iter().find(|check| check.outcome == Outcome::Failed) {
            Some(Check { subject, detail, .. }) => bail!("{subject}: {detail}"),
            None => Ok(()),
        }
    }
}

impl fmt::Display for Checks {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.checks.iter().try_for_each(|Check { subject, outcome, detail }| {
            let mark = match outcome {
                Outcome::Ok => "ok",
                Outcome::Warning => "warning",
                Outcome::Failed => "FAILED",
            };
            writeln!(f, "{mark}\t{subject}\t{detail}")
        })
    }
}
