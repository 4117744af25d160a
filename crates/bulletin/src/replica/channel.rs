//! One volume's use of a channel that outlasts it. Each message ends with the start of its volume's namespace.
//!
//! Replicas come to a volume a moment apart. So a peer's last messages for other volumes are kept, for when this one gets there.

use std::{
    collections::{BTreeMap, VecDeque},
    fmt,
    num::NonZeroUsize,
    sync::Arc,
    time::SystemTime,
};

use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients};
use commonware_runtime::{IoBuf, IoBufs};
use tokio::sync::{Mutex, OwnedMutexGuard};

use super::node::Node;
use crate::lock;

/// Of each peer: two votes for each view that a leader may be ahead, or half a second of beats.
const EARLY_MESSAGES: usize = 32;
/// A proposal carries less. What is not kept is repeated or fetched, a round trip later.
const EARLY_MESSAGE_BYTES: usize = 64 << 10;

type Label = [u8; 8];

pub(super) struct Channel<S, R> {
    sender: S,
    inbox: Arc<Mutex<Inbox<R>>>,
}

struct Inbox<R> {
    receiver: R,
    early: BTreeMap<PublicKey, VecDeque<IoBuf>>,
}

impl<S: Clone, R> Channel<S, R> {
    pub fn new((sender, receiver): (S, R)) -> Self {
        Self { sender, inbox: Arc::new(Mutex::new(Inbox { receiver, early: BTreeMap::new() })) }
    }

    /// It waits until the last volume has let go.
    pub async fn open(&self, node: &Arc<Node>) -> (Labelled<S>, Incoming<R>) {
        let label = *node.cluster.namespace.first_chunk().expect("a namespace has 32 bytes");
        let mut inbox = self.inbox.clone().lock_owned().await;
        let early = std::mem::take(&mut inbox.early).into_iter();
        let early = early.flat_map(|(peer, messages)| messages.into_iter().map(move |it| (peer.clone(), it)));
        let incoming = Incoming { inbox, early: early.collect(), label, node: node.clone() };
        (Labelled(self.sender.clone(), label), incoming)
    }
}

#[derive(Clone)]
pub(super) struct Labelled<S>(S, Label);

impl<S: LimitedSender> LimitedSender for Labelled<S> {
    type PublicKey = S::PublicKey;
    type Checked<'a> = Labelled<S::Checked<'a>>;

    fn check(&mut self, recipients: Recipients<S::PublicKey>) -> Result<Self::Checked<'_>, SystemTime> {
        Ok(Labelled(self.0.check(recipients)?, self.1))
    }
}

impl<S: CheckedSender> CheckedSender for Labelled<S> {
    type PublicKey = S::PublicKey;

    fn recipients(&self) -> Vec<S::PublicKey> {
        self.0.recipients()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let mut message = message.into();
        message.append(self.1.to_vec().into());
        self.0.send(message, priority)
    }
}

pub(super) struct Incoming<R> {
    inbox: OwnedMutexGuard<Inbox<R>>,
    early: VecDeque<Message<PublicKey>>,
    label: Label,
    node: Arc<Node>,
}

impl<R> fmt::Debug for Incoming<R> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Incoming({})", self.node.number)
    }
}

impl<R: Receiver<PublicKey = PublicKey>> Receiver for Incoming<R> {
    type Error = R::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, R::Error> {
        loop {
            let (peer, message) = match self.early.pop_front() {
                Some(early) => early,
                None => self.inbox.receiver.recv().await?,
            };
            match message.as_ref().strip_suffix(&self.label).map(<[u8]>::len) {
                // It has [come to this volume](super::links), and may need to see the log grow.
                Some(0) => *lock(&self.node.woken_at) = Some(self.node.timer.now()),
                Some(length) => return Ok((peer, message.slice(..length))),
                None if message.len() <= EARLY_MESSAGE_BYTES => {
                    let kept = self.inbox.early.entry(peer).or_default();
                    kept.drain(..kept.len().saturating_sub(EARLY_MESSAGES - 1));
                    kept.push_back(message);
                }
                None => {}
            }
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.inbox.receiver.capacity()
    }
}
