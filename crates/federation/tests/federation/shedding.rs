//! What gateways ask the state before they pass a request on.

use federation::{
    Epoch, Event, Params, Request, RequestId, Statement, planner::Timing, withdrawals::Deferral,
};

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
    let room = world.state.room(0).places;
    let requests: Vec<_> = (0..room * 5 / 4).map(|_| world.request(10_000)).collect();
    requests.iter().for_each(|request| world.post(request));
    world.step();
    let accepted = world.state.next_sequence().0;
    assert!((room..room * 12 / 10).contains(&accepted), "{accepted} of {room}");
    assert_eq!(world.state.room(0).places, 0);
    let last = requests.last().unwrap();
    assert_eq!(shed(&world, last), Some(Deferral::AwaitingSignatures));
    assert!(world.state.would_accept(last), "a full queue does not make it doubtful");
}

#[test]
fn the_room_follows_the_turns_but_prompt_signatures_outweigh_a_members_word() {
    let mut world = World::funded(Params { max_backlog_ms: 600_000, ..Params::default() }, &[BTC; 200]);
    world.publishes = false;
    let mut pay = |age_ms, turn_ms| {
        world.withdraw(10_000);
        world.wait(age_ms);
        let planned = world.planned().last().unwrap().clone();
        let (signatures, timing) =
            (world.signatures(&planned).unwrap(), Timing { turn_ms, ..Timing::default() });
        world.say(0, Statement::Signed { number: planned.number, signatures, timing });
        world.step();
        world.state.room(500)
    };
    let brisk = [100; 20].map(|turn_ms| pay(500, turn_ms))[19];
    assert!(brisk.per_s == 2_850 && (1_425..=1_800).contains(&brisk.places), "{brisk:?}");
    let slow = [5_000; 20].map(|turn_ms| pay(500, turn_ms))[19];
    assert!(slow.per_s > 400 && slow.places == 6 * 285, "{slow:?}");

    world.withdraw(10_000);
    world.wait(1_500);
    assert!(world.state.room(500).places < 3 * 285, "the log shows that turns are slow");
}

/// Among liars a turn takes seconds, however few it pays.
#[test]
fn the_batch_behind_two_slow_payouts_may_still_fill() {
    let mut world = World::funded(Params { max_backlog_ms: 600_000, ..Params::default() }, &[BTC; 200]);
    world.publishes = false;
    for _ in 0..6 {
        world.withdraw(10_000);
        world.wait(4_000);
        let planned = world.planned().last().unwrap().clone();
        let timing = Timing { total_ms: 4_000, turn_ms: 4_000, ..Timing::default() };
        let signatures = world.signatures(&planned).unwrap();
        world.say(0, Statement::Signed { number: planned.number, signatures, timing });
        world.step();
    }
    for _ in 0..2 {
        world.withdraw(10_000);
        world.wait(400);
    }
    let room = world.state.room(200);
    assert_eq!(world.state.vault().unsigned_payouts().count(), 2);
    assert!((285..2 * 285).contains(&room.places), "{room:?}");
}
