//! Which flights a duty has yet to see, so that a block of the log costs it no walk through all of them.

use bitcoin::BlockHash;
use federation::{Height, PlanNumber, State};

/// How far the flights have been read.
#[derive(Default)]
pub(crate) struct News {
    next_number: PlanNumber,
    settled: (Height, Option<BlockHash>),
}

impl News {
    /// The number from which flights are new. It is 0 whenever settlement has moved, since flights end when a block
    /// settles, and come back when it is rewound.
    pub fn read(&mut self, state: &State) -> PlanNumber {
        let settled = (state.settled_height(), state.settled_hash(state.settled_height()));
        let first = std::mem::replace(&mut self.next_number, state.vault().next_number());
        if std::mem::replace(&mut self.settled, settled) == settled { first } else { PlanNumber(0) }
    }

    /// Every flight below this number has been read.
    pub fn next_number(&self) -> PlanNumber {
        self.next_number
    }
}
