//! All that can be scheduled.

use std::sync::Arc;

use federation::{Amendment, Position};
use harness::load::Order;
use signer::{Input, LinkId, ledger::Question};

use super::{
    links::End,
    signers::{HostId, Pid},
};
use crate::scenario::Fault;

/// Something that is due at a certain time.
pub(crate) enum Due {
    /// A host's signer is started, unless it is running.
    Start(HostId),
    /// Its operator makes it honest again, or switches off its second copy.
    Mend(HostId),
    Input(Pid, Box<Input>),
    Wake(Pid),
    Run(Pid, Box<signer::Job>),
    ReadLog(Pid),
    /// The answers reach a signer that waits for this block to be confirmed.
    Poll(Pid, Position),
    Dial(Pid),
    /// The oldest message to this end of a link arrives.
    Deliver(LinkId, End),
    /// An entry reaches a branch of the log.
    Append(usize, Vec<u8>),
    LogBlock,
    /// A lying leader puts an entry on the log, past admission.
    Smuggle(Vec<u8>),
    /// A question reaches the ledger node.
    Ask(Pid, Box<Question>),
    /// The question about the tip with this number has waited long enough.
    TipTimeout(u64),
    Mine,
    Order(Box<Order>),
    /// Custodians send their votes for this.
    Amend(Arc<Amendment>),
    /// Depositors and custodians look at the log, and the judge at all of them.
    Round,
    Strike(Fault),
    Cut(CutStep),
}

/// The steps of a cut, in their order.
pub(crate) enum CutStep {
    Begin,
    /// An operator freezes its signer's anchor.
    Stop(HostId),
    Gather,
    /// An operator installs the cut.
    Take(HostId),
    End,
}
