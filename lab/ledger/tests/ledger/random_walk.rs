//! Random spends, conflicts, evictions, blocks and reorganisations, against a count from scratch.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{BlockHash, OutPoint};
use ledger::model::{Guards, Limits, Tx};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::world::{Coin, NOW_US, World, coin};

#[test]
fn no_coin_is_ever_spent_twice_and_the_same_seed_gives_the_same_chain() {
    let tips: Vec<_> = (0..8).map(walk).collect();
    assert_eq!(walk(0), tips[0]);
}

fn walk(seed: u64) -> BlockHash {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut world = World::with(Limits { block_vbytes: 1_500, mempool_bytes: 30_000, ..Limits::default() });
    let mut known = world.coins(20);
    let (mut blocks, mut barred) = (Vec::new(), Vec::new());
    for _ in 0..600 {
        match rng.gen_range(0..40) {
            0..=2 => blocks.push(world.ledger.mine(NOW_US).hash()),
            3 => barred.extend(blocks.choose(&mut rng).inspect(|hash| world.ledger.invalidate(**hash))),
            4 => barred.pop().into_iter().for_each(|hash| world.ledger.reconsider(hash)),
            5 => _ = world.ledger.evict(Some(&[known.choose(&mut rng).unwrap().0.txid])),
            _ => spend_some(&mut world, &mut known, &mut rng),
        }
        recount(&world, &known);
    }
    assert!(known.len() > 200, "the walk got stuck");
    world.ledger.chain().tip().hash()
}

fn spend_some(world: &mut World, known: &mut Vec<Coin>, rng: &mut ChaCha8Rng) {
    let is_free = |coin: &Coin| world.ledger.coin(coin.0, true).is_some();
    let usable: Vec<_> = known
        .iter()
        .copied()
        .filter(|coin| coin.1 > 100_000 && (is_free(coin) || rng.gen_bool(0.05)))
        .collect();
    let count = rng.gen_range(1..=2);
    let coins: Vec<_> = usable.choose_multiple(rng, count).copied().collect();
    let parent = world.split(&coins, rng.gen_range(1..=2), rng.gen_range(0..4) * rng.gen_range(0..2_000));
    let mut package = vec![parent.clone()];
    package.extend(rng.gen_bool(0.3).then(|| world.spend(coin(&parent, 0), rng.gen_range(0..9_000))));
    let outcome = world.ledger.submit_package("walker", &package, Guards::default(), NOW_US).unwrap();
    for (tx, _) in package.iter().zip(outcome.verdicts).filter(|(_, verdict)| verdict.is_ok()) {
        known.extend((0..tx.output.len() as u32).map(|vout| coin(tx, vout)));
    }
}

/// Applies the best chain and then the mempool to an empty set of coins, and compares.
fn recount(world: &World, known: &[Coin]) {
    let (chain, mempool) = (world.ledger.chain(), world.ledger.mempool());
    let mut unspent = BTreeSet::new();
    // The first block has the faucet's payment, which spends no real coin.
    let funding = &chain.at(1).unwrap().transactions[1];
    unspent.extend(outpoints(funding));
    let mined = (2..=chain.height()).flat_map(|height| &chain.at(height).unwrap().transactions[1..]);
    let stages: [(bool, Vec<_>); 2] =
        [(false, mined.collect()), (true, mempool.entries().map(|entry| &entry.tx).collect())];
    for (include_mempool, txs) in stages {
        for tx in txs {
            assert!(
                tx.input.iter().all(|input| unspent.remove(&input.previous_output)),
                "{} is unfunded",
                tx.txid
            );
            unspent.extend(outpoints(tx));
        }
        for (outpoint, _) in known {
            assert_eq!(world.ledger.coin(*outpoint, include_mempool).is_some(), unspent.contains(outpoint));
        }
    }
    let spenders: BTreeMap<_, _> = mempool
        .entries()
        .flat_map(|entry| entry.tx.input.iter().map(|input| (input.previous_output, entry.tx.txid)))
        .collect();
    assert!(known.iter().all(|(outpoint, _)| mempool.spender(*outpoint) == spenders.get(outpoint).copied()));
    assert_eq!(mempool.entries().count(), mempool.count());
}

fn outpoints(tx: &Tx) -> impl Iterator<Item = OutPoint> {
    (0..tx.output.len() as u32).map(|vout| OutPoint::new(tx.txid, vout))
}
