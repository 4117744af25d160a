//! Transfers: final, decided once, and no cheaper way to an account or into the log.

use federation::{Event, FeeRate, Key, Params, Request, Sequence, settlement::Memo, withdrawals::Refusal};

use crate::{
    withdrawals::refusal,
    world::{BTC, World, sats},
};

fn fee_of(event: Option<Event>) -> u64 {
    match event {
        Some(Event::Transferred { fee, .. } | Event::Accepted { fee, .. }) => fee.to_sat(),
        event => panic!("not accepted: {event:?}"),
    }
}

#[test]
fn a_transfer_is_made_once_and_its_payee_can_withdraw_it_at_once() {
    let mut world = World::small();
    let ((secret, payee), before) = (world.stranger(), world.balance(world.account()));
    let transfer = world.transfer(payee, 50_000);
    assert!(world.state.would_accept(&transfer));
    assert!(matches!(world.ask(&transfer), Some(Event::Transferred { sequence: Sequence(0), .. })));
    let withdrawal = Request { id: transfer.id, ..world.request(49_000) };
    assert!(world.ask(&transfer).is_none() && world.ask(&withdrawal).is_none(), "they share their ids");
    world.step_by(600_000);
    assert!(world.ask(&transfer).is_none() && !world.state.is_decided(&transfer));
    assert_eq!((world.balance(world.account()), world.balance(payee)), (before - 51_000, 50_000));

    let withdrawal = world.request(49_000);
    assert!(matches!(
        world.ask_as(&secret, &withdrawal),
        Some(Event::Accepted { sequence: Sequence(0), .. })
    ));
    assert_eq!(world.balance(payee), 0);
}

#[test]
fn a_bad_transfer_is_refused_and_changes_nothing() {
    let mut world = World::small();
    let ((_, stranger), payer) = (world.stranger(), world.account());
    let (balance, books) = (world.balance(payer), world.state.books());
    for (to, amount, reason) in [
        (payer, 50_000, Refusal::BadDestination),
        (Key([0xff; 32]), 50_000, Refusal::BadDestination),
        (stranger, 29_999, Refusal::Dust),
        (stranger, balance - 999, Refusal::InsufficientBalance),
        (stranger, u64::MAX, Refusal::InsufficientBalance),
    ] {
        let transfer = Request { amount: sats(amount), ..world.transfer(to, 0) };
        assert!(!world.state.would_accept(&transfer));
        assert_eq!(refusal(world.ask(&transfer)), reason);
    }
    let to_the_reserve = Request { script: Memo::Reserve.script(), ..world.request(50_000) };
    assert_eq!(refusal(world.ask(&to_the_reserve)), Refusal::BadDestination);
    assert_eq!((world.state.accounts().balance(&stranger), world.state.books()), (None, books));
}

#[test]
fn a_deposit_to_bytes_that_are_no_key_does_not_let_transfers_follow_it() {
    let (mut world, nobody) = (World::small(), Key([0; 32]));
    world.pay(&world.address(0), &[50_000], Some(Memo::Account(nobody)));
    world.settle();
    assert_eq!(world.state.accounts().balance(&nobody), None);
    let transfer = world.transfer(nobody, 50_000);
    assert_eq!(refusal(world.ask(&transfer)), Refusal::BadDestination);
}

#[test]
fn young_credit_cannot_be_passed_on() {
    let mut world = World::funded(Params { seasoning_blocks: 3, ..Params::default() }, &[150_000; 40]);
    let ((secret, young), payee) = (world.stranger(), world.account());
    world.pay(&world.address(0), &[100_000], Some(Memo::Account(young)));
    world.settle();
    let transfer = world.transfer(payee, 50_000);
    assert_eq!(refusal(world.ask_as(&secret, &transfer)), Refusal::NotAvailable);
    world.advance(3);
    let transfer = world.transfer(payee, 50_000);
    assert_eq!(fee_of(world.ask_as(&secret, &transfer)), 1_000);
}

#[test]
fn a_transfer_costs_no_less_than_a_withdrawal_and_a_new_account_no_less_than_a_deposit() {
    let params = Params {
        fee_cover_percent: 125,
        withdrawal_fee: sats(0),
        min_deposit: sats(40_000),
        ..Params::default()
    };
    let mut world = World::funded(params, &[BTC / 100; 100]);
    world.market = FeeRate(20);
    world.advance(1);
    world.wait(3_000);
    let (_, payee) = world.stranger();
    let opening = world.transfer(payee, 40_000);
    let quote = world.state.quote(opening.amount, &opening.script);
    let stingy = Request { max_fee: Some(quote.fee - sats(1)), ..world.transfer(payee, 40_000) };
    assert!(matches!(world.ask(&stingy), Some(Event::Refused { price, .. }) if price == Some(quote.fee)));
    assert_eq!(fee_of(world.ask(&opening)), quote.fee.to_sat());
    // An output and its memo are the least that a deposit puts on the ledger.
    assert!(quote.fee > world.state.deposit_fee(sats(40_000)) + world.market.of(43 + 46));

    let (nothing, least) = (world.transfer(payee, 0), world.transfer(payee, 1));
    assert_eq!(refusal(world.ask(&nothing)), Refusal::Dust);
    let transfer_fee = fee_of(world.ask(&least));
    for withdrawal in [world.request(1_000), world.request(1_000)] {
        world.post(&withdrawal);
    }
    let mut accepted = world.step().into_iter().filter(|event| matches!(event, Event::Accepted { .. }));
    let (starting, joining) = (fee_of(accepted.next()), fee_of(accepted.next()));
    assert!(joining < starting && joining <= transfer_fee);
}
