//! A rewind can undo a transaction of ours, and fees may have risen since it was mined. It then needs a child, and P1
//! allows one only from an output that no other transaction has. A payout needs that of each undone ancestor too.
//!
//! So the first change output of every transaction, which holds its last bid, is a **handle** until its block has seasoned.
//! A handle is a free coin that is spent last. Sweeps, splits and merges wait for it, unless a request waits for coins.
//! A withdrawal, a child or a join takes it only if the **plain** coins will not do, since a need of today comes
//! before a reorganisation that may never happen.

use crate::{Epoch, Planned, State, coin::Coin, vault::Pool};

impl State {
    /// Puts change of a transaction in the block that is being settled into its pool.
    pub(crate) fn pool_change(&mut self, planned: &Planned, coin: Coin) {
        let is_handle = self.params.seasoning_blocks > 0
            && planned.change_coins().next() == Some(coin)
            && planned.fee < self.params.max_fee_rate.of(planned.vbytes)
            // A crumb must be joined while its key has other coins, and a retired key swept while it has operators.
            && coin.amount >= self.least_change()
            && !self.is_retired(planned.destination);
        if is_handle {
            self.vault.add_handle(planned.destination, coin, self.settled_height());
        } else {
            self.vault.add(planned.destination, coin);
        }
    }

    /// Chooses among a key's plain coins, or failing that among all that are free.
    pub(super) fn plain_first<T>(&self, epoch: Epoch, choose: impl Fn(&Pool) -> Option<T>) -> Option<T> {
        self.vault.plain_pool(epoch).and_then(&choose).or_else(|| choose(self.vault.pool(epoch)?))
    }

    /// Whether an old key has handles that its sweeps leave alone. A payout has one signer, so a request that no key can
    /// pay may need them under the active key. Whoever can ask for that much could as well withdraw them.
    pub(super) fn keeps_handles(&self, epoch: Epoch) -> bool {
        self.vault.has_handles(epoch) && !self.lacks_liquidity()
    }

    pub(crate) fn release_seasoned_handles(&mut self) {
        let (blocks, settled) = (self.params.seasoning_blocks, self.settled_height());
        self.vault.release_handles(|height| height + blocks <= settled);
    }
}
