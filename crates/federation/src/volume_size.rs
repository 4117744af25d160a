//! How a [volume](crate::volume) ends by its size, with no vote, so that it can be archived and pruned.
//!
//! The next volume has the same replicas, parameters and rules, and nothing else changes: motions stay open, and so does
//! the batch. No check here looks at money, so [`crate::succession`] finds the same ends.

use serde::{Deserialize, Serialize};

use crate::{Epoch, State};

/// The change of volume stops the log for a moment, so it is put off during a ceremony, and for this long after an activation.
const HANDOVER_MS: u64 = 86_400_000;
/// But only until the volume has this many times its size.
const MAX_STRETCH: u64 = 2;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Filling {
    /// The sum of the current volume's [sizes](crate::volume::size_of).
    bytes: u64,
    /// How many volumes have ended by size since the last amendment.
    ended: u64,
}

impl State {
    /// The size of the current volume so far.
    pub fn volume_bytes(&self) -> u64 {
        self.filling.bytes
    }

    /// The number of the volume that the last amendment opened, or 0.
    pub fn amended_volume(&self) -> u64 {
        self.volume().number.saturating_sub(self.filling.ended)
    }

    /// Runs at the end of each block of the log, which has this hash and size.
    pub(crate) fn end_volume_if_full(&mut self, hash: &[u8; 32], size: u64) {
        self.filling.bytes = self.filling.bytes.saturating_add(size);
        if self.carried_amendment.is_none() && self.is_volume_full() {
            self.filling = Filling { bytes: 0, ended: self.filling.ended + 1 };
            self.open_volume(hash, &self.amendment(), true);
        }
    }

    /// A threshold must have signed a snapshot of the volume. So whoever fills the log while the members are away cannot
    /// leave them volumes behind, and their last two volumes always reach back to a signed snapshot.
    fn is_volume_full(&self) -> bool {
        let is_handover = self.running_ceremony().is_some()
            || self
                .active()
                .is_some_and(|it| it.epoch > Epoch(0) && self.now.since(it.activated_time) < HANDOVER_MS);
        let volume = self.volume();
        let is_signed = self.signed_checkpoint().is_some_and(|signed| signed.position >= volume.base);
        self.filling.bytes >= self.params.volume_bytes * if is_handover { MAX_STRETCH } else { 1 }
            && (is_signed || volume.number == 0 && self.active().is_some())
    }
}
