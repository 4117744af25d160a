//! What is served while block space is short or dear, and at what price.

use bitcoin::Amount;
use federation::{
    Event, FeeRate, Key, Params, Request, RequestId, Timestamp,
    prices::{MAX_PRIORITY, fee_for_priority},
    terms::{BadTerms, Control, Terms},
    withdrawals::{Deferral, Refusal},
};
use threshold::Secret;

use crate::{
    prices::priced,
    world::{BTC, World, recipient, sats},
};

/// The same request, with this much more for priority.
fn hurried(request: Request, priority_fee: Amount) -> Request {
    let max_fee = Some(request.max_fee.unwrap_or(sats(1_000)) + priority_fee);
    Request { max_fee, terms: Some(Terms { priority_fee, ..Terms::default() }.into()), ..request }
}

/// The price of an accepted request, or why it waits.
fn outcome(answer: Option<Event>) -> Result<Amount, Deferral> {
    match answer {
        Some(Event::Accepted { fee, .. } | Event::Transferred { fee, .. }) => Ok(fee),
        Some(Event::Deferred { reason, .. }) => Err(reason),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_priority_fee_is_charged_in_full_and_only_within_the_signed_bound() {
    let mut world = World::small();
    let (payee, balance) = (world.stranger().1, world.balance(world.account()));
    let requests = [world.request(10_000), world.transfer(payee, 40_000)].map(|it| hurried(it, sats(4_500)));
    for request in requests {
        let id = world.request(0).id;
        let answer = world.ask(&Request { id, max_fee: Some(sats(5_499)), ..request.clone() });
        let Some(Event::Refused { reason, price, .. }) = answer else { panic!("{answer:?}") };
        assert_eq!((reason, price, request.priority()), (Refusal::FeeTooLow, Some(sats(5_500)), 3));
        assert_eq!(outcome(world.ask(&request)), Ok(sats(5_500)));
    }
    assert_eq!(world.balance(world.account()), balance - 50_000 - 11_000);

    let request = world.request(0);
    let bought = |fee| hurried(request.clone(), fee).priority();
    assert!((1..=MAX_PRIORITY).all(|it| bought(fee_for_priority(it)) == it));
    assert!((1..=MAX_PRIORITY).all(|it| bought(fee_for_priority(it) - Amount::ONE_SAT) == it - 1));
    assert_eq!(bought(Amount::MAX_MONEY), MAX_PRIORITY);
    assert_eq!(hurried(request.clone(), Amount::MAX / 2).check_terms(), Err(BadTerms::PriorityFee));
    let mut freeze = hurried(Request { script: Default::default(), ..request }, Amount::ONE_SAT);
    freeze.terms.as_mut().unwrap().control = Some(Control::Freeze);
    assert_eq!(freeze.check_terms(), Err(BadTerms::Mixed));
}

/// Room for 5,000 withdrawals, of which a busy account has taken what is free to it, and 100 more accounts.
fn crowded() -> (World, Vec<(Secret, Key)>) {
    let mut world = World::funded(Params { block_vbytes: 20_000, ..Params::default() }, &[BTC; 1_000]);
    let others = Vec::from_iter((0..100).map(|_| world.stranger()));
    for (_, account) in &others {
        let transfer = world.transfer(*account, BTC);
        assert!(outcome(world.ask(&transfer)).is_ok());
    }
    while {
        let request = world.request(1_000);
        world.state.deferral_of(&request).is_none()
    } {
        [(); 50].map(|()| world.request(1_000)).iter().for_each(|request| world.post(request));
        world.report();
    }
    (world, others)
}

#[test]
fn a_crowd_gets_the_last_of_the_room_only_at_a_price_that_doubles() {
    let (mut world, others) = crowded();
    let (mut secrets, mut asked) = (others.iter().map(|(secret, _)| secret).cycle(), Vec::new());
    while let needed @ ..=MAX_PRIORITY = world.state.priority_for_block_space() {
        let (request, secret, fee) =
            (world.request(1_000), secrets.next().unwrap(), fee_for_priority(needed));
        if needed > 0 && asked.last() != Some(&needed) {
            asked.push(needed);
            let mean = hurried(request.clone(), fee - Amount::ONE_SAT);
            assert_eq!(outcome(world.ask_as(secret, &mean)), Err(Deferral::Overloaded));
            assert_eq!(world.state.foresee(request.amount, &request.script), Ok(Some(Deferral::Overloaded)));
            assert!(world.state.quote(request.amount, &request.script).priority_fee >= fee);
            continue;
        }
        assert_eq!(outcome(world.ask_as(secret, &hurried(request, fee))), Ok(sats(1_000) + fee));
        world.report();
    }
    assert_eq!(asked, Vec::from_iter(1..=MAX_PRIORITY));

    let request = hurried(world.request(1_000), sats(BTC / 2));
    assert_eq!(outcome(world.ask_as(secrets.next().unwrap(), &request)), Err(Deferral::Overloaded));
    assert_eq!(world.state.quote(request.amount, &request.script).priority_fee, Amount::ZERO);
    world.settle();
    assert_eq!(world.state.priority_for_block_space(), 0);
}

#[test]
fn whatever_one_account_pays_it_keeps_nobody_out() {
    let (mut world, others) = crowded();
    let (before, most) = (world.state.next_sequence().0, fee_for_priority(MAX_PRIORITY) * 2);
    while {
        let request = hurried(world.request(1_000), most);
        outcome(world.ask(&request)).is_ok()
    } {
        world.report();
    }
    assert!(world.state.next_sequence().0 > before + 20, "it could not buy its part");
    // Its last payout may reach into the first step.
    assert!(world.state.priority_for_block_space() <= 1);
    let request = hurried(world.request(1_000), fee_for_priority(1));
    assert!(outcome(world.ask_as(&others[0].0, &request)).is_ok());
}

fn dear() -> World {
    let mut world = priced(&[BTC; 20]);
    world.market = FeeRate::per_vb(2_000);
    world.report();
    world
}

#[test]
fn above_the_maximum_those_who_pay_the_market_are_mined_and_the_reserve_loses_nothing() {
    let mut world = priced(&[BTC; 20]);
    let calm = world.request(50_000);
    (world.market, world.sponsored) = (FeeRate::per_vb(2_000), false);
    world.report();
    let (reserve, quote) = (world.state.reserve(), world.state.quote(sats(50_000), &recipient()));
    assert_eq!(quote.fee, sats(1_000 + (2_502 * 155 + 240) * 125 / 100));
    assert_eq!(
        outcome(world.ask(&calm)),
        Err(Deferral::FeesTooHigh),
        "it is not refused, since fees will fall"
    );
    assert_eq!((world.state.deferral(), world.state.foresee(calm.amount, &calm.script)), (None, Ok(None)));

    assert_eq!(outcome(Some(world.withdraw(50_000))), Ok(quote.fee));
    let payee = world.stranger().1;
    let transfer = world.transfer(payee, BTC);
    assert!(outcome(world.ask(&transfer)).is_ok());
    world.wait(1_000);
    world.settle();
    assert_eq!(
        world.count(|it| matches!(it, Event::Settled { transaction, .. } if transaction.is_payout())),
        1
    );
    assert!(world.state.reserve() > reserve);

    world.market = FeeRate::per_vb(10);
    world.report();
    assert!(outcome(world.ask(&calm)).is_ok());
}

#[test]
fn a_payout_pays_more_than_the_maximum_only_with_what_its_withdrawals_have_paid() {
    for (market, paid) in [(50_000, 2_502), (1_000, 1_252), (450, 500)] {
        let mut world = dear();
        assert!(outcome(Some(world.withdraw(50_000))).is_ok());
        // The first is alone, and so closes its batch at once.
        assert!(outcome(Some(world.withdraw(50_000))).is_ok());
        assert_eq!(world.state.batched().count(), 1);
        world.market = FeeRate::per_vb(market);
        world.report_only_the_tip();
        world.wait(2_000);
        let payout = world.planned().next_back().unwrap();
        assert_eq!(FeeRate::paid(payout.fee, payout.vbytes), FeeRate::per_vb(paid));
    }
}

/// P4: it could not pass that one, which mempools may refuse.
#[test]
fn above_the_maximum_nothing_is_accepted_behind_a_cheap_payout_that_the_ledger_has_not_taken() {
    let mut world = priced(&[BTC; 20]);
    world.unsigned.insert(federation::Epoch(0));
    assert!(outcome(Some(world.withdraw(50_000))).is_ok());
    world.market = FeeRate::per_vb(2_000);
    world.report();
    assert_eq!(outcome(Some(world.withdraw(50_000))), Err(Deferral::FeesTooHigh));
    world.unsigned.clear();
    world.report();
    assert!(outcome(Some(world.withdraw(50_000))).is_ok());
}

#[test]
fn nor_does_a_withdrawal_that_pays_the_market_join_a_cheap_batch() {
    let mut world = priced(&[BTC; 20]);
    (0..2).for_each(|_| assert!(outcome(Some(world.withdraw(50_000))).is_ok()));
    world.market = FeeRate::per_vb(2_000);
    world.report();
    assert_eq!((world.state.batched().count(), world.state.backlog()), (1, 0));
    assert_eq!(outcome(Some(world.withdraw(50_000))), Err(Deferral::FeesTooHigh));
}

#[test]
fn above_the_maximum_the_reserve_pays_for_nobodys_inputs() {
    // It would pay for the second of these coins, since the amount is so small.
    let mut world = priced(&[900_000; 20]);
    world.market = FeeRate::per_vb(600);
    world.report();
    assert_eq!(outcome(Some(world.withdraw(950_000))), Err(Deferral::FeesTooHigh));
    assert!(outcome(Some(world.withdraw(500_000))).is_ok());
}

#[test]
fn a_request_with_a_deadline_of_twenty_seconds_is_as_sound_as_any() {
    let mut world = World::small();
    let lifetime_ms = world.state.params().request_lifetime_s * 1_000;
    let id = RequestId::new(Timestamp(world.now.0 + 20_000 - lifetime_ms), [1; 10]);
    let request = Request { id, ..world.request(10_000) };
    assert!(world.state.would_accept(&request));
    world.wait(20_000);
    assert!(world.ask(&request).is_none());
}
