//! Which branch a replica is on, for a reader in its process.

use std::sync::{Arc, Weak};

use super::shelf::Shelf;
use crate::Record;

/// A handle on the logs of a running replica.
#[derive(Clone, Debug)]
pub struct OwnLog(pub(super) Weak<Shelf>);

impl OwnLog {
    /// Whether the replica has archived another child of this block's parent. It may read the disk.
    ///
    /// Its copy of a finished volume has no say, since that may be false, or of a branch that a cut has dropped.
    pub fn has_a_rival_of(&self, volume: u64, record: &Record) -> bool {
        let find = |shelf: Arc<Shelf>| shelf.nodes.borrow().iter().find(|it| it.number == volume).cloned();
        let Some(node) = self.0.upgrade().and_then(find) else { return false };
        let is_rival = |own: Record| own.block.parent == record.block.parent && own.hash != record.hash;
        !node.has_ended()
            && record.height() <= node.log.durable_height()
            && node.log.record(record.height()).is_ok_and(is_rival)
    }
}
