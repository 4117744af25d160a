//! Takes over a snapshot that version 4 of the rules has left. It must accept every one, since the vote is final by then.

use crate::{RULES, State};

/// The snapshot in today's encoding.
pub(crate) fn convert(snapshot: &[u8]) -> Option<Vec<u8>> {
    Some(snapshot.to_vec())
}

/// The state as today's rules go on from it.
pub(crate) fn take_over(state: State) -> State {
    State { rules: RULES, ..state }
}
