//! One vote releases all late deposits up to a height.

use federation::{Epoch, Event, Height, Params, governance::Action, settlement::Memo};

use crate::world::{BTC, World};

const SEASONING: u64 = 5;
const AMOUNT: u64 = 100_000;

/// Every founder has been replaced.
fn rotated() -> World {
    let params = Params { seasoning_blocks: SEASONING, pool_coins: 20, ..Params::default() };
    let mut world = World::funded(params, &[BTC; 20]);
    world.rotate(4..8);
    world.advance(50);
    assert!(world.is_retired(0));
    world
}

fn pay_late(world: &mut World, count: usize) {
    world.pay(&world.address(0), &vec![AMOUNT; count], Some(Memo::Account(world.account())));
}

fn released(world: &World) -> usize {
    world.count(|event| matches!(event, Event::DepositReleased { .. }))
}

#[test]
fn one_vote_credits_each_late_deposit_once_and_no_other() {
    let mut world = rotated();
    let (before, memo) = (world.balance(world.account()), Some(Memo::Account(world.account())));
    pay_late(&mut world, 600);
    let too_small = world.state.params().min_deposit.to_sat() - 1;
    for (amount, memo) in [(AMOUNT, None), (AMOUNT, Some(Memo::Reserve)), (too_small, memo)] {
        world.pay(&world.address(0), &[amount], memo);
    }
    world.advance(1);
    let through = world.tip();
    pay_late(&mut world, 1);
    world.advance(40);
    assert_eq!(world.state.books().held.count, 604);
    world.state = world.state.restore(&world.state.snapshot()).unwrap();
    for _ in 0..2 {
        world.vote(Action::ReleaseLate(through));
        world.advance(2);
        assert_eq!(world.balance(world.account()), before + 600 * AMOUNT);
        assert_eq!((released(&world), world.state.books().held.count), (600, 4));
    }
}

#[test]
fn a_standing_order_waits_until_the_move_has_seasoned_and_can_be_taken_back() {
    let mut world = rotated();
    world.vote(Action::ReleaseLate(Height(u64::MAX)));
    pay_late(&mut world, 1);
    let mut moved_at = None;
    for _ in 0..40 {
        world.advance(1);
        let settled = world.state.settled_height();
        if world.count(|event| matches!(event, Event::HeldMoved { .. })) > 0 {
            moved_at.get_or_insert(settled);
        }
        assert_eq!(released(&world) == 1, moved_at.is_some_and(|moved| settled >= moved + SEASONING));
        assert_eq!(world.state.late_deposits_on_time(), world.state.books().held.count);
    }
    assert_eq!(released(&world), 1);
    world.vote(Action::ReleaseLate(Height(0)));
    pay_late(&mut world, 1);
    world.advance(40);
    assert_eq!((released(&world), world.state.late_deposits_on_time()), (1, 0));
}

#[test]
fn a_deposit_whose_move_nobody_signs_is_neither_credited_nor_on_time() {
    let mut world = rotated();
    world.vote(Action::ReleaseLate(Height(u64::MAX)));
    world.unsigned.extend([0, 1].map(Epoch));
    pay_late(&mut world, 1);
    world.advance(60);
    assert_eq!((released(&world), world.state.late_deposits_on_time()), (0, 0));
    assert_eq!(world.state.books().held.count, 1);
}

/// After a rewind, former members of key 1 could spend the move's output before the sweep does.
#[test]
fn a_deposit_whose_move_reached_a_retired_key_waits_until_the_sweep_from_there_has_seasoned() {
    let mut world = rotated();
    world.vote(Action::ReleaseLate(Height(u64::MAX)));
    world.unsigned.insert(Epoch(0));
    pay_late(&mut world, 1);
    world.advance(20);
    world.rotate(8..12);
    world.advance(50);
    assert!(world.is_retired(1));
    world.bequeath();
    world.events.clear();
    while released(&world) == 0 && world.tip() < Height(1_000) {
        world.advance(1);
    }
    let swept_at = world.events.iter().find_map(|event| match event {
        Event::Settled { transaction, height } if transaction.signer == Epoch(1) => Some(*height),
        _ => None,
    });
    assert_eq!((released(&world), world.state.settled_height()), (1, swept_at.unwrap() + SEASONING));
}

