//! What a replica's process tells the release that takes it over.
//!
//! At an upgrade all replicas change their program at once. As new runs, they would all wait for a late one. But the process
//! and its disk stay, so it has forgotten nothing, and still counts as running since its first start.

use std::{env, process, sync::OnceLock, time::Duration};

/// The process id and the Unix time in milliseconds. The id keeps any other process from believing an inherited value.
const VARIABLE: &str = "BULLETIN_RUNNING_SINCE";

static SINCE_MS: OnceLock<u64> = OnceLock::new();

/// For how long this process was a replica under earlier releases. The data folder must be locked by now.
pub(super) fn ran_for() -> Duration {
    let now_ms = service::now_ms();
    let since_ms = env::var(VARIABLE).ok().and_then(|value| since_ms(&value)).unwrap_or(now_ms);
    SINCE_MS.get_or_init(|| since_ms);
    Duration::from_millis(now_ms.saturating_sub(since_ms))
}

fn since_ms(value: &str) -> Option<u64> {
    value.strip_prefix(&format!("{}:", process::id()))?.parse().ok()
}

/// The environment variable for the next release, if this process has run a replica.
pub fn for_the_next_release() -> Option<(&'static str, String)> {
    SINCE_MS.get().map(|since_ms| (VARIABLE, format!("{}:{since_ms}", process::id())))
}
