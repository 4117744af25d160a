//! Keeps members from all doing one thing at once.
//!
//! Every node checks every statement, on the thread that also plans payouts. A whole committee's in one block would
//! hold up the payout behind it, and the longer the more nodes share a host. A few in each block do not.

use federation::{Committee, MemberIndex, State, ceremony::Ceremony};

use crate::{Time, step::Step};

/// Members are a millisecond apart for each this many that there are, since the work grows with their square.
const MEMBERS_PER_MS: u64 = 32;
/// No turn comes later than this part of the time that there is.
const LATEST_PART: u64 = 8;

fn offset_ms(committee: &Committee, me: MemberIndex, allowed_ms: u64) -> u64 {
    let size = committee.members.len() as u64;
    (size * size / MEMBERS_PER_MS).min(allowed_ms / LATEST_PART) * u64::from(me.0) / size
}

/// Whether our turn has come, in the phase that a ceremony is in.
pub(crate) fn may_speak(state: &State, ceremony: &Ceremony, me: MemberIndex) -> bool {
    let allowed_ms = state.params().phase_deadline_ms;
    let left_ms = ceremony.deadline().map_or(0, |deadline| deadline.since(state.uptime()));
    !state.is_paying() || left_ms + offset_ms(&ceremony.committee, me, allowed_ms) <= allowed_ms
}

/// How long to leave a new block of the ledger unread, and so unreported.
pub(crate) fn reading_delay(step: &Step) -> Time {
    let committee = step.state.active().filter(|_| step.state.is_paying()).map(|active| &active.committee);
    let allowed_ms = step.state.params().block_interval_ms;
    let offset =
        committee.and_then(|committee| Some(offset_ms(committee, committee.member(&step.me)?, allowed_ms)));
    Time::from_millis(offset.unwrap_or(0))
}
