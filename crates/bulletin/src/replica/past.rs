//! The views that were over before this replica began to vote, and how it keeps out of them.
//!
//! A block is final once a quorum has voted to finalize it, even if all of them crash before they see its certificate. Each
//! of them has the block and its notarization on disk by then. So a replica's [`Mark`] is the newest notarization that it
//! may have voted to finalize, or a newer certificate, or a newer mark that it was shown.
//!
//! An engine that waits for its disk may hold others' votes to finalize, and add its own long after they have forgotten
//! theirs. Each of them has sent the notarization first. So the [`Tap`] takes those into the mark, whatever the engine does.
//!
//! The engine can start only from a certificate. Between that and the mark it would time out, and vote to skip a block that
//! may be final. So the [`Gate`] lets no vote of those views in or out, and the engine leaves them by the notarization.
//!
//! An earlier run may also have voted in a few views beyond the mark, and others may complete a certificate with that vote
//! long after they have testified. In those *doubtful* views the replica neither proposes nor votes to finalize, and it votes
//! to skip one only after `f + 1` others have. Only `f` replicas are outside a certificate, so none of its voters can be the
//! first of them to vote for skipping its block, however many have forgotten it.

use std::{
    collections::BTreeMap,
    io,
    num::NonZeroUsize,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::SystemTime,
};

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_codec::{DecodeExt, Encode, ReadExt};
use commonware_consensus::{
    Viewable,
    simplex::{
        scheme::ed25519::Scheme,
        types::{Artifact, Proposal, Vote},
    },
};
use commonware_cryptography::{certificate::Verifier as _, ed25519::PublicKey, sha256::Digest};
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients};
use commonware_runtime::{IoBufs, ReadOptions, buffer::paged::CacheRef};
use commonware_storage::journal::segmented::variable::{Config, Journal};
use commonware_utils::NZUsize;

use super::{node::Node, partitions::partition, runtime::Runtime};
use crate::{
    certificate::{Finalization, MAX_CERTIFICATE_BYTES, Mark, Verifier},
    lock,
};

/// What a replica knows of a volume's views, from its own disk and from others.
#[derive(Default)]
pub(super) struct Past {
    mark: Mutex<Option<Mark>>,
    /// The newest mark that is a certificate.
    floor: Mutex<Option<Finalization>>,
    /// The newest nullification.
    skipped: Mutex<Option<Mark>>,
    /// Whether the marks on its own disk are among those.
    is_recalled: AtomicBool,
    /// Whether it has begun to vote in this run of its process. No disk can say so.
    has_rejoined: AtomicBool,
    /// The newest view that its own engine has left.
    left: AtomicU64,
    bars: Arc<Mutex<Bars>>,
    tapped: Tapped,
}

/// Which votes the gate stops.
#[derive(Debug, Default)]
struct Bars {
    /// No vote in this view or an earlier one passes.
    closed: u64,
    /// The last doubtful view.
    doubtful: u64,
    /// How many others must have voted to skip a doubtful view before this replica does.
    seconders: usize,
    /// The view that each peer has last voted to skip. An engine repeats that vote for as long as it stays in the view.
    skips: BTreeMap<PublicKey, u64>,
}

impl Bars {
    /// This holds both ways, since the engine counts its own vote even if that was never sent.
    fn stops(&self, vote: &Vote<Scheme, Digest>) -> bool {
        let view = vote.view().get();
        view <= self.closed || (view <= self.doubtful && matches!(vote, Vote::Finalize(_)))
    }

    /// The engine may count such a vote, since it makes a quorum only with `2f` others.
    fn holds_back(&self, vote: &Vote<Scheme, Digest>) -> bool {
        let view = vote.view().get();
        view <= self.doubtful
            && matches!(vote, Vote::Nullify(_))
            && self.skips.values().filter(|skipped| **skipped == view).count() < self.seconders
    }
}

/// The newest notarization that each peer has sent, with its view. It is checked only if a testimony is wanted, so a liar
/// can spoil its own, but no other's.
type Tapped = Arc<Mutex<BTreeMap<PublicKey, (u64, Bytes)>>>;

impl Past {
    /// Takes in a mark or a nullification that is known to be valid.
    pub fn keep(&self, mark: Mark) {
        match &mark {
            Mark::Nullification(_) => return keep_newer(&self.skipped, mark),
            Mark::Finalization(certificate) => keep_newer(&self.floor, certificate.clone()),
            Mark::Notarization(_) => {}
        }
        keep_newer(&self.mark, mark);
    }

    pub fn mark(&self) -> Option<Mark> {
        lock(&self.mark).clone()
    }

