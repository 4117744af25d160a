//! From a history to the benchmark's figures.

use std::{
    collections::{HashMap, HashSet},
    ops::RangeInclusive,
};

use anyhow::{Context, Result};
use bitcoin::OutPoint;
use client::api::RequestKind;
use federation::{Epoch, Event, Planned, Purpose};
use serde::Serialize;

use super::{flow, reads::Read, usage::Used};
use crate::{
    History,
    bench::{handover_overhead_vbytes, percentile},
    devnet::Carried,
    history::{
        ENDLESS, Wait,
        ledger::{Ledger, Seen},
        waits,
    },
};

const SECOND_US: u64 = 1_000_000;
const WINDOW_US: u64 = 5 * SECOND_US;

/// The figures of one handover, or of a steady run. `docs/testing.md` defines them.
#[derive(Clone, Copy, Debug, Default, Serialize)]
#[allow(missing_docs, reason = "the document says it")]
pub struct Figures {
    pub wait_p50_ms: f64,
    pub wait_p99_ms: f64,
    pub wait_max_ms: f64,
    pub worst_5s_p99_ms: f64,
    pub ack_p50_ms: f64,
    pub ack_p99_ms: f64,
    pub read_p50_ms: f64,
    pub read_p99_ms: f64,
    pub mined_p99_blocks: f64,
    pub paid_per_s: f64,
    pub acceptance_gap_max_ms: f64,
    pub overhead_vbytes_per_withdrawal: f64,
    pub keygen_s: f64,
    pub sweep_s: f64,
    pub sweep_limit_s: f64,
    pub handover_s: f64,
    pub coins_swept: u64,
    pub handover_overhead_vbytes: u64,
    pub handover_fees: u64,
    pub signer_cpu_s: f64,
    pub peak_signer_rss_mib: f64,
    pub signer_received_bytes: u64,
    pub signer_received_peer_bytes: u64,
    pub signer_received_ledger_bytes: u64,
    pub signer_received_log_bytes: u64,
    pub signers_unmeasured: usize,
    /// When the span began, in seconds after the first request.
    pub started_s: f64,
}

impl Figures {
    pub(super) fn worse(self, other: Self) -> Self {
        macro_rules! largest {
            ($($field:ident),*) => { Self {
                $($field: self.$field.max(other.$field),)*
                paid_per_s: self.paid_per_s.min(other.paid_per_s),
                started_s: self.started_s,
            } };
        }
        largest!(
            wait_p50_ms,
            wait_p99_ms,
            wait_max_ms,
            worst_5s_p99_ms,
            ack_p50_ms,
            ack_p99_ms,
            read_p50_ms,
            read_p99_ms,
            mined_p99_blocks,
            acceptance_gap_max_ms,
            overhead_vbytes_per_withdrawal,
            keygen_s,
            sweep_s,
            sweep_limit_s,
            handover_s,
            coins_swept,
            handover_overhead_vbytes,
            handover_fees,
            signer_cpu_s,
            peak_signer_rss_mib,
            signer_received_bytes,
            signer_received_peer_bytes,
            signer_received_ledger_bytes,
            signer_received_log_bytes,
            signers_unmeasured
        )
    }
}

/// The times of one handover.
pub(super) struct Span {
    old: Epoch,
    approved_us: u64,
    activated_us: u64,
    retired_us: u64,
}

impl Span {
    pub(super) fn of(history: &History, rotation: &Carried) -> Result<Self> {
        let (new, old) = (rotation.epoch, Epoch(rotation.epoch.0 - 1));
        let time = |test: &dyn Fn(&Event) -> bool| {
            let found = history.events().find(|(_, event)| test(event));
            found.map(|(block, _)| block.time_us).context("the log does not hold the whole handover")
        };
        Ok(Self {
            old,
            approved_us: time(
                &|event| matches!(event, Event::MotionCarried { motion } if *motion == rotation.motion),
            )?,
            activated_us: time(&|event| matches!(event, Event::Activated { epoch, .. } if *epoch == new))?,
            retired_us: time(&|event| matches!(event, Event::Retired { epoch } if *epoch == old))?,
        })
    }
}

pub(super) struct Run<'a> {
    pub(super) history: &'a History,
    pub(super) ledger: Ledger<'a>,
    pub(super) waits: Vec<Wait>,
}

impl<'a> Run<'a> {
    pub(super) fn of(history: &'a History) -> Self {
        let ledger = Ledger::of(history);
        Self { history, waits: waits::of(history, &ledger), ledger }
    }

