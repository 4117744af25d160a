//! All that passes between a [`Signer`](crate::Signer) and whoever drives it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use federation::{Key, State, Statement};
use serde::{Deserialize, Serialize};
use threshold::Secret;

use crate::{Call, Done, Job, Reply, ledger};

/// A reading of a clock that never goes back. Its origin does not matter.
pub type Time = Duration;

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

/// Something that has happened.
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum Input {
    /// The log has grown. P1: the position and hash of `state` must be durable by now. States may be skipped.
    Log { state: Arc<State>, caught_up: bool },
    /// The encryption keys in the key file.
    Keys(Vec<Arc<Secret>>),
    /// Our link to `peer` is open, and `peer` has proven its identity.
    Dialled { link: LinkId, peer: Key, lane: Lane },
    /// A peer has opened a link to us, and proven its identity.
    Accepted { link: LinkId, peer: Key, lane: Lane },
    /// A link of either kind has ended.
    Closed(LinkId),
    /// A message on an accepted link.
    Call(LinkId, Call),
    /// A message on a dialled link.
    Reply(LinkId, Reply),
    /// A job has run.
    Done(Done),
    /// The ledger node has answered, or failed to.
    Ledger(ledger::Answer),
}

/// Something for the driver to do.
pub enum Action {
    /// Sign this with the identity key and append it to the log. It is posted again if it does not show up.
    Post(Statement),
    /// Read the key file again, since a card names a key that we lack.
    ReadKeys,
    /// From now on, keep a link in each lane to these identities at these endpoints, and accept links from no others.
    Connect(BTreeMap<Key, String>),
    /// Send this on a dialled link, if it is still open.
    Call(LinkId, Call),
    /// Send this on an accepted link, if it is still open.
    Reply(LinkId, Reply),
    /// Run this job. Every job must come back as [`Input::Done`], in any order.
    Run(Lane, Job),
    /// Ask the ledger node. Every question must come back as [`Input::Ledger`], in any order.
    Ledger(ledger::Question),
}

/// What a duty works with during one step.
pub(crate) struct Step<'a> {
    pub now: Time,
    pub me: Key,
    pub state: &'a State,
    pub caught_up: bool,
    pub actions: &'a mut Vec<Action>,
}

impl Step<'_> {
    pub fn act(&mut self, action: Action) {
        self.actions.push(action);
    }

    pub fn since(&self, earlier: Time) -> Duration {
        self.now.saturating_sub(earlier)
    }

    /// The time that long ago.
    pub fn ago(&self, span: Duration) -> Time {
        self.now.saturating_sub(span)
    }
}

/// A statement that has not shown up on the log after this long is posted again.
pub(crate) const REPOST_AFTER: Duration = Duration::from_secs(3);

/// Keeps something from being done again before it has had time to take effect.
#[derive(Clone, Copy, Default)]
pub(crate) struct Retry(Option<Time>);

impl Retry {
    /// True the first time, and then once in each `interval`.
    pub fn is_due(&mut self, now: Time, interval: Duration) -> bool {
        let due = self.0.is_none_or(|last| now >= last + interval);
        if due {
            self.0 = Some(now);
        }
        due
    }
}
