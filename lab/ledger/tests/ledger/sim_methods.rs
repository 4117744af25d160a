//! The `sim_` methods, and many clients at once.

use std::time::Duration;

use bitcoin::consensus::encode::deserialize_hex;
use bitcoin::{FeeRate, OutPoint, Transaction};
use chain::{Client, Error, code};
use futures::future::{join_all, try_join_all};
use ledger::Wallet;
use serde_json::{Value, json};

use crate::served::Served;

#[tokio::test]
async fn the_faucet_takes_an_address_in_place_of_a_script() {
    let served = Served::start();
    let (sim, wallet) = (served.sim(), Wallet::new(1));
    let pay = async |output: Value| sim.client().call::<Value>("sim_pay", json!([[output]])).await;

    let paid = pay(json!({ "address": wallet.address(), "amount": 7_000 })).await.unwrap();
    let paid: Transaction = deserialize_hex(paid["hex"].as_str().unwrap()).unwrap();
    assert_eq!(paid.output[0], wallet.output(7_000));
    for (output, refusal) in [
        (json!({ "amount": 7_000 }), code::INVALID_PARAMETER),
        (json!({ "address": wallet.address(), "script": "51", "amount": 7_000 }), code::INVALID_PARAMETER),
        (json!({ "address": "bcrt1nothing", "amount": 7_000 }), code::NOT_FOUND),
    ] {
        assert_eq!(pay(output).await.unwrap_err().code(), Some(refusal));
    }
}

#[tokio::test]
async fn the_faucet_pays_in_order_and_only_what_is_broadcast_is_recorded() {
    let served = Served::start();
    let (sim, wallet) = (served.sim(), Wallet::new(1));
    let outputs = [wallet.output(7_000), wallet.output(5_000)];
    let (sent, kept) = (sim.pay(&outputs, true).await.unwrap(), sim.pay(&outputs, false).await.unwrap());
    assert_eq!(sent.output[..2], outputs);
    assert_eq!(sim.client().get_raw_mempool().await.unwrap(), [sent.compute_txid()]);
    assert_eq!(sim.pay(&[wallet.output(1)], true).await.unwrap_err().code(), Some(code::REJECTED));

    assert_eq!(sim.evict(None).await.unwrap(), [sent.compute_txid()]);
    sim.client()
        .with_user("alice")
        .generate_block(&wallet.address(), std::slice::from_ref(&kept))
        .await
        .unwrap();
    let record = sim.all_submissions(0).await.unwrap();
    let rows: Vec<_> =
        record.iter().map(|row| (row.index, row.user.as_str(), row.reason.as_deref())).collect();
    assert_eq!(rows, [(0, "faucet", None), (1, "faucet", Some("dust")), (2, "alice", None)]);
    assert_eq!(record[2].transaction().unwrap(), kept);
}

#[tokio::test]
async fn a_sweep_that_many_signers_send_at_once_is_accepted_for_each_and_stored_once() {
    let served = Served::start();
    let (sim, wallet) = (served.sim(), Wallet::new(1));
    let funding = sim.pay(&vec![wallet.output(10_000); 200], true).await.unwrap().compute_txid();
    let coins: Vec<_> = (0..200).map(|vout| (OutPoint::new(funding, vout), 10_000)).collect();
    let sweep = wallet.spend(&coins, vec![wallet.output(1_900_000)]);
    let stored = || served.config.data_dir.join("record").metadata().unwrap().len() as usize;
    let before = stored();

    let signers: Vec<_> = (0..64).map(|index| sim.client().with_user(&format!("s{index}"))).collect();
    try_join_all(signers.iter().map(|signer| signer.send_raw_transaction(&sweep))).await.unwrap();
    assert!(stored() - before < 2 * sweep.total_size());
    let record = sim.all_submissions(1).await.unwrap();
    assert_eq!(record.len(), 64);
    assert!(record.iter().all(|row| row.accepted && row.transaction().unwrap() == sweep));
    assert!(record.is_sorted_by_key(|row| row.unix_us));
}

#[tokio::test]
async fn the_record_reads_the_same_from_any_index() {
    let served = Served::start();
    let sim = served.sim();
    for index in 0..600 {
        sim.pay(&[Wallet::new(1).output(1_000 + index)], true).await.unwrap();
    }
    let all = sim.all_submissions(0).await.unwrap();
    assert_eq!(all.len(), 600);
    for from in [0, 1, 255, 256, 257, 512, 599, 600, 601, 768, u64::MAX] {
        let expected: Vec<_> = all.iter().skip(from as usize).take(3).cloned().collect();
        assert_eq!(sim.submissions(from, 3).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn the_miner_starts_and_stops_and_every_watcher_gets_its_full_blocks() {
    let served = Served::start();
    let sim = served.sim();
    let client = sim.client();
    sim.fee_market(25.0, 0.9).await.unwrap();
    assert_eq!(client.estimate_smart_fee(6).await.unwrap(), FeeRate::from_sat_per_vb(25));
    let genesis = client.get_block_hash(0).await.unwrap();
    let watch = async |_| {
        let tip = client.wait_for_new_block(Duration::from_secs(120), Some(genesis)).await.unwrap();
        client.get_block(tip.hash).await.unwrap()
    };
    let (blocks, started) = tokio::join!(join_all((0..32).map(watch)), sim.mining(50));
    started.unwrap();
    assert!(
        blocks.iter().all(|block| block.check_merkle_root() && block.weight().to_vbytes_ceil() > 890_000)
    );

    sim.mining(0).await.unwrap();
    let tip = client.get_blockchain_info().await.unwrap().tip();
    assert_eq!(client.wait_for_new_block(Duration::from_millis(300), None).await.unwrap(), tip);
}

#[tokio::test]
async fn the_estimate_follows_a_market_of_fractions() {
    let served = Served::start();
    let sim = served.sim();
    for (sat_per_vbyte, sat_per_kwu) in [(0.2, 50), (1.1, 275), (0.01, 25), (0.0, 250)] {
        sim.fee_market(sat_per_vbyte, 0.5).await.unwrap();
        let estimate = sim.client().estimate_smart_fee(6).await.unwrap();
        assert_eq!(estimate, Some(FeeRate::from_sat_per_kwu(sat_per_kwu)));
        let waiting = sim.client().get_mempool_info().await.unwrap().bytes;
        assert_eq!(waiting, if sat_per_vbyte > 0.0 { 1_000_000 } else { 0 });
    }
}

#[tokio::test]
async fn a_wrong_password_is_not_let_in() {
    let served = Served::start();
    let stranger = Client::new(&format!("http://test:guess@{}", served.config.listen)).unwrap();
    assert_eq!(stranger.get_raw_mempool().await, Err(Error::Unauthorized));
}
