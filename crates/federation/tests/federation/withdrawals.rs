//! Acceptance: final answers, replays, and the bounded backlog.

use bitcoin::{ScriptBuf, WitnessProgram, WitnessVersion};
use federation::{
    Digest, Entry, Epoch, Event, Params, Request, RequestId, Sequence,
    entry::BadEntry,
    governance::Action,
    settlement::Memo,
    withdrawals::{Deferral, Refusal},
};

use crate::world::{BTC, World, sats};

pub fn refusal(event: Option<Event>) -> Refusal {
    let Some(Event::Refused { reason, .. }) = event else { panic!("not refused: {event:?}") };
    reason
}

pub fn deferral(event: Option<Event>) -> Deferral {
    let Some(Event::Deferred { reason, .. }) = event else { panic!("not deferred: {event:?}") };
    reason
}

#[test]
fn a_request_is_decided_once_and_cannot_be_replayed_before_or_after_it_expires() {
    let mut world = World::small();
    let (before, request) = (world.balance(world.account()), world.request(10_000));
    assert!(matches!(world.ask(&request), Some(Event::Accepted { sequence: Sequence(0), .. })));
    assert!(world.ask(&Request { amount: sats(20_000), ..request.clone() }).is_none());
    world.step_by(599_900);
    for _ in 0..4 {
        assert!(world.ask(&request).is_none());
    }
    assert!(!world.state.is_decided(&request), "it is forgotten once it has expired");
    assert_eq!(world.balance(world.account()), before - 11_000);
}

#[test]
fn an_acceptance_is_foreseen_only_for_a_request_that_will_get_it() {
    let mut world = World::small();
    let (sound, dust, too_much) = (world.request(10_000), world.request(1), world.request(u64::MAX));
    let early = Request { id: RequestId::new(world.state.now() + 60_000, [0; 10]), ..sound.clone() };
    let foreseen = [&sound, &dust, &too_much, &early].map(|request| world.state.would_accept(request));
    assert_eq!(foreseen, [true, false, false, false]);
    world.step_by(590_000);
    assert!(!world.state.would_accept(&sound), "it could expire on its way, and cost nothing");
    assert!(matches!(world.ask(&sound), Some(Event::Accepted { .. })));
}

#[test]
fn refusals_are_counted_until_the_account_pays_and_no_replay_or_deferral_adds_to_them() {
    let mut world = World::small();
    let (sound, dust, too_much) = (world.request(10_000), world.request(1), world.request(u64::MAX));
    let early = Request { id: RequestId::new(world.state.now() + 60_000, [0; 10]), ..sound.clone() };
    let counts = [&dust, &dust, &early, &early, &too_much, &sound, &dust, &sound].map(|request| {
        world.ask(request);
        world.state.accounts().refusals(&request.account)
    });
    assert_eq!(counts, [1, 1, 1, 1, 2, 0, 0, 0]);
}

#[test]
fn a_refusal_stands_when_the_money_arrives() {
    let mut world = World::small();
    let request = world.request(world.balance(world.account()) - 999);
    assert_eq!(refusal(world.ask(&request)), Refusal::InsufficientBalance);
    world.pay(&world.address(0), &[150_000], Some(Memo::Account(world.account())));
    world.settle();
    assert!(world.ask(&request).is_none());
}

#[test]
fn whatever_would_make_a_payout_invalid_is_refused() {
    let mut world = World::small();
    let future = ScriptBuf::new_witness_program(&WitnessProgram::new(WitnessVersion::V2, &[1; 32]).unwrap());
    for script in [world.address(0), future, Memo::Reserve.script(), ScriptBuf::new()] {
        let request = Request { script, ..world.request(10_000) };
        assert_eq!(refusal(world.ask(&request)), Refusal::BadDestination);
    }
    assert_eq!(refusal(Some(world.withdraw(293))), Refusal::Dust);
    assert_eq!(refusal(Some(world.withdraw(u64::MAX))), Refusal::InsufficientBalance);
    assert!(matches!(world.withdraw(294), Event::Accepted { .. }));
}

/// An oversized batch stuck withdrawals.
#[test]
fn ckbtc_no_payout_outgrows_a_standard_transaction() {
    let mut world = World::funded(Params::default(), &[100_000; 6_000]);
    let mut waiting: Vec<_> = (0..3).map(|_| world.request(BTC)).collect();
    for _ in 0..3 {
        waiting.retain(|request| !matches!(world.ask(request), Some(Event::Accepted { .. })));
    }
    let payouts: Vec<_> = world.planned().filter(|planned| planned.is_payout()).collect();
    assert!(waiting.is_empty() && payouts.iter().all(|payout| payout.vbytes <= 10_000));
    assert_eq!(payouts.iter().map(|payout| payout.paid().to_sat()).sum::<u64>(), 3 * BTC);
}

