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

/// Links are authenticated, so only the cluster's replicas get in here.
#[derive(Clone, Debug)]
pub(super) struct Peers {
    pub heard_at: Arc<Mutex<BTreeMap<PublicKey, Instant>>>,
    pub timer: Arc<dyn Timer>,
}

impl Peers {
    pub fn new(timer: Arc<dyn Timer>) -> Self {
        Self { heard_at: Arc::default(), timer }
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
        lock(&self.peers.heard_at).insert(sender.clone(), self.peers.timer.now());
        Ok((sender, bytes))
    }

    fn capacity(&self) -> NonZeroUsize {
        self.receiver.capacity()
    }
}
