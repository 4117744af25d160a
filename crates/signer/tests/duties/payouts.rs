//! How long a payout takes from its planning to the ledger, while members fail and lie.

use crate::{
    network::Vice,
    world::{World, ms, worst},
};

fn warmed_up(members: usize) -> World {
    let mut world = World::funded(members, members, 400);
    world.waits_over(ms(500));
    world
}

/// Each wave of stand-bys makes the same members sign again, which is the last thing that busy members need.
#[test]
fn payouts_that_wait_behind_large_ones_bring_in_no_stand_bys() {
    let mut world = World::funded(7, 7, 6_000);
    world.run_for(ms(2_000));
    world.net.urgent_cost = std::time::Duration::from_micros(50);
    let (first, asked) = (world.planned.len(), world.net.total(|status| status.asked));
    (0..2).for_each(|_| world.withdraw(90_000_000));
    world.run_for(ms(200));
    world.waits_from(first);
    let payouts = world.planned[first..].iter().filter(|(_, planned)| planned.is_payout());
    let inputs: u64 = payouts.map(|(_, planned)| planned.inputs.len() as u64).sum();
    let asked = world.net.total(|status| status.asked) - asked;
    let coordinators = world.net.total(|status| (status.asked > 100).into());
    assert!(
        inputs > 1_800 && coordinators == 1,
        "{coordinators} members asked for {asked} signatures of {inputs} inputs"
    );
}

/// The members share one slow processor, on which the lead alone would sign these payouts in about five seconds.
/// That is longer than a wave, and each wave slows those before it.
#[test]
fn stand_bys_do_not_pile_in_on_members_that_are_short_of_processors() {
    let mut world = World::funded(16, 16, 6_000);
    world.run_for(ms(2_000));
    world.net.urgent_cost = std::time::Duration::from_micros(150);
    let (first, asked) = (world.planned.len(), world.net.total(|status| status.asked));
    (0..2).for_each(|_| world.withdraw(50_000_000));
    world.run_for(ms(200));
    let wait = worst(&world.waits_from(first));
    let payouts = world.planned[first..].iter().filter(|(_, planned)| planned.is_payout());
    let inputs: u64 = payouts.map(|(_, planned)| planned.inputs.len() as u64).sum();
    assert!(inputs > 1_000);
    let asked = world.net.total(|status| status.asked) - asked;
    assert!(
        asked <= 2 * inputs,
        "stand-bys piled in on a lead that was at work: {asked} signatures for {inputs} inputs, in {wait} ms"
    );
}

#[test]
fn a_payout_takes_one_round_trip_and_one_session() {
    let mut world = warmed_up(10);
    let submitted = |world: &World| world.submissions.values().sum::<usize>();
    let (sessions, submissions) = (world.net.total(|s| s.sessions), submitted(&world));
    // More than a stock of nonces lasts for. A message takes 1 ms, and so does each job.
    let waits = world.waits_over(ms(6_000));
    assert!(worst(&waits) <= 8);
    assert_eq!(world.net.total(|s| s.sessions) - sessions, waits.len() as u64);
    assert!(submitted(&world) - submissions <= 10 * waits.len(), "each member submits it once");
}

#[test]
fn twenty_one_paused_members_cost_one_timeout() {
    let mut world = warmed_up(64);
    (1..64).step_by(3).for_each(|node| world.net.nodes[node].paused = true);
    let hedges = world.net.total(|s| s.hedges);
    let waits = world.waits_over(ms(2_000));
    assert!(worst(&waits) < 100 && worst(&waits[1..]) <= 12);
    assert_eq!(world.net.total(|s| s.hedges) - hedges, 1);
}

#[test]
fn a_paused_lead_and_the_twenty_after_it_cost_a_moment_and_then_nothing() {
    let mut world = warmed_up(64);
    world.net.nodes[..21].iter_mut().for_each(|node| node.paused = true);
    assert!(worst(&world.waits_over(ms(1_500))) < 600);
    assert!(worst(&world.waits_over(ms(1_500))) <= 12);

    world.net.nodes.iter_mut().for_each(|node| node.paused = false);
    assert!(worst(&world.waits_over(ms(2_000))) < 300);
    let leads = world.net.total(|s| (s.rank == Some(0)).into());
    assert_eq!((leads, world.net.nodes[0].signer.as_ref().unwrap().status().rank), (1, Some(0)));
}

#[test]
fn a_killed_lead_costs_nothing_and_its_return_little() {
    let mut world = warmed_up(10);
    world.net.kill(0);
    assert!(worst(&world.waits_over(ms(1_000))) <= 12);
    world.net.restart(0);
    assert!(worst(&world.waits_over(ms(1_000))) < 250);
    assert_eq!(world.net.total(|s| s.liars), 0, "no nonce from before the restart was asked for");
}

#[test]
fn liars_are_caught_once_and_then_left_out() {
    let mut world = warmed_up(10);
    world.net.nodes[1..4].iter_mut().for_each(|node| node.vice = Some(Vice::CorruptsAnswers));
    assert!(worst(&world.waits_over(ms(4_000))) < 50);
    assert!((1..=3).contains(&world.net.total(|s| s.liars)));
}