    /// Without a span, the figures cover every request.
    pub(super) fn figures(&self, span: Option<&Span>, reads: &[Read], used: Used) -> Figures {
        let scheduled = |wait: Option<&Wait>| wait.map_or(0, |wait| wait.scheduled_us);
        let (first_us, last_us) = (scheduled(self.waits.first()), scheduled(self.waits.last()));
        let times = span.map_or(first_us..=last_us, |span| span.approved_us..=span.retired_us);
        let waits = during(&self.waits, &times);
        let wait_ms = || waits.iter().map(|wait| wait.wait_ms);
        let ack_ms = || waits.iter().map(|wait| wait.ack_ms);
        let read_ms =
            || reads.iter().filter(|read| times.contains(&read.scheduled_us)).map(|read| read.read_ms);
        let [from_peers, from_ledger, from_log] = used.received_bytes.map(|bytes| bytes as u64);
        let figures = Figures {
            wait_p50_ms: percentile(wait_ms(), 50),
            wait_p99_ms: percentile(wait_ms(), 99),
            wait_max_ms: percentile(wait_ms(), 100),
            worst_5s_p99_ms: worst_window_p99(waits, &times),
            ack_p50_ms: percentile(ack_ms(), 50),
            ack_p99_ms: percentile(ack_ms(), 99),
            read_p50_ms: percentile(read_ms(), 50),
            read_p99_ms: percentile(read_ms(), 99),
            mined_p99_blocks: percentile(waits.iter().map(|wait| wait.mined_blocks), 99),
            paid_per_s: self.paid_per_s(&times),
            acceptance_gap_max_ms: self.acceptance_gap_us(&times) as f64 / 1e3,
            overhead_vbytes_per_withdrawal: self.overhead(&times),
            signer_cpu_s: rounded(used.cpu_s),
            peak_signer_rss_mib: rounded(used.peak_rss_bytes / f64::from(1 << 20)),
            signer_received_bytes: from_peers + from_ledger + from_log,
            signer_received_peer_bytes: from_peers,
            signer_received_ledger_bytes: from_ledger,
            signer_received_log_bytes: from_log,
            signers_unmeasured: used.unmeasured,
            started_s: seconds(first_us, *times.start()),
            ..Figures::default()
        };
        let Some(span) = span else { return figures };
        let sweeps = self.planned().filter(|(_, it)| it.purpose == Purpose::Sweep && it.signer == span.old);
        // Until the run ends, so that a split that is put off past retirement counts too.
        let since = self.planned().filter(|(time_us, _)| *time_us >= span.approved_us);
        let costs: Vec<(u64, u64)> = since
            .filter(|(_, it)| it.destination.0 <= span.old.0 + 1)
            .filter_map(|(_, it)| Some((handover_overhead_vbytes(it)?, it.cost().to_sat())))
            .collect();
        let sweep_s = self.sweep_s(span);
        Figures {
            handover_overhead_vbytes: costs.iter().map(|(vbytes, _)| vbytes).sum(),
            handover_fees: costs.iter().map(|(_, fee)| fee).sum(),
            keygen_s: seconds(span.approved_us, span.activated_us),
            sweep_s,
            sweep_limit_s: self.sweep_limit_s(span, sweep_s),
            handover_s: seconds(span.approved_us, span.retired_us),
            coins_swept: sweeps.map(|(_, sweep)| sweep.inputs.len() as u64).sum(),
            ..figures
        }
    }

    fn planned(&self) -> impl Iterator<Item = (u64, &Planned)> {
        self.history.events().filter_map(|(block, event)| match event {
            Event::Planned { transaction } => Some((block.time_us, &**transaction)),
            _ => None,
        })
    }

    /// A withdrawal in parts is paid with its last one.
    fn paid_per_s(&self, times: &RangeInclusive<u64>) -> f64 {
        let mut paid_us = HashMap::new();
        for (_, payout) in self.planned() {
            let taken = self.ledger.get(&payout.txid).and_then(|seen| seen.taken);
            let time_us = taken.map_or(u64::MAX, |(_, time_us)| time_us);
            for payment in &payout.payments {
                paid_us
                    .entry(payment.sequence)
                    .and_modify(|last: &mut u64| *last = time_us.max(*last))
                    .or_insert(time_us);
            }
        }
        let paid = paid_us.values().filter(|time_us| times.contains(*time_us)).count();
        rounded(paid as f64 * 1e6 / (times.end() - times.start()).max(1) as f64)
    }

    /// A request waits from its scheduled send until the log accepts it, or else until its client stops.
    fn acceptance_gap_us(&self, times: &RangeInclusive<u64>) -> u64 {
        let accepted = Vec::from_iter(self.history.events().filter_map(|(block, event)| match event {
            Event::Accepted { request, .. } => Some(((request.account, request.id), block.time_us)),
            _ => None,
        }));
        let accepted_us = Vec::from_iter(accepted.iter().map(|(_, time_us)| *time_us));
        let accepted: HashMap<_, _> = accepted.into_iter().collect();
        let withdrawals = self
            .history
            .exchanges
            .iter()
            .filter(|it| RequestKind::of(&it.request) == RequestKind::Withdrawal);
        let waiting = withdrawals.map(|it| {
            it.scheduled_us
                ..accepted.get(&(it.request.account, it.request.id)).copied().unwrap_or(it.answered_us)
        });
        flow::longest_gap_us(waiting, &accepted_us, times)
    }

