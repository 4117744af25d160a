//! Timeouts, worked out from how fast the members are answering.

use std::time::Duration;

use federation::{Committee, MemberIndex};

use super::Peers;
use crate::{
    step::Step,
    timing::{MAX_TIMEOUT, MIN_TIMEOUT},
};

/// A committee's members, measured against one another.
///
/// The timeout follows the slowest member of the fastest quorum. So it needs no setting for distance, a stalled
/// minority cannot stretch it, and on a host where everyone is slow no one looks dead.
pub(crate) struct Pace {
    delays: Vec<Duration>,
    pub timeout: Duration,
    pub has_quorum: bool,
}

impl Pace {
    /// How this committee's members are answering just now.
    pub(super) fn measure(step: &Step, peers: &Peers, committee: &Committee) -> Self {
        let delay =
            |identity| peers.get(identity).and_then(|peer| peer.delay(step.now)).unwrap_or(Duration::MAX);
        let delays: Vec<Duration> = committee.members.iter().map(|card| delay(&card.identity)).collect();
        let quorum = *delays.clone().select_nth_unstable(committee.threshold() - 1).1;
        let timeout = quorum.saturating_mul(2).saturating_add(MIN_TIMEOUT).min(MAX_TIMEOUT);
        Self { delays, timeout, has_quorum: quorum < MAX_TIMEOUT }
    }

    pub(super) fn members(&self) -> impl ExactSizeIterator<Item = MemberIndex> {
        (0..self.delays.len() as u16).map(MemberIndex)
    }

    pub(super) fn delay(&self, member: MemberIndex) -> Duration {
        self.delays[usize::from(member)]
    }

    /// Whether a member is unreachable, or later than the timeout by more than `grace`.
    pub(super) fn is_silent(&self, member: MemberIndex, grace: Duration) -> bool {
        self.delay(member) > self.timeout + grace
    }

    /// How long a coordinator gets before the next wave of stand-bys steps in: enough to hedge once, nearby.
    pub fn patience(&self) -> Duration {
        self.timeout * 3 / 2 + 2 * MIN_TIMEOUT
    }
}
