//! What came of a storm.

use std::collections::BTreeMap;

use serde::Serialize;

use super::figures::rounded;
use crate::{
    Answer,
    load::storm::{Kind, Record},
};

/// What the bots did, and were told.
#[derive(Clone, Debug, Serialize)]
pub struct Storm {
    /// The calls that they really made, from the first to the last.
    pub calls_per_s: f64,
    /// Those that they left out, having too many open.
    pub skipped: u64,
    /// How often each kind of call got each answer.
    pub answers: BTreeMap<Kind, BTreeMap<String, u64>>,
}

impl Storm {
    pub(super) fn of(Record { calls, skipped }: &Record) -> Self {
        let mut answers = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (call, answer) in
            calls.iter().flat_map(|it| it.exchange.answers.iter().map(move |answer| (it, answer)))
        {
            let word = match answer {
                Answer::Accepted(_) => "accepted",
                Answer::Refused(code) | Answer::Invalid(code) | Answer::Undecided(code) => code,
                Answer::Conflict => "conflict",
                Answer::None => "no_answer",
            };
            *answers.entry(call.kind).or_default().entry(word.to_owned()).or_default() += 1;
        }
        let sent_us = || calls.iter().map(|call| call.exchange.sent_us);
        let span_us = sent_us().max().unwrap_or(0) - sent_us().min().unwrap_or(0);
        Self {
            calls_per_s: rounded(calls.len() as f64 * 1e6 / span_us.max(1) as f64),
            skipped: *skipped,
            answers,
        }
    }
}