#[test]
fn known_liars_are_not_tried_over_and_over_while_an_honest_member_is_late() {
    let mut world = warmed_up(10);
    world.net.nodes[1..4].iter_mut().for_each(|node| node.vice = Some(Vice::CorruptsAnswers));
    world.waits_over(ms(2_000));
    let (first, spoilt) = (world.planned.len(), world.net.total(|s| s.liars));
    world.loaded = true;
    for _ in 0..20 {
        world.net.nodes[9].paused = true;
        world.run_for(ms(400));
        world.net.nodes[9].paused = false;
        world.run_for(ms(100));
    }
    let spoilt = world.net.total(|s| s.liars) - spoilt;
    assert!(spoilt <= 15, "{spoilt} bad answers: with a fixed time out after each, there are 39");
    assert!(worst(&world.waits_from(first)) < 500);
}

#[test]
fn members_that_answer_pings_but_not_requests_are_left_out() {
    let mut world = warmed_up(10);
    world.net.nodes[1..4].iter_mut().for_each(|node| node.vice = Some(Vice::WithholdsAnswers));
    assert!(worst(&world.waits_over(ms(2_000))) < 250);
    assert!(worst(&world.waits_over(ms(2_000))) <= 12);
}

#[test]
fn leads_that_only_claim_to_have_signed_are_passed_over() {
    let mut world = warmed_up(10);
    world.net.nodes[..3].iter_mut().for_each(|node| node.vice = Some(Vice::ForgesSignatures));
    assert!(worst(&world.waits_over(ms(3_000))) < 400);
}

#[test]
fn payouts_wait_out_the_loss_of_a_quorum() {
    let mut world = warmed_up(7);
    let first = world.planned.len();
    world.net.nodes[4..].iter_mut().for_each(|node| node.paused = true);
    world.loaded = true;
    world.run_for(ms(5_000));
    world.net.nodes[6].paused = false;
    world.run_for(ms(1_000));
    assert!(worst(&world.waits_from(first)) < 6_500);
}

#[test]
fn a_lead_far_from_the_ledger_is_helped_and_a_lost_region_costs_little() {
    let mut world = World::unfounded(16, 16, 400);
    // Each four members are in one of four regions in a row, 70 ms apart, and the ledger is in the last.
    world.net.one_way_ms = |from, to| (35 * (from / 4).abs_diff(to / 4) as u64).max(1);
    let mut world = world.found(400);
    world.waits_over(ms(2_000));
    // Alone, the lead and its stand-bys could submit one payout in each 210 ms, and they come every 100.
    assert!(worst(&world.waits_over(ms(8_000))) < 500);
    (0..4).for_each(|node| world.net.nodes[node].paused = true);
    assert!(worst(&world.waits_over(ms(4_000))) < 2_000);
    assert!(worst(&world.waits_over(ms(2_000))) < 500);
}

#[test]
fn passed_payouts_of_a_frozen_committee_hold_up_no_others() {
    let mut world = World::funded(4, 8, 400);
    world.rotate(4..8);
    world.run_until("the relief", |world| world.state.confirmers().count() == 1);
    world.net.nodes[..4].iter_mut().for_each(|node| node.paused = true);
    world.loaded = true;
    world.run_for(ms(5_000));
    world.loaded = false;
    world.fund(200);
    // The first vote lets the batch close that was waiting for a turn, and that has the frozen key's coins too.
    for _ in 0..2 {
        let unpassed = world.state.vault().flights().filter(|flight| flight.holds_back_payouts());
        for txid in Vec::from_iter(unpassed.map(|flight| flight.planned.txid)) {
            world.vote(federation::governance::Action::Pass { txid });
        }
        world.run_for(ms(500));
    }
    assert!(worst(&world.waits_over(ms(4_000))) <= 12);
}

#[test]
fn liars_that_take_turns_to_hang_up_do_not_come_back_with_a_clean_record() {
    let mut world = warmed_up(10);
    (3..6).for_each(|node| world.net.nodes[node].vice = Some(Vice::HangsUp));
    assert!(worst(&world.waits_over(ms(1_000))) < 100);
}

/// Each answers, correctly, once six newer sessions have begun.
#[test]
fn liars_that_take_turns_to_answer_too_late_cannot_hold_up_a_payout_for_ever() {
    let mut world = warmed_up(46);
    (3..18).for_each(|node| world.net.nodes[node].vice = Some(Vice::AnswersLate));
    assert!(worst(&world.waits_over(ms(100))) < 2_000);
}

/// If only six sessions of this size were kept, a liar that had one dropped, and then answered, would owe nothing and be
/// quicker than the honest members. Eight such liars could then take turns for ever.
#[test]
fn liars_that_have_a_large_session_dropped_are_not_asked_again() {
    let mut world = warmed_up(25);
    world.net.lag = |_, member| ms(if member < 11 { 0 } else { 5 });
    world.net.liars_idle = true;
    world.net.nodes[3..11].iter_mut().for_each(|node| node.vice = Some(Vice::AnswersOnceDropped));
    let (first, paid) = (world.planned.len(), world.payouts().count());
    world.withdraw(18_000_000);
    world.run_for(ms(3_000));
    assert!(6 * world.payouts().skip(paid).map(|part| part.inputs.len()).sum::<usize>() > 1_024);
    assert!(worst(&world.waits_from(first)) < 2_000);
}

/// The first three are slow to coordinate, and just quick enough to keep the others standing by.
#[test]
fn leads_that_dawdle_from_part_to_part_cost_seconds() {
    let mut world = World::funded(10, 10, 4_000);
    world.net.lag = |coordinator, _| ms(if coordinator < 3 { 600 } else { 0 });
    world.withdraw(149_000_000);
    world.run_for(ms(200));
    assert_eq!(world.payouts().count(), 10);
    assert!(worst(&world.waits_from(0)) < 25_000);
}
