//! What a replica's tasks share.

use std::sync::{Arc, Mutex};

use commonware_cryptography::ed25519;
use tokio::sync::Notify;

use super::{Config, Status, log::Log, pool::Pool};
use crate::{
    Admission, Cluster, Fork,
    block::Record,
    certificate::Verifier,
    head::{Challenge, Head},
    lock,
    wire::Response,
};

/// A log whose newest block is older than this is standing still, or behind.
const LIVE_WITHIN_MS: u64 = 2000;

pub(super) struct Node {
    pub config: Config,
    pub cluster: Cluster,
    /// This replica's place in the cluster.
    pub me: usize,
    pub key: ed25519::PrivateKey,
    pub verifier: Verifier,
    pub admission: Arc<dyn Admission>,
    pub log: Arc<Log>,
    pub pool: Mutex<Pool>,
    /// Wakes a leader that waits for an entry.
    pub arrived: Notify,
    pub status: Status,
}

impl Node {
    /// Takes in a final record, if it is the next one: it is served, and its writers are told.
    pub fn accept(&self, record: &Record) -> Result<(), Fork> {
        // Both change under one lock, or a leader could propose again what has just become final.
        let mut pool = lock(&self.pool);
        if self.log.append(record)? {
            pool.finalize(&record.block);
            metrics::gauge!("bulletin_height").set(record.height() as f64);
            metrics::gauge!("bulletin_queued_bytes").set(pool.queued_bytes() as f64);
        }
        Ok(())
    }

    pub fn now_ms(&self) -> u64 {
        (self.config.clock)()
    }

    pub fn head(&self, challenge: &Challenge) -> Response {
        let certified = self.log.certified().and_then(|record| Some((record.header, record.certificate?)));
        let age_ms = certified.as_ref().map(|(header, _)| self.now_ms().saturating_sub(header.timestamp_ms));
        let live = self.status.is_voting() && age_ms.is_some_and(|age| age < LIVE_WITHIN_MS);
        let head = Box::new(Head { live, certified });
        Response::Head { signature: head.sign(&self.cluster, &self.key, challenge), head }
    }
}
