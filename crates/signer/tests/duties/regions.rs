//! Payouts with members on four continents, in the worst order: the first of them is the furthest from the miners.

use crate::{
    network::Vice,
    world::{World, ms, worst},
};

const MEMBERS: usize = 28;
/// One way, between Asia, Europe, the west and the east. Members are dealt to them in turn. The log and the miners
/// are in the east, and each member has a ledger node of its own.
const DELAYS_MS: [[u64; 4]; 4] = [[1, 105, 55, 85], [105, 1, 75, 45], [55, 75, 1, 35], [85, 45, 35, 1]];
const FIRST_IN_THE_EAST: usize = 3;

fn in_regions() -> World {
    let mut world = World::unfounded(MEMBERS, MEMBERS, 400);
    world.net.one_way_ms = |from, to| DELAYS_MS[from % 4][to % 4];
    let mut world = world.found(400);
    world.has_near_nodes = true;
    world.run_for(ms(10_000));
    world.waits_over(ms(1_000));
    world
}

/// The east's quorum is a round trip of 90 ms away.
#[test]
fn a_payout_is_as_quick_as_the_best_placed_region_can_make_it() {
    let mut world = in_regions();
    assert!(worst(&world.waits_over(ms(3_000))) <= 110);
    let winners = world.net.total(|s| (s.rank == Some(0) && !s.was_outrun).into());
    assert_eq!((world.net.total(|s| (s.rank == Some(0)).into()), winners), (4, 1));
    assert!(world.submissions.values().all(|count| *count <= MEMBERS), "{:?}", world.submissions.values());
}

/// Then a turn takes a second round trip, from the quorum to that node. A payout that finds none before it takes no longer.
#[test]
fn so_is_a_lone_payout_if_all_share_the_ledger_node_in_the_east() {
    let mut world = in_regions();
    world.has_near_nodes = false;
    for _ in 0..5 {
        world.run_for(ms(300));
        assert!(worst(&world.waits_over(ms(100))) <= 110);
    }
}

/// Under load a withdrawal then waits for the turns before its own, and no longer however long the load lasts.
#[test]
fn with_that_node_ten_payouts_a_second_form_no_queue() {
    let mut world = in_regions();
    world.has_near_nodes = false;
    let (early, late) = (worst(&world.waits_over(ms(3_000))), worst(&world.waits_over(ms(20_000))));
    assert!(early.max(late) <= 500);
    assert!(worst(&[world.longest_since_acceptance().unwrap()]) <= 750);
}

#[test]
fn a_member_that_claims_to_be_near_everyone_slows_nothing() {
    let mut world = in_regions();
    world.net.nodes[0].vice = Some(Vice::ClaimsToBeNear);
    world.run_for(ms(11_000));
    assert!(worst(&world.waits_over(ms(3_000))) <= 110);
}

#[test]
fn an_idle_liar_in_the_best_place_costs_little() {
    let mut world = in_regions();
    world.net.nodes[FIRST_IN_THE_EAST].vice = Some(Vice::NeverCoordinates);
    for has_near_nodes in [[false; 10], [true; 10]].concat() {
        world.has_near_nodes = has_near_nodes;
        world.run_for(ms(if has_near_nodes { 200 } else { 400 }));
        assert!(worst(&world.waits_over(ms(100))) <= 200);
    }
    // The next best region's turns are longer than the gaps between these requests, so each also waits for part of one.
    assert!(worst(&world.waits_over(ms(3_000))) <= 250);
}

/// Whoever takes over is not on call. If it ordered nonces for one payout at a time, it would fall ever further behind.
#[test]
fn idle_liars_in_the_first_places_of_every_region_cost_their_waves_and_no_more() {
    let mut world = in_regions();
    (0..8).chain([11]).for_each(|node| world.net.nodes[node].vice = Some(Vice::NeverCoordinates));
    world.net.lag = |_, _| ms(100);
    assert!(worst(&world.waits_over(ms(5_000))) <= 2_000);
}

#[test]
fn a_pause_in_the_best_place_costs_one_timeout() {
    let mut world = in_regions();
    world.net.nodes[FIRST_IN_THE_EAST].paused = true;
    assert!(worst(&world.waits_over(ms(3_000))) <= 450);
    assert!(worst(&world.waits_over(ms(1_000))) <= 110);
}

#[test]
fn a_region_that_is_cut_off_costs_one_timeout() {
    for region in 0..3 {
        let mut world = in_regions();
        (region..MEMBERS).step_by(4).for_each(|node| world.net.nodes[node].paused = true);
        assert!(worst(&world.waits_over(ms(3_000))) <= 700);
    }
}

/// Each custodian is in a city of its own, so nobody is much nearer than a quorum is. Every member used to lead.
#[test]
fn members_that_are_all_far_apart_do_not_all_lead() {
    let mut world = World::unfounded(MEMBERS, MEMBERS, 400);
    world.net.one_way_ms = |from, to| if from == to { 1 } else { 25 + ((from + 3) * (to + 3) % 11) as u64 };
    let mut world = world.found(400);
    world.run_for(ms(10_000));
    world.waits_over(ms(1_000));
    let leads = world.net.total(|s| (s.rank == Some(0)).into());
    assert!(leads <= 8, "{leads} leads");
    assert!(world.submissions.values().all(|count| *count <= MEMBERS), "{:?}", world.submissions.values());
}

#[test]
fn sweeps_give_way_while_a_payout_is_unsigned_wherever_its_quorum_is() {
    let giving_way = |world: &World| {
        world.net.nodes.iter().filter(|node| node.signer.as_ref().is_some_and(|it| it.is_paying())).count()
    };
    // At one site it is the work that takes time, and across regions the distance.
    for (mut world, cost) in [(World::funded(7, 7, 400), ms(1)), (in_regions(), ms(0))] {
        (world.loaded, world.net.urgent_cost) = (true, cost);
        let mut most = 0;
        for _ in 0..500 {
            world.run_for(ms(1));
            most = most.max(giving_way(&world));
        }
        world.loaded = false;
        world.run_for(ms(2_000));
        assert_eq!((most, giving_way(&world)), (world.net.nodes.len(), 0));
    }
}
