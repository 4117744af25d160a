//! The switch that turns one mutant on. It is added to a scratch copy of `federation`, and never to the real one.

use std::{cell::{Cell, RefCell}, collections::BTreeSet, env, fs::OpenOptions, io::Write, sync::LazyLock};

// MUTANT turns one mutant on, and MUTANTS_REACHED records which are reached. Both are off so that one build serves
// for all, where a build for each would take hours. Only `lab/mutants/run` sets them, and a run takes about ten
// minutes on 12 cores (journal/34-pinning-the-rules.md).
static MUTANT: LazyLock<Option<u32>> = LazyLock::new(|| env::var("MUTANT").ok()?.parse().ok());
static REACHED_FILE: LazyLock<Option<String>> = LazyLock::new(|| env::var("MUTANTS_REACHED").ok());

thread_local! {
    static IS_APPLYING: Cell<bool> = const { Cell::new(false) };
    static REACHED: RefCell<BTreeSet<u32>> = const { RefCell::new(BTreeSet::new()) };
}

/// Mutants act only while this lives, so that they change what a block does and not what the tests ask.
pub struct Applying;

impl Applying {
    pub fn start() -> Self {
        IS_APPLYING.set(true);
        Self
    }
}

impl Drop for Applying {
    fn drop(&mut self) {
        IS_APPLYING.set(false);
    }
}

/// Whether this mutant is on. It is asked only where that would make a difference, which is noted as reaching it.
pub fn on(mutant: u32) -> bool {
    if let Some(path) = &*REACHED_FILE
        && IS_APPLYING.get()
        && REACHED.with_borrow_mut(|reached| reached.insert(mutant))
    {
        let mut file = OpenOptions::new().append(true).open(path).unwrap();
        file.write_all(format!("{mutant}\n").as_bytes()).unwrap();
    }
    *MUTANT == Some(mutant) && IS_APPLYING.get()
}

/// A comparison, which the mutant turns round if both sides are equal.
pub fn compare<T: PartialOrd>(mutant: u32, test: fn(&T, &T) -> bool, left: &T, right: &T) -> bool {
    test(left, right) != (left == right && on(mutant))
}

/// `min` and `max`, of which the mutant ignores the bound.
pub trait Bounded: Ord + Sized {
    fn mutant_min(self, mutant: u32, bound: Self) -> Self {
        if bound < self && !on(mutant) { bound } else { self }
    }

    fn mutant_max(self, mutant: u32, bound: Self) -> Self {
        if bound > self && !on(mutant) { bound } else { self }
    }
}

impl<T: Ord> Bounded for T {}
