//! The requests that have been decided and have not expired, so that no one can replay them from the log.
//!
//! At thousands of requests a second this is most of the state, so each takes 16 bytes and not 48: the time in
//! its id, then 80 bits of the hash of its id and account. A collision could only leave the later request
//! undecided. It would never pay one twice.

use imbl::OrdSet;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{Request, Timestamp};

const HASH_BITS: u32 = 80;

pub(crate) type Mark = u128;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Decided(OrdSet<Mark>);

pub(crate) fn mark(request: &Request) -> Mark {
    let hash = Sha256::new().chain_update(request.id.as_bytes()).chain_update(request.account.0).finalize();
    let hash = u128::from_be_bytes(*hash.first_chunk().expect("a hash has 32 bytes"));
    u128::from(request.id.time().0) << HASH_BITS | hash >> (u128::BITS - HASH_BITS)
}

impl Decided {
    pub(crate) fn contains(&self, request: &Request) -> bool {
        self.0.contains(&mark(request))
    }

    pub(crate) fn insert(&mut self, request: &Request) {
        self.0.insert(mark(request));
    }

    pub(crate) fn count(&self) -> u64 {
        self.0.len() as u64
    }

    /// Takes out the marks from before this time. Marks sort by their time, so those come first.
    pub(crate) fn forget(&mut self, before: Timestamp) -> Vec<Mark> {
        let mut forgotten = Vec::new();
        while self.0.get_min().is_some_and(|mark| Timestamp((mark >> HASH_BITS) as u64) < before) {
            forgotten.extend(self.0.remove_min());
        }
        forgotten
    }
}
