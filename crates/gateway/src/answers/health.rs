//! The one verdict that the dashboard and `custody status` lead with. It is the first finding that applies, and
//! `healthy` only if the gateway has the present and there is none.

use std::collections::BTreeSet;

use client::api::{
    Alarm, Health,
    HealthLevel::{self, Critical, Healthy, Unknown, Warning},
    Intake, KeyMargin, Replicas, Severity,
};
use federation::withdrawals::Deferral;

use super::{doubt::Doubt, slow};
use crate::waits::Pace;

/// With these alarms, some requests fail although their accounts could pay.
const SELECTIVE: [&str; 2] = ["reserve_low", "liquidity_short"];

/// What a verdict is made from.
pub(crate) struct Evidence {
    pub alarms: Vec<Alarm>,
    pub doubt: Doubt,
    pub deferral: Option<Deferral>,
    /// Why the gateway has just turned a call away for lack of room, if it has.
    pub shed: Option<String>,
    pub keys: Vec<KeyMargin>,
    /// The signers that run, and cannot sign.
    pub unable: BTreeSet<String>,
    pub replicas: Replicas,
    pub slow: BTreeSet<String>,
    pub pace: Pace,
    /// Whether none of the sponsors that the gateway watches has been able to help for a while.
    pub lacks_a_sponsor: bool,
}

impl Evidence {
    pub fn health(&self) -> Health {
        let ((level, title, cause, advice), (requests, requests_reason)) = (self.finding(), self.intake());
        let margin = self.keys.iter().map(|key| key.margin).min();
        let missing: BTreeSet<_> = match self.doubt.unconfirmed_for {
            _ if self.doubt.lags => BTreeSet::new(),
            Some(_) => self.doubt.silent.iter().collect(),
            None => self.keys.iter().flat_map(|key| &key.missing).collect(),
        };
        Health {
            level,
            title: title.into(),
            cause,
            advice: advice.into(),
            requests,
            requests_reason,
            // Signers stop confirming at once, and count as absent only later.
            signer_margin: margin.filter(|margin| self.doubt.is_none() || !self.doubt.lags && *margin < 0),
            unable_signers: self.unable.iter().filter(|name| missing.contains(name)).cloned().collect(),
            missing_signers: missing.into_iter().cloned().collect(),
            slow_signers: self.slow.iter().cloned().collect(),
            wait: self.pace.wait.clone(),
        }
    }

    fn finding(&self) -> (HealthLevel, &str, String, &str) {
        let cannot_tell = |cause: &str| {
            let advice =
                "Ask another gateway. If this lasts, run `custody config check gateway gateway.toml`.";
            (Unknown, "This gateway cannot tell", cause.into(), advice)
        };
        // It explains any stall, and says how to end it.
        if let Some(wait) = self.alarms.iter().find(|alarm| alarm.code == "replicas_waiting") {
            return (Critical, &wait.title, wait.message.clone(), &wait.advice);
        }
        match (self.alarms.first(), self.deferral, &self.shed) {
            (Some(first), ..) if first.code == "log_stalled" => match self.stall() {
                Some(cause) => (Critical, &first.title, cause, &first.advice),
                None => cannot_tell("It is catching up with the log, or cannot show that it has."),
            },
            // The reserve is empty then, and there is no address to fill it at.
            (_, Some(reason @ Deferral::Founding), _) if self.doubt.is_none() => {
                (Warning, "Being founded", sentence(reason), "Start every founder's signer.")
            }
            (Some(first), ..) if first.severity == Severity::Critical => {
                (Critical, &first.title, first.message.clone(), &first.advice)
            }
            (_, Some(reason), _) => (
                Critical,
                "Requests are turned away",
                sentence(reason),
                "Pay any shortfall into the reserve.",
            ),
            (None, ..) if self.doubt.lags => cannot_tell("It is catching up with the log."),
            _ if self.replicas.margin < 0 => cannot_tell("It hears too few replicas vote."),
            (Some(first), ..) => (Warning, &first.title, first.message.clone(), &first.advice),
            (.., Some(reason)) => (
                Warning,
                "More is asked than can be served",
                sentence(reason) + &slow::accounts(&self.pace),
                "Clients retry by themselves. If it lasts, see whether the busiest accounts should ask so much.",
            ),
            _ if self.lacks_a_sponsor => (
                Warning,
                "No sponsor is ready and funded",
                "If fees rise, payouts may wait until they fall again.".into(),
                "Start a sponsor, or pay the wallet that `custody sponsor address` names.",
            ),
            _ => (
                Healthy,
                "All is well",
                "The log grows, the signers confirm it, and no alarm is raised.".into(),
                "Nothing.",
            ),
        }
    }

    fn stall(&self) -> Option<String> {
        let seconds = self.doubt.stalled_for?.as_secs();
        let Replicas { items, needed, .. } = &self.replicas;
        let silent: Vec<_> = items.iter().filter(|it| !it.reachable).map(|it| &*it.name).collect();
        let who = match &silent[..] {
            [] => "All of them answer".into(),
            _ => format!("No answer from: {}", silent.join(", ")),
        };
        let all = items.len();
        Some(format!(
            "This gateway has seen no new block for {seconds} s. It takes {needed} of {all} replicas. {who}."
        ))
    }

    fn intake(&self) -> (Intake, Option<String>) {
        let selective = self.alarms.iter().find(|alarm| SELECTIVE.contains(&&*alarm.code));
        let some = selective.map(|alarm| alarm.message.clone()).or(self.shed.as_ref().map(sentence));
        if self.doubt.stalled_for.or(self.doubt.unconfirmed_for).is_some() {
            (Intake::TurnedAway, Some("Nothing is accepted without new, confirmed blocks.".into()))
        } else if self.doubt.lags && self.pace.is_slow {
            (Intake::SomeTurnedAway, Some("The log grows by fits and starts.".into()))
        } else if self.doubt.lags {
            (Intake::Unknown, None)
        } else if let Some(reason) = self.deferral {
            (Intake::TurnedAway, Some(sentence(reason)))
        } else {
            (if some.is_some() { Intake::SomeTurnedAway } else { Intake::Accepted }, some)
        }
    }
}

fn sentence(clause: impl std::fmt::Display) -> String {
    let mut text = format!("{clause}.");
    if let Some(initial) = text.get_mut(..1) {
        initial.make_ascii_uppercase();
    }
    text
}

#[cfg(test)]
mod tests;
