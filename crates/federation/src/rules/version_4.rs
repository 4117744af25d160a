//! Takes over a snapshot that version 4 of the rules has left. It must accept every one, since the vote is final by then.

use crate::{Position, RULES, State, dust::DustAddresses, early::Named, planner::LeftCoins};

/// The snapshot in today's encoding, which has more fields at its end.
pub(crate) fn convert(snapshot: &[u8]) -> Option<Vec<u8>> {
    Some([snapshot, &crate::encode(&(DustAddresses::default(), Named::default(), LeftCoins::new()))].concat())
}

/// The state as today's rules go on from it.
pub(crate) fn take_over(mut state: State) -> State {
    // Version 4 kept a time here.
    state.early.resumed_at = Position(0);
    state.presume_dust_addresses();
    State { rules: RULES, ..state }
}
