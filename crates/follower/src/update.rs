//! What a follower tells its node of each block.

use std::sync::Arc;

use bulletin::Hash;
use federation::{Event, Key, PlanNumber, State, planner::Timing};

/// One block, applied.
#[derive(Clone)]
pub struct Update {
    /// The state after it.
    pub state: Arc<State>,
    /// The block's hash.
    pub hash: Hash,
    /// What it caused.
    pub events: Vec<Event>,
    /// What members say of the payouts whose signatures it has brought. It is only for an operator's eyes.
    pub timings: Vec<(Key, PlanNumber, Timing)>,
    /// Whether this is the present, and not history. Until it is, a node must not vote, report or answer.
    pub caught_up: bool,
    /// The same state, if a signer may act on it. Other nodes never get one.
    pub synced: Option<crate::Synced>,
    /// Whether it is known to be confirmed. Unless [asked for](crate::Options::unconfirmed), no others come but the last
    /// before a change of rules, which a node must store and not show.
    pub confirmed: bool,
}
