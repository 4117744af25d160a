//! A channel on which nothing leaves before the [`Journal`] has on disk all that was written before it.

use std::time::SystemTime;

use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{CheckedSender, LimitedSender, Recipients, Sender};
use commonware_runtime::IoBufs;

use super::journal::Journal;

#[derive(Clone)]
pub(super) struct Held<S> {
    pub sender: S,
    pub journal: Journal,
    /// Whether a message is worth a sync of its own. Others wait for the next, which a beat brings at the latest.
    pub is_urgent: bool,
}

pub(super) struct Addressed<S>(Held<S>, Vec<PublicKey>);

impl<S: LimitedSender<PublicKey = PublicKey>> LimitedSender for Held<S> {
    type PublicKey = PublicKey;
    type Checked<'a> = Addressed<S>;

    fn check(&mut self, recipients: Recipients<PublicKey>) -> Result<Addressed<S>, SystemTime> {
        let linked = self.sender.check(recipients)?.recipients();
        Ok(Addressed(self.clone(), linked))
    }
}

impl<S: LimitedSender<PublicKey = PublicKey>> CheckedSender for Addressed<S> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        self.1.clone()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let (Self(Held { mut sender, journal, is_urgent }, recipients), message) = (self, message.into());
        journal.hold(move || drop(sender.send(Recipients::Some(recipients), message, priority)));
        if is_urgent {
            journal.sync();
        }
        Unreliable::new(Feedback::Ok)
    }
}
