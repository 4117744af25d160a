//! Sweeps at five providers, with a processor for each member.

use std::time::Duration;

use federation::{Planned, Purpose};

use crate::world::{World, ms, worst};

const MEMBERS: usize = 15;
const COINS: u64 = 12_000;
/// This keeps each of so few members as busy as one of a hundred is.
const COST: Duration = Duration::from_micros(75);
const ROUND_TRIPS_MS: [[u64; 5]; 5] = [
    [2, 70, 90, 170, 120],
    [70, 2, 150, 110, 170],
    [90, 150, 2, 210, 190],
    [170, 110, 210, 2, 250],
    [120, 170, 190, 250, 2],
];

fn at_activation() -> World {
    at_activation_with(COINS)
}

fn at_activation_with(coins: u64) -> World {
    let mut world = World::unfounded(MEMBERS, MEMBERS, coins);
    world.net.one_way_ms = |from, to| ROUND_TRIPS_MS[from % 5][to % 5] / 2;
    let mut world = world.found(coins);
    world.has_near_nodes = true;
    world.rotate(0..MEMBERS);
    world.net.nodes.iter_mut().for_each(|node| node.own_cost = Some(COST));
    world
}

fn sweeps(world: &World) -> impl Iterator<Item = &Planned> {
    world.planned.iter().map(|(_, planned)| &**planned).filter(|it| it.purpose == Purpose::Sweep)
}

fn swept(world: &World) -> u64 {
    sweeps(world).filter(|it| world.taken.contains_key(&it.txid)).map(|it| it.inputs.len() as u64).sum()
}

fn time_the_sweep(world: &mut World) -> u128 {
    worst(&[world.run_until("the sweep", |world| swept(world) >= COINS * 99 / 100)])
}

#[test]
fn members_at_a_quarter_of_the_speed_get_less_work_and_nothing_is_signed_twice() {
    let mut world = at_activation();
    [0, 7].into_iter().for_each(|node| world.net.nodes[node].own_cost = Some(4 * COST));
    let (before, first) = (world.net.total(|it| it.asked), world.planned.len() - sweeps(&world).count());
    assert!(time_the_sweep(&mut world) < 6_000);
    world.await_retirement();
    let answers = |node: usize| world.net.nodes[node].signer.as_ref().unwrap().status().answers;
    let each = Vec::from_iter((0..MEMBERS).map(answers));
    assert!(answers(0) + answers(7) < answers(1), "{each:?}");
    let inputs: usize = world.planned[first..].iter().map(|(_, planned)| planned.inputs.len()).sum();
    assert_eq!(world.net.total(|it| it.asked) - before, inputs as u64);
}

/// None is late enough to stall a session.
#[test]
fn liars_that_hold_back_every_reply_do_not_set_the_pace() {
    let mut world = at_activation();
    world.net.lag = |_, member| if member % 4 == 0 { ms(700) } else { ms(0) };
    assert!(time_the_sweep(&mut world) < 7_000);
}

/// Unsettled sweeps are limited, so old ones that are left for last would hold up the planning of more.
#[test]
fn a_lost_providers_sweeps_do_not_wait_behind_newer_ones() {
    let mut world = at_activation();
    (1..MEMBERS).step_by(5).for_each(|node| world.net.nodes[node].paused = true);
    world.net.nodes.iter_mut().for_each(|node| node.own_cost = Some(2 * COST));
    world.run_until("the oldest sweeps", |world| {
        swept(world) > 0 && sweeps(world).take(MEMBERS).all(|it| world.taken.contains_key(&it.txid))
    });
    assert!(swept(&world) < COINS * 3 / 8, "{} coins went before them", swept(&world));
}

#[test]
fn after_a_provider_is_lost_in_mid_sweep_sessions_go_on_at_full_size() {
    let mut world = at_activation_with(3 * COINS);
    world.run_until("two thirds", |world| swept(world) >= 2 * COINS);
    let is_left = |node: &usize| node % 5 != 1;
    let started = |world: &World| -> u64 {
        let left = (0..MEMBERS).filter(is_left);
        left.map(|node| world.net.nodes[node].signer.as_ref().unwrap().status().sessions).sum()
    };
    (1..MEMBERS).step_by(5).for_each(|node| world.net.nodes[node].paused = true);
    let (before, unswept) = (started(&world), (3 * COINS - swept(&world)).div_ceil(165));
    world.run_until("the sweep", |world| swept(world) >= 3 * COINS * 99 / 100);
    let sessions = started(&world) - before;
    assert!(sessions <= unswept + 4 * MEMBERS as u64, "{sessions} sessions for {unswept} sweeps");
}
