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
    /// Whether the block is on this signer's disk, and no older than the anchor that it started with. Never true for other nodes.
    pub may_sign: bool,
    /// Whether it is known to be confirmed. Unless [asked for](crate::Options::unconfirmed), no others come but the last
    /// before a change of rules, which a node must store and not show.
    pub confirmed: bool,
}
