//! Whether the holders of one key have signed one checkpoint, worked out without the log before it.
//!
//! A snapshot's own account of who the members are proves nothing: its forger would name themselves. But a group key is
//! `S + H(context, dealings)·G`, where `S` is the sum of those dealings' constant terms. All that decides `S` is under
//! the hash, so nobody can find a second ceremony that gives the same key. The context lists the members' encryption
//! keys, and each of those has signed a card that names an identity. So whoever knows the key can tell its true
//! committee from any other.
//!
//! That holds only for a ceremony that *makes* a key, and only if the hashed bytes can be read in one way. So the context
//! is built here and never read, and each dealing is checked as one on the log is.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};
use threshold::keygen::{Context, Dealing, GroupKey};

use crate::{
    Body, CeremonyId, Checkpoint, Committee, Digest, Entry, Key, MemberIndex, State, Statement, Volume,
    basis::REMEMBERED_BLOCKS, entry::concerns_succession, volume::check_replicas,
};

/// The 128 dealings of the largest committee take 1.6 MB.
const MAX_CREDENTIALS_BYTES: usize = 2 << 20;

/// Who can vouch for a snapshot, and where they do. It is all that is read of one before they have. Nothing in it is checked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Credentials {
    /// The volume that holds the blocks after the snapshot.
    pub volume: Arc<Volume>,
    /// The ceremony that made the active key.
    pub ceremony: CeremonyId,
    /// Its members.
    pub committee: Arc<Committee>,
    /// Its counted dealings as they stand on the log, in their dealers' order.
    pub dealings: Vec<(MemberIndex, Vec<u8>)>,
}

impl Credentials {
    /// A state has them once it has a key.
    pub fn of(state: &State) -> Option<Self> {
        let ceremony = state.ceremony(state.active()?.ceremony)?;
        Some(Self {
            volume: Arc::clone(state.volume()),
            ceremony: ceremony.id,
            committee: Arc::clone(&ceremony.committee),
            dealings: ceremony.counted().iter().map(|it| (it.dealer(), it.to_bytes())).collect(),
        })
    }

    /// The form that goes into a snapshot.
    pub fn to_bytes(&self) -> Vec<u8> {
        crate::encode(self)
    }

    /// Reads a stranger's bytes.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let bounded = (bytes.len() <= MAX_CREDENTIALS_BYTES).then_some(bytes)?;
        postcard::from_bytes(bounded).ok().filter(|it: &Self| check_replicas(&it.volume.replicas, 1).is_ok())
    }

    /// The key that this committee has made with these dealings, in this federation.
    fn key(&self, federation: &Digest) -> Option<Key> {
        self.committee.check().ok()?;
        let keys = self.committee.members.iter().map(|card| card.encryption.point());
        let context = Context {
            federation: federation.0,
            ceremony: self.ceremony.0,
            threshold: self.committee.threshold,
            encryption_keys: keys.collect::<Option<_>>()?,
            reshares: None,
        };
        let posted = Vec::from_iter(self.dealings.iter().map(|(dealer, it)| (&it[..], &context, *dealer)));
        let dealings: Vec<_> = Dealing::check_all(&posted).into_iter().collect::<Result<_, _>>().ok()?;
        Some(GroupKey::derive(&context, &Vec::from_iter(&dealings)).ok()?.output_key().into())
    }
}

/// The count of a key's holders that have signed a checkpoint on the log.
pub struct Endorsement {
    federation: Digest,
    checkpoint: Checkpoint,
    holders: Arc<Committee>,
    signed: BTreeSet<MemberIndex>,
}

impl Endorsement {
    /// Members' signatures count only in so many blocks after the checkpoint.
    pub const BLOCKS: u64 = REMEMBERED_BLOCKS as u64;

    /// Starts the count. `None` unless the credentials prove that their committee has made `group_key`.
    pub fn new(
        federation: Digest,
        checkpoint: Checkpoint,
        claimed: &Credentials,
        group_key: Key,
    ) -> Option<Self> {
        let holders = Arc::clone(&claimed.committee);
        (claimed.key(&federation)? == group_key).then(|| Self {
            federation,
            checkpoint,
            holders,
            signed: BTreeSet::new(),
        })
    }

    /// Counts the signatures in a block of the log, as it stands there.
    pub fn count(&mut self, entries: &[impl AsRef<[u8]>]) {
        let relevant = entries.iter().map(AsRef::as_ref).filter(|bytes| concerns_succession(bytes));
        for entry in relevant.filter_map(|bytes| Entry::open(bytes, &self.federation).ok()) {
            if *entry.body() == Body::Statement(Statement::Checkpoint(self.checkpoint)) {
                self.signed.extend(self.holders.member(entry.author()));
            }
        }
    }

    /// Whether a threshold has signed.
    pub fn is_complete(&self) -> bool {
        self.signed.len() >= self.holders.threshold()
    }
}

impl State {
    /// Whether the active committee has really made the active key, as in every state that the log has led to.
    ///
    /// Up to version 3 of the rules, a false ceremony could pass for the one that made a key. A state that was trusted
    /// in that way fails here, and so do those that follow from it. If it passes, the committee that endorsed it was the true one.
    pub fn has_a_true_committee(&self) -> bool {
        let Some(active) = self.active() else { return true };
        let (Some(ceremony), Some(credentials)) = (self.ceremony(active.ceremony), Credentials::of(self))
        else {
            return false;
        };
        // Those releases went by the recorded context and dealings, so these must give the same key.
        let recorded = || GroupKey::derive(&ceremony.context, &ceremony.counted());
        ceremony.context.reshares.is_none()
            && ceremony.committee == active.committee
            && credentials.key(&self.id) == Some(active.group_key)
            && recorded().is_ok_and(|key| active.group_key == key.output_key().into())
    }
}
