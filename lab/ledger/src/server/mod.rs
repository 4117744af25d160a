//! The ledger as a network service.
//!
//! `http` lets requests in, `rpc` takes them apart, `methods` answers them in Core's shapes, and `node` is the only
//! place that combines the ledger, its lock and its files. A provider's node also has `workers` and an `uplink`.

mod block_cache;
mod body;
mod budget;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod http;
mod methods;
mod node;
mod params;
mod record_writer;
mod rpc;
mod schedule;
mod uplink;
mod workers;

use std::sync::Arc;

use tokio::runtime::{Builder, Runtime};

use crate::Config;
use node::Node;

/// A running ledger, on threads of its own. Dropping it stops it.
pub struct Server {
    runtime: Option<Runtime>,
}

impl Server {
    /// Returns once the ledger has read its folder and is listening.
    pub fn start(config: &Config) -> anyhow::Result<Self> {
        config.check()?;
        let probes = service::Probes::install();
        let node = Arc::new(Node::open(config)?);
        let server =
            Self { runtime: Some(Builder::new_multi_thread().thread_name("ledger").enable_all().build()?) };
        let _context = server.runtime.as_ref().map(Runtime::enter);
        let listener = service::bind(config.listen)?;
        tracing::info!(listen = %config.listen, height = node.tip().1, "the ledger is up");
        probes.set_ready_for(Some(std::time::Duration::MAX));
        match &config.provider {
            Some(provider) => uplink::start(&node, provider)?,
            None => drop(tokio::spawn(schedule::mine(node.clone(), config.block_timing))),
        }
        tokio::spawn(schedule::sync_record(node.clone()));
        tokio::spawn(http::serve(listener, node, config.clone(), probes));
        Ok(server)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        // Whatever was answered is in the files, so there is nothing to wait for.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
