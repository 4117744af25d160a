//! Takes over a snapshot that version 4 of the rules has left. It must accept every one, since the vote is final by then.

use crate::{RULES, State, dust::DustAddresses};

/// The snapshot in today's encoding, which has more fields at its end.
pub(crate) fn convert(snapshot: &[u8]) -> Option<Vec<u8>> {
    Some([snapshot, &crate::encode(&DustAddresses::default())].concat())
}

/// The state as today's rules go on from it.
pub(crate) fn take_over(mut state: State) -> State {
    state.presume_dust_addresses();
    State { rules: RULES, ..state }
}
