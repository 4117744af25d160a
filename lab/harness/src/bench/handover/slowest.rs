//! Where the longest wait of a run went, and what else stood still meanwhile.
//!
//! A stall may never come again, so the run that sees one must tell whether it was the host's, the disk's, the log's,
//! the gateways' or the signers'.

use std::{
    collections::BTreeMap,
    fs,
    io::{self, Write},
    ops::Range,
    sync::mpsc::{self, RecvTimeoutError},
    thread::{self, JoinHandle},
    time::{Duration, UNIX_EPOCH},
};

use serde::Serialize;
use service::now_us;

use crate::{
    Devnet,
    history::{ENDLESS, Wait},
};

const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const MAX_WARNINGS: usize = 5;

/// Spans of time, in Unix microseconds.
type Spans = Vec<Range<u64>>;

/// The accepted request that waited longest. `docs/testing.md` defines the figures.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "the document says it")]
pub struct Slowest {
    pub scheduled_s: f64,
    pub sent_ms: f64,
    pub accepted_ms: f64,
    pub acknowledged_ms: f64,
    pub planned_ms: f64,
    pub paid_ms: f64,
    pub log_gap_ms: f64,
    pub disk_sync_ms: f64,
    pub host_pause_ms: f64,
    pub warnings: Vec<String>,
}

/// What the [`Probe`] has seen.
#[derive(Default)]
pub(super) struct Host {
    syncs: Spans,
    /// From when it should have woken until it did.
    pauses: Spans,
}

/// Sleeps and syncs a file in the devnet's folder, by turns, until it is stopped or dropped.
pub(super) struct Probe(mpsc::Sender<()>, JoinHandle<io::Result<Host>>);

impl Probe {
    pub(super) fn start(devnet: &Devnet) -> io::Result<Self> {
        let (mut file, (stop, stopped)) = (tempfile::tempfile_in(devnet.dir())?, mpsc::channel());
        let probe = move || {
            let (mut host, mut slept_us) = (Host::default(), now_us());
            while stopped.recv_timeout(PROBE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                let woke_us = now_us();
                host.pauses.push(slept_us + PROBE_INTERVAL.as_micros() as u64..woke_us);
                file.write_all(&[0; 64]).and_then(|()| file.sync_data())?;
                slept_us = now_us();
                host.syncs.push(woke_us..slept_us);
            }
            Ok(host)
        };
        Ok(Self(stop, thread::spawn(probe)))
    }

    pub(super) fn stop(self) -> io::Result<Host> {
        drop(self.0);
        self.1.join().expect("the probe does not panic")
    }
}

impl Slowest {
    /// `arrivals_us` says when each block of the log reached the benchmark.
    pub(super) fn of(waits: &[Wait], arrivals_us: &[u64], host: &Host, devnet: &Devnet) -> Option<Self> {
        let accepted = waits.iter().filter(|wait| wait.sequence.is_some());
        let wait = accepted.max_by(|a, b| a.wait_ms.total_cmp(&b.wait_ms))?;
        let end_us =
            if wait.wait_ms < ENDLESS { wait.scheduled_us + (wait.wait_ms * 1e3) as u64 } else { now_us() };
        let during = wait.scheduled_us..end_us;
        let gaps: Spans = arrivals_us.windows(2).map(|pair| pair[0]..pair[1]).collect();
        let logs = devnet.nodes().iter().filter_map(|node| {
            Some((node.name.as_str(), fs::read_to_string(devnet.dir().join(node.log_file())).ok()?))
        });
        Some(Self {
            scheduled_s: (wait.scheduled_us - waits[0].scheduled_us) as f64 / 1e6,
            sent_ms: wait.send_lag_ms,
            accepted_ms: wait.acceptance_ms,
            acknowledged_ms: wait.ack_ms,
            planned_ms: wait.planning_ms,
            paid_ms: wait.wait_ms,
            log_gap_ms: longest_ms(&gaps, &during),
            disk_sync_ms: longest_ms(&host.syncs, &during),
            host_pause_ms: longest_ms(&host.pauses, &during),
            warnings: warnings(logs, &during),
        })
    }
}

/// The most of that time that one of these spans takes up.
fn longest_ms(spans: &[Range<u64>], during: &Range<u64>) -> f64 {
    let overlaps =
        spans.iter().map(|span| span.end.min(during.end).saturating_sub(span.start.max(during.start)));
    overlaps.max().unwrap_or(0) as f64 / 1e3
}

/// The first warning that each module of the code gave in that time, at any node, earliest first.
fn warnings<'a>(logs: impl Iterator<Item = (&'a str, String)>, during: &Range<u64>) -> Vec<String> {
    let mut first = BTreeMap::new();
    for (node, log) in logs {
        for (time_us, text) in log.lines().filter_map(warning).filter(|(time_us, _)| during.contains(time_us))
        {
            let (module, said) =
                (text.split(' ').next().map(String::from), (time_us, format!("{node}: {text}")));
            if first.get(&module).is_none_or(|other| said < *other) {
                first.insert(module, said);
            }
        }
    }
    let mut all: Vec<_> = first.into_values().collect();
    all.sort();
    all.into_iter().take(MAX_WARNINGS).map(|(_, text)| text).collect()
}

/// The time and the text of a line of a node's log, if it is a warning or an error.
fn warning(line: &str) -> Option<(u64, &str)> {
    let (time, text) = line.split_once(" WARN ").or_else(|| line.split_once(" ERROR "))?;
    let time = humantime::parse_rfc3339(time.trim()).ok()?.duration_since(UNIX_EPOCH).ok()?;
    Some((time.as_micros() as u64, text))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_counts_only_as_far_as_the_wait_overlaps_it() {
        let stalls = [0..50_000, 90_000..103_000, 150_000..152_000, 199_000..900_000];
        assert_eq!(longest_ms(&stalls, &(100_000..200_000)), 3.0);
        assert_eq!(longest_ms(&stalls, &(60_000..70_000)), 0.0);
    }

    #[test]
    fn each_kind_of_warning_during_the_wait_is_shown_once() {
        let line = |second: u8, rest: &str| format!("1970-01-01T00:00:0{second}.000000Z {rest}\n");
        let s1 =
            line(1, " WARN ledger: too early") + &line(3, " INFO shell: fine") + &line(5, " WARN stall: 2 s");
        let b2 =
            line(4, " WARN stall: 1 s") + &line(6, "ERROR disk: full") + &line(9, " WARN ledger: too late");
        let shown = warnings([("s1", s1), ("b2", b2)].into_iter(), &(2_000_000..8_000_000));
        assert_eq!(shown, ["b2: stall: 1 s", "b2: disk: full"]);
    }
}
