//! What this replica has lately heard from the others' engines. It guides waiting only, and no vote for a block.

use std::{
    collections::{BTreeMap, VecDeque},
    num::NonZeroUsize,
    sync::{Arc, Mutex},
};

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Message, Receiver};
use tokio::time::Instant;

use super::timer::Timer;
use crate::lock;

#[derive(Debug, Default)]
pub(super) struct Peer {
    pub heard_at: Option<Instant>,
}

/// Links are authenticated, so only the cluster's replicas get in here.
#[derive(Clone, Debug)]
pub(super) struct Peers {
    peers: Arc<Mutex<BTreeMap<PublicKey, Peer>>>,
    pub timer: Arc<dyn Timer>,
}

impl Peers {
    pub fn new(timer: Arc<dyn Timer>) -> Self {
        Self { peers: Arc::default(), timer }
    }

    pub fn with<T>(&self, peer: &PublicKey, act: impl FnOnce(&mut Peer) -> T) -> T {
        act(lock(&self.peers).entry(peer.clone()).or_default())
    }

    /// Notes who sends on this channel.
    pub fn listen<R>(&self, receiver: R) -> Listener<R> {
        Listener { first: VecDeque::new(), receiver, peers: self.clone() }
    }
}

#[derive(Debug)]
pub(super) struct Listener<R> {
    /// These come before all others.
    pub first: VecDeque<Message<PublicKey>>,
    receiver: R,
    peers: Peers,
}

impl<R: Receiver<PublicKey = PublicKey>> Receiver for Listener<R> {
    type Error = R::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, R::Error> {
        if let Some(message) = self.first.pop_front() {
            return Ok(message);
        }
        let (sender, bytes) = self.receiver.recv().await?;
        self.peers.with(&sender, |peer| peer.heard_at = Some(self.peers.timer.now()));
        Ok((sender, bytes))
    }

    fn capacity(&self) -> NonZeroUsize {
        self.receiver.capacity()
    }
}
