//! Parents and children in the mempool.

use std::sync::Arc;

use ledger::model::{Guards, Limits, PackageError, Tx};

use crate::world::{NOW_US, World, coin, txids};

fn submit(world: &mut World, package: &[&Arc<Tx>]) -> Result<Vec<Result<(), String>>, PackageError> {
    let package: Vec<_> = package.iter().copied().cloned().collect();
    let outcome = world.ledger.submit_package("test", &package, Guards::default(), NOW_US)?;
    Ok(outcome.verdicts.into_iter().map(|verdict| verdict.map_err(|rejection| rejection.reason())).collect())
}

#[test]
fn a_child_carries_a_parent_that_pays_nothing_if_it_pays_for_both() {
    let mut world = World::new();
    let funds = world.coin();
    let parent = world.spend(funds, 0);
    let (poor, rich) = (world.spend(coin(&parent, 0), 22), world.spend(coin(&parent, 0), 23));
    let too_cheap = Err("min relay fee not met".to_string());

    assert_eq!(submit(&mut world, &[&parent, &poor]), Ok(vec![too_cheap.clone(), too_cheap]));
    assert_eq!(world.ledger.mempool().count(), 0);
    assert_eq!(submit(&mut world, &[&rich, &parent]), Err(PackageError::Topology));
    assert_eq!(submit(&mut world, &[&parent, &rich]), Ok(vec![Ok(()), Ok(())]));
    assert_eq!(world.mine(), txids([&parent, &rich]));
}

#[test]
fn a_parent_does_not_pay_for_its_child() {
    let mut world = World::new();
    let funds = world.coin();
    let parent = world.spend(funds, 100_000);
    let child = world.spend(coin(&parent, 0), 0);
    assert_eq!(submit(&mut world, &[&parent, &child]), Ok(vec![Ok(()), Err("min relay fee not met".into())]));
}

#[test]
fn a_recipient_can_pin_a_payout_with_63_descendants() {
    let mut world = World::new();
    let funds = world.coin();
    let payout = world.accept(world.split(&[funds], 2, 1_000));
    let mut last = payout.clone();
    for _ in 0..63 {
        last = world.accept(world.spend(coin(&last, 0), 12));
    }
    let rescue = world.spend(coin(&payout, 1), 100_000);
    world.refuse(rescue.clone(), "too-large-cluster");
    assert_eq!(world.ledger.evict(Some(&[last.txid])).len(), 1);
    world.accept(rescue);
    assert_eq!(world.ledger.evict(Some(&[payout.txid])).len(), 64);
}

#[test]
fn a_child_joins_its_parents_clusters_and_the_sum_is_limited() {
    let mut world = World::new();
    let coins = world.coins(2);
    let [left, right] = [0, 1].map(|index| world.accept(world.split(&[coins[index]], 1_170, 100_000)));
    let both = [coin(&left, 0), coin(&right, 0)];
    let room = 101_000 - left.vbytes - right.vbytes;
    let (fits, too_large) = (world.split(&both, 2, 1_000), world.split(&both, 3, 1_000));
    assert!(fits.vbytes <= room && room < too_large.vbytes, "{} {room}", fits.vbytes);
    world.refuse(too_large, "too-large-cluster");
    world.accept(fits);
}

#[test]
fn a_full_mempool_drops_what_pays_least_and_raises_its_floor_until_it_has_drained() {
    let mut world = World::with(Limits { mempool_bytes: 16_000, ..Limits::default() });
    let coins = world.coins(20);
    let sent: Vec<_> =
        (0..15).map(|index| world.accept(world.spend(coins[index], 1_000 + 200 * index as u64))).collect();
    let (usage, max) = world.ledger.mempool().usage_and_max_bytes();
    assert!(usage <= max);
    assert!(!world.waits(&sent[0]) && world.waits(&sent[14]));
    assert!(sent.iter().map(|tx| world.waits(tx)).is_sorted());

    world.refuse(sent[0].clone(), "mempool min fee not met");
    world.mine();
    world.accept(sent[0].clone());
}
