//! Operators are told to leave only when others can sign for their keys.

use bitcoin::{Amount, OutPoint, TxIn};
use federation::{
    Epoch, Event, FeeRate, Height, Params, governance::Action, settlement::Memo, withdrawals::Deferral,
};

use crate::{
    lost_deposits::abandon,
    seasoning::rewind,
    withdrawals::deferral,
    world::{BTC, World, sats},
};

const SEASONING: u64 = 10;

fn handing_over() -> World {
    let params = Params {
        seasoning_blocks: SEASONING,
        reorg_memory_blocks: SEASONING,
        grace_blocks: 20,
        pool_coins: 20,
        ..Params::default()
    };
    let mut world = World::funded(params, &[BTC; 20]);
    world.advance(2 * SEASONING);
    world.rotate(4..8);
    world
}

fn deposit(world: &mut World, epoch: u64, amount: u64) -> OutPoint {
    world.pay(&world.address(epoch), &[amount], Some(Memo::Account(world.account())))
}

/// Whether this epoch's operators are told to stay after its retirement.
fn is_needed(world: &World, epoch: u64) -> bool {
    let member = &world.state.epoch(Epoch(epoch)).unwrap().committee.members[0];
    world.state.to_bequeath(&member.identity).any(|key| key == Epoch(epoch))
}

/// The operators of epoch 0 leave for good as soon as they are told that they may.
fn advance_and_leave(world: &mut World, blocks: u64) {
    for _ in 0..blocks {
        world.bequeath();
        if world.is_retired(0) && !is_needed(world, 0) {
            world.unsigned.insert(Epoch(0));
        }
        world.advance(1);
    }
    assert!(world.unsigned.contains(&Epoch(0)), "they are kept");
}

fn is_releasable(world: &World, deposit: &OutPoint) -> bool {
    world.state.releasable().contains(world.state.held_deposit(deposit).unwrap())
}

fn last_spend_of_epoch_0(world: &World) -> u64 {
    let spends = world.events.iter().filter_map(|event| match event {
        Event::Settled { transaction, height } if transaction.signer == Epoch(0) => Some(height.0),
        _ => None,
    });
    spends.max().unwrap()
}

fn advance_to_retirement(world: &mut World, epoch: u64) {
    for _ in 0..200 {
        if !world.is_retired(epoch) {
            world.advance(1);
        }
    }
    assert!(world.is_retired(epoch));
}

#[test]
fn an_epoch_retires_in_the_block_in_which_its_last_spend_has_seasoned() {
    let mut world = handing_over();
    world.advance(15);
    deposit(&mut world, 0, BTC);
    advance_to_retirement(&mut world, 0);
    assert_eq!(world.state.settled_height().0, last_spend_of_epoch_0(&world) + SEASONING);
}

#[test]
fn a_spend_that_a_rewind_has_undone_seasons_afresh() {
    let mut world = handing_over();
    world.advance(15);
    deposit(&mut world, 0, BTC);
    world.advance(SEASONING + 14);
    let (spent, tip) = (last_spend_of_epoch_0(&world), world.tip());
    assert!(spent > world.state.settled_height().0 - 5 && !world.is_retired(0));
    rewind(&mut world, Height(spent - 1));
    let mined_again = world.tip();
    advance_to_retirement(&mut world, 0);
    assert!(mined_again > tip && world.state.settled_height() == mined_again + SEASONING);
}

#[test]
fn an_epoch_does_not_retire_without_a_credited_deposit_that_is_only_late_in_coming_back() {
    for blocks_away in [0, 15, 60] {
        let mut world = handing_over();
        let fork = world.tip();
        deposit(&mut world, 0, 50 * BTC);
        world.settle();
        let deposits = rewind(&mut world, fork);
        world.advance(blocks_away);
        assert!(!world.is_retired(0));
        world.mine_these(deposits);
        advance_and_leave(&mut world, 100);
        let books = world.state.books();
        assert!(books.coins[&Epoch(1)].free.amount >= books.balances, "{blocks_away} blocks away");
    }
}

#[test]
fn an_abandoned_deposit_that_returns_to_a_retired_key_covers_nothing_until_it_is_swept() {
    let mut world = handing_over();
    let fork = world.tip();
    deposit(&mut world, 0, 50 * BTC);
    world.settle();
    let deposits = rewind(&mut world, fork);
    world.vote(abandon(&deposits));
    advance_to_retirement(&mut world, 0);
    world.unsigned.insert(Epoch(0));
    world.mine_these(deposits);
    world.settle();
    // It is young, then free, and then in a sweep that nobody signs.
    for _ in 0..3 * SEASONING {
        let books = world.state.books();
        assert_eq!((books.missing, books.frozen), (Amount::ZERO, sats(50 * BTC)));
        assert!(books.shortfall > Some(sats(47 * BTC)) && is_needed(&world, 0));
        world.advance(1);
    }
    assert_eq!(deferral(Some(world.withdraw(10_000))), Deferral::Short);
    world.unsigned.clear();
    advance_and_leave(&mut world, 40);
    assert_eq!(world.state.books().shortfall, Some(Amount::ZERO));
    assert!(matches!(world.withdraw(10_000), Event::Accepted { .. }));
}

