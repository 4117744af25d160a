//! All that passes between a [`Signer`](crate::Signer) and whoever drives it.

use std::{collections::BTreeMap, sync::Arc};

use federation::{Key, Position, State, Statement};
use threshold::Secret;

use crate::{Call, Done, Job, Lane, LinkId, Reply, ledger};

/// Something that has happened.
#[allow(missing_docs, reason = "the fields are described with their variant")]
pub enum Input {
    /// The log has grown. P1: the position and hash of `state` must be durable by now. States may be skipped.
    Log { state: Arc<State>, caught_up: bool },
    /// Our log is confirmed up to this block.
    Confirmed(Position),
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
    /// Seal this on the signer's [state](crate::Signer::state), and append it to the log. It is posted again if it does not show up.
    Post(Statement),
    /// Poll the members until this block of our log is confirmed, and then give [`Input::Confirmed`].
    Confirm(Position),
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
