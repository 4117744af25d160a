//! Links between signers, and the two lanes that they run in.

use serde::{Deserialize, Serialize};

/// Urgent work has its own links and threads, so it never queues behind a sweep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lane {
    /// Payouts, ceremonies and pings.
    Urgent,
    /// Every other transaction.
    Background,
}

impl Lane {
    /// Both lanes.
    pub const ALL: [Lane; 2] = [Lane::Urgent, Lane::Background];
}

/// One connection, on which the signer that dialled sends [`Call`]s and the other sends [`Reply`]s.
///
/// It delivers in order, and loses nothing unless it closes. Nonces belong to a link and end with it, which is why
/// restarts and copies of a signer need no care. A driver gives out each id once, from [`LinkId::FIRST`] on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LinkId(pub u64);

impl LinkId {
    /// The ids below this are the signer's links to itself.
    pub const FIRST: Self = Self(Lane::ALL.len() as u64);

    pub(crate) fn loopback(lane: Lane) -> Self {
        Self(lane as u64)
    }
}
