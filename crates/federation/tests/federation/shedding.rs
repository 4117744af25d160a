//! What gateways ask the state before they pass a request on.

use federation::{Epoch, Event, Params, Request, RequestId, withdrawals::Deferral};

use crate::{
    withdrawals::{deferral, refusal},
    world::{BTC, World, sats},
};

fn shed(world: &World, request: &Request) -> Option<Deferral> {
    world.state.would_only_defer(request, world.now)
}

#[test]
fn a_limited_request_is_passed_on_until_it_has_cost_its_rank_and_again_once_it_fits() {
    let (outflow_limit, max_backlog_ms) = (sats(4_000_000), 1_000_000);
    let params = Params { outflow_limit, outflow_window_s: 100, max_backlog_ms, ..Params::default() };
    let mut world = World::funded(params, &[BTC; 20]);
    (0..2).for_each(|_| assert!(matches!(world.withdraw(1_000_000), Event::Accepted { .. })));
    let request = world.request(1_000_000);
    assert_eq!(shed(&world, &request), None);
    assert_eq!(deferral(world.ask(&request)), Deferral::Limited);
    assert_eq!(shed(&world, &request), Some(Deferral::Limited));

    let too_large = world.request(1_000_001);
    assert_eq!(shed(&world, &too_large), None, "only the log can refuse");
    assert!(refusal(world.ask(&too_large)).is_lasting());

    world.wait(210_000);
    assert_eq!(shed(&world, &request), None);
    assert!(matches!(world.ask(&request), Some(Event::Accepted { .. })));
}

#[test]
fn a_lack_of_coins_reaches_the_log_about_once_a_second_and_so_never_stops_showing() {
    let mut world = World::funded(Params { max_backlog_ms: 1_000_000, ..Params::default() }, &[190_000]);
    world.withdraw(10_000);
    let (request, mut passed_on) = (world.request(10_000), 0);
    for _ in 0..1_100 {
        if let Some(reason) = shed(&world, &request) {
            assert_eq!(reason, Deferral::CoinsInFlight);
        } else {
            world.post(&request);
            passed_on += 1;
        }
        world.step_by(100);
        assert!(world.state.lacks_liquidity());
    }
    assert!((80..=110).contains(&passed_on), "{passed_on}");
}

#[test]
fn an_id_is_judged_by_the_later_of_the_two_clocks() {
    let mut world = World::funded(Params::default(), &[BTC; 20]);
    let made = world.now + 2_400;
    let request = Request { id: RequestId::new(made, [0; 10]), ..world.request(10_000) };
    assert_eq!(shed(&world, &request), Some(Deferral::FutureId));
    assert_eq!(world.state.would_only_defer(&request, made), None);
}

#[test]
fn the_room_is_about_what_is_accepted_while_nothing_is_signed() {
    let mut world = World::funded(Params::default(), &[BTC; 200]);
    world.unsigned.insert(Epoch(0));
    let room = world.state.room_for_withdrawals();
    let requests: Vec<_> = (0..room).map(|_| world.request(10_000)).collect();
    requests.iter().for_each(|request| world.post(request));
    world.step();
    let accepted = world.state.next_sequence().0;
    assert!((room * 8 / 10..room).contains(&accepted), "{accepted} of {room}");
    assert_eq!(shed(&world, requests.last().unwrap()), Some(Deferral::AwaitingSignatures));
    assert_eq!(world.state.room_for_withdrawals(), 967, "transfers still need places");
}
