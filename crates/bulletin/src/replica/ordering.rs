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

use commonware_codec::Encode;
use commonware_consensus::{
    Viewable,
    simplex::{
        self,
        config::{Floor, ForwardPolicy, SkipPolicy},
        scheme::ed25519::Scheme,
        types::Certificate,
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
use tokio::sync::Notify;

use super::{
    ReplicaError,
    bodies::{Bodies, Body},
    consensus::Consensus,
    demands::Demands,
    fetch,
    held::Held,
    inventory::Inventory,
    journal::{Disk, Item},
    liaison::{Liaison, trade_blocks},
    lookout::Lookout,
    node::Node,
    notarized,
    observer::Observer,
    partitions::{JOURNAL, partition},
    peers::Peers,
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
pub(super) struct Links<S, R, B> {
    pub blocker: B,
    pub votes: (S, R),
    pub certificates: (S, R),
    pub missing_certificates: (S, R),
    pub blocks: (S, R),
    pub beats: (S, R),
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
