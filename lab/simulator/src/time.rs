//! Simulated time.

use std::time::Duration;

/// The time since the run began.
pub(crate) type Time = Duration;

/// The end of a fault that has none.
pub(crate) const NEVER: Time = Duration::from_secs(1 << 32);

pub(crate) const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}
