//! The open links between signers, with what is on its way.

use signer::{Input, Lane, LinkId};
use std::collections::{BTreeMap, VecDeque};

use super::signers::Pid;
use crate::{scenario::Member, time::Time};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum End {
    Dialler,
    Acceptor,
}

#[derive(Default)]
pub(crate) struct Links {
    pub open: BTreeMap<LinkId, Link>,
    pub made: u64,
    /// On thin links: when each member's outgoing and incoming queues will be empty.
    pub empty_at: BTreeMap<Member, [Time; 2]>,
}

/// The arrays are indexed by [`End`].
pub(crate) struct Link {
    pub lane: Lane,
    pub pids: [Pid; 2],
    pub members: [Member; 2],
    /// What is on its way to each end, and when it is due.
    pub queues: [VecDeque<(Time, Input)>; 2],
}
