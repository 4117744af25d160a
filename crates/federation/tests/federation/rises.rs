//! Fees overtake a sweep or a move, and stay up. However little its coins hold, it is mined and its epoch retires.

use federation::{Event, FeeRate, Params, governance::Action, settlement::Memo};

use crate::{
    hooks::rise_through,
    world::{BTC, World, sats},
};

fn outrun(world: &mut World, rates: &[u64]) {
    rise_through(world, rates);
    world.advance(200);
}

fn priced() -> Params {
    let params = Params { fee_cover_percent: 125, pool_coins: 20, ..Params::default() };
    Params { min_deposit: params.least_min_deposit(), ..params }
}

fn twenty_coins() -> World {
    World::funded(Params { pool_coins: 20, ..Params::default() }, &[BTC; 20])
}

/// The old key's last coin is a deposit of 60,000 sat, and the key that its sweep pays is being handed over too.
#[test]
fn a_small_sweep_to_a_key_that_has_been_replaced_holds_up_neither_epoch() {
    for rates in [&[50][..], &[50, 100], &[400]] {
        let mut world = twenty_coins();
        world.rotate(4..8);
        world.advance(7);
        let deposit = world.pay(&world.address(0), &[60_000], Some(Memo::Account(world.account())));
        while !world.planned().any(|planned| planned.inputs[0].outpoint == deposit) {
            world.advance(1);
        }
        let held_back = world.mempool.pop().unwrap();
        assert_eq!(held_back.0.input[0].previous_output, deposit);
        world.rotate(8..12);
        world.advance(30);
        world.mempool.push(held_back);
        outrun(&mut world, rates);
        assert!(world.is_retired(0) && world.is_retired(1), "after rises to {rates:?}");
    }
}

/// Some of these reserves cannot pay for the coins that are left when fees have risen. They say so, and a top-up ends it.
#[test]
fn a_vault_of_small_coins_is_handed_over_whatever_fees_do() {
    let dusty = [vec![190_000; 4], vec![3_000; 150]].concat();
    let vaults =
        [&[40_000][..], &[60_000], &[250_000], &[100_000; 3], &[40_000; 100], &[150_000; 40], &dusty];
    for coins in vaults {
        for rates in [&[3][..], &[50], &[480], &[3, 500], &[3, 10, 500]] {
            let mut world = World::funded(Params::default(), coins);
            world.rotate(4..8);
            outrun(&mut world, rates);
            assert_eq!(world.state.vault().flights().count(), 0);
            if !world.is_retired(0) {
                let needed = world.state.sweep_cost_at(world.state.sweep_fee_rate());
                assert!(coins.len() > 1 && !world.state.can_afford(needed), "{coins:?} at {rates:?}");
                world.top_up();
                world.advance(60);
            }
            assert!(world.is_retired(0), "{coins:?} after rises to {rates:?}");
        }
    }
}

/// One without a memo is swept with the other coins, and a late one is moved.
#[test]
fn a_held_deposit_reaches_the_new_key_and_is_released_whole() {
    for (amount, is_late) in [(BTC, false), (40_000, false), (BTC, true), (340_000, true), (150_000, true)] {
        for rates in [&[6][..], &[6, 20], &[100], &[100, 480]] {
            let mut world = twenty_coins();
            if is_late {
                world.rotate(4..8);
                world.advance(30);
            }
            let deposit = world.pay(&world.address(0), &[amount], None);
            world.settle();
            if !is_late {
                world.rotate(4..8);
            }
            outrun(&mut world, rates);
            assert!(world.is_retired(0) && world.state.vault().flights().next().is_none());
            assert_eq!(world.count(|event| matches!(event, Event::HeldMoved { .. })), usize::from(is_late));
            let before = world.balance(world.account());
            world.vote(Action::Release(vec![(deposit, world.account())]));
            assert_eq!(world.balance(world.account()), before + amount, "after rises to {rates:?}");
        }
    }
}

/// The sweep is signed already, so it does not matter that its key has retired.
#[test]
fn a_retired_keys_sweep_that_a_rewind_undoes_is_raised() {
    let mut world = World::funded(Params { pool_coins: 20, grace_blocks: 0, ..Params::default() }, &[BTC]);
    let fork = world.tip();
    world.rotate(4..8);
    while !world.is_retired(0) {
        world.advance(1);
    }
    world.operators_leave = true;
    let undone = world.reorganise(world.tip().since(fork) as usize);
    world.market = FeeRate::per_vb(50);
    while !world.state.is_halted() {
        world.advance(1);
    }
    world.vote(Action::Resume { height: fork });
    world.mempool.extend(undone.into_iter().map(|transaction| (transaction, FeeRate::per_vb(2), None)));
    assert!(world.state.vault().orphans().count() > 0);
    world.advance(30);
    assert_eq!((world.state.vault().orphans().count(), world.state.books().frozen), (0, sats(0)));
}

#[test]
fn rises_do_not_make_a_gift_of_dust_cost_more_than_it_brought() {
    for rates in [&[3][..], &[3, 6], &[3, 6, 60]] {
        let reserve_after = |gifts: &[u64]| {
            let mut world = World::funded(priced(), &[BTC; 20]);
            world.rotate(4..8);
            world.advance(7);
            world.pay(&world.address(0), &[gifts, &[BTC]].concat(), Some(Memo::Reserve));
            world.settle();
            outrun(&mut world, rates);
            assert!(world.is_retired(0));
            world.state.reserve()
        };
        for gift in [330, 3_000, 28_999, 29_000, 29_915, 36_250] {
            assert!(
                reserve_after(&[gift; 2_000]) >= reserve_after(&[]),
                "{gift} sat, and rises to {rates:?}"
            );
        }
    }
}

