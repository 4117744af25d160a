//! What a node says of itself over HTTP, on this machine or another.

use std::time::Duration;

use anyhow::Result;
use federation::Position;
use serde::Deserialize;

use crate::devnet::Node;

const TIMEOUT: Duration = Duration::from_secs(3);

/// The body of a successful answer.
pub async fn get(node: &Node, path: &str) -> Result<String> {
    let http = reqwest::Client::builder().no_proxy().timeout(TIMEOUT).build()?;
    Ok(http.get(format!("{}/{path}", node.url())).send().await?.error_for_status()?.text().await?)
}

/// The log position that a gateway's answers reflect.
pub async fn position(gateway: &Node) -> Result<Position> {
    #[derive(Deserialize)]
    struct Status {
        position: Position,
    }
    Ok(serde_json::from_str::<Status>(&get(gateway, "v1/status").await?)?.position)
}

/// A node's metrics at one moment.
pub struct Metrics(String);

impl Metrics {
    /// Reads them.
    pub async fn of(node: &Node) -> Result<Self> {
        get(node, "metrics").await.map(Self)
    }

    /// The value of a series, named with its labels if it has any.
    pub fn value(&self, series: &str) -> Option<f64> {
        self.0.lines().find_map(|line| line.strip_prefix(series)?.strip_prefix(' ')?.parse().ok())
    }
}
