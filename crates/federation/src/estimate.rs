//! Checks the node's fee estimate against the rest of what that node shows.
//!
//! An estimator goes by the past, and has named hundreds of sat/vB while blocks were empty. Users would pay that.
//! This is for those who ask a node. No block depends on it.

use crate::FeeRate;

/// The estimate is for confirmation within this many blocks. Sponsors answer a rise, so it need not be conservative.
pub const TARGET_BLOCKS: u16 = 2;
/// The most that we report while there is room for everyone. It is far more than is needed then.
pub const CALM_CAP: FeeRate = FeeRate::per_vb(10);

/// What the node shows of the demand for blocks.
pub struct Demand {
    /// The least that its mempool takes.
    pub floor: FeeRate,
    /// What waits in it, unless it is still being loaded.
    pub waiting_vbytes: Option<u64>,
    /// The size of the last block that we read.
    pub mined_vbytes: Option<u64>,
}

impl Demand {
    /// The rate to report. Both signs of room are needed: a new node's mempool is empty, and so is a block now and then.
    pub fn bound(&self, estimate: FeeRate, block_vbytes: u64) -> FeeRate {
        let has_room = |vbytes: Option<u64>| vbytes.is_some_and(|vbytes| vbytes < block_vbytes / 2);
        let is_calm = has_room(self.waiting_vbytes) && has_room(self.mined_vbytes);
        if is_calm { estimate.min(CALM_CAP) } else { estimate }.max(self.floor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_estimate_is_capped_only_while_the_mempool_and_the_last_block_both_have_room() {
        let (empty, full) = (Some(1_000), Some(990_000));
        for (waiting_vbytes, mined_vbytes, floor, estimate, reported) in [
            (empty, empty, 1, 400, 10),
            (empty, empty, 1, 3, 3),
            (empty, empty, 25, 400, 25),
            (full, empty, 1, 400, 400),
            (empty, full, 1, 400, 400),
            (None, empty, 1, 400, 400),
            (empty, None, 1, 400, 400),
            (full, full, 30, 2, 30),
        ] {
            let demand = Demand { floor: FeeRate::per_vb(floor), waiting_vbytes, mined_vbytes };
            assert_eq!(demand.bound(FeeRate::per_vb(estimate), 1_000_000), FeeRate::per_vb(reported));
        }
    }
}
