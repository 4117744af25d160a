//! A withdrawal that needs more coins than one transaction takes.

use bitcoin::Amount;
use federation::{
    Event, FeeRate, Params, Planned, Request, RequestId, Timestamp,
    governance::Action,
    settlement::Memo,
    withdrawals::{Deferral, Refusal},
};

use crate::{
    hooks::paid,
    world::{BTC, World, recipient, sats},
};

const COIN: u64 = BTC / 50;
/// What a part of 165 coins pays at 3.25 sat/vB: all but the fee for 9,585 vB, the hook and the least change.
const FULL_PART: u64 = 165 * COIN - 31_152 - 240 - 40_000;

/// Its coins are pieces, so nothing reshapes them.
fn vault(fee_cover_percent: u64) -> World {
    let params =
        Params { fee_cover_percent, min_deposit: sats(40_000), pool_coins: 2_000, ..Params::default() };
    World::funded(params, &[COIN; 2_000])
}

fn payouts(world: &World) -> Vec<&Planned> {
    world.planned().filter(|planned| planned.is_payout()).collect()
}

#[test]
fn the_parts_pay_the_amount_exactly_and_none_is_too_small_to_be_a_deposit() {
    let start = vault(125);
    for (amount, expected) in [
        (FULL_PART, vec![FULL_PART]),
        (FULL_PART + 1, vec![FULL_PART - 39_999, 40_000]),
        (FULL_PART + 40_001, vec![FULL_PART, 40_001]),
        (10 * FULL_PART, vec![FULL_PART; 10]),
    ] {
        let (mut world, quote) = (start.clone(), start.state.quote(sats(amount), &recipient()));
        let Event::Accepted { parts, fee, .. } = world.withdraw(amount) else { panic!("{amount}") };
        let amounts: Vec<u64> = payouts(&world).iter().map(|part| part.paid().to_sat()).collect();
        assert_eq!((parts, &amounts, fee), (expected.len() as u64, &expected, quote.fee));
        assert!(payouts(&world).iter().all(|part| part.turn().0 == 0 && part.change[0] >= sats(40_000)));
        let vbytes = payouts(&world).iter().map(|part| part.vbytes).sum();
        assert!(fee <= sats(1_000) + world.state.payout_fee_rate().of(vbytes) * 2);
        assert!(world.state.reserve() > start.state.reserve());
    }
}

#[test]
fn what_ten_parts_cannot_pay_waits_for_merges_only_while_it_is_patient() {
    let mut world = vault(125);
    for (age_ms, waits) in [(20_000, false), (0, true)] {
        let id = RequestId::new(Timestamp(world.now.0 - age_ms), [0; 10]);
        let request = Request { id, ..world.request(1_651 * COIN) };
        match world.ask(&request).unwrap() {
            Event::Refused { reason: Refusal::InsufficientLiquidity, .. } if !waits => {}
            answer => assert!(waits && matches!(answer, Event::Deferred { .. }), "{answer:?}"),
        }
    }
}

#[test]
fn parts_come_after_the_open_batch_and_before_the_next() {
    let mut world = vault(125);
    for amount in [10_000, 400 * COIN, 20_000] {
        let request = world.request(amount);
        world.post(&request);
    }
    world.wait(1_000);
    let order: Vec<_> = payouts(&world).iter().map(|it| (it.payments[0].sequence.0, it.turn().0)).collect();
    assert_eq!(order, [(0, 0), (1, 1), (1, 1), (1, 1), (2, 4)]);
}

/// Under steady load two turns are always unsigned.
#[test]
fn parts_queue_behind_ordinary_payouts_but_wait_for_other_parts() {
    let mut world = vault(125);
    world.unsigned.insert(federation::Epoch(0));
    for _ in 0..3 {
        world.withdraw(10_000);
        world.wait(1_000);
    }
    assert_eq!((payouts(&world).len(), world.state.batched().count()), (2, 1));
    let [first, second] = [(); 2].map(|()| world.withdraw(400 * COIN));
    assert!(matches!(first, Event::Accepted { .. }), "{first:?}");
    assert!(matches!(second, Event::Deferred { reason: Deferral::AwaitingSignatures, .. }), "{second:?}");
}

#[test]
fn parts_that_have_held_others_up_leave_them_as_long() {
    for is_alone in [true, false] {
        let mut world = vault(125);
        world.unsigned.insert(federation::Epoch(0));
        world.withdraw(400 * COIN);
        let (planned_at, next) = (world.state.uptime(), world.request(400 * COIN));
        if !is_alone {
            world.withdraw(10_000);
        }
        world.wait(500);
        world.unsigned.clear();
        world.step();
        let (signed_at, mut deferred_until) = (world.state.uptime(), world.state.uptime());
        while let Some(Event::Deferred { reason: Deferral::AwaitingSignatures, .. }) = world.ask(&next) {
            deferred_until = world.state.uptime();
        }
        let rest_ms = if is_alone { 0 } else { signed_at.since(planned_at) };
        assert!(deferred_until <= signed_at + rest_ms && world.state.uptime() >= signed_at + rest_ms);
        assert_eq!(world.state.next_sequence().0, 3 - u64::from(is_alone));
    }
}

/// The last part settles first, is undone, and settles again after the others.
#[test]
fn a_withdrawal_is_unsettled_until_all_its_parts_have_settled_once() {
    let mut world = vault(125);
    world.withdraw(400 * COIN);
    let mut parts: Vec<_> = world.mempool.drain(..).map(|(transaction, ..)| transaction).collect();
    let (fork, last) = (world.tip(), parts.split_off(2));
    world.mine_these(last);
    world.settle();
    let unsettled = |world: &World| world.state.books().unsettled;
    assert_eq!((unsettled(&world).count, unsettled(&world).amount), (1, sats(2 * FULL_PART)));

    let last = world.reorganise(world.tip().since(fork) as usize);
    while !world.state.is_halted() {
        world.advance(1);
    }
    world.vote(Action::Resume { height: fork });
    for (transactions, count) in [(parts.split_off(1), 1), (parts, 0), (last, 0)] {
        world.mine_these(transactions);
        world.settle();
        assert_eq!(unsettled(&world).count, count);
    }
    assert_eq!((paid(&world), unsettled(&world).amount), (sats(400 * COIN), Amount::ZERO));
}

/// A payout of this many coins once had version 2, so that its recipient could pin it.
#[test]
fn with_flat_fees_too_every_part_can_be_raised() {
    let mut world = vault(0);
    assert!(matches!(world.withdraw(400 * COIN), Event::Accepted { parts: 3, .. }));
    world.market = FeeRate::per_vb(300);
    world.advance(1);
    assert_eq!((paid(&world), world.state.bumpable().len()), (Amount::ZERO, 3));
    world.advance(1);
    assert_eq!(paid(&world), sats(400 * COIN));
}

/// The market has risen, and prices have yet to follow.
#[test]
fn an_early_part_leaves_a_thin_reserve_what_the_later_ones_need() {
    let params = Params { fee_cover_percent: 100, pool_coins: 2_000, ..Params::default() };
    let mut world = World::unfounded(params, 2_000 * COIN - 1_000);
    world.finish_ceremony();
    world.pay(&world.address(0), &[COIN; 2_000], Some(Memo::Reserve));
    world.settle();
    world.market = FeeRate::per_vb(100);
    world.report();
    assert!(matches!(world.withdraw(400 * COIN), Event::Accepted { parts: 3, .. }));
    assert!(payouts(&world).iter().all(|part| part.fee >= FeeRate::per_kvb(3_250).of(part.vbytes)));
    assert_eq!(world.state.reserve().to_sat(), 0);
}
