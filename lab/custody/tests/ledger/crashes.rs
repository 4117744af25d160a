//! What was answered before a crash still holds after it.

use std::collections::HashSet;
use std::io::Write;
use std::time::Duration;

use bitcoin::{Block, BlockHash, OutPoint, Transaction, Txid};
use chain::{Client, Error};
use futures::future::join_all;
use ledger::Wallet;
use ledger::sim::Sim;

use crate::process::{PATIENCE, Process};

/// Deposits and spends the deposit, twice, until the ledger is gone. Returns each verdict that it was given.
async fn keep_submitting(sim: Sim) -> Vec<(Txid, bool)> {
    let (wallet, mut verdicts) = (Wallet::new(1), Vec::new());
    while let Ok(deposit) = sim.pay(&[wallet.output(10_000)], true).await {
        verdicts.push((deposit.compute_txid(), true));
        for left in [9_000, 9_500] {
            let tx = wallet
                .spend(&[(OutPoint::new(deposit.compute_txid(), 0), 10_000)], vec![wallet.output(left)]);
            match sim.client().send_raw_transaction(&tx).await {
                Ok(txid) => verdicts.push((txid, true)),
                Err(Error::Rpc(_)) => verdicts.push((tx.compute_txid(), false)),
                Err(_) => return verdicts,
            }
        }
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    verdicts
}

/// Notes every tip that the ledger shows, until it is gone.
async fn keep_watching(rpc: Client) -> Vec<(u32, BlockHash)> {
    let mut tips: Vec<(u32, BlockHash)> = Vec::new();
    while let Ok(tip) = rpc.wait_for_new_block(PATIENCE, tips.last().map(|tip| tip.1)).await {
        tips.push((tip.height, tip.hash));
    }
    tips
}

async fn best_chain(rpc: &Client) -> Vec<Block> {
    let mut blocks = Vec::new();
    for height in 0..=rpc.get_blockchain_info().await.unwrap().blocks {
        blocks.push(rpc.get_block(rpc.get_block_hash(height).await.unwrap()).await.unwrap());
    }
    blocks
}

#[tokio::test(flavor = "multi_thread")]
async fn kills_under_load_lose_no_block_no_verdict_and_no_deposit() {
    let mut ledger = Process::start(10).await;
    let (mut verdicts, mut tips, mut earlier_record) = (Vec::new(), Vec::new(), Vec::new());
    for round in 0..8 {
        let submitters: Vec<_> = (0..6).map(|_| tokio::spawn(keep_submitting(ledger.sim.clone()))).collect();
        let watcher = tokio::spawn(keep_watching(ledger.rpc.clone()));
        while ledger.sim.submissions(earlier_record.len() as u64 + 100, 1).await.unwrap().is_empty() {
            ledger.rpc.wait_for_new_block(PATIENCE, None).await.unwrap();
        }
        tokio::time::sleep(Duration::from_millis(7 * round)).await;
        ledger.kill().await;
        verdicts.extend(join_all(submitters).await.into_iter().flat_map(Result::unwrap));
        tips.extend(watcher.await.unwrap());
        ledger.launch().await;

        let record = ledger.sim.all_submissions(0).await.unwrap();
        assert!(record.starts_with(&earlier_record));
        let recorded: HashSet<_> = record.iter().map(|row| (row.txid, row.accepted)).collect();
        assert!(verdicts.iter().all(|verdict| recorded.contains(verdict)));
        earlier_record = record;
    }

    ledger.sim.mining(0).await.unwrap();
    ledger.sim.mine(1).await.unwrap();
    let chain = best_chain(&ledger.rpc).await;
    assert!(
        !tips.is_empty() && tips.iter().all(|&(height, hash)| chain[height as usize].block_hash() == hash)
    );
    let mined: HashSet<_> =
        chain.iter().flat_map(|block| &block.txdata[1..]).map(Transaction::compute_txid).collect();
    assert!(earlier_record.iter().filter(|row| row.user == "faucet").all(|row| mined.contains(&row.txid)));
    let accepted: HashSet<_> = earlier_record.iter().filter(|row| row.accepted).map(|row| row.txid).collect();
    assert!(mined.is_subset(&accepted));
}

#[tokio::test]
async fn branches_survive_a_kill_and_only_the_faucets_payments_return_to_the_mempool() {
    let mut ledger = Process::start(0).await;
    let (sim, rpc, wallet) = (ledger.sim.clone(), ledger.rpc.clone(), Wallet::new(1));
    let deposit = async || sim.pay(&[wallet.output(10_000)], true).await.unwrap().compute_txid();
    let unmined = deposit().await;
    sim.fee_market(1.0, 0.1).await.unwrap();
    let old_branch = sim.mine(3).await.unwrap();
    let old_chain = best_chain(&rpc).await;
    rpc.invalidate_block(old_branch[0]).await.unwrap();
    let new_tip = rpc.generate_block(&wallet.address(), &[]).await.unwrap();
    sim.evict(Some(&[deposit().await])).await.unwrap();
    let spend = wallet.spend(&[(OutPoint::new(unmined, 0), 10_000)], vec![wallet.output(9_000)]);
    rpc.send_raw_transaction(&spend).await.unwrap();

    ledger.kill().await;
    ledger.launch().await;
    assert_eq!(rpc.get_blockchain_info().await.unwrap().best_block_hash, new_tip);
    assert_eq!(rpc.get_raw_mempool().await.unwrap(), [unmined]);
    rpc.reconsider_block(old_branch[0]).await.unwrap();
    assert_eq!(best_chain(&rpc).await, old_chain);
    rpc.send_raw_transaction(&spend).await.unwrap();
}

#[tokio::test]
async fn half_written_files_are_mended_and_a_damaged_chain_is_refused() {
    let mut ledger = Process::start(0).await;
    ledger.sim.pay(&[Wallet::new(1).output(10_000)], true).await.unwrap();
    ledger.sim.mine(3).await.unwrap();
    for _ in 0..2 {
        let before = (best_chain(&ledger.rpc).await, ledger.sim.all_submissions(0).await.unwrap());
        ledger.kill().await;
        for name in ["chain", "record"] {
            let half_a_frame = std::fs::read(ledger.file(name)).unwrap()[..100].to_vec();
            let mut file = std::fs::File::options().append(true).open(ledger.file(name)).unwrap();
            file.write_all(&[half_a_frame, vec![0; 4_096]].concat()).unwrap();
        }
        ledger.launch().await;
        assert_eq!((best_chain(&ledger.rpc).await, ledger.sim.all_submissions(0).await.unwrap()), before);
        ledger.sim.pay(&[Wallet::new(1).output(10_000)], true).await.unwrap();
        ledger.sim.mine(1).await.unwrap();
    }

    ledger.kill().await;
    let mut bytes = std::fs::read(ledger.file("chain")).unwrap();
    bytes[50] ^= 1;
    std::fs::write(ledger.file("chain"), bytes).unwrap();
    crate::startup::assert_fails(&mut ledger.command(), "chain: it is damaged at byte 0").await;
}
