//! Blocks that leave the best chain, and come back.

use ledger::model::{Rate, faucet};

use crate::world::{NOW_US, World, coin, txids};

#[test]
fn a_deep_reorganisation_returns_transactions_with_parents_before_children() {
    let mut world = World::new();
    let funds = world.coin();
    let mut line = vec![world.accept(world.spend(funds, 1_000))];
    let first = world.ledger.mine(NOW_US);
    for _ in 0..30 {
        world.mine();
        line.push(world.accept(world.spend(coin(&line[line.len() - 1], 0), 1_000)));
    }
    world.ledger.invalidate(first.hash());
    assert_eq!(world.ledger.chain().height(), first.height - 1);
    assert!(world.ledger.coin(funds.0, false).is_some());
    assert_eq!(world.mine(), txids(&line));
}

#[test]
fn a_reconsidered_branch_wins_if_it_is_longer_or_as_long_and_older() {
    let mut world = World::new();
    let funds = world.coin();
    let (one, other) = (world.spend(funds, 1_000), world.spend(funds, 2_000));
    let old = world.mine_only(std::slice::from_ref(&one)).unwrap();
    world.ledger.invalidate(old.hash());
    let new = world.mine_only(std::slice::from_ref(&other)).unwrap();
    let child = world.accept(world.spend(coin(&other, 0), 1_000));

    world.ledger.reconsider(old.hash());
    assert_eq!(world.ledger.chain().tip().hash(), old.hash());
    assert!(!world.waits(&other) && !world.waits(&child));

    world.ledger.invalidate(old.hash());
    assert_eq!(world.ledger.chain().tip().hash(), new.hash());
    let longer = world.ledger.mine(NOW_US);
    world.ledger.reconsider(old.hash());
    assert_eq!(world.ledger.chain().tip().hash(), longer.hash());
    assert!(world.ledger.coin(coin(&one, 0).0, true).is_none());
}

#[test]
fn a_block_mined_again_in_the_same_instant_is_another_block() {
    let mut world = World::new();
    let first = world.ledger.mine(NOW_US);
    world.ledger.invalidate(first.hash());
    assert_ne!(world.ledger.mine(NOW_US).hash(), first.hash());
}

#[test]
fn a_spend_of_a_reward_that_is_immature_again_leaves_the_mempool() {
    let mut world = World::new();
    let reward = coin(&world.mine_only(&[]).unwrap().transactions[0], 0);
    (0..99).for_each(|_| _ = world.mine());
    let spend = world.accept(world.spend(reward, 1_000));
    world.ledger.invalidate(world.ledger.chain().tip().hash());
    assert!(!world.waits(&spend));
}

#[test]
fn the_faucet_outlasts_reorganisations_evictions_and_all_the_money_of_regtest() {
    let mut world = World::new();
    let fortune = vec![world.wallet.output(1_000_000 * crate::world::COIN)];
    let held_back = faucet::pay(0, fortune.clone(), Rate::QUIET);
    for serial in 1..=200 {
        world.ledger.pay(serial, fortune.clone(), NOW_US).unwrap();
    }
    let block = world.ledger.mine(NOW_US);
    world.ledger.invalidate(block.hash());
    assert_eq!(world.ledger.evict(None).len(), 200);
    world.ledger.pay(201, fortune, NOW_US).unwrap();
    world.accept(held_back);
    assert_eq!(world.mine().len(), 2);
}