/// They could strand every transaction that had built on that sweep.
#[test]
fn nothing_spends_what_a_retired_keys_sweep_brings_until_that_has_seasoned() {
    let mut world = rotated();
    world.unsigned.insert(Epoch(0));
    pay_late(&mut world, 1);
    world.advance(20);
    world.rotate(8..12);
    world.advance(50);
    world.bequeath();
    world.events.clear();
    let sweep = |world: &World| {
        world.events.iter().find_map(|event| match event {
            Event::Settled { transaction, .. } if transaction.signer == Epoch(1) => Some(transaction.txid),
            _ => None,
        })
    };
    while sweep(&world).is_none() && world.tip() < Height(1_000) {
        world.advance(1);
    }
    // Its coin is the vault's smallest, and so the best fit.
    for age in 0..=SEASONING {
        assert!(matches!(world.withdraw(10_000), Event::Accepted { .. }));
        world.wait(30_000);
        let mut spent = world.planned().flat_map(|planned| &planned.inputs);
        assert_eq!(spent.any(|coin| Some(coin.outpoint.txid) == sweep(&world)), age == SEASONING, "{age}");
        drop(spent);
        world.advance(1);
    }
}

#[test]
fn former_members_who_spend_late_deposits_freeze_no_other_that_is_valuable() {
    let mut world = rotated();
    world.bequeath();
    world.vote(Action::ReleaseLate(Height(u64::MAX)));
    let (memo, before) = (Some(Memo::Account(world.account())), world.balance(world.account()));
    let [large, _, _, small] =
        [4 * BTC, 2 * BTC, BTC, AMOUNT].map(|it| world.pay(&world.address(0), &[it], memo));
    for _ in 0..40 {
        // The ledger takes no second spend of those two.
        world
            .mempool
            .retain(|(it, ..)| it.input.iter().all(|it| ![large, small].contains(&it.previous_output)));
        world.advance(1);
    }
    assert_eq!((world.balance(world.account()), world.state.books().held.count), (before + 3 * BTC, 2));
}

/// How many of these late deposits are never credited, if former members spend the first before its move does.
fn uncredited_after_a_theft(amounts: &[u64]) -> usize {
    let mut world = rotated();
    world.bequeath();
    world.vote(Action::ReleaseLate(Height(u64::MAX)));
    let memo = Some(Memo::Account(world.account()));
    let paid = Vec::from_iter(amounts.iter().map(|amount| world.pay(&world.address(0), &[*amount], memo)));
    for _ in 0..60 {
        world.mempool.retain(|(it, ..)| it.input.iter().all(|it| it.previous_output != paid[0]));
        world.advance(1);
    }
    amounts.len() - released(&world)
}

#[test]
#[should_panic(expected = "its neighbours are frozen")]
fn known_bug_287_a_stolen_late_deposit_freezes_no_small_one() {
    assert_eq!(uncredited_after_a_theft(&[AMOUNT, BTC, BTC]), 1);
    assert_eq!(uncredited_after_a_theft(&[AMOUNT; 3]), 1, "its neighbours are frozen");
}

#[test]
#[should_panic(expected = "its neighbours are frozen")]
fn known_bug_287_a_stolen_late_deposit_freezes_no_valuable_one_in_a_flood() {
    let rising = |count| Vec::from_iter((0..count).map(|it| BTC / 100 + it));
    assert_eq!(uncredited_after_a_theft(&rising(65)), 1);
    assert_eq!(uncredited_after_a_theft(&rising(66)), 1, "its neighbours are frozen");
}

