//! How long each request waited: from its scheduled send to the ledger's first acceptance of its payout.
//!
//! The schedule fixes the start and the ledger's own record the end, so a measuring process that is short of
//! processor time can make a wait longer, but never shorter.

use std::collections::HashMap;

use federation::{Event, Sequence};

use super::{Answer, History, ledger::Ledger};

/// The wait of a request that was refused or never paid. JSON has no infinity, and a `null` could pass for zero.
pub const ENDLESS: f64 = 1e15;

/// One request's wait.
#[derive(Clone, Copy, Debug)]
pub struct Wait {
    /// When it was due to be sent, in Unix microseconds.
    pub scheduled_us: u64,
    /// Its number, if it was accepted.
    pub sequence: Option<Sequence>,
    /// [`ENDLESS`] if it was refused or never paid.
    pub wait_ms: f64,
    /// The part of the wait before it was first sent.
    pub send_lag_ms: f64,
    /// The part of the wait before the log accepted it.
    pub acceptance_ms: f64,
    /// Until its client had the 200, which can be after the ledger had its payout.
    pub ack_ms: f64,
    /// The part of the wait before the log planned its payout.
    pub planning_ms: f64,
    /// Blocks from its scheduled send to the one that holds its payout.
    pub mined_blocks: f64,
}

impl History {
    /// The wait of every withdrawal, in the order of the schedule.
    pub fn waits(&self) -> Vec<Wait> {
        of(self, &Ledger::of(self))
    }
}

/// A withdrawal in parts is as far along as its slowest.
fn last<T: Ord>(parts: impl Iterator<Item = Option<T>>) -> Option<T> {
    parts.collect::<Option<Vec<T>>>()?.into_iter().max()
}

pub(crate) fn of(history: &History, ledger: &Ledger) -> Vec<Wait> {
    let (mut accepted, mut planned) = (HashMap::new(), HashMap::new());
    for (block, event) in history.events() {
        match event {
            Event::Accepted { sequence, .. } => drop(accepted.insert(*sequence, block.time_us)),
            Event::Planned { transaction } => {
                for payment in &transaction.payments {
                    let (_, parts) = planned.entry(payment.sequence).or_insert((block.time_us, Vec::new()));
                    parts.push(ledger.get(&transaction.txid));
                }
            }
            _ => {}
        }
    }
    let mut waits = Vec::new();
    for exchange in history.exchanges.iter().filter(|it| it.request.payee().or(it.request.opens()).is_none())
    {
        let scheduled_us = exchange.scheduled_us;
        let since =
            |time_us: Option<u64>| time_us.map_or(ENDLESS, |it| it.saturating_sub(scheduled_us) as f64 / 1e3);
        let sequence = exchange.answers.iter().find_map(|answer| match answer {
            Answer::Accepted(sequence) => Some(*sequence),
            _ => None,
        });
        let plan = sequence.and_then(|sequence| planned.get(&sequence));
        let parts = || plan.iter().flat_map(|(_, parts)| parts);
        let tips_before = history.tips.partition_point(|(time_us, _)| *time_us <= scheduled_us);
        let tip = history.tips.get(tips_before.saturating_sub(1)).map(|(_, tip)| *tip).unwrap_or_default();
        waits.push(Wait {
            scheduled_us,
            sequence,
            wait_ms: since(last(parts().map(|part| Some((*part)?.taken?.1)))),
            send_lag_ms: since(Some(exchange.sent_us)),
            acceptance_ms: since(sequence.and_then(|sequence| accepted.get(&sequence).copied())),
            ack_ms: since(sequence.map(|_| exchange.answered_us)),
            planning_ms: since(plan.map(|(time_us, _)| *time_us)),
            mined_blocks: last(parts().map(|part| (*part)?.mined))
                .map_or(ENDLESS, |mined| mined.since(tip) as f64),
        });
    }
    waits.sort_by_key(|wait| wait.scheduled_us);
    waits
}
