//! The owners of the [numbered addresses](crate::addresses), in order of opening. The list is only ever appended to.

use imbl::Vector;
use serde::{Deserialize, Serialize};

use crate::Key;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Owners(Vector<Key>);

impl Owners {
    pub(crate) fn push(&mut self, owner: Key) {
        self.0.push_back(owner);
    }

    pub(crate) fn get(&self, index: u64) -> Option<Key> {
        self.0.get(index as usize).copied()
    }

    pub(crate) fn len(&self) -> u64 {
        self.0.len() as u64
    }
}