/// The handover begins with `sweep_cost`, and the old key is then paid 3,000 of the least coins.
fn flooded(block_vbytes: u64, is_gift: bool, rates: &[u64]) -> World {
    let vault = |reserve| {
        let mut world =
            World::unfounded(Params { pool_coins: 100, block_vbytes, ..priced() }, 100 * BTC - reserve);
        world.finish_ceremony();
        world.pay(&world.address(0), &[BTC; 100], Some(Memo::Reserve));
        world.settle();
        world
    };
    let mut world = vault(vault(0).state.sweep_cost().to_sat());
    world.rotate(4..8);
    let memo = if is_gift { Memo::Reserve } else { Memo::Account(world.account()) };
    world.pay(&world.address(0), &[priced().min_deposit.to_sat(); 3_000], Some(memo));
    let (flood, ..) = world.mempool.pop().unwrap();
    world.mine_these(vec![flood]);
    rise_through(&mut world, rates);
    world.advance(400);
    world
}

#[test]
fn a_flood_of_gifts_stalls_no_handover_that_began_with_sweep_cost() {
    for block_vbytes in [2_000, 1_000_000] {
        for rates in [&[500][..], &[1, 500], &[1, 5, 13, 29, 500]] {
            assert!(flooded(block_vbytes, true, rates).is_retired(0), "{block_vbytes} vB, {rates:?}");
        }
    }
}

/// A deposit pays for its input at the rate of its day, but at no less than a tenth of the highest.
#[test]
fn a_flood_of_deposits_stalls_no_handover_at_the_rate_that_it_has_paid_for() {
    for rates in [&[500][..], &[1, 50]] {
        assert!(flooded(1_000_000, false, rates).is_retired(0), "{rates:?}");
    }
}

/// Whatever has come after the deposits, their small coins are all that waits, and fees that fall end it unaided.
#[test]
fn a_flood_of_deposits_before_a_rise_holds_up_only_its_own_coins_and_only_while_the_rise_lasts() {
    let mut world = flooded(2_000, false, &[1, 500]);
    let left = world.state.vault().pool(federation::Epoch(0)).unwrap();
    assert!(left.largest_first().all(|coin| coin.amount == priced().min_deposit));
    assert!(!world.state.can_afford(world.state.sweep_cost()));
    world.market = FeeRate::per_vb(1);
    world.advance(400);
    assert!(world.is_retired(0));
}

/// A deposit pays for its pieces at the rate of its day. Its owner then has a payout take it in a spike.
#[test]
fn a_giant_that_was_deposited_in_the_calm_is_not_cut_up_in_a_spike() {
    let mut world = World::funded(Params { pool_coins: 500, ..priced() }, &[BTC; 300]);
    world.advance(100);
    let before = world.state.reserve();
    world.pay(&world.address(0), &[200 * BTC], Some(Memo::Account(world.account())));
    world.settle();
    world.market = FeeRate::per_vb(400);
    world.advance(1);
    world.wait(3_000);
    assert!(matches!(world.withdraw(2 * BTC), Event::Accepted { .. }));
    world.wait(3_000);
    assert_eq!(world.planned().last().unwrap().inputs[0].amount, sats(200 * BTC));
    assert!(world.state.reserve() >= before, "it has cost the reserve {}", before - world.state.reserve());
}

/// The spike outlasts the patience. In it the reserve could merge, sweep or write off only some of the small coins.
#[test]
fn a_long_spike_does_not_spend_what_would_end_the_handover_once_fees_fall() {
    let cases = [(100_000, true), (100_000, false), (10_000, true)];
    for ((small, rotates_first), sponsored) in cases.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let params = Params { max_coins: 3_000, ..priced() };
        let mut world = World::unfounded(params, 20 * BTC + 5_000 * small - 20_000_000);
        world.sponsored = sponsored;
        world.finish_ceremony();
        world.advance(30);
        world.market = FeeRate::per_vb(400);
        world.pay(&world.address(0), &[vec![BTC; 20], vec![small; 5_000]].concat(), Some(Memo::Reserve));
        world.advance(if rotates_first { 6 } else { 40 });
        world.rotate(4..8);
        world.advance(60);
        let left = world.state.vault().pool(federation::Epoch(0)).unwrap();
        assert_eq!(left.largest_first().next().unwrap().amount, sats(small), "valuable coins go at once");
        world.market = FeeRate::per_vb(5);
        world.advance(60);
        assert!(world.is_retired(0), "coins of {small} sat, with {} left", world.state.reserve());
        assert_eq!(world.count(|event| matches!(event, Event::CoinLeft { .. })), 0);
    }
}

/// The large coins cannot be borrowed while other sweeps are in flight, and those are of small coins.
#[test]
fn small_sweeps_that_wait_out_a_spike_do_not_keep_valuable_coins_under_the_old_key() {
    let mut world = World::funded(Params { sweep_patience_blocks: 1_008, ..priced() }, &[100_000; 2_000]);
    world.advance(300);
    world.pay(&world.address(0), &[10 * BTC], Some(Memo::Account(world.account())));
    world.settle();
    world.rotate(4..8);
    world.wait(1_000);
    assert!(world.state.vault().flights().all(|it| it.planned.inputs[0].amount < sats(BTC)));
    world.market = FeeRate::per_vb(200);
    world.advance(40);
    let left = world.state.vault().pool(federation::Epoch(0)).and_then(|pool| pool.largest_first().next());
    assert!(left.is_none_or(|coin| coin.amount < sats(BTC)), "{left:?}");
}
