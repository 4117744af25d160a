//! How long withdrawals wait, from acceptance until the log knows that the ledger has taken their payout.

use std::collections::{BTreeMap, VecDeque};

use client::api::{WaitSecond, Waits, WithdrawalStatus};
use federation::{Event, Sequence, State, Timestamp, transaction::Payment};

use crate::index::Snapshot;

const HISTORY_MS: u64 = 600_000;

/// Kept in memory only. After a restart, the waits that have ended are those that the replay has brought back.
#[derive(Default)]
pub(crate) struct WaitHistory {
    /// When each was accepted. The state machine bounds their number.
    waiting: BTreeMap<Sequence, Timestamp>,
    second: Timestamp,
    /// The waits that have ended in that second so far.
    ended_ms: Vec<u64>,
    past: VecDeque<WaitSecond>,
}

impl WaitHistory {
    /// Begins with the withdrawals that wait in `state`. One that is older than the index counts from where that begins.
    pub fn resume(state: &State, index: &Snapshot) -> Self {
        let flights = state.vault().flights();
        let unseen = flights.filter(|it| !it.orphaned && (it.passed || it.planned.number >= state.relayed()));
        // The state does not say whether the ledger had taken a payout before the custodians let others pass it.
        let has_left = |payment: &Payment| {
            let last_part = || index.parts(payment.sequence).last().map(|part| part.payout);
            let payout = index.payout(payment.sequence).or_else(last_part);
            payout.is_some_and(|it| it.status >= WithdrawalStatus::Broadcast)
        };
        let unseen = unseen.filter(|it| !(it.passed && it.planned.payments.last().is_some_and(has_left)));
        let payments = unseen.flat_map(|flight| &flight.planned.payments).chain(state.batched());
        let accepted = |sequence: Sequence| {
            let next = index.accepted(sequence.0.checked_sub(1).map(Sequence), false).next();
            next.filter(|(found, _)| *found == sequence.0).map_or(index.start().time, |(_, it)| it.time)
        };
        let waiting = payments.map(|payment| (payment.sequence, accepted(payment.sequence))).collect();
        Self { waiting, ..Self::default() }
    }

    /// Takes one block's events. Only `live` ones go to the metrics, where a replay would look like a burst.
    pub fn take(&mut self, now: Timestamp, events: &[Event], live: bool) {
        self.advance(now);
        for event in events {
            match event {
                Event::Accepted { sequence, .. } => drop(self.waiting.insert(*sequence, now)),
                // A payout can settle before most members have reported it. A withdrawal in parts waits for its last.
                Event::Broadcast { transaction } | Event::Settled { transaction, .. }
                    if transaction.part.is_none_or(|part| part.index + 1 == part.count) =>
                {
                    let ended = transaction.payments.iter().filter_map(|p| self.waiting.remove(&p.sequence));
                    for wait_ms in ended.map(|accepted| now.since(accepted)) {
                        self.ended_ms.push(wait_ms);
                        if live {
                            metrics::histogram!("federation_withdrawal_wait_seconds")
                                .record(wait_ms as f64 / 1e3);
                        }
                    }
                }
                _ => {}
            }
        }
    }

    fn advance(&mut self, now: Timestamp) {
        if now.since(self.second) < 1_000 {
            return;
        }
        let mut waits = std::mem::take(&mut self.ended_ms);
        waits.sort_unstable();
        if let Some(&max_ms) = waits.last() {
            let rank = |percent: usize| waits[(waits.len() * percent).div_ceil(100) - 1];
            let (time, count) = (self.second, waits.len() as u64);
            self.past.push_back(WaitSecond { time, count, p50_ms: rank(50), p99_ms: rank(99), max_ms });
        }
        while self.past.pop_front_if(|second| now.since(second.time) > HISTORY_MS).is_some() {}
        self.second = Timestamp(now.0 - now.0 % 1_000);
    }

    pub fn show(&self, state: &State, caught_up: bool) -> Waits {
        let oldest_waiting_ms =
            self.waiting.values().next().map_or(0, |accepted| state.now().since(*accepted));
        let items = self.past.iter().copied().collect();
        Waits {
            position: state.position(),
            caught_up,
            waiting: self.waiting.len() as u64,
            oldest_waiting_ms,
            items,
        }
    }
}
