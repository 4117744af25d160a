//! A few seeds for every `cargo test`.

use rayon::prelude::*;
use simulator::{Scenario, Trace, run};

#[test]
fn the_first_seeds_keep_every_promise() {
    (0..60).into_par_iter().for_each(keeps_every_promise);
}

#[test]
fn a_seed_reproduces_its_run_exactly() {
    let play =
        || (100..110).into_par_iter().map(|seed| run(Scenario::draw(seed), Trace::Off)).collect::<Vec<_>>();
    let (first, second) = (play(), play());
    assert_eq!(first, second);
    assert!(first.windows(2).all(|pair| pair[0].fingerprint != pair[1].fingerprint));
}

fn keeps_every_promise(seed: u64) {
    let failures = run(Scenario::draw(seed), Trace::Off).failures;
    assert!(failures.is_empty(), "cargo simulate --seed {seed} --trace: {failures:#?}");
}
