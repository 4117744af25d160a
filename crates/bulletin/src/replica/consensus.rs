//! A replica's part in ordering one volume, on any runtime, disk and network.
//!
//! The engine, which is `commonware`'s simplex, votes on hashes. The [`proposer`](super::proposer) makes and judges the blocks,
//! the [`observer`](super::observer) takes the certificates, and the [`liaison`](super::liaison) does all that runs beside them.

use std::{
    collections::VecDeque,
    convert::Infallible,
    io,
    sync::{Arc, Mutex, atomic::Ordering},
    time::Duration,
};

use bytes::Bytes;
use commonware_codec::Encode;
use commonware_consensus::simplex::types::Certificate;
use commonware_consensus::{
    Viewable,
    simplex::{
        self,
        config::{Floor, ForwardPolicy, SkipPolicy},
        scheme::ed25519::Scheme,
        types::Vote,
    },
    types::{Epoch, ViewDelta},
};
use commonware_cryptography::{ed25519::PublicKey, sha256::Digest};
use commonware_p2p::{Blocker, Receiver, Recipients, Sender};
use commonware_parallel::Sequential;
use commonware_runtime::{
    Metrics, Storage, Supervisor,
    buffer::paged::{CacheRef, page_size},
};
use commonware_utils::{NZDuration, NZUsize};
use tokio::{sync::Notify, time::Instant};

use super::{
    ReplicaError,
    bodies::{Bodies, Body},
    demands::Demands,
    fetch,
    held::Held,
    inventory::{Inventory, carried_bytes},
    journal::{Disk, Item, Journal},
    leaps::Leaps,
    liaison::{Liaison, trade_blocks},
    lookout::Lookout,
    node::Node,
    notarized,
    observer::Observer,
    partitions::{JOURNAL, partition},
    peers::Peers,
    proposer::Proposer,
    rota::{Rota, term_of},
    runtime::{Host, NEVER, Runtime},
    start,
};
use crate::{
    Fork, Hash,
    block::RawBlock,
    certificate::{participants, signing_domain},
    chain::{MAX_UNCERTIFIED_BYTES, weight},
    lock,
};

/// The links to the other replicas, as channels.
pub(super) struct Links<S, R, B> {
    pub blocker: B,
    pub votes: (S, R),
    pub certificates: (S, R),
    pub missing_certificates: (S, R),
    pub blocks: (S, R),
    pub beats: (S, R),
}

/// What its tasks share. Locks are taken in the order of the fields, all after the pool's and before the budget's.
pub(super) struct Consensus {
    pub node: Arc<Node>,
    pub me: usize,
    pub keys: Vec<PublicKey>,
    pub rota: Rota,
    pub journal: Journal,
    /// Sends to one peer on the channel for blocks, ahead of what else waits for that link or behind it.
    pub send: Box<dyn Fn(usize, Bytes, bool) + Send + Sync>,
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

    /// Proposes our block to this replica.
    pub fn send_outline(&self, place: usize, block: &Hash) {
        let Some(body) = lock(&self.bodies).get(block) else { return };
        let pace = Duration::from_millis(self.node.config.timing().pace_ms);
        let (inventory, mut left) = (lock(&self.inventory), carried_bytes(&self.node.cluster, pace));
        let outline = body.outline(|_, hash, bytes| {
            let carries = bytes <= left && !inventory.holds(place, hash);
            left -= if carries { bytes } else { 0 };
            carries
        });
        (self.send)(place, outline, true);
    }

