//! What the nodes use of their machines, from their own metrics, so that they may run anywhere.

use std::collections::HashMap;

use cpu_time::ProcessTime;
use futures::future::join_all;

use crate::{
    Devnet, Role,
    devnet::{Metrics, Node},
};

/// A node on a saturated host may be slow to answer.
const ATTEMPTS: usize = 4;
/// Whom a signer receives bytes from, as its metrics name them.
const SOURCES: [&str; 3] = ["peers", "ledger", "log"];

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Used {
    /// Summed over all signers.
    pub(super) cpu_s: f64,
    /// The largest that any signer has been since it started.
    pub(super) peak_rss_bytes: f64,
    /// From each of [`SOURCES`], by the average signer.
    pub(super) received_bytes: [f64; 3],
    /// Signers that did not answer, and so are missing from the other figures.
    pub(super) unmeasured: usize,
}

pub(super) struct Usage<'a> {
    devnet: &'a Devnet,
    /// Each node's counters at its last reading.
    last: HashMap<(&'a str, String), f64>,
    used: Used,
    /// All nodes, from their starts up to the last reading.
    pub(super) run_cpu_s: f64,
    /// From the first reading to the last.
    cpu_s_of: HashMap<Role, f64>,
    own_start: ProcessTime,
}

impl<'a> Usage<'a> {
    pub(super) async fn new(devnet: &'a Devnet) -> Self {
        let mut usage = Self {
            devnet,
            last: HashMap::new(),
            used: Used::default(),
            run_cpu_s: 0.0,
            cpu_s_of: HashMap::new(),
            own_start: ProcessTime::now(),
        };
        usage.take().await;
        usage.cpu_s_of.clear();
        usage
    }

    /// What the signers have used since the last call.
    pub(super) async fn take(&mut self) -> Used {
        let mut silent: Vec<&Node> = self.devnet.nodes().iter().collect();
        for _ in 0..ATTEMPTS {
            let answers = join_all(silent.iter().map(|node| Metrics::of(node))).await;
            for (node, metrics) in std::mem::take(&mut silent).into_iter().zip(answers) {
                match metrics {
                    Ok(metrics) => self.note(node, &metrics),
                    Err(_) => silent.push(node),
                }
            }
        }
        self.used.unmeasured = silent.iter().filter(|node| node.role == Role::Signer).count();
        let measured = self.devnet.with_role(Role::Signer).count() - self.used.unmeasured;
        self.used.received_bytes = self.used.received_bytes.map(|sum| sum / measured.max(1) as f64);
        std::mem::take(&mut self.used)
    }

    /// The processor time of one node in each role, and of this process, since the first reading.
    pub(super) fn cpu_s_of_one(&self) -> [(&'static str, f64); 5] {
        let mean =
            |role| self.cpu_s_of.get(&role).unwrap_or(&0.0) / self.devnet.with_role(role).count() as f64;
        [
            ("signer", mean(Role::Signer)),
            ("replica", mean(Role::Bulletin)),
            ("gateway", mean(Role::Gateway)),
            ("ledger", mean(Role::Ledger)),
            ("load", self.own_start.elapsed().as_secs_f64()),
        ]
    }

    /// Takes a last reading of a node that is about to be killed.
    pub(super) async fn close(&mut self, node: &'a Node) {
        if let Ok(metrics) = Metrics::of(node).await {
            self.note(node, &metrics);
        }
        self.last.retain(|(name, _), _| *name != node.name);
    }

    /// By how much a counter has grown since its last reading, or since its node started again.
    fn growth(&mut self, node: &'a Node, metrics: &Metrics, series: &str) -> f64 {
        let value = metrics.value(series).unwrap_or(0.0);
        value
            - self
                .last
                .insert((&node.name, series.into()), value)
                .filter(|last| *last <= value)
                .unwrap_or(0.0)
    }

    fn note(&mut self, node: &'a Node, metrics: &Metrics) {
        let since_s = self.growth(node, metrics, "process_cpu_time_seconds");
        self.run_cpu_s += since_s;
        *self.cpu_s_of.entry(node.role).or_default() += since_s;
        if node.role != Role::Signer {
            return;
        }
        self.used.cpu_s += since_s;
        for (index, source) in SOURCES.iter().enumerate() {
            let series = format!("process_received_bytes_total{{from=\"{source}\"}}");
            self.used.received_bytes[index] += self.growth(node, metrics, &series);
        }
        let peak = metrics.value("process_peak_resident_memory_bytes");
        self.used.peak_rss_bytes = self.used.peak_rss_bytes.max(peak.unwrap_or(0.0));
    }
}
