//! Takes over a snapshot that version 3 of the rules has left. It must accept every one, since the vote is final by then.

use crate::{RULES, State, Term};

/// The snapshot in today's encoding, which is still the same, unless it is damaged.
pub(crate) fn convert(snapshot: &[u8]) -> Option<Vec<u8>> {
    Some(snapshot.to_vec())
}

/// Drops the votes that today's rules would not have counted.
pub(crate) fn take_over(mut state: State) -> State {
    // Memos are now read otherwise, so members might never rebuild the chunks that they have voted for.
    state.settlement.forget_agreed_blocks();
    // A cut may have dropped their approvals once, and those that they still lack no longer count.
    if state.term() > Term(0) {
        state.motions.void_all();
    }
    State { rules: RULES, ..state }
}
