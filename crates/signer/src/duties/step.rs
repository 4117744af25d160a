//! One pass through the duties.

use std::{collections::VecDeque, time::Duration};

use federation::{Key, PlanNumber, Position, State};
use service::Retry;

use crate::{Action, Time, timing::REPOST};

/// How far the log is confirmed, in transactions.
#[derive(Default)]
pub(crate) struct Confirmed {
    position: Position,
    /// Every transaction below this number was planned in a confirmed block.
    pub below: PlanNumber,
    /// The unconfirmed states that have planned something, each with the next number.
    pending: VecDeque<(Position, PlanNumber)>,
}

impl Confirmed {
    pub fn follow(&mut self, state: &State) {
        let next = state.vault().next_number();
        if next > self.pending.back().map_or(self.below, |(_, number)| *number) {
            self.pending.push_back((state.position(), next));
        }
        self.reach(self.position);
    }

    pub fn reach(&mut self, position: Position) {
        self.position = self.position.max(position);
        while let Some((_, next)) = self.pending.pop_front_if(|(planned, _)| *planned <= self.position) {
            self.below = next;
        }
    }

    /// The block whose confirmation would cover all that is planned, unless that has come.
    pub fn awaited(&self) -> Option<Position> {
        self.pending.back().map(|(position, _)| *position)
    }
}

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
