//! What this replica has lately heard from the others' engines. It guides waiting only, and no vote for a block.

use std::{
    collections::BTreeMap,
    num::NonZeroUsize,
    sync::{Arc, Mutex},
};

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Message, Receiver};
use commonware_runtime::IoBuf;
use tokio::time::Instant;

use crate::lock;

#[derive(Debug, Default)]
pub(super) struct Peer {
    pub heard_at: Option<Instant>,
}

/// Links are authenticated, so only the cluster's replicas get in here.
#[derive(Clone, Debug, Default)]
pub(super) struct Peers(Arc<Mutex<BTreeMap<PublicKey, Peer>>>);

impl Peers {
    pub fn with<T>(&self, peer: &PublicKey, act: impl FnOnce(&mut Peer) -> T) -> T {
        act(lock(&self.0).entry(peer.clone()).or_default())
    }

    /// Notes who sends on this channel, and shows each message to `read`.
    pub fn listen<R>(&self, receiver: R, read: fn(&mut Peer, &IoBuf)) -> Listener<R> {
        Listener { receiver, peers: self.clone(), read }
    }
}

#[derive(Debug)]
pub(super) struct Listener<R> {
    receiver: R,
    peers: Peers,
    read: fn(&mut Peer, &IoBuf),
}

impl<R: Receiver<PublicKey = PublicKey>> Receiver for Listener<R> {
    type Error = R::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, R::Error> {
        let (sender, bytes) = self.receiver.recv().await?;
        self.peers.with(&sender, |peer| {
            peer.heard_at = Some(Instant::now());
            (self.read)(peer, &bytes);
        });
        Ok((sender, bytes))
    }

    fn capacity(&self) -> NonZeroUsize {
        self.receiver.capacity()
    }
}