    /// The mark, and then the newest nullification if that is of a later view.
    fn newest(&self) -> impl Iterator<Item = Mark> {
        let (mark, skipped) = (self.mark(), lock(&self.skipped).clone());
        let skipped = skipped.filter(|skipped| mark.as_ref().is_none_or(|mark| mark.view() < skipped.view()));
        mark.into_iter().chain(skipped)
    }

    /// What a testimony carries.
    pub fn evidence(&self) -> Bytes {
        self.newest().flat_map(|it| it.encode()).collect()
    }

    pub fn floor(&self) -> Option<Finalization> {
        lock(&self.floor).clone()
    }

    pub fn is_recalled(&self) -> bool {
        self.is_recalled.load(Ordering::Acquire)
    }

    /// Whether it has rejoined, and has since left every view in which an earlier run may have voted.
    pub fn is_witness(&self) -> bool {
        self.has_rejoined.load(Ordering::Acquire)
            && self.left.load(Ordering::Acquire) >= lock(&self.bars).doubtful
    }

    /// Makes every view doubtful, up to so many `views` beyond the newest that is known to be over.
    pub fn doubt(&self, views: u64) {
        let over = self.newest().last().map_or(0, |it| it.view().get());
        lock(&self.bars).doubtful = over.saturating_add(views);
    }

    /// From now on it votes only above its mark, which this returns, and to skip a doubtful view only after so many others.
    pub fn close(&self, seconders: usize) -> Option<Mark> {
        let (mark, mut bars) = (self.mark(), lock(&self.bars));
        (bars.closed, bars.seconders) = (mark.as_ref().map_or(0, |mark| mark.view().get()), seconders);
        self.is_recalled.store(true, Ordering::Release);
        self.has_rejoined.store(true, Ordering::Release);
        mark
    }

    /// Lets the engine vote in every view above its floor.
    pub fn reopen(&self) {
        *lock(&self.bars) = Bars::default();
    }

    pub fn may_have_voted_in(&self, view: &impl Viewable) -> bool {
        let bars = lock(&self.bars);
        view.view().get() <= bars.closed.max(bars.doubtful)
    }

    pub fn leave(&self, view: &impl Viewable) {
        self.left.fetch_max(view.view().get(), Ordering::Release);
    }

    /// Whether the engine has yet to leave this view.
    pub fn is_before(&self, view: &impl Viewable) -> bool {
        self.left.load(Ordering::Acquire) < view.view().get()
    }

    /// Whether the engine is still in a view in which it may not vote.
    pub fn holds_the_engine(&self) -> bool {
        self.left.load(Ordering::Acquire) < lock(&self.bars).closed
    }

    pub fn gate<T>(&self, inner: T) -> Gate<T> {
        Gate { inner, bars: self.bars.clone() }
    }

    pub fn tap<R>(&self, inner: R) -> Tap<R> {
        Tap { inner, tapped: self.tapped.clone() }
    }

    /// Takes in what the tap has seen.
    pub fn keep_tapped(&self, verifier: &Verifier) {
        // It holds the lock throughout, so that no other testimony goes out without these.
        let mut tapped = lock(&self.tapped);
        tapped
            .values()
            .flat_map(|(_, mark)| verifier.evidence(mark.clone()))
            .for_each(|mark| self.keep(mark));
        tapped.clear();
    }
}

fn keep_newer<T: Viewable>(slot: &Mutex<Option<T>>, new: T) {
    let mut slot = lock(slot);
    if slot.as_ref().is_none_or(|old| old.view() < new.view()) {
        *slot = Some(new);
    }
}

/// Reads the marks in the engine's journal. The engine must not be running.
pub(super) async fn recall(
    runtime: Runtime,
    node: &Node,
    scheme: &Scheme,
    cache: CacheRef,
) -> io::Result<()> {
    let name = partition(node, "votes");
    let folder = node.config.data_dir.join("engine").join(&name);
    let unreadable = |error| io::Error::other(format!("{}: {error}", folder.display()));
    let config = Config {
        partition: name,
        compression: None,
        codec_config: scheme.certificate_codec_config(),
        page_cache: cache,
        write_buffer: NZUsize!(1 << 16),
    };
    let journal = Journal::<_, Artifact<Scheme, Digest>>::init(runtime, config).await.map_err(unreadable)?;
    let replay = journal.replay(0, 0, NZUsize!(1 << 20), ReadOptions::DONT_CACHE).await;
    let (mut replay, mut notarized) = (replay.map_err(unreadable)?, BTreeMap::new());
    while let Some(item) = replay.next().await {
        match item.map_err(unreadable)?.3 {
            Artifact::Notarization(notarization) => _ = notarized.insert(notarization.view(), notarization),
            // The engine "certifies" a block once that is on its disk, and only then votes to finalize it.
            Artifact::Certification(round, true) => {
                notarized
                    .remove(&round.view())
                    .into_iter()
                    .for_each(|it| node.past.keep(Mark::Notarization(it)));
            }
            Artifact::Finalization(certificate) => node.past.keep(Mark::Finalization(certificate)),
            Artifact::Nullification(it) => node.past.keep(Mark::Nullification(it)),
            _ => {}
        }
    }
    node.past.is_recalled.store(true, Ordering::Release);
    Ok(())
}

