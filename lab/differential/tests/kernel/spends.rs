//! Core and we agree on whether a block may hold a mutated spend.

use std::collections::BTreeMap;

use bitcoin::absolute::LockTime;
use bitcoin::sighash::{Annex, Prevouts, SighashCache};
use bitcoin::transaction::Version;
use bitcoin::{Amount, OutPoint, ScriptBuf, Sequence, TapSighashType, Transaction, TxIn, TxOut, Witness};
use rand::Rng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use secp256k1::SECP256K1;

use crate::engine::{Coin, Pair, coins_of};

const CASES: usize = 6_000;
const SATOSHIS: u64 = 100_000;
const HASH_TYPES: [u8; 7] = [0x00, 0x01, 0x02, 0x03, 0x81, 0x82, 0x83];

#[test]
fn core_and_we_agree_on_thousands_of_mutated_spends() {
    let (mut pair, mut rng) = (Pair::new(), crate::rng());
    let mut rewards = pair.rewards(100);
    let (mut free, mut spent) = (Vec::new(), Vec::new());
    let mut tally = BTreeMap::new();
    for _ in 0..CASES {
        // Young coins, so that relative lock times fall on both sides of their limit.
        if free.len() < 3 {
            let change = rewards.pop().unwrap();
            let mut outputs = vec![pair.wallet.output(SATOSHIS); 20];
            outputs.push(pair.wallet.output(change.1 - 20 * SATOSHIS));
            let split = pair.wallet.spend(&[change], outputs);
            pair.judge(&split, "a split").unwrap();
            free.extend(coins_of(&split));
            rewards.extend(free.pop());
        }
        pair.now_us += rng.gen_range(0..=2) * 256_000_000;

        let count = rng.gen_range(1..=3);
        let mut coins = free[free.len() - count..].to_vec();
        coins.extend(stranger(&pair, &spent, &coins, &mut rng));
        let outputs = vec![pair.wallet.output(SATOSHIS / 4); rng.gen_range(1..=3)];
        let mut tx = pair.wallet.spend(&coins, outputs);
        let before = mutate_body(&mut tx, &pair, &coins, &mut rng);
        sign(&mut tx, &pair, &coins, &mut rng);
        // Some hash types leave parts of the body open, so a change after signing may be valid too.
        let after = match rng.gen_range(0..4) {
            0 => mutate_body(&mut tx, &pair, &coins, &mut rng),
            1 => mutate_witness(&mut tx, &mut rng),
            _ => "nothing",
        };

        let verdict = pair.judge(&tx, &format!("{before} before signing and {after} after"));
        if verdict.is_ok() {
            spent.extend(free.drain(free.len() - count..));
        }
        *tally.entry(verdict.err().unwrap_or("accepted".into())).or_insert(0) += 1;
    }
    println!("{tally:#?}");
    assert!(tally["accepted"] > CASES / 5 && tally["accepted"] < CASES * 4 / 5 && tally.len() >= 15);
}

#[test]
fn core_and_we_agree_on_spends_of_an_anchor() {
    let mut pair = Pair::new();
    let reward = pair.rewards(1)[0];
    let anchor = TxOut { value: Amount::from_sat(240), script_pubkey: ScriptBuf::new_p2a() };
    let parent = pair.wallet.spend(&[reward], vec![anchor; 2]);
    pair.judge(&parent, "two anchors").unwrap();
    let spend = |vout, script_sig: &[u8], witness: &[&[u8]]| Transaction {
        input: vec![TxIn {
            previous_output: OutPoint::new(parent.compute_txid(), vout),
            script_sig: script_sig.to_vec().into(),
            witness: Witness::from_slice(witness),
            ..TxIn::default()
        }],
        output: vec![TxOut { value: Amount::ZERO, script_pubkey: ScriptBuf::new_op_return([0; 8]) }],
        ..parent.clone()
    };
    assert!(pair.judge(&spend(0, &[0x51], &[]), "an anchor with a script").is_err());
    pair.judge(&spend(0, &[], &[]), "an anchor").unwrap();
    pair.judge(&spend(1, &[], &[&[1]]), "an anchor with a witness, which only policy forbids").unwrap();
}

/// Now and then, an input that is spent, repeated, absent, or a reward close to maturity.
fn stranger(pair: &Pair, spent: &[Coin], coins: &[Coin], rng: &mut ChaCha8Rng) -> Option<Coin> {
    let chain = pair.ours.chain();
    let reward = &chain.at(chain.height() - rng.gen_range(97..=100))?.transactions[0];
    match rng.gen_range(0..60) {
        0 => spent.choose(rng).copied(),
        1 => Some(coins[0]),
        2 => Some((OutPoint::new(coins[0].0.txid, 21), SATOSHIS)),
        3 => Some((OutPoint::null(), SATOSHIS)),
        4..=6 => coins_of(reward).next(),
        _ => None,
    }
}

