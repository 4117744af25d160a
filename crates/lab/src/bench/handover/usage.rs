//! What the signers use of their machines, from their own metrics, so that they may run anywhere.

use std::collections::HashMap;

use futures::future::join_all;

use crate::{
    Devnet, Role,
    devnet::{Metrics, Node},
};

/// A signer on a saturated host may be slow to answer.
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
}

impl<'a> Usage<'a> {
    pub(super) async fn new(devnet: &'a Devnet) -> Self {
        let mut usage = Self { devnet, last_cpu_s: HashMap::new(), used: Used::default() };
        usage.take().await;
        usage
    }

    /// What has been used since the last call.
    pub(super) async fn take(&mut self) -> Used {
        let mut signers: Vec<&Node> = self.devnet.with_role(Role::Signer).collect();
        for _ in 0..ATTEMPTS {
            let answers = join_all(signers.iter().map(|node| Metrics::of(node))).await;
            for (node, metrics) in std::mem::take(&mut signers).into_iter().zip(answers) {
                match metrics {
                    Ok(metrics) => self.note(node, &metrics),
                    Err(_) => signers.push(node),
                }
            }
        }
        self.used.unmeasured = signers.len();
        std::mem::take(&mut self.used)
    }

    /// Takes a last reading of a signer that is about to be killed.
    pub(super) async fn close(&mut self, node: &'a Node) {
        if let Ok(metrics) = Metrics::of(node).await {
            self.note(node, &metrics);
        }
        self.last_cpu_s.remove(node.name.as_str());
    }

    fn note(&mut self, node: &'a Node, metrics: &Metrics) {
        let cpu_s = metrics.value("process_cpu_time_seconds").unwrap_or(0.0);
        let last = self.last_cpu_s.insert(&node.name, cpu_s).filter(|last| *last <= cpu_s);
        self.used.cpu_s += cpu_s - last.unwrap_or(0.0);
        let peak = metrics.value("process_peak_resident_memory_bytes");
        self.used.peak_rss_bytes = self.used.peak_rss_bytes.max(peak.unwrap_or(0.0));
    }
}
