//! What a node says of itself over HTTP, on this machine or another.

use std::time::Duration;

use anyhow::Result;

use super::Node;

const TIMEOUT: Duration = Duration::from_secs(3);

impl Node {
    /// The body of a successful answer.
    pub(super) async fn probe(&self, path: &str) -> Result<String> {
        Ok(self.get(path).await?.error_for_status()?.text().await?)
    }

    /// The nodes that this replica's `/readyz` says it waits for, between commas.
    pub async fn awaited(&self) -> Option<String> {
        let words = self.get("readyz").await.ok()?.text().await.ok()?;
        Some(words.split_once("It waits for ")?.1.split_once(':')?.0.to_owned())
    }

    async fn get(&self, path: &str) -> Result<reqwest::Response> {
        let http = reqwest::Client::builder().no_proxy().timeout(TIMEOUT).build()?;
        Ok(http.get(format!("{}/{path}", self.url())).send().await?)
    }
}

/// A node's metrics at one moment.
pub struct Metrics(String);

impl Metrics {
    /// Reads them.
    pub async fn of(node: &Node) -> Result<Self> {
        node.probe("metrics").await.map(Self)
    }

    /// The value of a series, named with its labels if it has any.
    pub fn value(&self, series: &str) -> Option<f64> {
        self.0.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
    }
}
