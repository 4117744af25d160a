//! P4's two minutes: no more is accepted than can be signed in time, and what must wait for that is paid later.

use federation::{Epoch, Event, Params, Purpose, Request, governance::Action, withdrawals::Deferral};

use crate::world::{BTC, World, recipient};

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
    // Its coins are pieces, so nothing merges them.
    let mut world = World::funded(Params { pool_coins: 8_000, ..Params::default() }, &[COIN; 8_000]);
    world.unsigned.insert(Epoch(0));
    for _ in 0..6_000 {
        let request = world.request(COIN * 9 / 10);
        world.post(&request);
    }
    world.step();
    world.wait(1_000);
    assert!((200..=2 * 165).contains(&inputs_of_payouts(&world)), "{}", inputs_of_payouts(&world));
    assert!(world.state.next_sequence().0 < 600);
}

/// The sweep takes the coins that they were waiting for, and outlasts their patience.
#[test]
fn requests_that_waited_for_signatures_in_a_handover_are_all_paid() {
    for asks_early in [false, true] {
        let mut world = World::funded(Params::default(), &[COIN; 8_000]);
        let mut waiting: Vec<Request> = (0..4).map(|_| world.request(1_499 * COIN)).collect();
        if asks_early {
            world.unsigned.insert(Epoch(0));
            waiting.retain(|request| is_awaiting_signatures(&world.ask(request)));
            assert_eq!(waiting.len(), 2, "these must wait behind two unsigned turns");
        }
        world.rotate(4..8);
        world.unsigned.clear();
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
        let outputs = world.chain.iter().flat_map(|block| &block.txdata).flat_map(|it| &it.output);
        let paid = outputs.filter(|it| it.script_pubkey == recipient()).map(|it| it.value.to_sat());
        assert_eq!(paid.sum::<u64>(), 4 * 1_499 * COIN);
    }
}

fn payouts(world: &World) -> usize {
    world.planned().filter(|planned| planned.is_payout()).count()
}

#[test]
fn no_more_than_twelve_full_payouts_and_a_batch_wait_for_signatures() {
    let mut world = World::funded(Params::default(), &[BTC; 200]);
    world.unsigned.insert(Epoch(0));
    let requests: Vec<_> = (0..14_000).map(|_| world.request(1_000)).collect();
    requests.iter().for_each(|request| world.post(request));
    world.step();
    world.wait(1_000);
    assert_eq!(
        (payouts(&world), world.state.batched().count(), world.state.batch_deadline()),
        (12, 318, None)
    );
    assert!(is_awaiting_signatures(&world.ask(&requests[13_999])));

    world.unsigned.clear();
    assert!(matches!(world.ask(&requests[13_999]), Some(Event::Accepted { .. })));
}

/// Two payouts lack their signatures, and a hundred requests have come since.
fn behind_two_unsigned_payouts() -> World {
    let mut world = World::funded(Params { max_backlog_ms: 600_000, ..Params::default() }, &[BTC; 500]);
    world.publishes = false;
    for _ in 0..102 {
        assert!(matches!(world.withdraw(1_000), Event::Accepted { .. }));
        world.wait(250);
    }
    assert_eq!((payouts(&world), world.state.batched().count()), (2, 100));
    world
}

#[test]
fn requests_share_one_batch_which_closes_in_the_block_that_frees_a_turn() {
    let (mut signed, mut passed) = (behind_two_unsigned_payouts(), behind_two_unsigned_payouts());
    signed.publishes = true;
    signed.step();
    let txid = passed.planned().find(|planned| planned.is_payout()).unwrap().txid;
    passed.vote(Action::Pass { txid });
    assert_eq!((payouts(&signed), payouts(&passed)), (3, 3));
}

#[test]
fn a_dead_committees_batch_becomes_a_payout_that_custodians_can_pass_with_the_others() {
    let mut world = behind_two_unsigned_payouts();
    world.members[..2].iter_mut().for_each(|member| member.up = false);
    world.wait(world.state.params().presence_ms);
    assert_eq!(payouts(&world), 2, "the active key may come back, and has no other to hold up");
    world.rotate(4..8);
    assert_eq!((payouts(&world), world.state.batched().count()), (3, 0));
}

#[test]
fn a_dead_committees_batch_does_not_wait_for_the_gap_between_payouts() {
    let params = Params { block_interval_ms: 600_000, pool_coins: 20, ..Params::default() };
    let mut world = World::funded(params, &[BTC; 20]);
    world.members[..2].iter_mut().for_each(|member| member.up = false);
    world.wait(world.state.params().presence_ms);
    for _ in 0..2 {
        assert!(matches!(world.withdraw(1_000), Event::Accepted { .. }));
        world.wait(2_000);
    }
    assert_eq!((payouts(&world), world.state.batched().count()), (1, 1));
    let gap_ends = world.state.batch_deadline().unwrap();
    world.rotate(4..8);
    assert!(world.state.now() < gap_ends);
    assert_eq!((payouts(&world), world.state.batched().count()), (2, 0));
}

#[test]
fn a_snapshot_keeps_the_batch_waiting_and_an_amendment_closes_it_under_the_old_terms() {
    let mut world = behind_two_unsigned_payouts();
    world.state = world.state.restore(&world.state.snapshot()).unwrap();
    world.wait(1_000);
    assert!(payouts(&world) == 2 && world.state.recount());

    let mut amendment = world.state.amendment();
    amendment.params.extend([("min_deposit".into(), BTC), ("min_fee_rate".into(), 400)]);
    world.vote(Action::Amend(world.signed(amendment).into()));
    assert_eq!((payouts(&world), world.state.batched().count()), (3, 0));
}

