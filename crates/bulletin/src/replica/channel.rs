//! One volume's use of a channel that outlasts it. Each message ends with the start of its volume's namespace.
//!
//! Replicas come to a volume a moment apart. So a peer's last messages for other volumes are kept, for when this one gets there.

use std::{
    collections::{BTreeMap, VecDeque},
    fmt,
    num::NonZeroUsize,
    sync::Arc,
};

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Message, Receiver, Sender};
use commonware_runtime::IoBuf;
use tokio::sync::{Mutex, OwnedMutexGuard};

use super::{node::Node, outbox::Outbox};
use crate::lock;

/// Of each peer: two votes for each view that a leader may be ahead, or half a second of beats.
const EARLY_MESSAGES: usize = 32;
/// A proposal carries less. What is not kept is repeated or fetched, a round trip later.
const EARLY_MESSAGE_BYTES: usize = 64 << 10;

type Label = [u8; 8];

pub(super) struct Channel<R> {
    sender: Outbox,
    inbox: Arc<Mutex<Inbox<R>>>,
}

struct Inbox<R> {
    receiver: R,
    early: BTreeMap<PublicKey, VecDeque<IoBuf>>,
}

impl<R> Channel<R> {
    pub fn new((sender, receiver): (impl Sender<PublicKey = PublicKey>, R)) -> Self {
        Self {
            sender: Outbox::new(sender),
            inbox: Arc::new(Mutex::new(Inbox { receiver, early: BTreeMap::new() })),
        }
    }

    /// It waits until the last volume has let go.
    pub async fn open(&self, node: &Arc<Node>) -> (Outbox, Incoming<R>) {
        let label = *node.cluster.namespace.first_chunk().expect("a namespace has 32 bytes");
        let mut inbox = self.inbox.clone().lock_owned().await;
        let early = std::mem::take(&mut inbox.early).into_iter();
        let early = early.flat_map(|(peer, messages)| messages.into_iter().map(move |it| (peer.clone(), it)));
        let incoming = Incoming { inbox, early: early.collect(), label, node: node.clone() };
        let outgoing = self.sender.clone().through(move |_, mut message, send| {
            message.append(label.to_vec().into());
            send(message)
        });
        (outgoing, incoming)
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
