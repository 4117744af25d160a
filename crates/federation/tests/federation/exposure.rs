//! People rotate because they distrust a key, so little may wait under it for cheap fees.

use bitcoin::Amount;
use federation::{Epoch, Event, FeeRate, Params, settlement::Memo};

use crate::world::{BTC, World};

/// No coin is valuable at the new rate.
fn rotated_in_a_spike() -> World {
    let params = Params { sweep_patience_blocks: 1_008, pool_coins: 200, ..Params::default() };
    let mut world = World::funded(params, &[BTC / 50; 200]);
    for (rate, blocks) in [(5, 150), (50, 2)] {
        world.market = FeeRate::per_vb(rate);
        world.advance(blocks);
    }
    world.rotate(4..8);
    world
}

#[test]
fn only_a_hundredth_of_the_vault_waits_for_cheap_fees() {
    let mut world = rotated_in_a_spike();
    world.advance(40);
    let books = world.state.books();
    let left = books.coins[&Epoch(0)].total();
    assert!(left > Amount::ZERO && left <= books.assets() / 99, "the vault waits: {books:#?}");
    assert!(world.state.sweep_waits_until(Epoch(0)).is_some());
    world.market = FeeRate::per_vb(1);
    world.advance(40);
    assert!(world.is_retired(0));
}

/// Fees have been at the lowest rate, and are `market` at the rotation. No sponsor helps.
fn rotated_with(reserve: u64, coins: &[u64], params: Params, market: u64) -> World {
    let params = Params { fee_cover_percent: 125, ..params };
    let params = Params { min_deposit: params.least_min_deposit(), ..params };
    let mut world = World::unfounded(params, coins.iter().sum::<u64>() - reserve);
    world.finish_ceremony();
    world.pay(&world.address(0), coins, Some(Memo::Reserve));
    world.advance(200);
    (world.market, world.sponsored) = (FeeRate::per_vb(market), false);
    world.advance(1);
    world.rotate(4..8);
    world
}

/// Bug 630. The reserve could sweep all coins at 1 sat/vB, but not at 2.
#[test]
fn a_thin_reserve_holds_nothing_back_from_valuable_coins() {
    let params = Params { pool_coins: 20, sweep_patience_blocks: 1_008, ..Params::default() };
    let mut world = rotated_with(55_000, &[vec![BTC; 20], vec![100_000; 500]].concat(), params, 1);
    world.advance(35);
    assert!(world.state.books().coins[&Epoch(1)].free.amount > Amount::from_sat(19 * BTC));
}

/// Bug 630. Sweeps that paid less than the rate of their day would still be stuck.
#[test]
fn a_top_up_ends_an_emergency_handover_with_a_thin_reserve() {
    let params = Params { sweep_patience_blocks: 0, ..Params::default() };
    let mut world = rotated_with(1_200_000, &[4_000_000; 500], params, 100);
    world.advance(20);
    assert!(!world.is_retired(0));
    world.market = FeeRate::per_vb(5);
    world.top_up();
    world.advance(40);
    assert!(world.is_retired(0));
}

/// Bug 630.
#[test]
fn haste_does_not_spend_a_reserve_that_ends_the_handover_once_a_spike_has_eased() {
    let params = Params { sweep_patience_blocks: 30, ..Params::default() };
    let mut world = rotated_with(6_000_000, &[4_000_000; 500], params, 400);
    world.advance(12);
    world.market = FeeRate::per_vb(80);
    world.advance(60);
    assert!(world.is_retired(0));
}

/// Bug 630.
#[test]
fn a_handover_that_waits_for_a_top_up_borrows_no_coins_from_withdrawals() {
    let params = Params { sweep_patience_blocks: 4, ..Params::default() };
    let mut world = rotated_with(1_200_000, &[4_000_000; 500], params, 100);
    world.advance(60);
    assert!(!world.is_retired(0));
    let answer = world.withdraw(12 * BTC);
    assert!(matches!(answer, Event::Accepted { .. }), "{answer:?}");
    world.market = FeeRate::per_vb(5);
    world.advance(60);
    assert!(world.is_retired(0));
}

/// The reserve covers a fifth of the sweep at the spike's rate.
#[test]
#[should_panic(expected = "the vault waits")]
fn known_bug_448_a_thin_reserve_lets_only_a_hundredth_of_the_vault_wait() {
    let params = Params { sweep_patience_blocks: 1_008, ..Params::default() };
    let mut world = rotated_with(1_200_000, &[4_000_000; 500], params, 100);
    world.sponsored = true;
    world.advance(40);
    assert!(world.state.books().coins[&Epoch(0)].total() <= Amount::from_sat(BTC / 5), "the vault waits");
}
