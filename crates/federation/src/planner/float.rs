//! The float: the part of the vault that stays free to pay withdrawals, whatever else the planner has to do.
//!
//! A coin in a sweep, a split or a merge funds nothing until that settles. So these **borrow** coins, and together
//! borrow only a share of what would otherwise be free. The share is of value, and does not follow recent demand,
//! since a run on the bridge is just what recent demand does not predict.

use bitcoin::Amount;

use crate::{Epoch, State, vault::Pool};

/// What sweeps leave free: a third for a run, and the rest for the change that its payouts tie up. It is under half,
/// so that what has settled under the new key is enough to let the whole of the old key's float go.
const SWEEP_FLOAT_PERCENT: u64 = 45;
/// What splits and merges leave free. They are in no hurry.
const UPKEEP_FLOAT_PERCENT: u64 = 75;

/// The coins that withdrawals could use if sweeps, splits and merges had none. Keys that cannot sign are left out.
pub(super) struct Liquidity {
    pub(super) free: Amount,
    pub(super) borrowed: Amount,
    /// The size of the transactions that have borrowed them.
    pub(super) borrowing_vbytes: u64,
}

impl Liquidity {
    fn share(&self, percent: u64) -> Amount {
        (self.free + self.borrowed) / 100 * percent
    }

    /// How much more splits and merges may borrow.
    pub(super) fn for_upkeep(&self) -> Amount {
        self.free.checked_sub(self.share(UPKEEP_FLOAT_PERCENT)).unwrap_or_default()
    }
}

impl State {
    pub(super) fn liquidity(&self) -> Liquidity {
        let free = self.paying_pools().map(|(_, pool)| pool.value()).sum();
        let mut liquidity = Liquidity { free, borrowed: Amount::ZERO, borrowing_vbytes: 0 };
        let able: Vec<_> =
            self.unretired_epochs().map(|it| it.epoch).filter(|it| self.can_sign(*it)).collect();
        for planned in self.vault.awaited_flights().map(|flight| &flight.planned) {
            if planned.purpose.is_reshaping() && able.contains(&planned.signer) {
                liquidity.borrowed += planned.change.iter().copied().sum::<Amount>() + planned.fee;
                liquidity.borrowing_vbytes += planned.vbytes;
            }
        }
        liquidity
    }

    /// The pools that withdrawals can draw on, newest first.
    pub(super) fn paying_pools(&self) -> impl Iterator<Item = (Epoch, &Pool)> {
        self.vault.pools().rev().filter(|(epoch, _)| self.can_sign(*epoch))
    }

    /// How many coins an old key keeps for now. They are its largest, so that they are few.
    pub(super) fn float_count(&self, epoch: Epoch) -> usize {
        let Some(pool) = self.vault.pool(epoch).filter(|_| self.can_sign(epoch)) else { return 0 };
        let liquidity = self.liquidity();
        let (liquid, elsewhere) = (liquidity.free + liquidity.borrowed, liquidity.free - pool.value());
        let count_beside = |aside: Amount| {
            let Some(kept) = ((liquid - aside) / 100 * SWEEP_FLOAT_PERCENT).checked_sub(elsewhere) else {
                return 0;
            };
            let count =
                |value| pool.count_to_reach(aside + value, usize::MAX).unwrap_or(pool.count() as usize);
            // The last tenth may take an eighth more coins. Else thousands of crumbs would stay to make up for one payout.
            count(kept).min((count(kept / 10 * 9) * 9).div_ceil(8))
        };
        // A coin that no split may borrow funds one payout and is then gone, so the other coins need a float of their own.
        let amounts = pool.largest_first().map(|coin| coin.amount);
        let giants: Amount = amounts.take_while(|it| *it > liquidity.share(100 - UPKEEP_FLOAT_PERCENT)).sum();
        let beside_giants = if giants > Amount::ZERO { count_beside(giants) } else { 0 };
        count_beside(Amount::ZERO).max(beside_giants)
    }
}
