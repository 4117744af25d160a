//! A replica's part in ordering one volume, on any runtime, disk and network.
//!
//! The engine, which is `commonware`'s simplex, votes on hashes. The [`proposer`](super::proposer) makes and judges the blocks,
//! the [`observer`](super::observer) takes the certificates, and the [`liaison`](super::liaison) does all that runs beside them.

use std::{
    convert::Infallible,
    io,
    sync::{Arc, Mutex, atomic::Ordering},
    time::Duration,
};

use commonware_actor::Unreliable;
use commonware_consensus::{
    Viewable,
    simplex::{
        self,
        config::{Floor, ForwardPolicy, SkipPolicy},
        scheme::ed25519::Scheme,
    },
    types::{Epoch, ViewDelta},
};
use commonware_cryptography::{ed25519::PublicKey, sha256::Digest};
use commonware_p2p::{Blocker, Receiver};
use commonware_parallel::Sequential;
use commonware_runtime::{
    Metrics, Storage, Supervisor,
    buffer::paged::{CacheRef, page_size},
};
use commonware_utils::{NZDuration, NZUsize};
use tokio::sync::Notify;

use super::{
    ReplicaError,
    bodies::{Bodies, Body},
    consensus::Consensus,
    demands::Demands,
    inventory::Inventory,
    journal::{Disk, Item},
    liaison::{Liaison, trade_blocks},
    lookout::Lookout,
    node::Node,
    notarized::{self, Preceded},
    observer::Observer,
    outbox::Outbox,
    partitions::{JOURNAL, partition},
    proposer::Proposer,
    rota::{NEVER, Rota, term_of},
    runtime::{Host, Runtime},
    start,
};
use crate::{
    block::RawBlock,
    certificate::{participants, signing_domain},
    lock,
};

/// The links to the other replicas, as channels.
pub(super) struct Links<R, B> {
    pub blocker: B,
    pub votes: (Outbox, R),
    pub certificates: (Outbox, R),
    pub missing_certificates: (Outbox, R),
    pub blocks: (Outbox, R),
    pub beats: (Outbox, R),
}

/// Serves what `storage` proves final, and votes once that is `safe`.
pub(super) async fn take_part<E: Host, R: Receiver<PublicKey = PublicKey>>(
    runtime: Runtime<E>,
    storage: impl Storage + Metrics,
    node: Arc<Node>,
    links: Links<R, impl Blocker<PublicKey = PublicKey>>,
    safe: impl Future<Output = io::Result<()>>,
) -> Result<Infallible, ReplicaError> {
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
    let journal = disk.journal.clone();
    let consensus = Arc::new(Consensus {
        node: node.clone(),
        me,
        keys: keys.clone(),
        rota: Rota::new(cluster)?,
        journal: journal.clone(),
        blocks: blocks.0,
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

        let held = |sender: Outbox, is_urgent| sender.held_by(journal.clone(), is_urgent);
        let votes = (held(votes.0, true), votes.1);
        let certificates = (
            held(certificates.0, false),
            Preceded::new(approved, &keys[(me + 1) % keys.len()], certificates.1),
        );
        let (requests, answers) = missing_certificates;
        let missing_certificates = (sparing_the_silent(held(requests, true), consensus.clone()), answers);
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
            epoch: Epoch::new(cluster.epoch),
            floor: newest.map_or(Floor::Genesis(Digest(genesis.hash)), Floor::Finalized),
            replay_buffer: NZUsize!(1 << 16),
            write_buffer: NZUsize!(1 << 12),
            // Each of its syncs writes a whole page to the journal.
            page_cache: CacheRef::new(page_size(256), NZUsize!(64)),
            // The lookout alone ends a term.
            leader_timeout: NEVER,
            certification_timeout: 2 * NEVER,
            skip: SkipPolicy::Disabled,
            timeout_retry: Duration::from_millis(timing.leader_timeout_ms),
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

/// The engine asks one peer at a time for a certificate that it lacks, and waits long. When a request is rejected it tries
/// another at once, so it is kept from asking those that have fallen silent.
fn sparing_the_silent(requests: Outbox, consensus: Arc<Consensus>) -> Outbox {
    requests.through(move |to, message, send| {
        let (message, lookout) = (message.coalesce(), lock(&consensus.lookout));
        // The library's messages start with a request's number, and then a 0 if they are that request.
        let is_request = message.as_ref().get(8) == Some(&0);
        let is_heard = |peer| consensus.place_of(peer).is_some_and(|it| lookout.hears(it, consensus.now()));
        if is_request && !to.iter().any(is_heard) { Unreliable::Rejected } else { send(message.into()) }
    })
}

async fn discard(receiver: &mut impl Receiver) {
    while receiver.recv().await.is_ok() {}
}
