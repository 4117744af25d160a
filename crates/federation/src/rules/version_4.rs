//! Takes over a snapshot that version 4 of the rules has left. It must accept every one, since the vote is final by then.

use std::sync::Arc;

use bitcoin::{Network, OutPoint};
use imbl::Vector;

use crate::{
    AddressNumber, Digest, Params, Position, RULES, Rules, State, Timestamp, Uptime, Volume,
    accounts::Accounts,
    basis::RecentBlocks,
    bequests::Bequests,
    block_space::BlockSpace,
    ceremony::Ceremony,
    coin::Coin,
    deposits::Held,
    dust::DustAddresses,
    early::Named,
    epochs::Epochs,
    governance::Motions,
    orders::UsedOrders,
    pause::AccountPauses,
    planner::{LeftCoins, Turns},
    policies::Guards,
    remoteness::Remoteness,
    settlement::Settlement,
};

/// A snapshot's rules and pages, and the state's fields up to its parameters, which were 32 numbers.
type Head = (Rules, Vec<Digest>, Digest, Network, [u64; 32]);

/// The fields from there up to the held deposits.
type Start = (
    (Vector<Arc<Volume>>, Position, Timestamp, Uptime, RecentBlocks, Motions),
    (Vector<Arc<Ceremony>>, Epochs, Bequests, Settlement, Accounts),
);

/// The snapshot in today's encoding. That has another parameter, the held deposits as changes, no coins to move after them, and more at its end.
pub(crate) fn convert(snapshot: &[u8]) -> Option<Vec<u8>> {
    let (_, body) = postcard::take_from_bytes::<Head>(snapshot).ok()?;
    let (_, rest) = postcard::take_from_bytes::<Start>(body).ok()?;
    let ((held, _), end) = postcard::take_from_bytes::<(Vec<(OutPoint, Held)>, Vec<Coin>)>(rest).ok()?;
    let held =
        crate::encode(&(Vec::from_iter(held.iter().map(|(deposit, it)| (deposit, Some(it)))), None::<()>));
    let added = crate::encode(&(
        DustAddresses::default(),
        Named::default(),
        LeftCoins::new(),
        Turns::default(),
        Remoteness::default(),
        BlockSpace::default(),
        (Guards::default(), UsedOrders::default(), AccountPauses::default()),
    ));
    let (head, param) =
        (&snapshot[..snapshot.len() - body.len()], crate::encode(&Params::default().payouts_per_turn));
    with_no_shares(&[head, &param, &body[..body.len() - rest.len()], &held, end, &added].concat())
}

/// Adds the list of other parts' pages, which is empty: only accounts had any.
fn with_no_shares(snapshot: &[u8]) -> Option<Vec<u8>> {
    let (_, state) = postcard::take_from_bytes::<(Rules, Vec<Digest>)>(snapshot).ok()?;
    Some([&snapshot[..snapshot.len() - state.len()], &[0], state].concat())
}

/// The state as today's rules go on from it.
pub(crate) fn take_over(mut state: State) -> State {
    // Members change their release, which is an outage. And under version 4 they named no early payment.
    state.early.resumed_at = state.position + 1;
    state.note_unread_above(AddressNumber(0));
    state.presume_dust_addresses();
    State { rules: RULES, ..state }
}
