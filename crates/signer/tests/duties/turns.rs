//! Payouts are signed in turn, and that forms no queue: however long the load lasts, a withdrawal waits a few turns.
//! Waits here count from acceptance, so a batch that stays open counts too.

use std::time::Duration;

use federation::{FeeRate, Params};
use signer::ledger::Question;

use crate::{
    network::{CENTRE, Vice},
    world::{World, ms, worst},
};

/// One way, between five providers. The ledger and the log are in the first, as [`CENTRE`] is.
const DELAYS_MS: [[u64; 5]; 5] = [
    [1, 35, 45, 60, 85],
    [35, 1, 75, 90, 55],
    [45, 75, 1, 100, 105],
    [60, 90, 100, 1, 140],
    [85, 55, 105, 140, 1],
];

/// The log would plan a payout in every block, if it did not wait for turns.
fn eager_world(members: usize, one_way_ms: fn(usize, usize) -> u64) -> World {
    let params = Params { max_fee_rate: FeeRate::per_vb(30), batch_interval_ms: 25, ..Params::default() };
    let mut world = World::unfounded_with(params, members, members, 1_500).found(1_500);
    world.net.one_way_ms = one_way_ms;
    (0..members).for_each(|node| world.net.restart(node));
    world.run_for(ms(12_000));
    world
}

/// The longest wait, in milliseconds, of forty requests a second for this long.
#[track_caller]
fn longest_wait(world: &mut World, span: Duration) -> u128 {
    let (first, accepted) = (world.planned.len(), world.accepted.len());
    for _ in 0..span.as_millis() / 25 {
        world.withdraw(1_000);
        world.run_for(ms(25));
    }
    world.run_for(ms(25));
    world.run_until("the payouts", |world| world.longest_since_acceptance().is_some());
    assert_eq!(world.accepted.len() - accepted, span.as_millis() as usize / 25, "requests were put off");
    let payouts = world.planned[first..].iter().map(|(_, it)| it).filter(|it| it.is_payout());
    let waits = payouts.map(|it| world.taken[&it.txid] - world.accepted[it.payments[0].sequence.0 as usize]);
    worst(&Vec::from_iter(waits))
}

#[test]
fn on_one_host_a_payout_waits_for_no_other() {
    let mut world = eager_world(10, |_, _| 1);
    assert!(longest_wait(&mut world, ms(5_000)) <= 25 + 8);
}

/// A turn is a round trip to a quorum, of 120 ms, and one from there to the ledger.
#[test]
fn members_that_share_one_distant_ledger_node_form_no_queue() {
    let mut world = eager_world(20, |from, to| DELAYS_MS[from % 5][to % 5]);
    assert!(longest_wait(&mut world, ms(20_000)) <= 3 * (120 + 120) + 50);
    // A provider is lost, so the furthest is needed.
    (1..20).step_by(5).for_each(|node| world.net.nodes[node].paused = true);
    assert!(longest_wait(&mut world, ms(3_000)) <= 2_000);
    assert!(longest_wait(&mut world, ms(20_000)) <= 3 * (170 + 170) + 50);
}

/// After a failed turn of the log's leader, one block brings all of a second's requests. A payout holds 227 of these.
#[test]
fn a_thousand_requests_in_one_block_are_all_accepted_and_take_five_turns() {
    let mut world = eager_world(20, |from, to| DELAYS_MS[from % 5][to % 5]);
    world.has_near_nodes = true;
    (0..1_000).for_each(|_| world.withdraw(1_000));
    world.run_for(ms(50));
    assert_eq!(world.accepted.len(), 1_000);
    world.run_until("the payouts", |world| world.longest_since_acceptance().is_some());
    assert!(worst(&[world.longest_since_acceptance().unwrap()]) <= 5 * 120 + 50);
}

#[test]
fn a_ledger_node_that_is_seconds_away_calls_up_no_stand_by() {
    let mut world = eager_world(7, |from, to| if from.max(to) == CENTRE { 700 } else { 1 });
    assert!(longest_wait(&mut world, ms(20_000)) <= 4 * 1_400);
    assert_eq!(world.net.total(|status| (status.sessions > 0).into()), 1);
}

/// One delay passes while the batch is open, and the other is its own. Until one has been measured, a payout may queue too.
#[test]
fn a_slow_nodes_delay_counts_twice() {
    let mut world = eager_world(4, |_, _| 1);
    // The one ledger has a payout at once, so nobody may see it before its own node has answered.
    world.net.nodes.iter_mut().for_each(|it| it.fails = |question| matches!(question, Question::Find(_)));
    (world.submit_delay, world.mining) = (ms(500), false);
    assert!(longest_wait(&mut world, ms(2_000)) <= 3 * 500);
    assert!(longest_wait(&mut world, ms(8_000)) <= 2 * 500 + 200);
}

/// Every member is needed, and none can look for what the others have submitted.
#[test]
fn a_busy_node_is_asked_again_at_once() {
    let mut world = eager_world(4, |_, _| 1);
    world.net.kill(3);
    world.net.nodes.iter_mut().for_each(|it| it.fails = |question| matches!(question, Question::Find(_)));
    world.busy_share = 0.05;
    assert!(longest_wait(&mut world, ms(3_000)) <= 25 + 15);
}

/// Twelve full payouts wait all the time, each for much longer than a wave.
#[test]
fn a_queue_calls_up_no_stand_by() {
    let mut world = eager_world(20, |from, to| DELAYS_MS[from % 5][to % 5]);
    world.has_near_nodes = true;
    while world.payouts().count() < 24 {
        (0..600).for_each(|_| world.withdraw(330));
        world.run_for(ms(100));
    }
    world.waits_from(0);
    assert_eq!(world.net.total(|status| (status.sessions > 0 && status.rank != Some(0)).into()), 0);
}

