//! What goes into a block.

use std::time::Duration;

use bitcoin::consensus::serialize;
use ledger::BlockTiming;
use ledger::model::{Change, FeeMarket, Limits, Rate};
use rand::SeedableRng;

use crate::world::{NOW_US, World, coin, txids};

#[test]
fn small_blocks_take_packages_by_fee_rate_and_equals_by_age() {
    // Room for three transactions of 111 vbytes.
    let mut world = World::with(Limits { block_vbytes: 700, ..Limits::default() });
    let coins = world.coins(5);
    let [parent, older, younger, best, worst] = [(0, 100), (1, 1_000), (2, 1_000), (3, 9_000), (4, 200)]
        .map(|(index, fee)| world.accept(world.spend(coins[index], fee)));
    let child = world.accept(world.spend(coin(&parent, 0), 5_000));
    assert_eq!(world.mine(), txids([&best, &parent, &child]));
    assert_eq!(world.mine(), txids([&older, &younger, &worst]));
}

#[test]
fn a_package_that_is_larger_than_a_block_is_mined_in_parts() {
    // Room for three transactions of 111 vbytes.
    let mut world = World::with(Limits { block_vbytes: 700, ..Limits::default() });
    let mut next = world.coin();
    let package = [200, 200, 200, 9_000].map(|fee| {
        let tx = world.accept(world.spend(next, fee));
        next = coin(&tx, 0);
        tx
    });
    assert_eq!(world.mine(), txids(&package[..3]));
    assert_eq!(world.mine(), txids(&package[3..]));
}

#[test]
fn other_peoples_traffic_holds_back_what_pays_less_until_a_child_pays_for_it() {
    let mut world = World::with(Limits { block_vbytes: 250_000, ..Limits::default() });
    let coins = world.coins(2);
    world.ledger.set_fee_market(FeeMarket { rate: Rate(50_000), share: 1.0 });
    let estimated = world.ledger.fee_estimate().fee(111);
    let stuck = world.accept(world.spend(coins[0], estimated - 1));
    let paying = world.accept(world.spend(coins[1], estimated));

    let block = world.ledger.mine(NOW_US);
    assert_eq!(txids(&block.transactions[1..]), [paying.txid]);
    let whole = block.to_bitcoin();
    assert!((249_000..=250_000).contains(&whole.weight().to_vbytes_ceil()));
    assert!(whole.check_merkle_root() && whole.check_witness_commitment());
    assert_eq!(block.encode(), serialize(&whole));

    let child = world.accept(world.spend(coin(&stuck, 0), estimated + 1));
    assert_eq!(world.mine(), txids([&stuck, &child]));
}

#[test]
fn what_other_people_leave_goes_to_lower_bids() {
    let mut world = World::with(Limits { block_vbytes: 1_000, ..Limits::default() });
    let coins = world.coins(3);
    world.ledger.set_fee_market(FeeMarket { rate: Rate(50_000), share: 0.45 });
    coins.iter().for_each(|&coin| _ = world.accept(world.spend(coin, 200)));
    assert_eq!(world.mine().len(), 2);
}

#[test]
fn a_block_wins_over_a_replacement_that_came_while_it_was_being_written() {
    let mut world = World::new();
    let funds = world.coin();
    let original = world.accept(world.spend(funds, 1_000));
    let block = world.ledger.draft(NOW_US).fill().seal(world.wallet.script().clone());
    world.accept(world.spend(funds, 9_000));
    world.ledger.apply(&Change::Extend(block), NOW_US);
    assert!(world.ledger.chain().height_of(original.txid).is_some());
    assert_eq!(world.ledger.mempool().count(), 0);
}

#[test]
fn exponential_gaps_have_the_mean_and_the_tail_of_real_mining() {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(0);
    let mean = Duration::from_secs(1);
    let gaps: Vec<_> = (0..10_000).map(|_| BlockTiming::Exponential.next_gap(mean, &mut rng)).collect();
    assert!((9_700..10_300).contains(&gaps.iter().sum::<Duration>().as_secs()));
    assert!((420..580).contains(&gaps.iter().filter(|&&gap| gap > 3 * mean).count()));
}