#[test]
fn nothing_is_accepted_until_the_opening_balances_are_covered() {
    let mut world = World::unfounded(Params::default(), 1_000_000);
    assert_eq!(deferral(Some(world.withdraw(10_000))), Deferral::Founding);
    world.finish_ceremony();
    world.pay(&world.address(0), &[111_111; 9], Some(Memo::Reserve));
    world.settle();
    assert_eq!(refusal(Some(world.withdraw(10_000))), Refusal::ReserveLow);
    world.pay(&world.address(0), &[1_000], Some(Memo::Reserve));
    world.settle();
    assert!(matches!(world.withdraw(10_000), Event::Accepted { .. }));
}

#[test]
fn an_id_from_the_future_is_left_undecided() {
    let mut world = World::small();
    let request = Request { id: RequestId::new(world.now + 10_000, [0; 10]), ..world.request(10_000) };
    assert_eq!(deferral(world.ask(&request)), Deferral::FutureId);
    world.wait(10_000);
    assert!(matches!(world.ask(&request), Some(Event::Accepted { .. })));
}

/// Withdrawals were accepted against unconfirmed change.
#[test]
fn fedimint_233_unsettled_change_funds_nothing_but_is_worth_a_wait() {
    let mut world = World::funded(Params::default(), &[190_000]);
    assert!(matches!(world.withdraw(10_000), Event::Accepted { .. }));
    let (patient, unlucky) = (world.request(10_000), world.request(10_000));
    assert_eq!(deferral(world.ask(&patient)), Deferral::CoinsInFlight);
    world.settle();
    assert!(matches!(world.ask(&patient), Some(Event::Accepted { .. })));
    world.wait(20_000);
    world.report();
    assert_eq!(deferral(world.ask(&unlucky)), Deferral::CoinsInFlight);
    world.settle();
    assert!(matches!(world.ask(&unlucky), Some(Event::Accepted { .. })));
}

#[test]
fn an_outage_does_not_use_up_a_requests_patience() {
    let mut world = World::funded(Params::default(), &[190_000]);
    world.unsigned.insert(Epoch(0));
    assert!(matches!(world.withdraw(10_000), Event::Accepted { .. }));
    world.wait(11_000);
    let request = world.request(10_000);
    assert_eq!(deferral(world.ask(&request)), Deferral::Overloaded);
    world.wait(20_000);
    world.unsigned.clear();
    world.advance(1);
    assert_eq!(world.state.deferral(), None);
    let answer = world.ask(&request);
    world.settle();
    assert!(matches!(world.withdraw(10_000), Event::Accepted { .. }), "the vault could not have paid");
    assert!(
        !matches!(answer, Some(Event::Refused { reason: Refusal::InsufficientLiquidity, .. })),
        "a solvent vault refuses a request that its own outage has held up"
    );
}

/// A withdrawal could be both refunded and paid.
#[test]
fn sbtc_1374_a_dead_payout_stops_acceptance_and_may_be_passed_but_is_never_refunded() {
    let mut world = World::small();
    world.unsigned.insert(Epoch(0));
    world.withdraw(10_000);
    let (balance, txid) = (world.balance(world.account()), world.planned().last().unwrap().txid);
    world.wait(11_000);
    world.report();
    assert_eq!(deferral(Some(world.withdraw(10_000))), Deferral::Overloaded);
    world.vote(Action::Pass { txid });
    assert_eq!((world.state.deferral(), world.balance(world.account())), (None, balance));
    world.unsigned.clear();
    world.settle();
    assert_eq!(world.state.books().unsettled.count, 0);
}

#[test]
fn no_changed_byte_and_no_other_federation_opens_an_entry() {
    let mut world = World::small();
    let request = world.request(10_000);
    world.post(&request);
    world.post_reports();
    for entry in &world.outbox[..2] {
        assert_eq!(Entry::open(entry, &Digest([0; 32])), Err(BadEntry::Signature));
        for index in 0..entry.len() {
            let mut changed = entry.clone();
            changed[index] ^= 1;
            assert!(Entry::open(&changed, world.state.id()).is_err());
            assert!(Entry::open(&entry[..index], world.state.id()).is_err());
        }
    }
}

#[test]
fn one_vote_passes_all_waiting_payouts_of_a_committee_that_has_vanished() {
    for has_vanished in [true, false] {
        let mut world = World::small();
        world.unsigned.insert(Epoch(0));
        for _ in 0..2 {
            world.withdraw(10_000);
            world.wait(2_000);
        }
        let payouts = Vec::from_iter(world.planned().filter(|it| it.is_payout()).map(|it| it.txid));
        assert_eq!(payouts.len(), 2);
        world.rotate(4..8);
        world.report();
        if has_vanished {
            world.wait(world.state.params().presence_ms + 1_000);
        }
        let passed = |world: &World| world.count(|event| matches!(event, Event::PayoutPassed { .. }));
        world.vote(Action::Pass { txid: payouts[1] });
        assert_eq!(passed(&world), if has_vanished { 2 } else { 1 });
        // As the last release's runbook has it.
        world.vote(Action::Pass { txid: payouts[0] });
        assert_eq!(passed(&world), 2);
    }
}