fn mutate_body(tx: &mut Transaction, pair: &Pair, coins: &[Coin], rng: &mut ChaCha8Rng) -> &'static str {
    let chain = pair.ours.chain();
    let input = rng.gen_range(0..tx.input.len());
    let age = pair.ours.coin(coins[input].0, false).map_or(0, |coin| chain.height() + 1 - coin.height);
    let near = |value: u32, rng: &mut ChaCha8Rng| value.saturating_add_signed(rng.gen_range(-1..=1));
    let (name, choice) = {
        let names = [
            "height lock",
            "time lock",
            "age in blocks",
            "age in time",
            "sequence",
            "version",
            "amount",
            "outputs",
        ];
        let choice = rng.gen_range(0..12);
        (names.get(choice).copied().unwrap_or("nothing"), choice)
    };
    match choice {
        0 => tx.lock_time = LockTime::from_consensus(near(chain.height(), rng)),
        1 => tx.lock_time = LockTime::from_consensus(near(chain.median_time_of(chain.tip()), rng)),
        2 => tx.input[input].sequence = Sequence(near(age, rng)),
        3 => {
            tx.input[input].sequence = Sequence::from_512_second_intervals(rng.gen_range(0..=age as u16 + 1))
        }
        4 => {
            tx.lock_time = LockTime::from_consensus(rng.r#gen());
            let sequence = *[u32::MAX, u32::MAX - 1, rng.r#gen()].choose(rng).unwrap();
            tx.input.iter_mut().for_each(|input| input.sequence = Sequence(sequence));
        }
        5 => {
            tx.version = Version(*[-1, 0, 1, 2, 3, i32::MIN].choose(rng).unwrap());
            tx.input[input].sequence = Sequence(near(age, rng));
        }
        6 if !tx.output.is_empty() => {
            let others = (tx.output.len() as u64 - 1) * SATOSHIS / 4;
            let all = coins.iter().map(|coin| coin.1).sum::<u64>() - others;
            let max = Amount::MAX_MONEY.to_sat();
            tx.output[0].value =
                Amount::from_sat(*[0, all, all + 1, max, max + 1, 1 << 63].choose(rng).unwrap());
        }
        7 if rng.gen_bool(0.3) => tx.output.clear(),
        7 => tx.output.iter_mut().for_each(|output| output.script_pubkey = random_bytes(40, rng).into()),
        _ => {}
    }
    name
}

/// Signs each input under a hash type of its own, and some with an annex.
fn sign(tx: &mut Transaction, pair: &Pair, coins: &[Coin], rng: &mut ChaCha8Rng) {
    let spent: Vec<_> = coins.iter().map(|coin| pair.wallet.output(coin.1)).collect();
    for index in 0..coins.len() {
        let byte = if rng.gen_bool(0.5) { 0 } else { *HASH_TYPES.choose(rng).unwrap() };
        let annex = rng.gen_bool(0.1).then(|| [vec![0x50], random_bytes(20, rng)].concat());
        let sighash = SighashCache::new(&*tx).taproot_signature_hash(
            index,
            &Prevouts::All(&spent),
            annex.as_ref().map(|bytes| Annex::new(bytes).unwrap()),
            None,
            TapSighashType::from_consensus_u8(byte).unwrap(),
        );
        // `SIGHASH_SINGLE` without its output has no message: any signature will do.
        let message = sighash.map_or(secp256k1::Message::from_digest([1; 32]), Into::into);
        let mut signature =
            SECP256K1.sign_schnorr_no_aux_rand(&message, pair.wallet.key()).serialize().to_vec();
        signature.extend((byte != 0).then_some(byte));
        tx.input[index].witness = Witness::from_slice(&[vec![signature], Vec::from_iter(annex)].concat());
    }
}

fn mutate_witness(tx: &mut Transaction, rng: &mut ChaCha8Rng) -> &'static str {
    let other = tx.input.choose(rng).unwrap().witness.to_vec();
    let input = tx.input.choose_mut(rng).unwrap();
    let mut stack = input.witness.to_vec();
    match rng.gen_range(0..10) {
        0 => stack[0][rng.gen_range(0..64)] ^= 1 << rng.gen_range(0..8),
        1 => stack[0].push(0),
        2 => stack[0] = [&stack[0][..64], &[rng.r#gen()]].concat(),
        3 => stack[0].truncate(*[0, 63, 64].choose(rng).unwrap()),
        4 => stack[0][32..64].fill(0xff),
        5 => stack.clear(),
        6 => stack = vec![vec![0x50; 64]],
        7 => stack.push(if rng.gen_bool(0.5) { vec![0x50] } else { random_bytes(40, rng) }),
        8 => input.script_sig = ScriptBuf::from(vec![0x51]),
        _ => stack = other,
    }
    input.witness = Witness::from_slice(&stack);
    "the witness"
}

fn random_bytes(max: usize, rng: &mut ChaCha8Rng) -> Vec<u8> {
    (0..rng.gen_range(0..=max)).map(|_| rng.r#gen()).collect()
}
