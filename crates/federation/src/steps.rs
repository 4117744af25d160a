//! Counts the coins, deposits and transactions that a thread has passed over. Others choose how many of each there are,
//! so tests use this to show that no entry, block or read costs a product of such numbers.

#[cfg(feature = "counted-steps")]
thread_local!(static STEPS: std::cell::Cell<u64> = const { std::cell::Cell::new(0) });

/// The steps that this work takes.
#[cfg(feature = "counted-steps")]
pub fn taken_by(work: impl FnOnce()) -> u64 {
    let before = STEPS.get();
    work();
    STEPS.get() - before
}

/// Counts one item. In a node it does nothing.
pub(crate) fn step<T>(item: T) -> T {
    #[cfg(feature = "counted-steps")]
    STEPS.set(STEPS.get() + 1);
    item
}