    /// How long the ledger needs to mine all of ours that it took during the sweep, payouts too.
    fn sweep_limit_s(&self, span: &Span, sweep_s: f64) -> f64 {
        let is_in_sweep =
            |time_us| time_us > span.activated_us && seconds(span.activated_us, time_us) <= sweep_s;
        let ours = self.planned().filter_map(|(_, planned)| self.ledger.get(&planned.txid));
        let mined =
            ours.filter(|it| it.mined.is_some() && it.taken.is_some_and(|(_, time_us)| is_in_sweep(time_us)));
        let (vbytes, params) =
            (mined.map(|it| it.transaction().vsize()).sum::<usize>(), &self.history.genesis.charter.params);
        rounded(vbytes as f64 / params.block_vbytes as f64 * params.block_interval_ms as f64 / 1e3)
    }

    fn overhead(&self, times: &RangeInclusive<u64>) -> f64 {
        let (mut vbytes, mut withdrawals) = (0, 0);
        let counted =
            self.planned().filter(|(time_us, it)| times.contains(time_us) && it.purpose != Purpose::Sweep);
        for transaction in counted.filter_map(|(_, it)| self.ledger.get(&it.txid)).map(Seen::transaction) {
            vbytes += transaction.vsize();
            for (_, payment) in self.ledger.payments(transaction) {
                vbytes -= payment.size();
                withdrawals += 1;
            }
        }
        rounded(vbytes as f64 / f64::from(withdrawals.max(1)))
    }

    /// The old key's coins are its unspent outputs as the ledger saw them at activation, unconfirmed ones too.
    /// Those that were not worth their fee, and so were left, are not counted.
    fn sweep_s(&self, span: &Span) -> f64 {
        let left: HashSet<OutPoint> = (self.history.events())
            .filter_map(|(_, event)| match event {
                Event::CoinLeft { coin, .. } => Some(coin.outpoint),
                _ => None,
            })
            .collect();
        let is_old = |script| self.ledger.addresses.get(script).is_some_and(|it| it.epoch == span.old);
        let valid = || self.ledger.transactions.iter().filter(|seen| seen.is_valid());
        let time = |seen: &Seen| seen.taken.map_or(0, |(_, time_us)| time_us);
        let spent: HashMap<OutPoint, u64> =
            valid().flat_map(|it| it.inputs().map(|coin| (coin, time(it)))).collect();
        let coins = valid().filter(|seen| time(seen) <= span.activated_us).flat_map(|seen| {
            let outputs = seen.transaction().output.iter().zip(0..);
            let old = outputs.filter(|(output, _)| is_old(&output.script_pubkey));
            old.map(|(_, vout)| OutPoint::new(seen.txid, vout))
        });
        let spends = coins.filter(|coin| !left.contains(coin)).map(|coin| spent.get(&coin).copied());
        let spends = spends.filter(|time_us| time_us.is_none_or(|time_us| time_us > span.activated_us));
        percentile(
            spends.map(|time_us| time_us.map_or(ENDLESS, |time_us| seconds(span.activated_us, time_us))),
            99,
        )
    }
}

fn during<'a>(waits: &'a [Wait], times: &RangeInclusive<u64>) -> &'a [Wait] {
    let waits = &waits[..waits.partition_point(|wait| wait.scheduled_us <= *times.end())];
    &waits[waits.partition_point(|wait| wait.scheduled_us < *times.start())..]
}

/// Windows start every second, until one has reached the end.
fn worst_window_p99(waits: &[Wait], times: &RangeInclusive<u64>) -> f64 {
    let last_start = times.end().saturating_sub(WINDOW_US - SECOND_US).max(*times.start());
    let starts = (*times.start()..=last_start).step_by(SECOND_US as usize);
    let windows = starts.map(|start| during(waits, &(start..=start + WINDOW_US - 1)));
    windows.map(|window| percentile(window.iter().map(|wait| wait.wait_ms), 99)).fold(0.0, f64::max)
}

fn seconds(from_us: u64, to_us: u64) -> f64 {
    (to_us.saturating_sub(from_us) / 1_000) as f64 / 1e3
}

pub(super) fn rounded(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A hundred requests a second for a minute, of which those in `slow` wait `slow_ms`.
    fn waits(slow: std::ops::Range<u64>, slow_ms: f64) -> Vec<Wait> {
        let wait = |index| Wait {
            scheduled_us: index * 10_000,
            sequence: None,
            wait_ms: if slow.contains(&index) { slow_ms } else { 100.0 },
            send_lag_ms: 0.0,
            acceptance_ms: 0.0,
            ack_ms: 0.0,
            planning_ms: 0.0,
            mined_blocks: 1.0,
        };
        (0..6_000).map(wait).collect()
    }

    #[test]
    fn a_stall_that_the_whole_runs_p99_hides_shows_in_the_worst_window() {
        for slow in [0..6, 2_997..3_003, 5_994..6_000] {
            let waits = waits(slow, ENDLESS);
            assert_eq!(percentile(waits.iter().map(|wait| wait.wait_ms), 99), 100.0);
            assert_eq!(worst_window_p99(&waits, &(0..=59_999_999)), ENDLESS);
        }
    }

    #[test]
    fn one_slow_request_in_a_hundred_is_beyond_the_p99() {
        assert_eq!(worst_window_p99(&waits(3_000..3_005, 900.0), &(0..=59_999_999)), 100.0);
    }
}
