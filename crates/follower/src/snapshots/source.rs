//! Downloads from a replica's metrics port. Nothing that it says is trusted, and it is given only so much time and memory.

use std::{sync::Arc, time::Duration};

use federation::{Checkpoint, State};
use reqwest::Client;

use super::{Snapshot, blocking};

/// A source that is silent for this long is left.
const SILENCE: Duration = Duration::from_secs(2);
/// So is one that is slower than this. It is low, since all that was fetched is then fetched again, or else the whole log.
const MIN_BYTES_PER_S: u64 = 64 << 10;
/// An honest source keeps four snapshots, and each name is about a hundred bytes.
const MAX_LIST_BYTES: u64 = 1 << 10;
/// Some ten times a snapshot at the highest rate that the log carries.
const MAX_OFFERED_BYTES: u64 = 2 << 30;

pub(super) struct Source {
    url: String,
    client: Client,
}

impl Source {
    pub fn new(url: &str) -> Self {
        let client = Client::builder().no_proxy().connect_timeout(SILENCE).read_timeout(SILENCE).build();
        Self { url: url.into(), client: client.expect("a client without TLS needs nothing from the system") }
    }

    /// The snapshots that it claims to have, newest first.
    pub async fn offers(&self) -> Vec<Checkpoint> {
        let list = self.download("snapshots", MAX_LIST_BYTES).await.unwrap_or_default();
        let names = String::from_utf8_lossy(&list);
        let offers = names.lines().filter_map(|name| name.parse::<Checkpoint>().ok());
        offers.filter(|offer| offer.bytes <= MAX_OFFERED_BYTES).collect()
    }

    /// The snapshot with this name, and its bytes.
    pub async fn snapshot(
        &self,
        checkpoint: Checkpoint,
        opening: &Arc<State>,
    ) -> Option<(Snapshot, Vec<u8>)> {
        let bytes = self.download(&format!("snapshots/{checkpoint}"), checkpoint.bytes).await?;
        let opening = Arc::clone(opening);
        let decode =
            move || Ok(Snapshot::decode(checkpoint, &bytes, &opening).map(|snapshot| (snapshot, bytes)));
        let found = blocking(decode).await.ok()?;
        if found.is_none() {
            tracing::warn!(source = self.url, %checkpoint, "a source sent other bytes than the checkpoint names");
        }
        found
    }

    async fn download(&self, path: &str, max_bytes: u64) -> Option<Vec<u8>> {
        let patience = SILENCE + Duration::from_secs(max_bytes / MIN_BYTES_PER_S);
        let request = self.client.get(format!("{}/{path}", self.url)).timeout(patience);
        let mut response = request.send().await.ok()?.error_for_status().ok()?;
        let mut bytes = Vec::new();
        while let Some(chunk) = response.chunk().await.ok()? {
            bytes.extend_from_slice(&chunk);
            if bytes.len() as u64 > max_bytes {
                return None;
            }
        }
        Some(bytes)
    }
}
