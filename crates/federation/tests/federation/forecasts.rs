//! What a handover will take. `bench vault` compares more forecasts with what then happens.

use bitcoin::Amount;
use federation::{FeeRate, Params};

use crate::world::{BTC, World};

/// Fees have just risen tenfold, and no coin is valuable at the new rate.
fn before_a_vote_in_a_spike() -> World {
    let params = Params { sweep_patience_blocks: 100, pool_coins: 200, ..Params::default() };
    let mut world = World::funded(params, &[BTC / 50; 200]);
    for (rate, blocks) in [(5, 50), (50, 2)] {
        world.market = FeeRate::per_vb(rate);
        world.advance(blocks);
    }
    world
}

#[test]
fn a_forecast_knows_how_long_coins_wait_for_cheap_fees_and_what_the_sweeps_cost() {
    let mut world = before_a_vote_in_a_spike();
    assert_eq!(world.state.forecast(), None);
    let (forecast, reserve) = (world.state.forecast_rotation().unwrap(), world.state.reserve());
    world.rotate(4..8);
    while !world.is_retired(0) {
        world.advance(1);
    }
    let (blocks, paid) = (world.tip().since(forecast.tip), (reserve - world.state.reserve()).unsigned_abs());
    assert!(
        blocks > 50 && forecast.retired.unwrap().0.abs_diff(world.tip().0) <= 2,
        "{forecast:?}, {blocks}"
    );
    assert!(forecast.value_moved.unwrap().since(forecast.tip) < blocks / 2, "{forecast:?}");
    assert!(forecast.cost.to_sat().abs_diff(paid.to_sat()) <= paid.to_sat() / 50, "{forecast:?}, {paid}");
}

#[test]
fn no_end_is_forecast_while_fees_are_above_the_bound() {
    let mut world = before_a_vote_in_a_spike();
    world.market = FeeRate::per_vb(501);
    world.advance(1);
    let forecast = world.state.forecast_rotation().unwrap();
    assert_eq!((forecast.value_moved, forecast.retired, forecast.cost), (None, None, Amount::ZERO));
}

#[test]
fn a_handover_is_no_drain_of_the_reserve() {
    let mut world = before_a_vote_in_a_spike();
    let before = world.state.reserve();
    world.rotate(4..8);
    world.advance(20);
    assert!((before - world.state.reserve()) * 200 > before, "it costs over 0.5% of the reserve");
    assert_eq!(world.state.drain(), None);
}
