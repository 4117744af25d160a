//! Duties set no timers: in every step they look at the clock, and see what has become due.

use std::time::Duration;

/// A reading of a clock that never goes back. Its origin does not matter.
pub type Time = Duration;

/// Stand-bys step in by waves that double in size: rank 1, then 2 and 3, then 4 to 7.
pub(crate) fn wave(rank: usize) -> u32 {
    usize::BITS - rank.leading_zeros()
}