    /// Moves final blocks into the log, as far as it has room.
    pub fn deliver(&self) -> Result<(), Fork> {
        let Self { node, .. } = self;
        while node.log.has_room() {
            let next = lock(&self.bodies).next_final(node.log.height(), node.logged_view());
            match next {
                Err(missing) if self.body(&missing).is_some() => {}
                Err(missing) => {
                    lock(&self.bodies).want(missing, true, self.now());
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

/// Serves what `storage` proves final, and votes once that is `safe`.
pub(super) async fn take_part<E: Host, S, R>(
    runtime: Runtime<E>,
    storage: impl Storage + Metrics,
    node: Arc<Node>,
    links: Links<S, R, impl Blocker<PublicKey = PublicKey>>,
    safe: impl Future<Output = io::Result<()>>,
) -> Result<Infallible, ReplicaError>
where
    S: Sender<PublicKey = PublicKey>,
    R: Receiver<PublicKey = PublicKey>,
{
    let (cluster, timing) = (&node.cluster, node.config.timing());
    let scheme = Scheme::signer(&signing_domain(cluster), participants(cluster)?, node.key.clone());
    let (scheme, me) = scheme.zip(node.me).ok_or(ReplicaError::NotInCluster)?;
    let (keys, genesis) = (cluster.public_keys()?, Body::new(RawBlock::genesis(&cluster.namespace)));
    let mut bodies = Bodies::new(keys.len());
    bodies.insert(&genesis);
    let mut approved = Vec::new();
    let disk = Disk::open(storage, partition(&node, JOURNAL), |item| match item {
        Item::Block(block) => {
            let body = Body::new(block);
            body.is_on_disk.store(true, Ordering::Release);
            bodies.insert(&body);
        }
        Item::Finalization(certificate) => {
            if let Some(it) = node.verifier.parse(&certificate) {
                bodies.finalized(it.view().get(), it.proposal.payload.0, certificate);
            }
        }
        Item::Notarization(certificate) => approved.push(certificate),
        _ => {}
    })
    .await?;

    let Links { blocker, mut votes, mut certificates, missing_certificates, blocks, mut beats } = links;
    let lookout = |floor| Lookout::new(me, keys.len(), timing, floor, node.timer.now(), node.now_ms());
    let (journal, peers, sender) = (disk.journal.clone(), keys.clone(), blocks.0);
    let consensus = Arc::new(Consensus {
        node: node.clone(),
        me,
        keys: keys.clone(),
        rota: Rota::new(cluster)?,
        journal: journal.clone(),
        send: Box::new(move |place, message, is_urgent| {
            sender.clone().send(Recipients::One(peers[place].clone()), message, is_urgent);
        }),
        demands: Mutex::new(Demands::new(cluster, node.timer.now())),
        inventory: Mutex::new(Inventory::new(keys.len(), cluster.max_faulty())),
        bodies: Mutex::new(bodies),
        lookout: Mutex::new(lookout(0)),
        leaps: Mutex::default(),
        last_block: Mutex::default(),
        votes: Mutex::default(),
        offered: Notify::new(),
        finalized: Arc::default(),
    });
    // A block is served, and may be confirmed, while only the journal has it. This waits for no other replica.
    consensus.deliver()?;
    while !node.log.has_room() {
        node.log.room().await;
        consensus.deliver()?;
    }
    notarized::recall(&consensus, &approved);
    node.recalled.cancel();

    let vote = async {
        tokio::select! {
            biased;
            safe = safe => safe?,
            _ = async { tokio::join!(discard(&mut votes.1), discard(&mut certificates.1), discard(&mut beats.1)) } => {
                return Err(ReplicaError::EngineStopped);
            }
        }
        // The engine forgets its votes up to where it starts, so the log must not be in memory only.
        let (logged, newest, approved) = {
            // No block enters the log meanwhile.
            let _pool = lock(&node.pool);
            (node.log.certified(), node.floor(), notarized::chain(&node))
        };
        node.log.persist(logged.as_ref().map_or(0, |it| it.height())).await;
        logged.into_iter().for_each(|record| consensus.keep(&Body::new(record.block)));
        approved.iter().for_each(|(_, body)| consensus.keep(body));
        let (floor, last_approved) =
            (newest.as_ref().map_or(0, |it| it.view().get()), approved.last().map(|it| it.0.view().get()));
        *lock(&consensus.lookout) = lookout(last_approved.unwrap_or(floor));
        consensus.rota.term.send_replace(term_of(floor + 1));

        let held = |sender, is_urgent| Held { sender, journal: journal.clone(), is_urgent };
        let (peers, timeout) =
            (Peers::new(node.timer.clone()), Duration::from_millis(timing.leader_timeout_ms));
        let [votes, mut certificates, missing_certificates] =
            [(votes, true), (certificates, false), (missing_certificates, true)]
                .map(|((sender, receiver), is_urgent)| (held(sender, is_urgent), peers.listen(receiver)));
        let (peer, encode) = (&keys[(me + 1) % keys.len()], |it| Certificate::Notarization(it).encode());
        certificates.1.first.extend(approved.into_iter().map(|(it, _)| (peer.clone(), encode(it).into())));
        // A leader's timeout is about the longest round trip.
        let missing_certificates = fetch::channel(missing_certificates, &peers, timeout * 5 / 4);
        let announce = start::announce_the_log(&node, certificates.0.clone());
        let repeats = votes.0.clone();
        let proposer = Proposer::new(runtime.child("proposer"), consensus.clone());
        let config = simplex::Config {
            scheme,
            elector: consensus.rota.clone(),
            blocker,
            automaton: proposer.clone(),
            relay: proposer,
            reporter: Observer(consensus.clone()),
            strategy: Sequential,
            partition: "votes".into(),
            mailbox_size: NZUsize!(64),
            epoch: Epoch::zero(),
            floor: newest.map_or(Floor::Genesis(Digest(genesis.hash)), Floor::Finalized),
            replay_buffer: NZUsize!(1 << 16),
            write_buffer: NZUsize!(1 << 12),
            // Each of its syncs writes a whole page to the journal.
            page_cache: CacheRef::new(page_size(256), NZUsize!(64)),
            // The lookout alone ends a term.
            leader_timeout: NEVER,
            certification_timeout: 2 * NEVER,
            skip: SkipPolicy::Disabled,
            timeout_retry: timeout,
            view_retention: ViewDelta::new(16),
            fetch_timeout: NZDuration!(Duration::from_millis(2 * timing.view_timeout_ms)),
            fetch_retry_delay: Duration::from_millis(50),
            forward: ForwardPolicy::Disabled,
            track_historical_votes: false,
        };
        tracing::info!(height = node.log.height(), volume = node.number, "voting");
        node.status.set_voting(true);
        let runtime = runtime.child("simplex").for_consensus(journal.clone(), consensus.rota.clone());
        let engine = simplex::Engine::new(runtime, config).start(votes, certificates, missing_certificates);
        tokio::select! {
            biased;
            _ = engine => Err(ReplicaError::EngineStopped),
            stopped = async {
                // To give up the term before then would let the next leader leave those blocks out.
                notarized::until_left(&node, last_approved.unwrap_or(0)).await;
                Liaison::new(&consensus, held(beats.0, true), repeats).keep(beats.1).await
            } => stopped,
            never = announce => match never {},
        }
    };
    tokio::select! {
        biased;
        Err(error) = disk.keep_syncing(&node.log) => Err(error.into()),
        () = trade_blocks(&consensus, blocks.1) => Err(ReplicaError::EngineStopped),
        stopped = vote => stopped,
    }
}

async fn discard(receiver: &mut impl Receiver) {
    while receiver.recv().await.is_ok() {}
}
