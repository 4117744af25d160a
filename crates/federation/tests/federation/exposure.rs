//! People rotate because they distrust a key, so little may wait under it for cheap fees.

use bitcoin::Amount;
use federation::{Epoch, FeeRate, Params};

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
#[should_panic(expected = "the vault waits")]
fn known_bug_448_only_a_hundredth_of_the_vault_waits_for_cheap_fees() {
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