/// Blocks of 20,000 vB take payouts in order, and requests would fill five of them in the time of one.
#[test]
fn no_more_is_accepted_than_the_ledger_can_mine_within_the_patience() {
    let params = Params { block_vbytes: 20_000, ..Params::default() };
    let mut world = World::funded(params, &[BTC; 500]);
    for _ in 0..20 {
        for _ in 0..10 {
            for _ in 0..if world.state.deferral().is_some() { 1 } else { 300 } {
                let request = world.request(1_000);
                world.post(&request);
            }
            world.wait(250);
        }
        let mut room = 20_000;
        let fits = |(tx, ..): &&(bitcoin::Transaction, _, _)| {
            room -= tx.base_size() as i64;
            room >= 0
        };
        let count = world.mempool.iter().take_while(fits).count();
        let mined = world.mempool.drain(..count).map(|(transaction, ..)| transaction).collect();
        world.mine_these(mined);
        world.report();
    }
    let heights = world.events.iter().filter_map(|event| match event {
        Event::Settled { transaction, height } => Some(height.since(transaction.planned_tip)),
        _ => None,
    });
    let waiting = world.mempool.iter().map(|(tx, ..)| tx.base_size() as u64).sum::<u64>();
    assert!((6..=12).contains(&heights.max().unwrap()) && waiting <= 12 * 20_000, "{waiting} vB wait");
    assert!(world.count(|it| matches!(it, Event::Deferred { reason: Deferral::Overloaded, .. })) > 0);
}

#[test]
fn a_busy_account_stops_short_of_the_limit_and_no_backlog_holds_up_a_transfer() {
    let mut world = World::funded(Params { block_vbytes: 20_000, ..Params::default() }, &[BTC; 500]);
    let others = [(); 100].map(|()| world.stranger());
    for (_, account) in &others {
        let transfer = world.transfer(*account, BTC);
        assert!(matches!(world.ask(&transfer), Some(Event::Transferred { .. })));
    }
    let is_overloaded = |answer| matches!(answer, Some(Event::Deferred { reason: Deferral::Overloaded, .. }));
    for round in 0.. {
        let requests = [(); 100].map(|()| world.request(1_000));
        requests[1..].iter().for_each(|request| world.post(request));
        if is_overloaded(world.ask(&requests[0])) {
            break;
        }
        assert!(round < 60, "no block has come, and nothing stops it");
        world.report();
    }
    let (own, mut secrets) = (world.state.next_sequence().0, others.iter().cycle());
    while world.state.deferral().is_none() {
        let request = world.request(1_000);
        assert!(matches!(world.ask_as(&secrets.next().unwrap().0, &request), Some(Event::Accepted { .. })));
        world.report();
    }
    let left = world.state.next_sequence().0 - own;
    assert!(own > 4_000 && left > 50, "it had {own}, and left {left}");

    let (request, transfer) = (world.request(1_000), world.transfer(others[0].1, 1_000));
    assert!(is_overloaded(world.ask_as(&others[99].0, &request)));
    assert!(matches!(world.ask(&transfer), Some(Event::Transferred { .. })));
}

/// Blocks of 20,000 vB take payouts before sweeps. Returns how many the handover takes, and the withdrawals in each.
fn handover_beside(requests_per_block: usize) -> (u64, u64) {
    let params = Params { block_vbytes: 20_000, sweep_patience_blocks: 0, ..Params::default() };
    let mut world = World::funded(params, &[BTC; 2_000]);
    let mut accepted_before = 0;
    for block in 0..110 {
        if block == 10 {
            world.rotate(4..8);
            accepted_before = world.state.next_sequence().0;
        } else if block > 10 && world.is_retired(0) {
            return (block - 10, (world.state.next_sequence().0 - accepted_before) / (block - 10));
        }
        for _ in 0..10 {
            let requests = Vec::from_iter((0..requests_per_block / 10).map(|_| world.request(1_000)));
            if requests.first().is_some_and(|first| world.state.deferral_of(first).is_none()) {
                requests.iter().for_each(|request| world.post(request));
            }
            world.step_by(100);
        }
        let mut waiting = std::mem::take(&mut world.mempool);
        let flight = |tx: &bitcoin::Transaction| world.state.vault().flight_of(&tx.compute_txid()).unwrap();
        waiting.sort_by_key(|(tx, ..)| flight(tx).planned.purpose != Purpose::Payout);
        let mut room = 20_000_u64;
        let (mined, rest): (Vec<_>, Vec<_>) = waiting.into_iter().partition(|(tx, ..)| {
            room.checked_sub(flight(tx).planned.vbytes).map(|left| room = left).is_some()
        });
        world.mempool = rest;
        world.mine_these(mined.into_iter().map(|(transaction, ..)| transaction).collect());
        world.report();
    }
    panic!("the handover has not ended");
}

#[test]
fn a_handover_has_half_of_the_blocks_that_our_own_payouts_would_fill() {
    let ((calm, _), (full, paid)) = (handover_beside(0), handover_beside(1_000));
    assert!(full <= 3 * calm && paid > 200, "{full} blocks against {calm}, with {paid} withdrawals in each");
}
