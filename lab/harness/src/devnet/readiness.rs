//! Bringing a devnet up, and saying why when a node does not come up.

use std::{
    fs,
    time::{Duration, Instant},
};

use anyhow::{Result, bail};

use super::{Devnet, Node, layout::COINS, process};
use crate::PATIENCE;

impl Devnet {
    /// Starts this machine's nodes that are down, funds the federation unless that has been done, and waits
    /// until those nodes are ready. A bundle only starts its nodes: they may have to wait for other hosts.
    pub async fn up(&self) -> Result<()> {
        let local = self.nodes().iter().filter(|node| process::is_local(node));
        self.up_with(&local.map(|node| node.name.clone()).collect::<Vec<_>>()).await
    }

    /// The same for these nodes alone.
    pub(crate) async fn up_with(&self, names: &[String]) -> Result<()> {
        let started = self.start_all(&self.nodes_named(names)?)?;
        if !self.dir.join(COINS).exists() {
            return self.await_probe(&started, "healthz").await;
        }
        let ready = async {
            self.await_probe(&started, "healthz").await?;
            self.fund().await?;
            self.await_probe(&started, "readyz").await
        };
        tokio::select! {
            ready = ready => ready,
            error = self.first_exit(&started) => Err(error),
        }
    }

    /// Waits until this node says that it is ready.
    pub async fn await_ready(&self, name: &str) -> Result<()> {
        self.await_probe(&[self.node(name)?], "readyz").await
    }

    async fn await_probe(&self, nodes: &[&Node], probe: &str) -> Result<()> {
        let start = Instant::now();
        for node in nodes {
            while node.probe(probe).await.is_err() {
                if process::is_local(node) && self.pid(&node.name).is_none() {
                    return Err(self.exited(node));
                } else if start.elapsed() > PATIENCE {
                    bail!("{} does not pass /{probe}; its log ends:\n{}", node.name, self.log_tail(node));
                }
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
        Ok(())
    }

    async fn first_exit(&self, nodes: &[&Node]) -> anyhow::Error {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let running = self.processes();
            if let Some(node) = nodes.iter().find(|node| running.iter().all(|(up, _)| up.name != node.name)) {
                return self.exited(node);
            }
        }
    }

    fn exited(&self, node: &Node) -> anyhow::Error {
        anyhow::anyhow!("{} has stopped; its log ends:\n{}", node.name, self.log_tail(node))
    }

    /// The last lines that a node wrote.
    pub fn log_tail(&self, node: &Node) -> String {
        let log = fs::read_to_string(self.dir.join(node.log_file())).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(8)..].join("\n")
    }
}
