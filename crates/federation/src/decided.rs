//! The requests that have been decided and have not expired, so that no one can replay them from the log.
//!
//! At thousands of requests a second this is most of the state, so each takes 22 bytes and not 48: the time in
//! its id, then 128 bits of the hash of its id and account. A collision would pay nothing twice, but it would skip the
//! later request with no refusal. So it must be too dear even for an attacker who chooses both requests.

use imbl::OrdSet;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{Key, Request, RequestId, Timestamp};

/// Refusals are free, and millions can be made to expire at once. A block forgets this many, which is more than it can add.
const MAX_REFUSALS_FORGOTTEN: usize = 10_000;

/// A request's short name. The time is big-endian, so marks sort by it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    time: [u8; 6],
    hash: [u8; 16],
}

impl Mark {
    /// The mark of this account's request with this id.
    pub fn new(account: &Key, id: RequestId) -> Self {
        let hash = Sha256::new().chain_update(id.as_bytes()).chain_update(account.0).finalize();
        Self {
            time: *id.as_bytes().first_chunk().expect("an id starts with its time"),
            hash: *hash.first_chunk().expect("a hash has 32 bytes"),
        }
    }

    pub(crate) fn time(&self) -> Timestamp {
        Timestamp(self.time.iter().fold(0, |ms, byte| ms << 8 | u64::from(*byte)))
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Decided {
    accepted: OrdSet<Mark>,
    refused: OrdSet<Mark>,
}

pub(crate) fn mark(request: &Request) -> Mark {
    Mark::new(&request.account, request.id)
}

impl Decided {
    pub(crate) fn contains(&self, request: &Request) -> bool {
        self.has(mark(request))
    }

    pub(crate) fn has(&self, mark: Mark) -> bool {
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

fn take_before(marks: &mut OrdSet<Mark>, before: Timestamp) -> impl Iterator<Item = Mark> {
    let is_older = move |mark: &&Mark| mark.time() < before;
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
        let marks =
            (0..=MAX_REFUSALS_FORGOTTEN as u128).map(|it| Mark { time: [0; 6], hash: it.to_be_bytes() });
        let mut decided = Decided { accepted: OrdSet::new(), refused: marks.collect() };
        let left = [(); 2].map(|()| (decided.forget(Timestamp(1)).len(), decided.count()));
        assert_eq!(left, [(0, 1), (0, 0)]);
    }
}
