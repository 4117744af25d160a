//! Blocks that a quorum has approved, beyond the newest that this replica knows to be final.
//!
//! Its vote to finalize one may have made it final, and confirmed, although the certificate never came. If all who had that lose
//! their disks, these are the last copies. So a [witness](super::witnesses) hands them over, **each with its body,** which leaves a
//! liar nothing to withhold. A starting engine gets them before anything else, and goes on from the last.

use std::{
    io,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bytes::Bytes;
use commonware_codec::Encode;
use commonware_consensus::{Viewable, simplex::types::Certificate};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{Message, Receiver};
use tokio::io::AsyncWriteExt;

use super::{bodies::Body, consensus::Consensus, node::Node};
use crate::{
    Hash, Record, ReplicaInfo,
    block::{Challenge, Malformed, RawBlock},
    certificate::Notarization,
    head::Signed,
    lock,
    wire::{self, Request, Response},
};

/// Far more than are ever in flight.
const MAX_BLOCKS: usize = 64;

pub(super) type Notarized = (Notarization, Arc<Body>);

/// The view that was asked about, and the hashes of the blocks in the answer.
struct Answer(u64, Vec<Hash>);

impl Signed for Answer {
    const DOMAIN: &[u8] = b"_NOTARIZED";

    fn fields(&self) -> Vec<u8> {
        [&self.0.to_be_bytes(), self.1.as_flattened()].concat()
    }
}

/// The view and the hash of the block that an engine would start from.
fn floor(node: &Node) -> (u64, Hash) {
    let genesis = || (0, RawBlock::genesis(&node.cluster.namespace).header().hash());
    node.floor().map_or_else(genesis, |it| (it.view().get(), it.proposal.payload.0))
}

pub(super) fn keep(node: &Node, notarization: Notarization, body: Arc<Body>) {
    let ((floor, _), mut all) = (floor(node), lock(&node.notarized));
    all.insert(notarization.view().get(), (notarization, body));
    *all = all.split_off(&(floor + 1));
}

/// Takes the notarizations that an earlier run has left in the journal.
pub(super) fn recall(Consensus { node, bodies, .. }: &Consensus, notarizations: &[Bytes]) {
    for it in notarizations.iter().rev().take(MAX_BLOCKS).filter_map(|it| node.verifier.notarization(it)) {
        let body = lock(bodies).get(&it.proposal.payload.0);
        body.into_iter().for_each(|body| keep(node, it.clone(), body));
    }
}

/// Resolves once the engine has left this view, which waits for no peer. A view's timeout bounds even that.
pub(super) async fn until_left(node: &Node, view: u64) {
    let end = node.timer.now() + Duration::from_millis(node.config.timing().view_timeout_ms);
    while node.left_view.load(Ordering::Acquire) < view && node.timer.now() < end {
        node.timer.sleep(Duration::from_millis(1)).await;
    }
}

/// The unbroken chain from the floor that ends in the latest view, oldest first. No later view can have left out a final block.
pub(super) fn chain(node: &Node) -> Vec<Notarized> {
    let ((floor, hash), all) = (floor(node), lock(&node.notarized));
    let down_from = |last| {
        let parent =
            |(it, _): &&Notarized| all.get(&it.proposal.parent.get()).filter(|it| it.0.view().get() > floor);
        let chain = Vec::from_iter(std::iter::successors(Some(last), parent));
        (chain.last()?.1.block.parent == hash)
            .then(|| chain.into_iter().rev().take(MAX_BLOCKS).cloned().collect())
    };
    all.range(floor + 1..).rev().find_map(|(_, last)| down_from(last)).unwrap_or_default()
}

/// A starting engine's channel for certificates, on which such a chain comes before all else.
#[derive(Debug)]
pub(super) struct Preceded<R>(std::vec::IntoIter<Message<PublicKey>>, R);

impl<R> Preceded<R> {
    /// It seems to come from this peer.
    pub fn new(chain: Vec<Notarized>, peer: &PublicKey, receiver: R) -> Self {
        let message = |(it, _)| (peer.clone(), Certificate::Notarization(it).encode().into());
        Self(Vec::from_iter(chain.into_iter().map(message)).into_iter(), receiver)
    }
}

impl<R: Receiver<PublicKey = PublicKey>> Receiver for Preceded<R> {
    type Error = R::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, R::Error> {
        match self.0.next() {
            Some(message) => Ok(message),
            None => self.1.recv().await,
        }
    }

    fn capacity(&self) -> std::num::NonZeroUsize {
        self.1.capacity()
    }
}

/// The last view of such a chain.
pub(super) fn end(node: &Node, chain: &[Notarized]) -> u64 {
    chain.last().map_or_else(|| floor(node).0, |(it, _)| it.view().get())
}

/// For a replica whose chain ends in `view`.
pub(super) fn answer(node: &Node, view: u64, challenge: &Challenge) -> Vec<Response> {
    let chain = Some(chain(node)).filter(|chain| end(node, chain) > view).unwrap_or_default();
    let signature =
        Answer(view, chain.iter().map(|(_, it)| it.hash).collect()).sign(&node.cluster, &node.key, challenge);
    let record =
        |(it, body): Notarized| Response::Record(Record::new(body.block.clone(), Some(it.encode())).into());
    chain.into_iter().map(record).chain([Response::Notarized { signature }]).collect()
}

/// Takes what this replica has, and fails unless that was all.
pub(super) async fn ask(node: &Node, replica: &ReplicaInfo) -> io::Result<()> {
    let (mut frames, mut write) = wire::connect(&replica.client_address, node.cluster.namespace).await?;
    let (challenge, mut answer) = (rand::random(), Answer(end(node, &chain(node)), Vec::new()));
    write.write_all(&Request::Notarized { challenge, view: answer.0 }.frame()).await?;
    let verified =
        |it: &Bytes, hash| node.verifier.notarization(it).filter(|it| it.proposal.payload.0 == hash);
    loop {
        match wire::receive(&mut frames).await? {
            Response::Record(record) if answer.1.len() < MAX_BLOCKS => {
                let notarization = record.certificate.and_then(|it| verified(&it, record.hash));
                let notarization = notarization.ok_or(Malformed("a block without a quorum"))?;
                keep(node, notarization, Body::new(record.block));
                answer.1.push(record.hash);
            }
            Response::Notarized { signature }
                if answer.is_signed(&node.cluster, replica, &challenge, &signature) =>
            {
                return Ok(());
            }
            other => return Err(other.unexpected()),
        }
    }
}
