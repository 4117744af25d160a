//! Whether the holders of one key have signed one checkpoint, worked out without the log before it.
//!
//! A snapshot's own account of who the members are proves nothing: its forger would name themselves. But a group key
//! is derived from a hash of its ceremony, which lists the members' encryption keys, and each of those has signed a
//! card that names an identity. So whoever knows the key can tell its true committee from any other.

use std::{collections::BTreeSet, sync::Arc};

use threshold::keygen::GroupKey;

use crate::{
    Body, Checkpoint, Committee, Digest, Entry, Key, MemberIndex, State, Statement,
    entry::concerns_succession,
};

/// The count of a key's holders that have signed a checkpoint on the log.
pub struct Endorsement {
    federation: Digest,
    checkpoint: Checkpoint,
    holders: Arc<Committee>,
    signed: BTreeSet<MemberIndex>,
}

impl Endorsement {
    /// Starts the count. `claimed` is the checkpoint's snapshot, which is not trusted yet. `None` unless it proves that
    /// its active committee is the one that made `group_key`.
    pub fn new(checkpoint: Checkpoint, claimed: &State, group_key: Key) -> Option<Self> {
        let ceremony = claimed.ceremony(claimed.active()?.ceremony)?;
        let (holders, context) = (Arc::clone(&ceremony.committee), &ceremony.context);
        let encryption_keys = context.encryption_keys.iter().copied().map(Key::from);
        let is_proven = holders.check().is_ok()
            && holders.threshold == context.threshold
            && holders.members.iter().map(|card| card.encryption).eq(encryption_keys)
            && group_key == GroupKey::derive(context, &ceremony.counted()).ok()?.output_key().into();
        is_proven.then(|| Self { federation: *claimed.id(), checkpoint, holders, signed: BTreeSet::new() })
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
