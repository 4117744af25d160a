//! How fast the reserve is falling, so that operators hear of it while there is time to pay in. It decides nothing.

use bitcoin::{Amount, SignedAmount};
use imbl::Vector;
use serde::{Deserialize, Serialize};

use crate::{State, Timestamp, books::signed};

/// A loss is remembered for this many of the ledger's blocks, which is six hours on Bitcoin.
const WINDOW_BLOCKS: u64 = 36;
/// On a fast ledger it is remembered for this long.
const LEAST_WINDOW_MS: u64 = 600_000;
/// The reserve is draining if the same loss in every window would use it up within this time.
const WARNING_MS: u64 = 3 * 86_400_000;

/// The reserve at each settled block of the window that no later one has matched, in satoshis. The highest is first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Highs(Vector<(Timestamp, i64)>);

impl Highs {
    /// Leaves out a cost that is no trend, since the custodians have voted for it.
    pub(crate) fn excuse(&mut self, cost: Amount) {
        self.0.iter_mut().for_each(|(_, high)| *high -= signed(cost).to_sat());
    }
}

/// A fall of the reserve that would soon take it to its floor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Drain {
    /// What it has lost since its recent high.
    pub lost: Amount,
    /// How long ago that was.
    pub over_ms: u64,
    /// When it reaches its floor at that rate.
    pub left_ms: u64,
}

impl State {
    /// How the reserve is falling, if that is cause for alarm and it is still above its floor.
    pub fn drain(&self) -> Option<Drain> {
        let &(time, high) = self.highs.0.iter().find(|(time, _)| self.is_in_window(*time))?;
        let lost = (SignedAmount::from_sat(high) - self.reserve).to_unsigned().ok()?;
        let left = (self.reserve - signed(self.params.reserve_floor)).to_unsigned().ok()?;
        let lasts_ms =
            |ms: u64| (u128::from(ms) * u128::from(left.to_sat())).checked_div(lost.to_sat().into());
        let over_ms = self.now.since(time).max(self.params.block_interval_ms);
        let is_draining = lasts_ms(self.drain_window_ms())? < WARNING_MS.into();
        is_draining.then_some(Drain { lost, over_ms, left_ms: lasts_ms(over_ms)? as u64 })
    }

    /// Runs when a block has settled.
    pub(crate) fn note_reserve(&mut self) {
        let reserve = self.reserve.to_sat();
        while self.highs.0.back().is_some_and(|(_, high)| *high <= reserve) {
            self.highs.0.pop_back();
        }
        while self.highs.0.front().is_some_and(|(time, _)| !self.is_in_window(*time)) {
            self.highs.0.pop_front();
        }
        self.highs.0.push_back((self.now, reserve));
    }

    fn is_in_window(&self, time: Timestamp) -> bool {
        self.now.since(time) <= self.drain_window_ms()
    }

    fn drain_window_ms(&self) -> u64 {
        LEAST_WINDOW_MS.max(WINDOW_BLOCKS * self.params.block_interval_ms)
    }
}
