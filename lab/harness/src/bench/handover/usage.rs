//! What the nodes use of their machines, from their own metrics, so that they may run anywhere.

use std::collections::HashMap;

use futures::future::join_all;

use crate::{
    Devnet, Role,
    devnet::{Metrics, Node},
};

/// A node on a saturated host may be slow to answer.
const ATTEMPTS: usize = 4;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Used {
    /// Summed over all signers.
    pub(super) cpu_s: f64,
    /// The largest that any signer has been since it started.
    pub(super) peak_rss_bytes: f64,
    /// Signers that did not answer, and so are missing from the other two.
    pub(super) unmeasured: usize,
}

pub(super) struct Usage<'a> {
    devnet: &'a Devnet,
    last_cpu_s: HashMap<&'a str, f64>,
    used: Used,
    /// All nodes, from their starts up to the last reading.
    pub(super) run_cpu_s: f64,
}

impl<'a> Usage<'a> {
    pub(super) async fn new(devnet: &'a Devnet) -> Self {
        let mut usage = Self { devnet, last_cpu_s: HashMap::new(), used: Used::default(), run_cpu_s: 0.0 };
        usage.take().await;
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
        std::mem::take(&mut self.used)
    }

    /// Takes a last reading of a node that is about to be killed.
    pub(super) async fn close(&mut self, node: &'a Node) {
        if let Ok(metrics) = Metrics::of(node).await {
            self.note(node, &metrics);
        }
        self.last_cpu_s.remove(node.name.as_str());
    }

    fn note(&mut self, node: &'a Node, metrics: &Metrics) {
        let cpu_s = metrics.value("process_cpu_time_seconds").unwrap_or(0.0);
        let last = self.last_cpu_s.insert(&node.name, cpu_s).filter(|last| *last <= cpu_s);
        let since_s = cpu_s - last.unwrap_or(0.0);
        self.run_cpu_s += since_s;
        if node.role != Role::Signer {
            return;
        }
        self.used.cpu_s += since_s;
        let peak = metrics.value("process_peak_resident_memory_bytes");
        self.used.peak_rss_bytes = self.used.peak_rss_bytes.max(peak.unwrap_or(0.0));
    }
}
