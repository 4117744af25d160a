//! A transaction is signed only once its block is confirmed, or if its signers are themselves a quorum.

use std::{collections::BTreeSet, ops::Range};

use federation::Epoch;

use crate::world::{World, ms, worst};

/// Just after an activation. No block is mined, so the old key pays, and no poll is answered.
fn handing_over(founders: usize, successors: Range<usize>) -> World {
    let mut world = World::funded(founders, successors.end, 400);
    world.waits_over(ms(500));
    world.rotate(successors);
    (world.mining, world.polls_fail) = (false, true);
    world
}

fn answers(world: &World, node: usize) -> u64 {
    world.net.nodes[node].signer.as_ref().unwrap().status().answers
}

#[test]
fn outside_a_handover_nobody_asks_for_a_poll() {
    let mut world = World::funded(7, 7, 400);
    world.polls_fail = true;
    world.waits_over(ms(2_000));
    assert_eq!(world.polls, []);
}

#[test]
fn the_members_that_stay_sign_for_the_old_key_without_a_poll() {
    let mut world = handing_over(7, 2..9);
    let (first, before) = (world.planned.len(), [0, 1].map(|leaver| answers(&world, leaver)));
    assert!(worst(&world.waits_over(ms(2_000))) < 500);
    assert!(world.planned[first..].iter().all(|(_, planned)| planned.signer == Epoch(0)));
    assert_eq!([0, 1].map(|leaver| answers(&world, leaver)), before);
}

#[test]
fn otherwise_the_old_key_signs_nothing_until_a_poll_confirms_the_block() {
    // Disjoint committees; too few that stay; a higher threshold.
    for (founders, successors) in [(4, 4..8), (4, 2..6), (4, 0..7)] {
        let mut world = handing_over(founders, successors);
        let first = world.planned.len();
        world.withdraw(1_000);
        world.run_for(ms(8_000));
        assert!(world.planned[first..].iter().any(|(_, planned)| planned.is_payout()));
        assert!(world.planned[first..].iter().all(|(_, planned)| !world.offered.contains_key(&planned.txid)));

        world.polls_fail = false;
        world.waits_from(first);
        world.run_for(ms(2_000));
        assert!(worst(&world.waits_over(ms(1_000))) < 500);
    }
}

#[test]
fn if_too_few_of_those_that_stay_answer_a_payout_waits_for_the_poll_and_not_for_them() {
    let mut world = handing_over(7, 2..9);
    (world.polls_fail, world.net.nodes[6].paused) = (false, true);
    world.waits_over(ms(3_000));
    let first = world.planned.len();
    // A stalled session would take 40 ms more.
    assert!(worst(&world.waits_over(ms(1_000))) < 30);
    assert!(world.planned[first..].iter().all(|(_, planned)| planned.signer == Epoch(0)));
}

#[test]
fn coordinators_with_a_backlog_ask_for_no_poll_about_later_sweeps() {
    let mut world = World::funded(4, 5, 12_000);
    world.net.background_cost = ms(5);
    world.rotate(1..5);
    world.run_until("four sweeps for each", |world| world.planned.len() >= 16);
    world.log_stalled = true;
    world.run_for(ms(200));
    let backlog = world.planned.len();
    (world.log_stalled, world.polls_fail) = (false, true);
    world.run_for(ms(500));
    assert!(world.planned.len() > backlog);
    assert!(!world.polls.is_empty(), "the leaver may not sign without one");
    assert!(world.polls.iter().all(|(node, _)| *node == 0), "{:?}", world.polls);
}

#[test]
fn a_sweep_asks_for_a_poll_only_once_too_few_of_those_that_stay_answer() {
    let pollers = |lost: &[usize]| {
        let mut world = World::funded(7, 8, 12_000);
        world.waits_over(ms(500));
        (world.loaded, world.polls_fail) = (false, true);
        world.start_rotation(1..8);
        world.run_until("the sweep", |world| world.planned.iter().any(|(_, it)| !it.is_payout()));
        world.log_stalled = true;
        lost.iter().for_each(|node| world.net.nodes[*node].paused = true);
        world.run_for(ms(5_000));
        BTreeSet::from_iter(world.polls.iter().map(|(node, _)| *node))
    };
    assert_eq!(pollers(&[]), [0].into(), "only the leaver needs one");
    assert!(pollers(&[5, 6]).len() > 1);
}

#[test]
fn the_old_committee_reports_an_activation_at_once() {
    let mut world = handing_over(4, 4..8);
    assert_eq!(world.state.confirmers().count(), 2);
    assert!(world.run_until("the relief", |world| world.state.confirmers().count() == 1) <= ms(50));
}