/// The receiving end of the channel for certificates.
#[derive(Debug)]
pub(super) struct Tap<R> {
    inner: R,
    tapped: Tapped,
}

const NOTARIZATION: u8 = 0;

/// A peer also sends old notarizations, such as one that it has only just fetched.
fn note(tapped: &Tapped, sender: &PublicKey, message: &[u8]) {
    let [NOTARIZATION, rest @ ..] = message else { return };
    if rest.len() > MAX_CERTIFICATE_BYTES {
        return;
    }
    let message = Bytes::copy_from_slice(message);
    let Ok(proposal) = Proposal::<Digest>::read(&mut message.slice(1..)) else { return };
    let (view, mut tapped) = (proposal.view().get(), lock(tapped));
    if tapped.get(sender).is_none_or(|(newest, _)| *newest < view) {
        tapped.insert(sender.clone(), (view, message));
    }
}

impl<R: Receiver<PublicKey = PublicKey>> Receiver for Tap<R> {
    type Error = R::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, R::Error> {
        let (sender, message) = self.inner.recv().await?;
        note(&self.tapped, &sender, message.as_ref());
        Ok((sender, message))
    }

    fn capacity(&self) -> NonZeroUsize {
        self.inner.capacity()
    }
}

/// Either end of the channel for votes.
#[derive(Clone, Debug)]
pub(super) struct Gate<T> {
    inner: T,
    bars: Arc<Mutex<Bars>>,
}

impl<R: Receiver<PublicKey = PublicKey>> Receiver for Gate<R> {
    type Error = R::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, R::Error> {
        loop {
            let (sender, message) = self.inner.recv().await?;
            // What is no vote passes, so that the engine bans its sender.
            let Ok(vote) = Vote::decode(message.clone()) else { return Ok((sender, message)) };
            let mut bars = lock(&self.bars);
            if let Vote::Nullify(_) = vote {
                bars.skips.insert(sender.clone(), vote.view().get());
            }
            if !bars.stops(&vote) {
                return Ok((sender, message));
            }
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        self.inner.capacity()
    }
}

impl<S: LimitedSender> LimitedSender for Gate<S> {
    type PublicKey = S::PublicKey;
    type Checked<'a> = Gate<S::Checked<'a>>;

    fn check(&mut self, recipients: Recipients<S::PublicKey>) -> Result<Self::Checked<'_>, SystemTime> {
        Ok(Gate { inner: self.inner.check(recipients)?, bars: self.bars.clone() })
    }
}

impl<S: CheckedSender> CheckedSender for Gate<S> {
    type PublicKey = S::PublicKey;

    fn recipients(&self) -> Vec<S::PublicKey> {
        self.inner.recipients()
    }

    fn send(self, message: impl Into<IoBufs> + Send, priority: bool) -> Unreliable<Feedback> {
        let message = message.into().coalesce();
        let is_barred = Vote::decode(message.clone()).is_ok_and(|vote| {
            let bars = lock(&self.bars);
            bars.stops(&vote) || bars.holds_back(&vote)
        });
        if is_barred { Unreliable::new(Feedback::Ok) } else { self.inner.send(message, priority) }
    }
}

#[cfg(test)]
mod tests {
    use commonware_consensus::types::{Epoch, Round, View};
    use commonware_cryptography::Signer;

    use super::*;
    use crate::ReplicaKey;

    #[test]
    fn a_late_notarization_of_an_older_view_hides_no_newer_one() {
        let (tapped, peer) = (Tapped::default(), ReplicaKey::from_bytes([1; 32]).signer().public_key());
        let notarization = |view| {
            let proposal =
                Proposal::new(Round::new(Epoch::zero(), View::new(view)), View::new(0), Digest([0; 32]));
            [&[NOTARIZATION][..], &proposal.encode(), b"signatures"].concat()
        };
        for view in [7, 300, 9] {
            note(&tapped, &peer, &notarization(view));
        }
        assert_eq!(lock(&tapped)[&peer].1, notarization(300));
    }
}
