//! The sending end of a channel to the other replicas, with whatever must happen to a message on its way.

use std::{sync::Arc, time::SystemTime};

use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{CheckedSender, LimitedSender, Recipients, Sender};
use commonware_runtime::IoBufs;

use super::journal::Journal;

type Sent = Unreliable<Feedback>;
type Check = dyn Fn(Recipients<PublicKey>) -> Result<Vec<PublicKey>, SystemTime> + Send + Sync;
type Deliver = dyn Fn(Vec<PublicKey>, IoBufs, bool) -> Sent + Send + Sync;

#[derive(Clone)]
pub(super) struct Outbox {
    /// Gives those of the recipients that have a link.
    check: Arc<Check>,
    deliver: Arc<Deliver>,
}

impl Outbox {
    pub fn new(sender: impl Sender<PublicKey = PublicKey>) -> Self {
        let other = sender.clone();
        Self {
            check: Arc::new(move |to| Ok(other.clone().check(to)?.recipients())),
            deliver: Arc::new(move |to, message, priority| {
                sender
                    .clone()
                    .check(Recipients::Some(to))
                    .map_or(Sent::Rejected, |it| it.send(message, priority))
            }),
        }
    }

    /// One that hands each message to `step`, with its recipients and the way on.
    pub fn through(
        self,
        step: impl Fn(&[PublicKey], IoBufs, Box<dyn FnOnce(IoBufs) -> Sent + Send>) -> Sent
        + Send
        + Sync
        + 'static,
    ) -> Self {
        let Self { check, deliver } = self;
        let deliver = move |to: Vec<PublicKey>, message, priority| {
            let (deliver, all) = (deliver.clone(), to.clone());
            step(&to, message, Box::new(move |message| deliver(all, message, priority)))
        };
        Self { check, deliver: Arc::new(deliver) }
    }

    /// One on which nothing leaves before the journal has on disk all that was written before it. Only an urgent message is worth
    /// a sync of its own. Others wait for the next, which a beat brings at the latest.
    pub fn held_by(self, journal: Journal, is_urgent: bool) -> Self {
        self.through(move |_, message, send| {
            journal.hold(move || _ = send(message));
            if is_urgent {
                journal.sync();
            }
            Sent::new(Feedback::Ok)
        })
    }
}

pub(super) struct Addressed<'a>(&'a Outbox, Vec<PublicKey>);

impl LimitedSender for Outbox {
    type PublicKey = PublicKey;
    type Checked<'a> = Addressed<'a>;

    fn check(&mut self, recipients: Recipients<PublicKey>) -> Result<Addressed<'_>, SystemTime> {
        Ok(Addressed(self, (self.check)(recipients)?))
    }
}

impl CheckedSender for Addressed<'_> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        self.1.clone()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Sent {
        (self.0.deliver)(self.1, message.into(), priority)
    }
}
