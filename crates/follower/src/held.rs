//! The blocks that a follower has applied, and may not show until they are confirmed.
//!
//! The log goes on while too few members run, and so must the follower, to see the block that ends that. So beyond a bound it keeps
//! only hashes, and reads those blocks a second time once they are confirmed.

use std::{collections::VecDeque, sync::Arc};

use bulletin::Hash;
use federation::Position;

use crate::{Update, snapshots::Snapshot};

/// The most blocks and events that are held whole. It outlasts the time between heartbeats, so history is read only once.
const MAX_BLOCKS: usize = 2_048;
const MAX_EVENTS: usize = 1 << 18;

pub(crate) struct Held {
    /// The last block that has been released, or the start.
    shown: Snapshot,
    /// The blocks after that.
    whole: VecDeque<Update>,
    events: usize,
    /// And those after them.
    hashes: VecDeque<Hash>,
}

impl Held {
    pub fn after(shown: Snapshot) -> Self {
        Self { shown, whole: VecDeque::new(), events: 0, hashes: VecDeque::new() }
    }

    pub fn shown(&self) -> &Snapshot {
        &self.shown
    }

    /// The hash of a block that is held.
    pub fn hash_at(&self, position: Position) -> Option<Hash> {
        let place = position.0.checked_sub(self.shown.state.position().0 + 1)? as usize;
        let whole = self.whole.get(place).map(|update| update.hash);
        whole.or_else(|| self.hashes.get(place - self.whole.len()).copied())
    }

    pub fn push(&mut self, update: Update) {
        if self.hashes.is_empty() && self.has_room() {
            self.events += update.events.len();
            self.whole.push_back(update);
        } else {
            self.hashes.push_back(update.hash);
        }
    }

    /// The next block, if it is whole and lies no further than `limit`.
    pub fn release(&mut self, limit: Position) -> Option<Update> {
        let update = self.whole.pop_front_if(|update| update.state.position() <= limit)?;
        self.events -= update.events.len();
        self.shown = Snapshot { state: Arc::clone(&update.state), hash: update.hash };
        Some(update)
    }

    /// Whether the next block up to `limit` must be read again.
    pub fn lacks(&self, limit: Position) -> bool {
        self.whole.is_empty() && !self.hashes.is_empty() && self.shown.state.position() < limit
    }

    /// The hash of the first block that is not whole, if there is room for it.
    pub fn next_to_restore(&self) -> Option<Hash> {
        self.hashes.front().copied().filter(|_| self.has_room())
    }

    pub fn restore(&mut self, update: Update) {
        assert_eq!(self.hashes.pop_front(), Some(update.hash), "only the block that was confirmed is shown");
        self.events += update.events.len();
        self.whole.push_back(update);
    }

    fn has_room(&self) -> bool {
        self.whole.len() < MAX_BLOCKS && self.events < MAX_EVENTS
    }
}
