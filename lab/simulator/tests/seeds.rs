//! A few seeds for every `cargo test`, and those that have found a bug.

use rayon::prelude::*;
use simulator::{Climate, Scenario, Trace, run};

#[test]
fn the_first_seeds_keep_every_promise() {
    (0..40).into_par_iter().map(Scenario::draw).for_each(passes);
}

#[test]
fn on_thin_links_they_keep_them_too_and_no_link_drowns() {
    (0..12).into_par_iter().map(Scenario::thin_links).for_each(passes);
}

#[test]
fn a_seed_reproduces_its_run_exactly() {
    let play = || (100..108).into_par_iter().map(|seed| run(Scenario::draw(seed), Trace::Off));
    let (first, second): (Vec<_>, Vec<_>) = (play().collect(), play().collect());
    assert_eq!(first, second);
    assert!(first.windows(2).all(|pair| pair[0].fingerprint != pair[1].fingerprint));
}

#[test]
fn nobody_is_paid_twice_wherever_the_log_forks_in_a_handover() {
    let seeds = (0..Scenario::HANDOVER_FORKS).into_par_iter();
    let outcomes: Vec<_> = seeds.map(|seed| run(Scenario::forked_handover(seed), Trace::Off)).collect();
    for (seed, outcome) in outcomes.iter().enumerate() {
        assert!(outcome.failures.is_empty(), "seed {seed}: {:#?}", outcome.failures);
    }
    // Seeds take the three handovers in turn.
    for handover in 0..3 {
        let stages = ["before an activation", "while two committees confirm", "after a relief"];
        for reached in stages.into_iter().chain(["after which one branch counted"]) {
            let mut runs = outcomes.iter().skip(handover).step_by(3);
            assert!(runs.any(|it| it.counts.contains_key(&*format!("forks {reached}"))), "no fork {reached}");
        }
    }
}

#[test]
fn no_cut_loses_what_was_confirmed_and_all_work_gets_done_after_it() {
    let outcomes: Vec<_> =
        (0..32).into_par_iter().map(|seed| run(Scenario::cuts(seed), Trace::Off)).collect();
    for (seed, outcome) in outcomes.iter().enumerate() {
        assert!(outcome.failures.is_empty(), "seed {seed}: {:#?}", outcome.failures);
    }
    for reached in
        ["cuts after a fork", "cuts that dropped blocks", "cuts while two committees confirm", "rival cuts"]
    {
        assert!(outcomes.iter().any(|it| it.counts.contains_key(reached)), "there were no {reached}");
    }
}

#[test]
fn a_deep_reorganisation_leaves_a_package_that_is_larger_than_a_block() {
    [10686, 14586, 15756, 16225].into_par_iter().map(Scenario::draw).for_each(passes);
}

#[test]
fn liars_in_the_first_places_never_coordinate_the_proof_of_a_key() {
    [0, 3, 31, 39].into_par_iter().map(|seed| Scenario::siege(seed, 16)).for_each(passes);
}

#[test]
fn a_key_outlasts_liars_that_cheat_the_absent() {
    (0..12).into_par_iter().map(|seed| Scenario::siege_with_absentees(seed, 10)).for_each(passes);
}

/// The verdict on the first was wrong, and not the signer. Timing has changed since, and the second now meets the case.
#[test]
fn a_member_that_has_not_seen_the_activation_may_still_prove_the_key() {
    [7654, 6553].into_par_iter().map(Scenario::draw).for_each(passes);
}

#[test]
fn the_first_seeds_of_a_hostile_ledger_keep_every_guarantee() {
    (0..16).into_par_iter().map(Scenario::hostile_ledger).for_each(passes);
    (16..24).into_par_iter().map(Scenario::patient_ledger).for_each(passes);
}

#[test]
fn the_first_seeds_with_prices_charge_what_is_documented() {
    (0..8).into_par_iter().map(Scenario::priced).for_each(passes);
}

/// In turn: a request was refused after a rewind; a sweep was evicted during a split; an eviction was taken back for
/// a moment at a new block; a payout from the new key's only coin could not pay for its child; and
/// one waited for an orphaned split that was in no hurry.
#[test]
fn a_hostile_ledger_has_broken_these_seeds_before() {
    [18, 19, 39, 59, 161, 294, 389, 655].into_par_iter().map(Scenario::hostile_ledger).for_each(passes);
}

#[test]
fn a_greedy_member_is_voted_out_and_a_greedy_account_gets_nobody_refused() {
    (0..6).into_par_iter().map(Scenario::greedy).for_each(passes);
}

#[test]
fn the_first_seeds_with_amendments_keep_every_promise() {
    (0..16).into_par_iter().map(Scenario::amendments).for_each(passes);
}

#[test]
fn ends_by_size_spoil_neither_amendments_nor_cuts() {
    let scenarios =
        (0..6).into_par_iter().flat_map(|seed| [Scenario::amendments(seed), Scenario::cuts(seed)]);
    scenarios.map(Scenario::with_small_volumes).for_each(passes);
}

#[test]
fn every_retired_key_is_inherited_before_its_holders_leave_in_spite_of_faults_and_liars() {
    let outcomes: Vec<_> = (100..132)
        .into_par_iter()
        .map(|seed| (seed, run(Scenario::draw(seed).with_heirs(), Trace::Off)))
        .collect();
    for (seed, outcome) in &outcomes {
        assert!(outcome.failures.is_empty(), "seed {seed}: {:#?}", outcome.failures);
        // A run ends soon after its log forks, wherever its handover stands.
        let has_inherited = outcome.counts.keys().any(|what| what.starts_with("keys inherited"));
        assert!(has_inherited || outcome.climate == Climate::Forked, "seed {seed}: {:?}", outcome.counts);
    }
}

#[test]
fn the_first_seeds_keep_to_the_outflow_limit_and_the_pause() {
    (0..12).into_par_iter().map(Scenario::braked).for_each(passes);
}

#[test]
fn no_set_of_keys_below_the_quorum_gets_more_than_routine_payments() {
    (0..8).into_par_iter().map(|seed| Scenario::braked(seed).with_a_thief()).for_each(passes);
}

#[test]
fn the_first_seeds_with_numbered_addresses_keep_every_promise() {
    (0..16).into_par_iter().map(|seed| Scenario::draw(seed).with_addresses()).for_each(passes);
}

/// These needed fees to fall, for an undone transaction that could get no child.
#[test]
fn no_seed_needs_fees_lowered_for_an_orphan() {
    [133, 327, 341, 209].into_par_iter().map(Scenario::hostile_ledger).for_each(passes);
}

/// Its ceremonies have a deadline of 2 s, which no founders would set for 250 kbit/s. They meet it only by luck.
#[test]
fn a_seed_on_thin_links_that_has_failed_by_its_own_deadline_passes() {
    let scenario = Scenario::thin_links(84413);
    passes(scenario.clone().with_real_deadline());
    let failures = run(scenario, Trace::Off).failures;
    assert!(failures.is_empty(), "a sound system fails by the script's short deadline: {failures:#?}");
}

fn passes(scenario: Scenario) {
    let seed = scenario.seed;
    let failures = run(scenario, Trace::Off).failures;
    assert!(failures.is_empty(), "seed {seed}: {failures:#?}");
}
