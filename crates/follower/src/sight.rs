//! What a [`Reader`](crate::Reader) has seen of the log's head.

use std::time::Duration;

use bulletin::Fork;
use federation::Position;

#[derive(Clone, Debug)]
pub(crate) struct Sight {
    pub base: Position,
    /// The last cut block. The replicas before it may go on, and their heads say nothing.
    pub cut: Position,
    pub current: bulletin::Progress,
    /// It vouches for two more seconds, so a change of volume does not make a node turn requests away.
    pub previous: Option<bulletin::Progress>,
}

impl Sight {
    /// Whether a log that has come this far has all that the replicas had a moment ago. That proves nothing.
    pub fn has_the_heads(&self, position: Position) -> bool {
        let has_them = position >= self.base && self.current.has_the_heads(position.since(self.base));
        self.base >= self.cut && (has_them || self.previous.iter().any(|previous| previous.is_caught_up()))
    }

    /// Whether the reader has them, and the replicas say that the log grows.
    pub fn is_live(&self) -> bool {
        self.previous.iter().chain([&self.current]).any(bulletin::Progress::is_caught_up)
    }

    pub fn stalled_for(&self) -> Option<Duration> {
        self.current.stalled_for()
    }

    /// While no block comes: how many replicas say that they do not have the volume.
    pub fn disowners(&self) -> usize {
        self.stalled_for().map_or(0, |_| self.current.disowners().len())
    }

    /// A fork, by position, and the place of a replica on its other branch.
    pub fn fork(&self) -> Option<(Fork, usize)> {
        self.current.fork().map(|(fork, rival)| (Fork { height: self.base.0 + fork.height, ..fork }, rival))
    }
}
