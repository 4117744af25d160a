//! What a follower tells its node of each block.

use std::sync::Arc;

use bulletin::Hash;
use federation::{Event, State};

/// One block, applied.
#[derive(Clone)]
pub struct Update {
    /// The state after it.
    pub state: Arc<State>,
    /// The block's hash.
    pub hash: Hash,
    /// What it caused.
    pub events: Vec<Event>,
    /// Whether this is the present, and not history. Until it is, a node must not vote, report or answer.
    pub caught_up: bool,
    /// Whether a durable anchor covers all that this state has to sign. Never true without an anchor.
    pub may_sign: bool,
}
