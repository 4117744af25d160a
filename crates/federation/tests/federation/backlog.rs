//! P4's two minutes: no more is accepted than can be signed in time, and what must wait for that is paid later.

use federation::{Epoch, Event, Params, Request, withdrawals::Deferral};

use crate::world::{BTC, World};

const COIN: u64 = BTC / 50;

fn is_awaiting_signatures(answer: &Option<Event>) -> bool {
    matches!(answer, Some(Event::Deferred { reason: Deferral::AwaitingSignatures, .. }))
}

fn inputs_of_payouts(world: &World) -> usize {
    world.planned().filter(|planned| planned.is_payout()).map(|planned| planned.inputs.len()).sum()
}

#[test]
fn a_burst_of_large_withdrawals_is_accepted_only_as_fast_as_it_is_signed() {
    let mut world = World::funded(Params::default(), &[COIN; 8_000]);
    world.unsigned.insert(Epoch(0));
    let requests: Vec<_> = (0..4).map(|_| world.request(1_499 * COIN)).collect();
    requests.iter().for_each(|request| world.post(request));
    world.step();
    world.wait(200);
    assert_eq!(world.state.next_sequence().0, 2, "of four requests for 1,500 coins each, in one block");
    assert!(is_awaiting_signatures(&world.ask(&requests[2])));
    assert!(matches!(world.withdraw(10_000), Event::Accepted { .. }), "a small one is not kept out");

    world.unsigned.clear();
    world.report();
    world.settle();
    assert!(matches!(world.ask(&requests[2]), Some(Event::Accepted { .. })));
}

#[test]
fn a_burst_of_withdrawals_that_take_few_coins_each_is_bounded_too() {
    let mut world = World::funded(Params::default(), &[COIN; 8_000]);
    world.unsigned.insert(Epoch(0));
    for _ in 0..6_000 {
        let request = world.request(COIN * 9 / 10);
        world.post(&request);
    }
    world.step();
    world.wait(1_000);
    assert!((4_000..=4_096).contains(&inputs_of_payouts(&world)), "{}", inputs_of_payouts(&world));
}

/// The sweep takes the coins that they were waiting for, and outlasts their patience.
#[test]
fn requests_that_waited_for_signatures_in_a_handover_are_all_paid() {
    let mut world = World::funded(Params::default(), &[COIN; 8_000]);
    let mut waiting: Vec<Request> = (0..4).map(|_| world.request(1_499 * COIN)).collect();
    world.rotate(4..8);
    for _ in 0..40 {
        waiting.retain(|request| match world.ask(request) {
            Some(Event::Accepted { .. }) => false,
            Some(Event::Deferred { .. }) => true,
            other => panic!("a solvent vault answered {other:?}"),
        });
        world.wait(10_000);
        world.advance(1);
    }
    assert!(waiting.is_empty());
}

fn payouts(world: &World) -> usize {
    world.planned().filter(|planned| planned.is_payout()).count()
}

/// Payouts are submitted one after another, so a slow ledger node takes its time for each.
#[test]
fn no_more_than_forty_payouts_wait_for_the_ledger() {
    let mut world = World::funded(Params::default(), &[BTC; 200]);
    world.unsigned.insert(Epoch(0));
    let requests: Vec<_> = (0..14_000).map(|_| world.request(1_000)).collect();
    requests.iter().for_each(|request| world.post(request));
    world.step();
    world.wait(1_000);
    assert_eq!(payouts(&world), 40);
    assert!(is_awaiting_signatures(&world.ask(&requests[13_999])));

    world.unsigned.clear();
    world.report();
    assert!(matches!(world.ask(&requests[13_999]), Some(Event::Accepted { .. })));
}

#[test]
fn behind_a_long_queue_requests_share_payouts_and_wait_half_a_minute_at_most() {
    let mut world = World::funded(Params { max_backlog_ms: 600_000, ..Params::default() }, &[BTC; 500]);
    world.unsigned.insert(Epoch(0));
    for _ in 0..600 {
        assert!(matches!(world.withdraw(1_000), Event::Accepted { .. }));
        world.wait(250);
        assert!(world.state.batch_deadline().is_none_or(|due| due.since(world.state.now()) <= 30_000));
    }
    let before = payouts(&world);
    assert!((25..40).contains(&before) && world.state.batch_deadline().is_some(), "{before} payouts");

    world.unsigned.clear();
    world.report();
    assert_eq!(payouts(&world), before + 1, "the batch closes as soon as the queue is gone");
}
