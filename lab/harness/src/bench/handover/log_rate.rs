//! How fast the log grows under the load, and with what.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::recorder::Tally;

/// Bytes a second of the log's own time, as one reader gets them.
#[derive(Clone, Debug, Serialize)]
pub struct LogRate {
    /// All of them.
    pub log_bytes_per_s: u64,
    /// By the kind of entry. `headers_and_certificates` is all that is not an entry.
    pub log_bytes_per_s_of: BTreeMap<&'static str, u64>,
}

impl LogRate {
    pub(crate) fn between(start: &Tally, end: &Tally) -> Self {
        let since_start =
            |(kind, bytes): (&&'static str, &u64)| (*kind, bytes - start.bytes.get(kind).unwrap_or(&0));
        let bytes: BTreeMap<_, _> = end.bytes.iter().map(since_start).filter(|(_, it)| *it > 0).collect();
        let per_s = |bytes: u64| bytes * 1_000 / (end.time.0 - start.time.0).max(1);
        Self {
            log_bytes_per_s: per_s(bytes.values().sum()),
            log_bytes_per_s_of: bytes.into_iter().map(|(kind, bytes)| (kind, per_s(bytes))).collect(),
        }
    }
}
