//! Every signer fetches every block at about the same time, so each block is encoded once for all of them.

use std::collections::VecDeque;
use std::sync::Arc;

use bitcoin::BlockHash;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

const MAX_BLOCKS: usize = 32;

/// The answers to the last few `getblock`s, the most recently used last.
#[derive(Default)]
pub struct BlockCache(Mutex<VecDeque<(BlockHash, Arc<OnceCell<Bytes>>)>>);

impl BlockCache {
    /// The place for a block's answer. The first caller fills it, and the others wait for that.
    pub fn slot(&self, hash: BlockHash) -> Arc<OnceCell<Bytes>> {
        let mut slots = self.0.lock();
        let known = slots.iter().position(|slot| slot.0 == hash).and_then(|index| slots.remove(index));
        let slot = known.map(|(_, slot)| slot).unwrap_or_default();
        slots.push_back((hash, slot.clone()));
        if slots.len() > MAX_BLOCKS {
            slots.pop_front();
        }
        slot
    }
}
