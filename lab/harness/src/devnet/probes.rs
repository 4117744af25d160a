//! What a node says of itself over HTTP, on this machine or another.

use std::time::Duration;

use anyhow::Result;

use super::Node;

const TIMEOUT: Duration = Duration::from_secs(3);

impl Node {
    /// The body of a successful answer.
    pub(super) async fn probe(&self, path: &str) -> Result<String> {
        let http = reqwest::Client::builder().no_proxy().timeout(TIMEOUT).build()?;
        Ok(http.get(format!("{}/{path}", self.url())).send().await?.error_for_status()?.text().await?)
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
