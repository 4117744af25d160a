//! Providers' nodes around one miner.

use std::time::{Duration, Instant};

use bitcoin::{OutPoint, Transaction, Txid};
use chain::{Error, code};
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use ledger::model::{Rate, faucet};
use ledger::sim::Sim;
use ledger::{ProviderNode, Wallet};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::served::Served;

const DAY_MS: u64 = 86_400_000;

fn node(miner: &Served, name: &str, call_ms: u64, relay_ms: [u64; 2]) -> Served {
    Served::down(Some(ProviderNode { miner: miner.config.url(name), call_ms, relay_ms })).up()
}

fn payment(serial: u64) -> Transaction {
    Transaction::clone(&faucet::pay(serial, vec![Wallet::new(1).output(100_000)], Rate(2_000)))
}

async fn mempool(ledger: &Sim) -> Vec<Txid> {
    ledger.client().get_raw_mempool().await.unwrap()
}

async fn until(mut holds: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !holds().await {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(Duration::from_secs(120), poll).await.unwrap();
}

async fn await_tip(node: &Sim, miner: &Sim) {
    let tip = async |ledger: &Sim| ledger.client().get_blockchain_info().await.unwrap().tip().hash;
    until(async || tip(node).await == tip(miner).await).await;
}

#[tokio::test]
async fn mempools_differ_until_a_transaction_is_announced_or_mined() {
    let served = Served::start();
    let relays = [("first", [1, DAY_MS]), ("near", [1, 1]), ("unsent", [DAY_MS, 1]), ("untold", [1, DAY_MS])];
    let nodes = relays.map(|(name, relay_ms)| node(&served, name, 0, relay_ms));
    let (miner, [first, near, unsent, untold]) = (served.sim(), nodes.each_ref().map(Served::sim));
    let tx = payment(1);
    let txid = first.client().send_raw_transaction(&tx).await.unwrap();
    until(async || mempool(&near).await == [txid]).await;
    assert_eq!(mempool(&miner).await, [txid]);
    assert_eq!([mempool(&unsent).await, mempool(&untold).await], [[], []]);

    // A node judges by its own mempool: only one that has the parent takes the child.
    let wallet = Wallet::new(1);
    let child = wallet.spend(&[(OutPoint::new(txid, 0), 100_000)], vec![wallet.output(99_000)]);
    assert_eq!(untold.client().send_raw_transaction(&child).await.unwrap_err().code(), Some(code::VERIFY));
    miner.mine(1).await.unwrap();
    await_tip(&untold, &miner).await;
    untold.client().send_raw_transaction(&child).await.unwrap();

    untold.await_report().await.unwrap();
    let record = miner.all_submissions(0).await.unwrap();
    let rows =
        Vec::from_iter(record.iter().map(|row| (row.node.as_deref().unwrap(), row.accepted, row.error_us)));
    assert_eq!(rows, [("first", true, 0), ("untold", false, 0), ("untold", true, 0)]);
    assert_eq!(record[2].transaction().unwrap(), child);
}

#[tokio::test]
async fn a_node_follows_reorganisations_evictions_and_the_market_and_mines_nothing() {
    let served = Served::start();
    let own = node(&served, "l1", 0, [DAY_MS; 2]);
    let (miner, node) = (served.sim(), own.sim());
    let txid = miner.client().send_raw_transaction(&payment(1)).await.unwrap();
    let block = miner.mine(2).await.unwrap()[0];
    miner.client().invalidate_block(block).await.unwrap();
    until(async || mempool(&node).await == [txid]).await;
    miner.evict(None).await.unwrap();
    until(async || mempool(&node).await.is_empty()).await;
    node.evict(None).await.unwrap();
    miner.mine(1).await.unwrap();
    await_tip(&node, &miner).await;

    miner.crowd(40.0).await.unwrap();
    let estimate = async |ledger: &Sim| ledger.client().estimate_smart_fee(2).await.unwrap();
    until(async || estimate(&node).await == estimate(&miner).await).await;
    assert!(node.mine(1).await.unwrap_err().to_string().contains("ask the miner"));
}

#[tokio::test]
async fn a_node_that_is_cut_off_gives_verdicts_and_the_miner_later_gets_them_and_a_package() {
    let served = Served::down(None);
    let own = node(&served, "l1", 0, [1, 1]);
    let (node, wallet, funds) = (own.sim(), Wallet::new(1), payment(1));
    let parent = Transaction::clone(&faucet::pay(2, vec![wallet.output(100_000)], Rate(0)));
    let child =
        wallet.spend(&[(OutPoint::new(parent.compute_txid(), 0), 100_000)], vec![wallet.output(99_000)]);
    for _ in 0..3 {
        node.client().send_raw_transaction(&funds).await.unwrap();
    }
    assert!(node.client().submit_package(&[parent, child]).await.unwrap().is_success());

    let served = served.up();
    let miner = served.sim();
    node.await_report().await.unwrap();
    assert_eq!(mempool(&miner).await.len(), 3);
    let (ours, theirs) = (node.all_submissions(0).await.unwrap(), miner.all_submissions(0).await.unwrap());
    assert_eq!(ours.len(), 5);
    assert!(
        ours.iter().map(|row| (row.unix_us, &row.hex)).eq(theirs.iter().map(|row| (row.unix_us, &row.hex)))
    );

    // A report that comes again, or after a gap, adds nothing.
    for from in [0, 6] {
        let again = miner.client().with_user("l1").call::<Value>("sim_report", json!([from, ours])).await;
        assert_eq!(again.unwrap(), 5);
    }
    let brief = miner.brief_submissions(1, 100).await.unwrap();
    assert_eq!(Vec::from_iter(brief.iter().map(|row| row.same_as)), [None, Some(1), None, None]);
    assert_eq!((&brief[0].hex, &brief[1].hex[..]), (&ours[0].hex, ""));
}

#[tokio::test]
async fn a_node_that_has_lost_its_disk_gets_the_chain_and_reports_on() {
    let served = Served::start();
    let miner = served.sim();
    for serial in 1..=2 {
        let own = node(&served, "l1", 0, [1, 1]);
        own.sim().client().send_raw_transaction(&payment(serial)).await.unwrap();
        own.sim().await_report().await.unwrap();
        miner.mine(1).await.unwrap();
        await_tip(&own.sim(), &miner).await;
        assert_eq!(miner.all_submissions(0).await.unwrap().len() as u64, serial);
    }
}

#[tokio::test]
async fn the_81st_request_is_refused_although_the_others_callers_have_left() {
    let served = Served::start();
    let own = node(&served, "l1", DAY_MS, [1, 1]);
    let (node, tx) = (own.sim(), payment(1));
    let mut calls = FuturesUnordered::from_iter((0..81).map(|_| node.client().send_raw_transaction(&tx)));
    assert_eq!(calls.next().await, Some(Err(Error::Status(503))));
    assert!(timeout(Duration::from_millis(200), calls.next()).await.is_err(), "a second one ended");
    drop(calls);
    sleep(Duration::from_millis(200)).await;
    assert_eq!(node.client().get_raw_mempool().await, Err(Error::Status(503)));
}

/// The time is held only to what the threads allow, which no busy machine can break.
#[tokio::test]
async fn sixteen_submissions_run_at_once_and_long_polls_take_no_thread() {
    let served = Served::start();
    let own = node(&served, "l1", 200, [1, 1]);
    let (node, tx) = (own.sim(), payment(1));
    let polls =
        try_join_all((0..33).map(|_| node.client().wait_for_new_block(Duration::from_secs(600), None)));
    let submit = async {
        let start = Instant::now();
        try_join_all((0..17).map(|_| node.client().send_raw_transaction(&tx))).await.unwrap();
        start.elapsed()
    };
    tokio::select! {
        biased;
        ended = polls => panic!("{ended:?}"),
        took = submit => assert!(took >= Duration::from_millis(400), "{took:?}"),
    }
}
