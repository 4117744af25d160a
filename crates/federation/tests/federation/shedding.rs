//! What gateways ask the state before they pass a request on.

use federation::{
    Epoch, Event, Params, Request, RequestId, Statement, planner::Timing, settlement::Report,
    withdrawals::Deferral,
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
fn a_full_queue_is_shed_and_makes_no_request_doubtful() {
    let mut world = World::funded(Params::default(), &[BTC; 200]);
    world.unsigned.insert(Epoch(0));
    let requests: Vec<_> = (0..4_500).map(|_| world.request(10_000)).collect();
    requests.iter().for_each(|request| world.post(request));
    world.step();
    let last = requests.last().unwrap();
    assert_eq!(shed(&world, last), Some(Deferral::AwaitingSignatures));
    assert!(world.state.would_accept(last));
}

/// A federation whose last payouts were each signed at this age, by a member that claims such turns. It signs no more by itself.
fn with_turns(age_ms: u64, turn_ms: u16) -> World {
    let mut world = World::funded(Params { max_backlog_ms: 600_000, ..Params::default() }, &[BTC; 200]);
    world.publishes = false;
    for _ in 0..40 {
        world.withdraw(10_000);
        world.wait(age_ms);
        sign_the_oldest(&mut world, Timing { turn_ms, ..Timing::default() });
        world.step();
    }
    world
}

fn sign_the_oldest(world: &mut World, timing: Timing) {
    let planned = world.state.vault().unsigned_payouts().next().unwrap().planned.clone();
    let signatures = world.signatures(&planned).unwrap();
    world.say(0, Statement::Signed { number: planned.number, signatures, timing });
}

/// One account asks this often in one block. Gives how many are accepted.
fn flood(world: &mut World, count: usize) -> u64 {
    let before = world.state.next_sequence();
    for _ in 0..count {
        let request = world.request(1_000);
        world.post(&request);
    }
    world.step();
    world.state.next_sequence().since(before)
}

fn unsigned(world: &World) -> usize {
    world.state.vault().unsigned_payouts().count()
}

#[test]
fn the_pace_follows_the_turns_but_prompt_signatures_outweigh_a_members_word() {
    let mut world = with_turns(600, 60);
    let paces = [0, 100, 200].map(|percent| world.state.pace(percent));
    assert!(
        (2_800..3_400).contains(&paces[0]) && (4_700..5_300).contains(&paces[1]) && paces[2] / 2 == paces[1],
        "{paces:?}"
    );
    flood(&mut world, 700);
    world.wait(1_000);
    assert_eq!(world.state.pace(200), 2_850, "ten payouts, in the second that the oldest has waited");
    let [lying, slow] =
        [(600, 5_000), (4_000, 4_000)].map(|(age_ms, turn_ms)| with_turns(age_ms, turn_ms).state.pace(100));
    assert!(lying == paces[0] && (400..450).contains(&slow), "{lying} and {slow}");
}

#[test]
fn a_busy_account_that_floods_the_log_builds_a_short_queue_which_others_still_join() {
    for (age_ms, turn_ms, most) in [(600, 20, 11), (600, 100, 7), (600, 5_000, 6), (2_000, 900, 6)] {
        let mut world = with_turns(age_ms, turn_ms);
        let (secret, other) = world.stranger();
        let transfer = world.transfer(other, BTC);
        assert!(matches!(world.ask(&transfer), Some(Event::Transferred { .. })));
        flood(&mut world, 4_500);
        assert_eq!(unsigned(&world), most, "with turns of {turn_ms} ms");
        let request = world.request(1_000);
        assert_eq!(shed(&world, &request), Some(Deferral::AwaitingSignatures));
        assert!(matches!(world.ask_as(&secret, &request), Some(Event::Accepted { .. })));
    }
}

/// As a provider is lost, a few nearly empty payouts wait long, and a burst comes.
#[test]
fn a_busy_accounts_burst_behind_slow_small_payouts_is_not_deferred() {
    let mut world = with_turns(2_000, 900);
    for _ in 0..3 {
        world.withdraw(10_000);
        world.wait(1_000);
    }
    assert!(unsigned(&world) >= 2);
    assert_eq!(flood(&mut world, 1_400), 1_400);
}

/// Twelve payouts were planned for quick turns, which then take 900 ms.
#[test]
fn acceptance_goes_on_while_a_long_queue_shrinks() {
    let mut world = World::funded(Params { max_backlog_ms: 2_000, ..Params::default() }, &[BTC; 200]);
    world.publishes = false;
    flood(&mut world, 4_500);
    let (mut idle_turns, mut lengths) = (0, Vec::new());
    for _ in 0..20 {
        world.wait(875);
        let relayed = world.state.vault().unsigned_payouts().nth(1).unwrap().planned.number;
        world.post_as_everyone(&Report { relayed, ..world.honest_report() });
        sign_the_oldest(&mut world, Timing { total_ms: u16::MAX, turn_ms: 900, ..Timing::default() });
        idle_turns = if flood(&mut world, 700) == 0 { idle_turns + 1 } else { 0 };
        assert!(idle_turns <= 2, "acceptance has stopped, with queues of {lengths:?}");
        lengths.push(unsigned(&world));
    }
    assert!(lengths[0] >= 10 && lengths[19] <= 6, "{lengths:?}");
}