/// They hold the first places, so five waves pass before an honest member coordinates, or publishes.
#[test]
fn twenty_one_liars_of_sixty_four_form_no_queue() {
    use Vice::{CorruptsAnswers, Hoards, NeverCoordinates, NeverPublishes, NeverSubmits, WithholdsAnswers};
    for vice in [NeverCoordinates, WithholdsAnswers, NeverPublishes, NeverSubmits, Hoards, CorruptsAnswers] {
        let mut world = eager_world(64, |_, _| 1);
        world.net.nodes[..21].iter_mut().for_each(|node| node.vice = Some(vice));
        let (early, late) = (longest_wait(&mut world, ms(4_000)), longest_wait(&mut world, ms(8_000)));
        assert!(early.max(late) < 4_000 && late <= early + 500);
    }
}

/// Both at once. The liars coordinate nothing, or keep what they have had signed to themselves.
#[test]
fn nor_do_they_if_all_share_one_distant_ledger_node() {
    for vice in [Vice::NeverCoordinates, Vice::Hoards] {
        let mut world = eager_world(64, |from, to| DELAYS_MS[from % 5][to % 5]);
        world.net.nodes[..21].iter_mut().for_each(|node| node.vice = Some(vice));
        let (early, late) = (longest_wait(&mut world, ms(6_000)), longest_wait(&mut world, ms(18_000)));
        assert!(early.max(late) < 4_000 && late <= early + 500);
    }
}

#[test]
fn members_whose_ledger_nodes_fail_cost_one_timeout_even_if_one_is_the_lead() {
    let mut world = eager_world(10, |_, _| 1);
    world.net.nodes[..3].iter_mut().for_each(|node| node.fails = |_| true);
    assert!(longest_wait(&mut world, ms(3_000)) < 400);
    assert!(longest_wait(&mut world, ms(3_000)) < 100);
}

/// The lead alone takes it, and keeps the signatures to itself. Should it be dropped, nobody could send it again.
#[test]
fn a_payout_that_is_mined_is_signed_again_while_the_log_lacks_its_signatures() {
    let mut world = World::funded(4, 4, 400);
    world.mining = false;
    world.net.nodes[0].vice = Some(Vice::Hoards);
    world.withdraw(1_000);
    world.run_until("a submission", |world| !world.taken.is_empty());
    world.ledger.mine(world.now_us());
    let number = world.planned[0].1.number;
    let is_published = |world: &World| world.state.vault().flight(number).unwrap().signatures().is_some();
    assert!(!is_published(&world) && world.run_until("its signatures", is_published) < ms(500));
}

/// Member 3 is cut off from the first payout's maker, and no signatures reach the log.
#[test]
fn a_request_brings_the_earlier_signatures_to_members_that_lack_them() {
    let mut world = World::funded(4, 4, 400);
    world.net.reaches = |one, other| one + other != 3 || one * other != 0;
    (0..4).for_each(|node| world.net.restart(node));
    world.run_for(ms(3_000));
    world.net.nodes.iter_mut().for_each(|node| node.vice = Some(Vice::NeverPublishes));
    // Member 3 cannot look for the first payout, so only submitting it shows that the ledger has it.
    world.net.nodes[3].fails = |question| matches!(question, Question::Find(_));
    world.net.nodes[3].vice = Some(Vice::NeverCoordinates);
    world.withdraw(1_000);
    world.run_until("a submission", |world| !world.taken.is_empty());
    world.run_for(ms(20));
    world.net.kill(0);
    world.withdraw(1_000);
    world.run_until("a second payout", |world| world.payouts().count() == 2);
    assert!(worst(&world.waits_from(1)) < 50);
}

#[test]
fn the_parts_of_a_withdrawal_share_one_turn() {
    let mut world = World::funded(4, 4, 2_000);
    world.net.one_way_ms = |from, to| if from.max(to) == CENTRE { 700 } else { 1 };
    world.withdraw(90_000_000);
    world.withdraw(1_000);
    world.run_until("the payouts", |world| {
        world.accepted.len() == 2 && world.longest_since_acceptance().is_some()
    });
    let payouts = world.planned.iter().map(|(_, it)| it).filter(|it| it.is_payout());
    let (parts, next): (Vec<_>, Vec<_>) = payouts.partition(|it| it.part.is_some());
    let times: Vec<_> = parts.iter().map(|part| world.taken[&part.txid]).collect();
    let (first, last) = (*times.iter().min().unwrap(), *times.iter().max().unwrap());
    assert!(parts.len() >= 6 && last - first < ms(700), "the parts took turns");
    assert!(world.taken[&next[0].txid] >= last + ms(1_400));
}

#[test]
fn nodes_without_an_estimate_do_not_move_the_fee_rate() {
    let mut world = World::funded(4, 4, 400);
    world.ledger.set_fee_market(ledger::model::FeeMarket { rate: ledger::model::Rate(20_500), share: 0.0 });
    world.run_until("the rate", |world| world.state.market_fee_rate() == FeeRate::per_kvb(20_500));
    for blind in [2, 4] {
        world.net.nodes[..blind].iter_mut().for_each(|node| node.estimates = false);
        world.run_for(ms(5_000));
        assert_eq!(world.state.market_fee_rate(), FeeRate::per_kvb(20_500));
        assert!(!world.state.is_fee_rate_known());
        assert!(worst(&world.waits_over(ms(300))) <= 12);
    }
}
