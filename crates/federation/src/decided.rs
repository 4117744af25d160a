//! The requests that have been decided and have not expired, so that no one can replay them from the log.
//!
//! At thousands of requests a second this is most of the state, so each takes 22 bytes and not 48: the time in
//! its id, then 128 bits of the hash of its id and account. A collision would pay nothing twice, but it would skip the
//! later request with no refusal. So it must be too dear even for an attacker who chooses both requests.

use bitcoin::OutPoint;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::{
    Digest, Key, Request, RequestId, Timestamp,
    page::Page,
    paged_set::{PagedSet, Record},
};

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

    /// The mark of this deposit's credit. It has the time 0, and no request's hash.
    pub fn of_deposit(deposit: &OutPoint) -> Self {
        let hash = Digest::of("custody/deposit/v1", deposit);
        Self { time: [0; 6], hash: *hash.0.first_chunk().expect("a hash has 32 bytes") }
    }

    pub(crate) fn time(&self) -> Timestamp {
        Timestamp(self.time.iter().fold(0, |ms, byte| ms << 8 | u64::from(*byte)))
    }
}

impl Record<22> for Mark {
    fn to_bytes(self) -> [u8; 22] {
        std::array::from_fn(|at| if at < 6 { self.time[at] } else { self.hash[at - 6] })
    }

    fn from_bytes(bytes: &[u8; 22]) -> Self {
        Self { time: std::array::from_fn(|at| bytes[at]), hash: std::array::from_fn(|at| bytes[6 + at]) }
    }
}

type Marks = PagedSet<Mark, 22>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Decided {
    accepted: Marks,
    refused: Marks,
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

    pub(crate) fn pages(&self) -> [Vec<&Page>; 2] {
        [self.accepted.pages(), self.refused.pages()]
    }

    /// Gives marks from a snapshot those pages. `None` if they do not fit.
    pub(crate) fn fill(&mut self, next: &mut impl FnMut() -> Vec<Page>) -> Option<()> {
        self.accepted.fill(next()).and(self.refused.fill(next()))
    }

    /// Forgets marks from before this time, and gives all such marks of accepted requests.
    pub(crate) fn forget(&mut self, before: Timestamp) -> Vec<Mark> {
        take_before(&mut self.refused, before, MAX_REFUSALS_FORGOTTEN);
        take_before(&mut self.accepted, before, usize::MAX)
    }
}

fn take_before(marks: &mut Marks, before: Timestamp, most: usize) -> Vec<Mark> {
    let older = marks.upward_from(Mark::default()).take_while(|mark| mark.time() < before);
    let older = Vec::from_iter(older.take(most));
    older.iter().for_each(|mark| _ = marks.remove(*mark));
    older
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusals_that_expire_together_are_forgotten_over_several_blocks() {
        let marks =
            (0..=MAX_REFUSALS_FORGOTTEN as u128).map(|it| Mark { time: [0; 6], hash: it.to_be_bytes() });
        let mut decided = Decided::default();
        marks.for_each(|mark| _ = decided.refused.insert(mark));
        let left = [(); 2].map(|()| (decided.forget(Timestamp(1)).len(), decided.refused.count()));
        assert_eq!(left, [(0, 1), (0, 0)]);
    }
}
