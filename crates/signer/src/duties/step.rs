//! One pass through the duties.

use std::time::Duration;

use federation::{Key, State};
use service::Retry;

use crate::{Action, Time, duties::confirmation::Confirmed, timing::REPOST};

/// What a duty works with during one step.
pub(crate) struct Step<'a> {
    pub now: Time,
    pub me: Key,
    pub state: &'a State,
    pub caught_up: bool,
    pub confirmed: &'a Confirmed,
    pub actions: &'a mut Vec<Action>,
}

impl Step<'_> {
    pub fn act(&mut self, action: Action) {
        self.actions.push(action);
    }

    pub fn since(&self, earlier: Time) -> Duration {
        self.now.saturating_sub(earlier)
    }

    /// What makes our pauses between tries differ from other members'.
    pub fn seed(&self) -> u64 {
        self.me.0.first_chunk().map_or(0, |bytes| u64::from_be_bytes(*bytes))
    }

    /// Whether to post a statement that the log still lacks: at once, and then with backoff. The writer sends nothing
    /// for one that is still on its way.
    pub fn may_post(&self, posts: &mut Retry) -> bool {
        posts.is_due(self.now, REPOST, self.seed())
    }

    /// The time that long ago.
    pub fn ago(&self, span: Duration) -> Time {
        self.now.saturating_sub(span)
    }
}
