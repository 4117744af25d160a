//! Transactions at the stand-in ledger: alone, as a package, mined and reorganised. Whatever spends only the test
//! wallet's coins is signed anew, so that the search gets past the signatures.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Transaction, TxOut, consensus};
use ledger::model::{Guards, Ledger, Limits, Tx, Wallet};

use crate::fixtures::tagged;

const NOW_US: u64 = 1_800_000_000_000_000;
const COIN: u64 = 100_000;

/// A ledger in which the wallet has three coins.
fn funded(wallet: &Wallet) -> (Ledger, BTreeMap<OutPoint, TxOut>) {
    let mut ledger = Ledger::new(Limits::default());
    let txid = ledger.pay(1, vec![wallet.output(COIN); 3], NOW_US).unwrap().txid;
    ledger.mine(NOW_US);
    (ledger, (0..3).map(|vout| (OutPoint::new(txid, vout), wallet.output(COIN))).collect())
}

pub fn seeds() -> Vec<Vec<u8>> {
    let wallet = Wallet::new(1);
    let coin = *funded(&wallet).1.keys().next().unwrap();
    let parent = wallet.spend(&[(coin, COIN)], vec![wallet.output(60_000), wallet.output(39_000)]);
    let child =
        wallet.spend(&[(OutPoint::new(parent.compute_txid(), 0), 60_000)], vec![wallet.output(55_000)]);
    let rival = wallet.spend(&[(coin, COIN)], vec![wallet.output(80_000)]);
    let lists = [vec![parent.clone(), child.clone()], vec![parent, child, rival]];
    (0..4).flat_map(|way| lists.iter().map(move |list| tagged(way, consensus::serialize(list)))).collect()
}

pub fn run(input: &[u8]) {
    let [way, bytes @ ..] = input else { return };
    drop(Tx::decode(bytes));
    let Ok(list) = consensus::deserialize::<Vec<Transaction>>(bytes) else { return };
    let wallet = Wallet::new(1);
    let (mut ledger, mut coins) = funded(&wallet);
    let mut txs = Vec::new();
    for mut tx in list {
        let spent: Option<Vec<_>> =
            tx.input.iter().map(|input| coins.get(&input.previous_output).cloned()).collect();
        if let Some(spent) = spent.filter(|_| way & 1 == 0) {
            wallet.sign(&mut tx, &spent);
        }
        let txid = tx.compute_txid();
        coins.extend((0..).map(|vout| OutPoint::new(txid, vout)).zip(tx.output.clone()));
        txs.push(Tx::new(tx));
    }
    drop((ledger.test_accept(&txs, Guards::default()), ledger.draft_with(&txs, NOW_US)));
    if way & 2 == 0 {
        txs.iter().for_each(|tx| drop(ledger.send("fuzz", tx, Guards::default(), NOW_US)));
    } else {
        drop(ledger.submit_package("fuzz", &txs, Guards::default(), NOW_US));
    }
    let block = ledger.mine(NOW_US);
    let (mut spent, mined) = (BTreeSet::new(), block.to_bitcoin().txdata);
    assert!(mined.iter().flat_map(|tx| &tx.input).all(|input| spent.insert(input.previous_output)));
    ledger.invalidate(block.hash());
}
