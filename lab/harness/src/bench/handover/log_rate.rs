//! How fast the log grows under the load, and with what.

use std::collections::BTreeMap;

use anyhow::Result;
use bulletin::export;
use serde::Serialize;

use crate::{Devnet, PATIENCE, recorder::Tally};

/// Bytes a second of the log's own time, as one reader gets them.
#[derive(Clone, Debug, Serialize)]
pub struct LogRate {
    /// All of them.
    pub log_bytes_per_s: u64,
    /// By the kind of entry. `headers_and_certificates` is all that is not an entry.
    pub log_bytes_per_s_of: BTreeMap<&'static str, u64>,
}

impl LogRate {
    /// A reader is shown only entries, so the rest is measured by the size of an export.
    pub(crate) async fn between(devnet: &Devnet, start: &Tally, end: &Tally) -> Result<Self> {
        let since_start =
            |(kind, bytes): (&&'static str, &u64)| (*kind, bytes - start.bytes.get(kind).unwrap_or(&0));
        let mut bytes: BTreeMap<_, _> = end.bytes.iter().map(since_start).filter(|(_, it)| *it > 0).collect();
        let folder = tempfile::tempdir()?;
        let (federation, file, mut all_bytes) = (devnet.federation(), folder.path().join("export"), 0);
        for volume in federation.volumes() {
            let last = federation.end_of(&volume).map_or(end.position, |it| it.min(end.position));
            let heights = start.position.since(volume.base) + 1..=last.since(volume.base);
            if !heights.is_empty() {
                export::write(&federation.cluster_of(&volume), heights, &file, PATIENCE).await?;
                all_bytes += file.metadata()?.len();
            }
        }
        bytes.insert("headers_and_certificates", all_bytes - bytes.values().sum::<u64>());

        let per_s = |bytes: u64| bytes * 1_000 / (end.time.0 - start.time.0).max(1);
        Ok(Self {
            log_bytes_per_s: per_s(all_bytes),
            log_bytes_per_s_of: bytes.into_iter().map(|(kind, bytes)| (kind, per_s(bytes))).collect(),
        })
    }
}
