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
/// Refusals are free, and millions can be made to expire at once. A block forgets this many, which is more than it can add.
const MAX_REFUSALS_FORGOTTEN: usize = 10_000;

pub(crate) type Mark = u128;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Decided {
    accepted: OrdSet<Mark>,
    refused: OrdSet<Mark>,
}

pub(crate) fn mark(request: &Request) -> Mark {
    let hash = Sha256::new().chain_update(request.id.as_bytes()).chain_update(request.account.0).finalize();
    let hash = u128::from_be_bytes(*hash.first_chunk().expect("a hash has 32 bytes"));
    u128::from(request.id.time().0) << HASH_BITS | hash >> (u128::BITS - HASH_BITS)
}

impl Decided {
    pub(crate) fn contains(&self, request: &Request) -> bool {
        let mark = mark(request);
        self.accepted.contains(&mark) || self.refused.contains(&mark)
    }

    pub(crate) fn accept(&mut self, request: &Request) {
        self.accepted.insert(mark(request));
    }

    pub(crate) fn refuse(&mut self, request: &Request) {
        self.refused.insert(mark(request));
    }

    pub(crate) fn count(&self) -> u64 {
        (self.accepted.len() + self.refused.len()) as u64
    }

    /// Forgets marks from before this time, and gives all such marks of accepted requests.
    pub(crate) fn forget(&mut self, before: Timestamp) -> Vec<Mark> {
        take_before(&mut self.refused, before).take(MAX_REFUSALS_FORGOTTEN).for_each(drop);
        take_before(&mut self.accepted, before).collect()
    }
}

/// Marks sort by their time, so the oldest come first.
fn take_before(marks: &mut OrdSet<Mark>, before: Timestamp) -> impl Iterator<Item = Mark> {
    let is_older = move |mark: &&Mark| Timestamp((*mark >> HASH_BITS) as u64) < before;
    std::iter::from_fn(move || {
        marks.get_min().filter(is_older)?;
        marks.remove_min()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusals_that_expire_together_are_forgotten_over_several_blocks() {
        let marks = 0..MAX_REFUSALS_FORGOTTEN as Mark + 1;
        let mut decided = Decided { accepted: OrdSet::new(), refused: marks.collect() };
        let left = [(); 2].map(|()| (decided.forget(Timestamp(1)).len(), decided.count()));
        assert_eq!(left, [(0, 1), (0, 0)]);
    }
}
