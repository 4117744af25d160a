//! How many signatures a background session may be for.
//!
//! One liar wastes the work of everyone else in its session, and a partial signature proves nothing to third parties,
//! so each coordinator has to find each liar for itself. It does that with small sessions: a session is paid for out
//! of a credit, and only one that succeeds pays back. Whatever the liars do, a coordinator then wastes no more than it
//! has had signed, its first credit, and [`MIN_STAKE`] for each failure.

/// What a session may be for when there is no credit left.
const MIN_STAKE: usize = 8;
/// The inputs of a full sweep transaction. Where nothing fails, each takes one session.
const MAX_STAKE: usize = 200;

/// One coordinator's credit, as what it lacks of being full.
#[derive(Default)]
pub(super) struct Credit {
    spent: usize,
}

impl Credit {
    /// Pays for a session of up to `wanted` signatures, and says how many. A full credit covers `sessions` at once.
    pub fn stake(&mut self, wanted: usize, sessions: usize) -> usize {
        let left = (sessions * MAX_STAKE).saturating_sub(self.spent);
        let stake = wanted.min(left.clamp(MIN_STAKE, MAX_STAKE));
        self.spent += stake.min(left);
        stake
    }

    /// A session has made this many signatures. It returns its stake, and as much again.
    pub fn win(&mut self, signatures: usize) {
        self.spent = self.spent.saturating_sub(2 * signatures);
    }
}