/// Anyone can pay an old address for ever.
#[test]
fn late_deposits_put_off_no_retirement_and_never_make_us_short() {
    let mut world = handing_over();
    world.advance(21);
    for _ in 0..20 {
        deposit(&mut world, 0, 10 * BTC);
        world.advance(4);
        assert_eq!(world.state.books().frozen, Amount::ZERO);
    }
    assert!(world.is_retired(0) && is_needed(&world, 0));
}

#[test]
fn a_held_deposit_keeps_no_operator_and_heirs_sign_its_move_again_after_a_rewind() {
    let mut world = handing_over();
    advance_to_retirement(&mut world, 0);
    let late = deposit(&mut world, 0, 5 * BTC);
    world.settle();
    advance_and_leave(&mut world, 1);
    world.advance(SEASONING - 1);
    let fork = world.tip();
    world.settle();
    assert_eq!(world.count(|event| matches!(event, Event::HeldMoved { .. })), 1);
    let depth = world.tip().since(fork);
    let undone = world.reorganise(depth as usize);
    (0..=depth).for_each(|_| world.mine_these(Vec::new()));
    world.report();
    world.resume(fork);
    let orphan = world.state.vault().flights().find(|it| it.planned.signer == Epoch(0)).unwrap().clone();
    assert!(orphan.orphaned && orphan.planned.is_signed_by(&world.signatures(&orphan.planned).unwrap()));
    world.mine_these(undone);
    world.settle();
    world.advance(SEASONING);
    assert!(is_releasable(&world, &late));
}

/// A miner pays its reward to the active address, with a memo, ten blocks before a rotation.
#[test]
fn a_coinbase_that_paid_the_active_address_is_not_left_under_a_retired_key() {
    let mut world = World::small();
    deposit(&mut world, 0, 312_500_000);
    let (mut coinbase, ..) = world.mempool.pop().unwrap();
    coinbase.input = vec![TxIn::default()];
    let paid = OutPoint::new(coinbase.compute_txid(), 0);
    world.broadcast(coinbase, FeeRate::per_kvb(u64::MAX), None);
    world.advance(10);
    world.rotate(4..8);
    advance_and_leave(&mut world, 200);
    assert!(is_releasable(&world, &paid));
}

/// Two other deposits have reached key 1, and were swept to key 2. Only a stranger's is moved to key 1 after it has retired.
#[test]
fn a_move_that_reaches_a_retired_key_keeps_only_its_own_deposits_from_being_released() {
    let mut world = World::small();
    world.rotate(4..8);
    world.advance(30);
    let moved = deposit(&mut world, 0, BTC);
    world.advance(15);
    let forgetful = world.pay(&world.address(1), &[BTC], None);
    let strangers = deposit(&mut world, 0, 4_000);
    world.settle();
    world.unsigned.insert(Epoch(0));
    world.rotate(8..12);
    advance_to_retirement(&mut world, 1);
    assert!(is_needed(&world, 1));
    world.unsigned = [Epoch(1)].into();
    world.advance(30);
    assert_eq!([moved, forgetful, strangers].map(|it| is_releasable(&world, &it)), [true, true, false]);
    assert_eq!(world.state.books().frozen, Amount::ZERO);
}

/// One move brings two late deposits to key 1, and only the large one is released. Then a rewind undoes that key's sweep.
#[test]
fn a_held_deposit_hides_no_more_of_its_moves_frozen_coins_than_its_own_amount() {
    let mut world = World::funded(Params { pool_coins: 20, ..Params::default() }, &[BTC; 20]);
    world.rotate(4..8);
    world.advance(30);
    // After so many moves in one block, coins that are not valuable share one.
    world.pay(&world.address(0), &[200_000; 64], None);
    let [large, small] = [110_000, 4_000].map(|amount| deposit(&mut world, 0, amount));
    world.advance(15);
    assert_eq!(
        world.state.held_deposit(&large).unwrap().place,
        world.state.held_deposit(&small).unwrap().place
    );
    world.vote(Action::Release(vec![(large, world.account())]));
    world.advance(10);
    let fork = world.tip();
    world.rotate(8..12);
    advance_to_retirement(&mut world, 1);

    let depth = world.tip().since(fork);
    world.reorganise(depth as usize);
    (0..=depth).for_each(|_| world.mine_these(Vec::new()));
    world.report();
    world.resume(fork);
    let books = world.state.books();
    let lone = world.planned().filter(|it| it.is_best_effort() && it.inputs.len() == 1);
    assert_eq!(books.frozen_held, lone.flat_map(|it| it.change.clone()).sum::<Amount>() + sats(4_000));
    assert!(books.shortfall > Some(books.balances), "{books:#?}");
}

