//! What a lone transaction is refused for.

use bitcoin::absolute::LockTime;
use bitcoin::hashes::Hash;
use bitcoin::{
    Amount, PubkeyHash, ScriptBuf, ScriptHash, Sequence, Transaction, TxOut, WPubkeyHash, WScriptHash,
    Witness,
};
use ledger::Wallet;
use ledger::model::Tx;

use crate::world::{COIN, World, coin};

#[test]
fn every_signature_of_a_sweep_is_verified() {
    let mut world = World::new();
    let coins = world.coins(70);
    let sweep = world.split(&coins, 1, 10_000);
    for index in [0, 33, 69] {
        let mut forged = Transaction::clone(&sweep);
        forged.input[index].witness = sweep.input[(index + 1) % 70].witness.clone();
        world.refuse(Tx::new(forged), "mempool-script-verify-flag-failed (Invalid Schnorr signature)");
    }
    // The forgeries had the same txid, and must not count against it.
    world.accept(sweep);
}

#[test]
fn a_signature_binds_its_key_and_its_amount_and_has_one_encoding() {
    let mut world = World::new();
    let (outpoint, _) = world.coin();
    let outputs = vec![world.wallet.output(COIN / 2)];
    let invalid = "mempool-script-verify-flag-failed (Invalid Schnorr signature)";
    world.refuse(Tx::new(Wallet::new(2).spend(&[(outpoint, COIN)], outputs.clone())), invalid);
    world.refuse(Tx::new(world.wallet.spend(&[(outpoint, COIN + 1)], outputs.clone())), invalid);

    let mut padded = world.wallet.spend(&[(outpoint, COIN)], outputs);
    padded.input[0].witness = Witness::from_slice(&[[&padded.input[0].witness[0], &[0]].concat()]);
    world.refuse(Tx::new(padded), "mempool-script-verify-flag-failed (Invalid Schnorr signature hash type)");
}

#[test]
fn dust_begins_one_satoshi_below_cores_limit_for_each_address_type() {
    let mut world = World::new();
    let limits = [
        (ScriptBuf::new_p2pkh(&PubkeyHash::all_zeros()), 546),
        (ScriptBuf::new_p2sh(&ScriptHash::all_zeros()), 540),
        (ScriptBuf::new_p2wpkh(&WPubkeyHash::all_zeros()), 294),
        (ScriptBuf::new_p2wsh(&WScriptHash::all_zeros()), 330),
        (world.wallet.script().clone(), 330),
    ];
    for (script, limit) in limits {
        let coin = world.coin();
        let output = |satoshis| TxOut { value: Amount::from_sat(satoshis), script_pubkey: script.clone() };
        world.refuse(world.altered(coin, |tx| tx.output.push(output(limit - 1))), "dust");
        world.accept(world.altered(coin, |tx| tx.output.push(output(limit))));
    }
}

#[test]
fn size_and_fee_are_limited_where_core_limits_them() {
    let mut world = World::new();
    let coins = world.coins(1_740);
    world.refuse(world.split(&coins[..1], 2_325, 100_000), "tx-size");
    world.accept(world.split(&coins[..1], 2_323, 100_000));
    world.refuse(world.split(&coins[1..], 1, 100_000), "tx-size");
    world.accept(world.split(&coins[2..], 1, 100_000));
    world.refuse(world.spend(coins[1], 11), "min relay fee not met");
    world.accept(world.spend(coins[1], 12));
}

#[test]
fn money_cannot_be_made_or_spent_twice() {
    let mut world = World::new();
    let funds = world.coin();
    let paying =
        |world: &World, satoshis| world.altered(funds, |tx| tx.output[0].value = Amount::from_sat(satoshis));
    world.refuse(paying(&world, COIN + 1), "bad-txns-in-belowout");
    world.refuse(paying(&world, 21_000_001 * COIN), "bad-txns-vout-toolarge");
    world.refuse(paying(&world, u64::MAX), "bad-txns-vout-negative");
    world.refuse(world.split(&[funds, funds], 1, 1_000), "bad-txns-inputs-duplicate");

    let (first, second) = (world.spend(funds, 1_000), world.spend(funds, 2_000));
    assert_eq!(world.mine_only(&[first.clone(), second.clone()]).unwrap_err(), "missing-inputs");
    world.mine_only(std::slice::from_ref(&first)).unwrap();
    world.refuse(second, "missing-inputs");
    world.refuse(first.clone(), "txn-already-known");
    world.accept(world.spend(coin(&first, 0), 1_000));
    world.mine();
    world.refuse(first, "missing-inputs");
}

#[test]
fn lock_times_and_coinbases_wait_for_exactly_their_block() {
    let mut world = World::new();
    let reward = coin(&world.mine_only(&[]).unwrap().transactions[0], 0);
    let coins = world.coins(2);
    let waiting = [
        (world.altered(coins[0], |tx| tx.input[0].sequence = Sequence::from_height(5)), 6, "non-BIP68-final"),
        (world.altered(coins[1], |tx| tx.lock_time = LockTime::from_consensus(10)), 10, "non-final"),
        (world.spend(reward, 1_000), 100, "bad-txns-premature-spend-of-coinbase"),
    ];
    for (tx, tip, reason) in waiting {
        while world.ledger.chain().height() < tip {
            world.refuse(tx.clone(), reason);
            world.mine();
        }
        world.accept(tx);
    }
}

#[test]
fn a_miner_may_take_what_the_mempool_does_not() {
    let mut world = World::new();
    let coin = world.coin();
    let dusty = world.altered(coin, |tx| tx.output[0].value = Amount::ONE_SAT);
    world.refuse(dusty.clone(), "dust");
    assert!(world.mine_only(&[dusty]).is_ok());
}
