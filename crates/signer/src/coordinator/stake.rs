//! How many signatures a background session may be for.
//!
//! One liar wastes the work of everyone else in its session, and a partial signature proves nothing to third parties,
//! so each coordinator has to find each liar for itself. It does that with small sessions: after a failure it stakes
//! next to nothing, and doubles that with each success. A later failure then wastes no more than has been signed
//! since the one before, plus [`MIN_STAKE`].

const MIN_STAKE: usize = 8;
/// The inputs of a full sweep transaction. Where nothing fails, each takes one session.
const MAX_STAKE: usize = 200;

pub(super) struct Stake(usize);

impl Default for Stake {
    fn default() -> Self {
        Self(MAX_STAKE)
    }
}

impl Stake {
    pub fn limit(&self) -> usize {
        self.0
    }

    pub fn lose(&mut self) {
        self.0 = MIN_STAKE;
    }

    /// A session has made this many signatures.
    pub fn win(&mut self, signatures: usize) {
        self.0 = (2 * signatures).clamp(self.0, MAX_STAKE);
    }
}
