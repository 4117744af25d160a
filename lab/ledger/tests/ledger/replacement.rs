//! Conflicts in the mempool. The federation never makes one, so these rules are what would expose it if it did.

use ledger::model::Guards;

use crate::world::{NOW_US, World, coin};

#[test]
fn a_replacement_pays_for_all_that_it_pushes_out_and_for_itself() {
    let mut world = World::new();
    let funds = world.coin();
    let original = world.accept(world.spend(funds, 1_000));
    let child = world.accept(world.spend(coin(&original, 0), 500));

    world.refuse(world.spend(funds, 1_511), "insufficient fee");
    assert!(world.waits(&original) && world.waits(&child));
    let replacement = world.accept(world.spend(funds, 1_512));
    assert_eq!(world.mine(), [replacement.txid]);
}

#[test]
fn a_replacement_with_a_higher_fee_but_a_lower_rate_is_refused() {
    let mut world = World::new();
    let funds = world.coin();
    world.accept(world.spend(funds, 10_000));
    world.refuse(world.split(&[funds], 50, 20_000), "replacement-failed");
}

#[test]
fn a_replacement_cannot_spend_from_what_it_replaces() {
    let mut world = World::new();
    let funds = world.coin();
    let original = world.accept(world.spend(funds, 1_000));
    world.refuse(world.split(&[funds, coin(&original, 0)], 1, 100_000), "bad-txns-spends-conflicting-tx");
}

#[test]
fn a_replacement_touches_at_most_100_clusters() {
    let mut world = World::new();
    let coins = world.coins(101);
    coins.iter().for_each(|&coin| _ = world.accept(world.spend(coin, 200)));
    world.refuse(world.split(&coins, 1, 1_000_000), "too many potential replacements");
    world.accept(world.split(&coins[..100], 1, 1_000_000));
    assert_eq!(world.ledger.mempool().count(), 2);
}

#[test]
fn a_mined_conflict_removes_the_waiting_transaction_and_its_children() {
    let mut world = World::new();
    let funds = world.coin();
    let original = world.accept(world.spend(funds, 50_000));
    world.accept(world.spend(coin(&original, 0), 500));
    world.mine_only(&[world.spend(funds, 0)]).unwrap();
    assert_eq!(world.ledger.mempool().count(), 0);
}

#[test]
fn the_record_keeps_the_loser_of_a_conflict_and_every_repeat_but_no_dry_run() {
    let mut world = World::new();
    let funds = world.coin();
    let (winner, loser) = (world.spend(funds, 2_000), world.spend(funds, 1_000));
    world.ledger.take_submissions();
    world.ledger.test_accept(std::slice::from_ref(&loser), Guards::default()).unwrap();
    for (user, tx) in [("s1", &winner), ("s2", &loser), ("s3", &winner)] {
        let _ = world.ledger.send(user, tx, Guards::default(), NOW_US);
    }
    let record = world.ledger.take_submissions();
    let rows: Vec<_> =
        record.iter().map(|row| (row.user.as_str(), row.tx.txid, row.verdict.is_ok())).collect();
    assert_eq!(rows, [("s1", winner.txid, true), ("s2", loser.txid, false), ("s3", winner.txid, true)]);
}