/// The sweep has seasoned long before the window ends. The window's last blocks are then replaced.
#[test]
fn a_deposit_in_the_window_is_credited_after_a_rewind_within_the_seasoning() {
    let params = Params {
        seasoning_blocks: SEASONING,
        reorg_memory_blocks: SEASONING,
        grace_blocks: 40,
        ..Params::default()
    };
    let mut world = World::funded(params, &[BTC; 20]);
    world.advance(2 * SEASONING);
    world.rotate(4..8);
    world.report();
    let last = world.state.epoch(Epoch(0)).unwrap().last_grace_height.unwrap();
    world.advance(last.since(world.tip()) + world.state.params().confirmation_depth);
    assert!(world.state.settled_height() > last);
    let depth = world.tip().since(last) + 1;
    world.reorganise(depth as usize);
    let paid = deposit(&mut world, 0, BTC);
    world.mine();
    assert_eq!(world.tip(), last);
    (0..depth).for_each(|_| world.mine());
    world.report();
    world.vote(Action::Resume { height: Height(last.0 - 1) });
    world.settle();
    assert!(world.state.settled_height() > last && !world.state.is_halted());
    assert!(world.state.held_deposit(&paid).is_none(), "it was mined inside the window, and is held as late");
    assert_eq!(
        world.count(|it| matches!(it, Event::DepositCredited { deposit } if deposit.outpoint == paid)),
        1
    );
    advance_and_leave(&mut world, 60);
}

/// A move reaches key 1 after that has retired, and its sweep reaches key 2 after that has retired too.
#[test]
fn a_held_deposit_is_followed_beyond_its_move() {
    let mut world = World::small();
    world.rotate(4..8);
    world.advance(30);
    let late = deposit(&mut world, 0, 50 * BTC);
    for (epoch, successors) in [(1, 8..12), (2, 4..8)] {
        world.unsigned = [Epoch(epoch - 1)].into();
        world.advance(15);
        world.rotate(successors);
        advance_to_retirement(&mut world, epoch);
    }
    world.unsigned = [Epoch(2)].into();
    world.advance(15);
    assert!(is_needed(&world, 2));
    assert_only_held_money_is_frozen(&world);
    assert!(!is_releasable(&world, &late));
    world.unsigned.clear();
    world.advance(15);
    assert!(is_releasable(&world, &late) && world.state.books().frozen_held == Amount::ZERO);
}

/// A move waits for its signers while key 1, which it pays, retires. Fees rise, and then rise again over key 1's sweep.
#[test]
fn a_move_to_a_key_that_has_since_retired_is_raised_and_so_is_its_sweep() {
    let mut world = World::funded(Params { pool_coins: 20, ..Params::default() }, &[BTC; 20]);
    world.rotate(4..8);
    advance_to_retirement(&mut world, 0);
    let late = deposit(&mut world, 0, BTC);
    world.unsigned = [Epoch(0)].into();
    world.advance(15);
    world.rotate(8..12);
    advance_to_retirement(&mut world, 1);
    for (rate, absent) in [(6, 0), (6, 1), (20, 1)] {
        (world.market, world.unsigned) = (FeeRate::per_vb(rate), [Epoch(absent)].into());
        world.advance(30);
        assert!(!is_releasable(&world, &late) && is_needed(&world, 1));
        assert_eq!(
            (
                world.state.vault().flights().all(|it| it.planned.signer != Epoch(0)),
                world.state.books().frozen
            ),
            (absent == 1, Amount::ZERO)
        );
    }
    world.unsigned.clear();
    world.advance(30);
    assert!(is_releasable(&world, &late) && world.state.vault().flights().count() == 0);
}

/// It is not called covered, and yet the stranger who paid it has stopped no withdrawal.
fn assert_only_held_money_is_frozen(world: &World) {
    let mut world = world.clone();
    world.fail_a_bequest();
    let books = world.state.books();
    assert!(books.frozen == Amount::ZERO && books.frozen_held > Amount::ZERO, "{books:#?}");
    let reserve = books.reserve.to_unsigned().unwrap();
    assert_eq!(books.shortfall, Some(books.frozen_held.checked_sub(reserve).unwrap_or_default()));
    assert_eq!(world.state.deferral(), None, "a stranger's held deposit has made us short");
}
