//! What the tasks that [order one volume](super::ordering) share.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, atomic::Ordering},
    time::Duration,
};

use bytes::Bytes;
use commonware_consensus::simplex::{scheme::ed25519::Scheme, types::Vote};
use commonware_cryptography::{ed25519::PublicKey, sha256::Digest};
use commonware_p2p::{Recipients, Sender};
use tokio::{sync::Notify, time::Instant};

use super::{
    bodies::{Bodies, Body},
    demands::Demands,
    inventory::{Inventory, carried_bytes},
    journal::{Item, Journal},
    leaps::Leaps,
    lookout::Lookout,
    node::Node,
    outbox::Outbox,
    rota::Rota,
};
use crate::{
    Fork, Hash,
    chain::{MAX_UNCERTIFIED_BYTES, weight},
    lock,
};

/// Locks are taken in the order of the fields, all after the pool's and before the budget's.
pub(super) struct Consensus {
    pub node: Arc<Node>,
    pub me: usize,
    pub keys: Vec<PublicKey>,
    pub rota: Rota,
    pub journal: Journal,
    pub blocks: Outbox,
    pub demands: Mutex<Demands>,
    pub inventory: Mutex<Inventory>,
    pub bodies: Mutex<Bodies>,
    pub lookout: Mutex<Lookout>,
    pub leaps: Mutex<Leaps>,
    /// The last block that we have proposed or judged: when, and in which view.
    pub last_block: Mutex<Option<(Instant, u64, Arc<Body>)>>,
    /// Our last votes for blocks that are not final, oldest first. The engine sends each only once.
    pub votes: Mutex<VecDeque<Vote<Scheme, Digest>>>,
    /// Wakes those that wait for a block.
    pub offered: Notify,
    /// Wakes the liaison.
    pub finalized: Arc<Notify>,
}

impl Consensus {
    pub fn now(&self) -> Instant {
        self.node.timer.now()
    }

    /// Runs `act` with the blocks, and with a way to find the entries that this replica holds.
    pub fn with_entries<T>(&self, act: impl FnOnce(&mut Bodies, &dyn Fn(&Hash) -> Option<Bytes>) -> T) -> T {
        let (pool, demands) = (lock(&self.node.pool), lock(&self.demands));
        act(&mut lock(&self.bodies), &|hash| {
            Some(pool.get(hash).or_else(|| demands.get(hash))?.entry.clone())
        })
    }

    /// Whatever is sent after this waits until the block is on disk, and so does its way into the log.
    pub fn keep(&self, body: &Arc<Body>) {
        let mut bodies = lock(&self.bodies);
        if bodies.insert(body) {
            self.journal.write(&Item::Block(body.block.clone()));
            let (body, finalized) = (body.clone(), self.finalized.clone());
            self.journal.hold(move || {
                body.is_on_disk.store(true, Ordering::Release);
                finalized.notify_one();
            });
            self.offered.notify_waiters();
        }
    }

    /// The block with this hash, if we have all that it takes.
    fn find(&self, hash: &Hash) -> Option<Arc<Body>> {
        let known = lock(&self.bodies).get(hash);
        let logged = || self.node.log.certified().filter(|it| it.hash == *hash).map(|it| Body::new(it.block));
        known.or_else(|| self.with_entries(|bodies, find| bodies.build(hash, &find))).or_else(logged)
    }

    /// The same for one that we have voted for, or a quorum has. It is then [kept](Self::keep).
    pub fn body(&self, hash: &Hash) -> Option<Arc<Body>> {
        self.find(hash).inspect(|body| self.keep(body))
    }

    /// The same, but it asks the other replicas until it has the block.
    pub async fn fetch(&self, hash: Hash) -> Arc<Body> {
        let body = self.fetch_unjudged(hash).await;
        self.keep(&body);
        body
    }

    pub async fn fetch_unjudged(&self, hash: Hash) -> Arc<Body> {
        loop {
            let (offered, arrived) = (self.offered.notified(), self.node.arrived.notified());
            if let Some(body) = self.find(&hash) {
                return body;
            }
            lock(&self.bodies).want(hash, false, self.now());
            tokio::select! {
                biased;
                () = offered => {}
                () = arrived => {}
                () = self.node.timer.sleep(Duration::from_millis(100)) => {}
            }
        }
    }

    pub fn place_of(&self, peer: &PublicKey) -> Option<usize> {
        self.keys.iter().position(|key| key == peer).filter(|place| *place != self.me)
    }

    /// Sends to one peer on the channel for blocks, ahead of what else waits for that link or behind it.
    pub fn send(&self, place: usize, message: Bytes, is_urgent: bool) {
        self.blocks.clone().send(Recipients::One(self.keys[place].clone()), message, is_urgent);
    }

    pub fn broadcast(&self, block: &Hash) {
        (0..self.keys.len())
            .filter(|place| *place != self.me)
            .for_each(|place| self.send_outline(place, block));
    }

    pub fn send_outline(&self, place: usize, block: &Hash) {
        let Some(body) = lock(&self.bodies).get(block) else { return };
        let pace = Duration::from_millis(self.node.config.timing().pace_ms);
        let usual_bytes = lock(&self.bodies).usual_bytes();
        let (inventory, mut left) =
            (lock(&self.inventory), carried_bytes(&self.node.cluster, pace, usual_bytes));
        let outline = body.outline(|_, hash, bytes| {
            let carries = bytes <= left && !inventory.holds(place, hash);
            left -= if carries { bytes } else { 0 };
            carries
        });
        self.send(place, outline, true);
    }

    /// Moves final blocks into the log, as far as it has room.
    pub fn deliver(&self) -> Result<(), Fork> {
        let Self { node, .. } = self;
        while node.log.has_room() {
            let next = lock(&self.bodies).next_final(node.log.height(), node.logged_view());
            match next {
                Err(missing) if self.body(&missing).is_some() => {}
                Err(missing) => {
                    lock(&self.bodies).want_final(missing, node.log.height(), self.now());
                    break;
                }
                // Readers could not take a long run without certificates, so that is left to this replica's own reader.
                Ok(records) if records.iter().map(weight).sum::<usize>() > MAX_UNCERTIFIED_BYTES / 2 => break,
                Ok(records) if records.is_empty() => break,
                Ok(records) => records.iter().try_for_each(|record| node.accept(record))?,
            }
        }
        Ok(())
    }

    /// Our clock's reading, unless it has just leapt ahead of the log's.
    pub fn believed_time_ms(&self, logs_time_ms: u64) -> Option<u64> {
        let now_ms = self.node.now_ms();
        let believes = lock(&self.leaps).believes(now_ms, self.now(), logs_time_ms);
        self.node.status.set_doubts_its_clock(!believes);
        believes.then_some(now_ms)
    }
}
