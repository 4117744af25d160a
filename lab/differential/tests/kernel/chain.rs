//! Core accepts the chains that our miner builds.

use bitcoin::consensus::serialize;
use bitcoin::hashes::Hash;
use bitcoin::{Amount, PubkeyHash, ScriptBuf, TxOut};
use ledger::model::{Guards, Tx};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::engine::{Coin, Pair, coins_of};

fn send(pair: &mut Pair, coins: &[Coin], outputs: Vec<TxOut>) -> Vec<Coin> {
    let tx = Tx::new(pair.wallet.spend(coins, outputs));
    pair.ours
        .send("test", &tx, Guards::default(), pair.now_us)
        .map_or(Vec::new(), |()| coins_of(&tx).collect())
}

#[test]
fn core_follows_us_through_halvings_replacements_and_reorganisations() {
    let (mut pair, mut rng) = (Pair::new(), crate::rng());
    let mut known = pair.rewards(40);
    let mut mined = 0;
    for round in 1..=200 {
        for _ in 0..15 {
            let is_free = |coin: &Coin| pair.ours.coin(coin.0, true).is_some();
            let usable: Vec<_> = known
                .iter()
                .filter(|coin| coin.1 > 1_000_000 && (is_free(coin) || rng.gen_bool(0.02)))
                .collect();
            let (inputs, outputs) = (rng.gen_range(1..=3), rng.gen_range(1..=3));
            let coins: Vec<_> = usable.choose_multiple(&mut rng, inputs).map(|coin| **coin).collect();
            let each = (coins.iter().map(|coin| coin.1).sum::<u64>() - rng.gen_range(100..50_000)) / outputs;
            let outputs = vec![pair.wallet.output(each); outputs as usize];
            known.extend(send(&mut pair, &coins, outputs));
        }
        mined += pair.mine().transactions.len() - 1;

        if round % 25 == 0 {
            let depth = rng.gen_range(1..=12);
            let fork = pair.ours.chain().at(pair.ours.chain().height() + 1 - depth).unwrap().hash();
            pair.ours.invalidate(fork);
            // Core stays on the old branch until ours is longer.
            assert!((0..depth).all(|_| !pair.try_mine().1));
            pair.mine();
        }
    }
    assert!(mined > 2_000 && pair.ours.chain().height() > 300, "{mined} transactions");
}

#[test]
fn core_accepts_blocks_that_are_full_by_weight_or_by_signature_operations() {
    let mut pair = Pair::new();
    let mut rewards = pair.rewards(24);
    let legacy = TxOut {
        value: Amount::from_sat(1_000),
        script_pubkey: ScriptBuf::new_p2pkh(&PubkeyHash::all_zeros()),
    };
    for (output, count, least_vbytes) in
        [(pair.wallet.output(1_000), 2_320, 998_000), (legacy, 2_840, 670_000)]
    {
        for reward in rewards.drain(..12) {
            assert!(!send(&mut pair, &[reward], vec![output.clone(); count]).is_empty());
        }
        assert!(pair.mine().to_bitcoin().weight().to_vbytes_ceil() > least_vbytes);
        assert!(pair.mine().transactions.len() > 1, "the first block was not full");
    }
}

/// Otherwise Core's refusals in the other tests would prove nothing.
#[test]
fn a_forced_block_is_valid_if_its_transaction_is() {
    let mut pair = Pair::new();
    let rewards = pair.rewards(1);
    let block = pair.forced_block(&pair.wallet.spend(&rewards, vec![pair.wallet.output(1_000)]));
    assert!(pair.core_takes(&serialize(&block), block.block_hash()));
}
