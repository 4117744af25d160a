//! Who was in charge at each position of the log, worked out without the money.
//!
//! Rotations and amendments depend on no request and no ledger block. So the state machine, fed only motions, ceremonies and
//! checkpoints, activates the same committees and opens the same volumes at the same positions as when it is fed everything. A wiped node
//! learns in this way which checkpoints were signed by a committee that was active *at the time*, for the price
//! of a few hundred signature checks a rotation.

use std::sync::Arc;

use crate::{
    Checkpoint, Entry, Position, State, Timestamp, Volume,
    cut::{BadCut, Cut, SignedCut},
    entry::concerns_succession,
};

/// The line of committees. Its state is true in nothing else, so it stays hidden.
pub struct Succession(State);

impl Succession {
    /// Starts after a state that is known to be true.
    pub fn after(trusted: &State) -> Self {
        Self(trusted.clone())
    }

    /// Applies the next block of the log, as it stands there.
    pub fn apply(&mut self, hash: &[u8; 32], time: Timestamp, entries: &[impl AsRef<[u8]>]) {
        let relevant = entries.iter().map(AsRef::as_ref).filter(|bytes| concerns_succession(bytes));
        let opened: Vec<_> = relevant.filter_map(|bytes| Entry::open(bytes, self.0.id()).ok()).collect();
        self.0.apply(hash, time, crate::volume::size_of(entries), &opened);
    }

    /// Like [`State::check_cut`], but for the stops. Without reports it cannot tell whose are needed.
    pub fn check_cut(&self, signed: &SignedCut) -> Result<(), BadCut> {
        self.0.check_vote_for_cut(signed)
    }

    /// See [`State::apply_cut`].
    pub fn apply_cut(&mut self, hash: &[u8; 32], cut: &Cut) {
        self.0.apply_cut(hash, cut);
    }

    /// See [`State::volume`].
    pub fn volume(&self) -> &Arc<Volume> {
        self.0.volume()
    }

    /// See [`State::volumes`].
    pub fn volumes(&self) -> impl DoubleEndedIterator<Item = &Arc<Volume>> {
        self.0.volumes()
    }

    /// At most [`State::confirmed_on_the_log`]. It reads no reports, so it sees no committee relieved.
    pub fn confirmed_on_the_log(&self) -> Position {
        self.0.confirmed_on_the_log()
    }

    /// See [`State::signed_checkpoint`].
    pub fn signed_checkpoint(&self) -> Option<Checkpoint> {
        self.0.signed_checkpoint()
    }
}
