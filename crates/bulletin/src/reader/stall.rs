//! Says in the node's own log when the bulletin's stands still, and whom an operator should look at.

use std::time::Duration;

use service::{Backoff, Retry};

use super::Progress;

/// How often a reader looks. With no replica in reach, nothing else would wake it.
pub(super) const LOOK_EVERY: Duration = Duration::from_secs(1);
const WARN_AGAIN: Backoff = Backoff { first: Duration::from_secs(10), longest: Duration::from_secs(60) };

#[derive(Default)]
pub(super) struct Announcer {
    warnings: Retry,
}

impl Announcer {
    /// `silent` names the replicas that do not answer.
    pub fn look<'a>(&mut self, progress: &Progress, silent: impl Iterator<Item = &'a str>) {
        let height = progress.head();
        match progress.stalled_for() {
            Some(stalled) if self.warnings.is_due(stalled, WARN_AGAIN, 0) => {
                let (seconds, silent) = (stalled.as_secs(), Vec::from_iter(silent));
                tracing::warn!(
                    height,
                    seconds,
                    ?silent,
                    "the log stands still, or this node is cut off from it"
                );
            }
            None if self.warnings.tries() > 0 => {
                tracing::info!(height, "the log grows again");
                self.warnings = Retry::default();
            }
            _ => {}
        }
    }
}
