//! Every wait has one generous limit, which only turns a hang into a failure.

use std::time::Duration;

use anyhow::{Context, Result};

/// How long anything that should happen may take, on however slow a machine.
pub const PATIENCE: Duration = Duration::from_secs(180);
const POLL: Duration = Duration::from_millis(50);

/// Gives `work` all our [`PATIENCE`], and then says what we waited for.
pub async fn patiently<T>(what: &str, work: impl Future<Output = Result<T>>) -> Result<T> {
    let outcome = tokio::time::timeout(PATIENCE, work).await.ok();
    outcome.with_context(|| format!("waited {} s for {what}", PATIENCE.as_secs()))?
}

/// Polls, patiently, until `look` finds something.
pub async fn eventually<T>(what: &str, look: impl AsyncFnMut() -> Result<Option<T>>) -> Result<T> {
    poll_every(POLL, what, look).await
}

/// The same with another pause between looks.
pub async fn poll_every<T>(
    pause: Duration,
    what: &str,
    mut look: impl AsyncFnMut() -> Result<Option<T>>,
) -> Result<T> {
    let poll = async {
        loop {
            match look().await? {
                Some(found) => return Ok(found),
                None => tokio::time::sleep(pause).await,
            }
        }
    };
    patiently(what, poll).await
}
