//! How many signatures a background session may be for. Each key has a stake of its own, since each has its own liars.
//!
//! One liar wastes the work of everyone else in its session, and a partial signature proves nothing to third parties,
//! so each coordinator has to find each liar for itself. It does that with small sessions. A sweep begins with a trial
//! of one signature, which finds those that always fail. After a failure the coordinator stakes next to nothing, and
//! doubles that with each success. A later failure then wastes no more than has been signed since the one before,
//! plus [`MIN_STAKE`].

use federation::transaction::MAX_INPUTS;

const MIN_STAKE: usize = 8;
/// Where nothing fails, a sweep transaction takes one session.
const MAX_STAKE: usize = MAX_INPUTS;

pub(super) struct Stake {
    limit: usize,
    /// Whether a session has succeeded since the last rest.
    has_passed_trial: bool,
}

impl Default for Stake {
    fn default() -> Self {
        Self { limit: MAX_STAKE, has_passed_trial: false }
    }
}

impl Stake {
    pub fn limit(&self) -> usize {
        if self.has_passed_trial { self.limit } else { 1 }
    }

    pub fn lose(&mut self) {
        self.limit = MIN_STAKE;
    }

    /// A session has made this many signatures.
    pub fn win(&mut self, signatures: usize) {
        (self.limit, self.has_passed_trial) = ((2 * signatures).clamp(self.limit, MAX_STAKE), true);
    }

    /// We have nothing to sign with this key. By the next time, any member may have changed.
    pub fn rest(&mut self) {
        self.has_passed_trial = false;
    }
}
