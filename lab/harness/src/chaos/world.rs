//! All that a fault can strike, and the record of those that have struck.

use std::sync::Mutex;

use anyhow::Result;

use super::{
    Blow,
    machines::{self, Machines},
    outsiders::Market,
};
use crate::{Recorder, network::Network};

pub(super) struct World {
    pub(super) machines: Machines,
    pub(super) network: Network,
    pub(super) recorder: Recorder,
    pub(super) blows: Mutex<Vec<Blow>>,
    pub(super) market: tokio::sync::Mutex<Market>,
    /// When fees rose, transactions were evicted, or blocks were replaced.
    pub(super) upsets_us: Mutex<Vec<u64>>,
    pub(super) say: Box<dyn Fn(String) + Send + Sync>,
}

impl World {
    pub(super) async fn await_health(&self) -> Result<()> {
        let devnet = &self.machines.devnet;
        for node in devnet.nodes().iter().filter(|node| node.name != machines::TWIN) {
            devnet.await_ready(&node.name).await?;
        }
        Ok(())
    }
}
