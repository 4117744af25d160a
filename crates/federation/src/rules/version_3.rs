//! Takes over a snapshot that version 3 of the rules has left. It must accept every one, since the vote is final by then.

use crate::{RULES, State, addresses::OpeningTips};

/// The snapshot in today's encoding, which has one more field at its end.
pub(crate) fn convert(snapshot: &[u8]) -> Option<Vec<u8>> {
    Some([snapshot, &crate::encode(&OpeningTips::default())].concat())
}

/// Drops the votes that today's rules would not have counted, and watches a step ahead.
pub(crate) fn take_over(mut state: State) -> State {
    // Memos are now read otherwise, so members might never rebuild the chunks that they have voted for.
    state.settlement.forget_agreed_blocks();
    state.settlement.watched_addresses += state.params.address_step as u32;
    // Version 3 may have called them void.
    state.motions.void_all();
    State { rules: RULES, ..state }
}
