//! n − t members lie, so that every honest one is needed, and the network makes one of those look silent to each
//! coordinator. Every message still arrives, so all must still be signed.

use std::time::Duration;

use crate::{
    network::Vice,
    world::{World, ms, worst},
};

const MEMBERS: usize = 10;

/// The last member is slow for everyone else, and the one before it for the last.
fn is_slow(coordinator: usize, member: usize) -> bool {
    member == if coordinator == MEMBERS - 1 { MEMBERS - 2 } else { MEMBERS - 1 }
}

fn corrupt(world: &mut World, vice: Vice) {
    world.net.liars_idle = true;
    world.net.nodes[3..6].iter_mut().for_each(|node| node.vice = Some(vice));
}

fn payouts_despite(vice: Vice, lag: fn(usize, usize) -> Duration) -> u128 {
    let mut world = World::unfounded(MEMBERS, MEMBERS, 400);
    corrupt(&mut world, vice);
    let mut world = world.found(400);
    world.net.lag = lag;
    world.run_for(ms(15_000));
    worst(&world.waits_over(ms(1_000)))
}

fn sweep_despite(vice: Vice) -> u128 {
    let mut world = World::funded(MEMBERS, MEMBERS, 20);
    world.net.lag = |coordinator, member| ms(if is_slow(coordinator, member) { 800 } else { 0 });
    world.run_for(ms(15_000));
    world.rotate(0..MEMBERS);
    corrupt(&mut world, vice);
    worst(&[world.await_retirement()])
}

#[test]
fn payouts_get_past_members_that_answer_pings_and_give_no_nonces() {
    let lag = |coordinator, member| ms(if is_slow(coordinator, member) { 60 } else { 0 });
    assert!(payouts_despite(Vice::WithholdsNonces, lag) < 1_000);
}

#[test]
fn payouts_get_past_members_that_take_turns_to_refuse() {
    let lag = |coordinator, member| ms(if is_slow(coordinator, member) { 2_500 } else { 500 });
    assert!(payouts_despite(Vice::RefusesLate, lag) < 60_000);
}

#[test]
fn a_sweep_gets_past_members_that_answer_pings_and_give_no_nonces() {
    assert!(sweep_despite(Vice::WithholdsNonces) < 60_000);
}

#[test]
fn a_sweep_gets_past_members_that_hang_up_on_orders() {
    assert!(sweep_despite(Vice::HangsUpOnOrders) < 60_000);
}

#[test]
fn a_sweep_gets_past_members_that_take_turns_to_refuse() {
    assert!(sweep_despite(Vice::RefusesLate) < 100_000);
}

fn among_lurkers<const LAG_MS: u64>() -> World {
    let mut world = World::funded(43, 43, 400);
    world.net.lag = |coordinator, member| ms(if member == 42 - coordinator / 42 { LAG_MS } else { 0 });
    world.net.liars_idle = true;
    world.net.nodes[3..16].iter_mut().for_each(|node| node.vice = Some(Vice::Lurks));
    // It is quick, which keeps the timeout short.
    world.net.nodes[16].vice = Some(Vice::CorruptsAnswers);
    world.run_for(ms(11_000));
    world
}

/// If only six sessions were kept, these liars could crowd out each one that the slow member is about to finish.
#[test]
fn a_payout_gets_past_members_that_show_up_only_to_stall_further_sessions() {
    assert!(worst(&among_lurkers::<600>().waits_over(ms(100))) < 20_000);
}

#[test]
fn a_payout_of_many_inputs_gets_past_them_too() {
    let mut world = among_lurkers::<1_500>();
    let first = world.planned.len();
    world.withdraw(15_000_000);
    world.run_for(ms(200));
    assert!(world.planned[first].1.inputs.len() >= 150);
    assert!(worst(&world.waits_from(first)) < 20_000);
}
