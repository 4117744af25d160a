//! A flood of dust does not grow the state. Each is still reported, and a vote credits it once.

use bitcoin::OutPoint;
use federation::{
    AddressNumber, Epoch, Event, Params,
    dust::{Dust, MAX_RECORDED},
    governance::{Action, Objection},
};

use crate::world::{World, sats};

const AMOUNT: u64 = 330;

/// Pays so much dust that any more is only counted. Gives the first, which has a record, and the last, which has none.
fn flooded(params: Params) -> (World, OutPoint, Dust) {
    let mut world = World::funded(params, &[150_000; 40]);
    let first = world.pay(&world.address(0), &[AMOUNT; MAX_RECORDED + 2], None);
    world.settle();
    let height = world.state.held_deposit(&first).unwrap().deposit.height;
    let outpoint = OutPoint::new(first.txid, MAX_RECORDED as u32 + 1);
    let last = Dust {
        outpoint,
        amount: sats(AMOUNT),
        epoch: Epoch(0),
        number: AddressNumber(0),
        height,
        account: world.account(),
    };
    (world, first, last)
}

fn objection(world: &World, all: &[Dust]) -> Option<Objection> {
    world.state.check_motion(&world.motion(Action::ReleaseDust(all.into()))).err()
}

#[test]
fn more_dust_is_reported_and_in_the_books_but_takes_no_room() {
    let (mut world, ..) = flooded(Params::default());
    let before = world.state.snapshot().len();
    world.events.clear();
    world.pay(&world.address(0), &[AMOUNT; 3_000], None);
    let worth_moving = world.pay(&world.address(0), &[5_000], None);
    world.settle();
    assert_eq!(world.count(|event| matches!(event, Event::DepositHeld { .. })), 3_001);
    let (held, dust) = (world.state.books().held, MAX_RECORDED as u64 + 3_002);
    assert_eq!((held.count, held.amount), (dust + 1, sats(dust * AMOUNT + 5_000)));
    assert!(world.state.held_deposit(&worth_moving).is_some());
    assert!(world.state.recount());
    assert!(world.state.snapshot().len() < before + 3_000);
    assert_eq!(world.state.restore(&world.state.snapshot()).unwrap().books(), world.state.books());
}

#[test]
fn dust_is_released_once_whether_or_not_it_had_a_record() {
    let (mut world, first, last) = flooded(Params::default());
    let (before, recorded) = (world.balance(last.account), Dust { outpoint: first, ..last });
    assert_eq!(objection(&world, &[recorded]), Some(Objection::NotHeld(first)));
    assert_eq!(objection(&world, &[last, last]), Some(Objection::ReleaseCount));
    world.vote(Action::Release(vec![(first, last.account)]));
    world.vote(Action::ReleaseDust(vec![last]));
    assert_eq!(world.balance(last.account), before + 2 * AMOUNT);
    for again in [recorded, last] {
        assert_eq!(objection(&world, &[again]), Some(Objection::NotHeld(again.outpoint)));
    }
    assert!(world.state.recount());
}

#[test]
fn no_statement_releases_more_than_was_counted_or_makes_up_a_coin() {
    let (mut world, _, last) = flooded(Params::default());
    let invented = |vout| Dust { outpoint: OutPoint { vout, ..OutPoint::null() }, ..last };
    for all in [
        vec![Dust { amount: sats(2 * AMOUNT + 1), ..last }],
        vec![Dust { amount: sats(u64::MAX), ..last }],
        vec![Dust { epoch: Epoch(7), ..last }],
        vec![Dust { number: AddressNumber(1), ..last }],
        vec![invented(0), invented(1), invented(2)],
    ] {
        assert!(matches!(objection(&world, &all), Some(Objection::NotHeld(_))), "{all:?}");
    }
    world.vote(Action::ReleaseDust(vec![invented(0)]));
    assert_eq!(world.count(|event| matches!(event, Event::DepositReleased { .. })), 1);
    assert!(world.state.settled_coins().all(|(_, coin)| coin.outpoint != invented(0).outpoint));
}

#[test]
fn dust_is_not_released_while_it_is_young_or_off_the_ledger() {
    let (mut world, _, last) = flooded(Params { seasoning_blocks: 5, ..Params::default() });
    let waits = Some(Objection::NotMoved(last.outpoint));
    assert_eq!(objection(&world, &[last]), waits);
    world.advance(5);
    assert_eq!(objection(&world, &[last]), None);
    let fork = federation::Height(last.height.0 - 1);
    let depth = world.tip().since(fork);
    world.reorganise(depth as usize);
    world.advance(depth + 1);
    world.resume(fork);
    world.advance(10);
    assert!(!world.state.is_halted());
    assert_eq!(objection(&world, &[last]), waits);
}

#[test]
fn counted_dust_under_a_forfeited_key_is_lost_and_the_books_still_pass_a_recount() {
    let (mut world, ..) = flooded(Params::default());
    world.rotate(4..8);
    world.advance(30);
    world.vote(Action::Forfeit { epoch: Epoch(0) });
    world.pay(&world.address(0), &[AMOUNT], None);
    world.settle();
    let books = world.state.books();
    assert_eq!((books.held.count, books.lost.count), (0, MAX_RECORDED as u64 + 3));
    assert!(books.is_balanced() && world.state.recount());
}

#[test]
fn a_release_without_the_addresses_numbers_is_not_carried() {
    let (world, _, Dust { outpoint, amount, epoch, height, account, .. }) = flooded(Params::default());
    let action = Action::ReleaseUnnumberedDust(vec![(outpoint, amount, epoch, height, account)]);
    assert_eq!(world.state.check_motion(&world.motion(action)).err(), Some(Objection::Unnumbered));
}
