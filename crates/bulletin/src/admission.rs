//! The hook through which the application decides what may enter the log.

use std::net::IpAddr;

use serde::{Deserialize, Serialize};

/// Judges entries for one replica.
///
/// It protects the log from junk, and promises readers nothing: a lying leader can include any bytes.
pub trait Admission: Send + Sync {
    /// Called on a pool of threads, away from consensus, so it may check a signature.
    fn admit(&self, entry: &[u8]) -> Result<Admitted, Refusal>;

    /// What [`Self::admit`] says of each, for an application that checks many for less.
    fn admit_all(&self, entries: &[&[u8]]) -> Vec<Result<Admitted, Refusal>> {
        entries.iter().map(|entry| self.admit(entry)).collect()
    }

    /// Whether one of the application's own nodes is at this address. It must not block.
    fn knows(&self, _address: IpAddr) -> bool {
        false
    }

    /// Whether this is the signature of a [member](crate::poll::Member) whose answers are worth relaying.
    fn is_from_member(&self, _key: &[u8; 32], _message: &[u8], _signature: &[u8; 64]) -> bool {
        false
    }

    /// Whom a replica that starts in this volume must ask how far the log went, or `None` until the application knows. It must not block.
    fn confirmers(&self, _volume: u64) -> Option<Confirmers> {
        Some(Confirmers::default())
    }

    /// The members are known to have confirmed the last block of every volume before this one. It must not block.
    fn first_volume_without_a_confirmed_end(&self) -> u64 {
        0
    }

    /// The finished volume with this namespace, if the application has a sound file of it. It must not block.
    fn archived(&self, _namespace: &crate::Hash) -> Option<crate::Archived> {
        None
    }

    /// How long the application can go without a block, if that is longer than usual. It must not block.
    fn rest(&self) -> Option<std::time::Duration> {
        None
    }

    /// A Unix time from which the application wants a block, although no entry waits. A leader asks often, and it must not block.
    fn deadline_ms(&self) -> Option<u64> {
        None
    }

    /// What the application says of itself to anyone who asks, in a few hundred bytes. It may block.
    fn health(&self) -> Vec<u8> {
        Vec::new()
    }
}

/// The members that confirm blocks. A quorum is the threshold of each committee.
#[derive(Clone, Debug, Default)]
pub struct Confirmers {
    /// The position at which the volume has height 0.
    pub base: u64,
    /// The position up to which these committees are known to be the right ones.
    pub position: u64,
    /// An application without members has none.
    pub committees: Vec<Committee>,
}

impl Confirmers {
    /// One that serves in two committees comes twice.
    pub(crate) fn members(&self) -> impl Iterator<Item = &(String, [u8; 32])> {
        self.committees.iter().flat_map(|committee| &committee.members)
    }
}

/// A group of [members](crate::poll::Member).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Committee {
    /// Each one's name and key.
    pub members: Vec<(String, [u8; 32])>,
    /// How many of them must have a block.
    pub threshold: usize,
}

/// How an admitted entry is treated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Admitted {
    /// Its queue.
    pub class: Class,
    /// Whose share it counts against.
    pub author: [u8; 32],
}

/// Control, bulk and doubtful entries each have a share of the log, so that a flood of one cannot crowd out another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Class {
    /// From one of a few known authors, who are served evenly.
    Control,
    /// A control entry that waits for the next block instead of causing one, so that heartbeats leave an idle log idle.
    Background,
    /// A control entry that may wait long, and so must not hold back its author's others.
    Attachment,
    /// A small entry that its author will probably pay for.
    Bulk {
        /// Rank 0 has a queue of its own. In the other, lower ranks go first, and take a higher one's room.
        rank: u32,
    },
    /// A small entry that will probably have no effect, and so costs its author nothing.
    Doubtful,
}

/// Why an entry was not admitted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    /// Whether writers should give up. Never set it for what a replica may learn by catching up.
    pub permanent: bool,
    /// For the writer. Replicas that refuse for one cause should give the same words.
    pub reason: String,
}

impl Refusal {
    /// The writer gives up once `f + 1` replicas say this.
    pub fn permanent(reason: impl Into<String>) -> Self {
        Self { permanent: true, reason: reason.into() }
    }

    /// The writer sends the entry again after a pause.
    pub fn retry_later(reason: impl Into<String>) -> Self {
        Self { permanent: false, reason: reason.into() }
    }
}

/// Admits everything as bulk, by the author that its last byte names, and takes anyone for a member. For tests.
#[derive(Clone, Copy, Debug)]
pub struct AdmitAll;

impl Admission for AdmitAll {
    fn admit(&self, entry: &[u8]) -> Result<Admitted, Refusal> {
        Ok(Admitted { class: Class::Bulk { rank: 0 }, author: [entry.last().copied().unwrap_or(0); 32] })
    }

    fn is_from_member(&self, _key: &[u8; 32], _message: &[u8], _signature: &[u8; 64]) -> bool {
        true
    }
}
