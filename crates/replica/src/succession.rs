//! What a replica's process tells the release that takes it over.
//!
//! At an upgrade or a cut all replicas start anew at once. As new runs, they would all wait for the signers. But the process
//! and its disk stay, so it has forgotten nothing, and still counts as running since its first start.

use std::{
    env, process,
    sync::OnceLock,
    time::{Duration, Instant},
};

/// The process id and the Unix time in milliseconds. The id keeps any other process from believing an inherited value.
const VARIABLE: &str = "BULLETIN_RUNNING_SINCE";

/// When this release's replica started, and for how long the process had been one by then.
static START: OnceLock<(Instant, Duration)> = OnceLock::new();

/// For how long this process was a replica under earlier releases. The data folder must be locked by now.
pub(super) fn ran_for() -> Duration {
    let now_ms = service::now_ms();
    let since_ms = env::var(VARIABLE).ok().and_then(|value| since_ms(&value)).unwrap_or(now_ms);
    let ran_for = Duration::from_millis(now_ms.saturating_sub(since_ms));
    START.get_or_init(|| (Instant::now(), ran_for));
    ran_for
}

fn since_ms(value: &str) -> Option<u64> {
    value.strip_prefix(&format!("{}:", process::id()))?.parse().ok()
}

/// The environment variable for the next release, if this process has run a replica.
pub fn for_the_next_release() -> Option<(&'static str, String)> {
    Some((VARIABLE, value_at(service::now_ms())?))
}

/// It counts back from now. A clock that was behind at the start would let an old disk pass for one that had run all along.
fn value_at(now_ms: u64) -> Option<String> {
    let (at, before) = *START.get()?;
    let since_ms = now_ms.saturating_sub((before + at.elapsed()).as_millis() as u64);
    Some(format!("{}:{since_ms}", process::id()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_that_is_put_forward_after_the_start_adds_no_running_time() {
        const DAY_MS: u64 = 86_400_000;
        ran_for();
        let now_ms = service::now_ms() + 2 * DAY_MS;
        let since_ms = since_ms(&value_at(now_ms).unwrap()).unwrap();
        assert!((now_ms - DAY_MS..=now_ms).contains(&since_ms));
    }
}
