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

/// The reserve covers the sweep ten times over at the usual rate, and a fifth of it at the new one.
fn rotated_with_a_thin_reserve(sweep_patience_blocks: u64, sponsored: bool) -> World {
    let params = Params { fee_cover_percent: 125, sweep_patience_blocks, ..Params::default() };
    let params = Params { min_deposit: params.least_min_deposit(), ..params };
    let mut world = World::unfounded(params, 20 * BTC - 1_200_000);
    world.finish_ceremony();
    world.pay(&world.address(0), &[4_000_000; 500], Some(Memo::Reserve));
    world.advance(200);
    (world.market, world.sponsored) = (FeeRate::per_vb(100), sponsored);
    world.advance(1);
    world.rotate(4..8);
    world
}

#[test]
fn a_thin_reserve_moves_what_it_can_at_once_and_sponsors_end_the_handover_after_the_patience() {
    let mut world = rotated_with_a_thin_reserve(60, true);
    world.advance(30);
    assert!(world.state.books().coins[&Epoch(1)].total() > Amount::from_sat(2 * BTC));
    assert_eq!(world.state.vault().flights().count(), 0, "nothing is underpaid yet");
    world.advance(70);
    assert!(world.is_retired(0) && !world.state.reserve().is_negative());
    assert_eq!(world.count(|event| matches!(event, Event::CoinLeft { .. })), 0);
}

#[test]
fn an_emergency_handover_with_a_thin_reserve_ends_too() {
    let mut world = rotated_with_a_thin_reserve(0, true);
    world.advance(60);
    assert!(world.is_retired(0) && !world.state.reserve().is_negative());
}

#[test]
fn without_a_sponsor_withdrawals_go_on_and_the_handover_ends_when_fees_fall() {
    let mut world = rotated_with_a_thin_reserve(4, false);
    world.advance(60);
    assert!(!world.is_retired(0));
    let answer = world.withdraw(5 * BTC);
    assert!(matches!(answer, Event::Accepted { .. }), "{answer:?}");
    world.market = FeeRate::per_vb(5);
    world.advance(60);
    assert!(world.is_retired(0));
}