#[test]
fn of_a_flood_of_valuable_deposits_only_the_largest_move_alone() {
    let mut world = rotated();
    world.events.clear();
    world.pay(&world.address(0), &Vec::from_iter((0..200).map(|it| BTC / 100 + it)), None);
    world.advance(20);
    let moves = Vec::from_iter(world.planned().filter(|it| it.is_best_effort()).map(|it| &it.inputs));
    assert_eq!(Vec::from_iter(moves.iter().map(|it| it.len())), [&[1; 64][..], &[136]].concat());
    assert!(moves.into_iter().flatten().rev().is_sorted());
}

#[test]
fn no_vote_covers_a_lost_deposit_and_none_is_on_time() {
    let mut world = rotated();
    world.vote(Action::ReleaseLate(Height(u64::MAX)));
    world.vote(Action::Forfeit { epoch: Epoch(0) });
    pay_late(&mut world, 1);
    world.settle();
    assert_eq!(world.state.books().lost.count, 1);
    let covered = world.state.late_deposits(Height(u64::MAX)).count();
    assert_eq!((covered, world.state.late_deposits_on_time()), (0, 0));
}

#[test]
fn a_move_that_is_undone_after_its_signers_have_left_keeps_its_signatures() {
    let mut world = rotated();
    pay_late(&mut world, 1);
    world.advance(SEASONING + world.state.params().confirmation_depth);
    let (fork, planned) = (world.tip(), world.planned().next_back().unwrap().clone());
    let signatures = world.signatures(&planned).unwrap();
    world.say(
        4,
        federation::Statement::Signed { number: planned.number, signatures, timing: Default::default() },
    );
    world.settle();
    world.reorganise(world.tip().since(fork) as usize);
    world.advance(8);
    world.resume(fork);
    let flight = world.state.vault().flight(planned.number).unwrap();
    assert!(planned.is_best_effort() && flight.orphaned && flight.signed().is_some());
}

#[test]
fn a_vote_writes_off_a_move_that_is_not_mined_and_it_counts_once_if_it_is_after_all() {
    let mut world = rotated();
    world.bequeath();
    world.vote(Action::ReleaseLate(Height(u64::MAX)));
    let before = world.state.books();
    pay_late(&mut world, 1);
    world.advance(SEASONING + world.state.params().confirmation_depth);
    let planned = world.planned().next_back().unwrap().clone();
    let abandon = Action::Abandon { txid: planned.txid };
    assert!(world.state.check_motion(&world.motion(abandon.clone())).is_err());
    world.mempool.clear();
    world.advance(20);
    world.vote(abandon);
    world.advance(20);
    let books = world.state.books();
    assert_eq!((books.assets(), books.reserve), (before.assets(), before.reserve));
    assert_eq!((books.lost.count, books.held.count, world.state.vault().flights().count()), (1, 0, 0));
    assert!(world.state.recount() && world.state.settled_coins().all(|(_, coin)| coin != planned.inputs[0]));

    world.mine_these(vec![planned.unsigned()]);
    world.advance(20);
    assert_eq!((world.state.books().held.count, released(&world)), (1, 0));
}

#[test]
fn a_key_that_a_slow_move_has_reached_after_its_holders_left_can_be_forfeited() {
    let mut world = rotated();
    world.unsigned.insert(Epoch(0));
    pay_late(&mut world, 2);
    world.advance(20);
    world.rotate(8..12);
    world.advance(50);
    world.unsigned = [Epoch(1)].into();
    world.advance(30);
    assert!(world.state.books().frozen_held.to_sat() > AMOUNT);
    world.vote(Action::ReleaseLate(Height(u64::MAX)));
    world.vote(Action::Forfeit { epoch: Epoch(1) });
    world.advance(20);
    let books = world.state.books();
    assert_eq!((books.lost.count, books.held.count, books.frozen_held.to_sat()), (2, 0, 0));
    assert_eq!((released(&world), world.state.vault().flights().count()), (0, 0));
    assert!(world.state.recount());
}
