//! A ledger that is slow, dear, forgetful or changes its mind. That delays settlement, and breaks no promise.

use std::collections::HashSet;

use anyhow::{Context, Result};
use bitcoin::{Block, OutPoint, Transaction, Txid, transaction::Version};
use client::api::WithdrawalStatus::{Broadcast, Settled};
use federation::{Height, settlement::Memo};
use harness::{Devnet, Options};
use ledger::Wallet;
use ledger::sim::nobody;

use super::{BLOCK_INTERVAL_MS, CUSTODY, DEPOSIT, Scenario, eventually, new_account, with_spares};

/// Sixteen times what a payout has paid until then.
const SPIKE_SAT_PER_VBYTE: f64 = 50.0;

impl Scenario {
    async fn block(&self, height: Height) -> Result<Block> {
        let ledger = self.ledger().client();
        Ok(ledger.get_block(ledger.get_block_hash(height.0.try_into()?).await?).await?)
    }
}

fn spends_from(child: &Transaction, parent: Txid) -> bool {
    child.input.iter().any(|input| input.previous_output.txid == parent)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_handover_gets_through_slow_and_full_blocks() -> Result<()> {
    let options = with_spares(1).with("block_vbytes", 12_000).with("block_timing", "exponential");
    let scenario = Scenario::start(&options.with("grace_blocks", 3)).await?;
    scenario.ledger().fee_market(5.0, 1.0).await?;
    scenario.ledger().mining(1_000).await?;
    let first = scenario.tip().await? + 1;
    scenario.hand_over("s2-s5").await?;
    let last = scenario.pays().await?.height.context("it has settled")?;
    for height in first.0..=last.0 {
        assert!(
            scenario.block(Height(height)).await?.weight().to_vbytes_ceil() > 10_000,
            "{height} had room"
        );
    }
    scenario.finish().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn ckbtc_a_payout_that_a_fee_spike_leaves_behind_is_mined_with_a_child() -> Result<()> {
    let scenario = Scenario::start(&Options::quick()).await?;
    scenario.ledger().mining(0).await?;
    let stuck = scenario.withdraw(&nobody(), Broadcast).await?;
    scenario.ledger().fee_market(SPIKE_SAT_PER_VBYTE, 1.0).await?;
    scenario.ledger().mining(BLOCK_INTERVAL_MS).await?;

    let settled = scenario.follow(&stuck, Settled).await?;
    assert_eq!(settled.txid, stuck.txid, "a payout is never replaced");
    let block = scenario.block(settled.height.unwrap()).await?;
    assert!(block.txdata.iter().any(|child| spends_from(child, stuck.txid.unwrap())));
    scenario.pays().await?;
    scenario.finish_with_all_paid().await
}

/// The recipient hangs the largest child that it can on its payout. Fees then rise, and stay up.
#[tokio::test(flavor = "multi_thread")]
async fn a_recipient_can_hold_up_neither_its_payout_nor_a_retirement() -> Result<()> {
    let (scenario, wallet) = (Scenario::start(&with_spares(1)).await?, Wallet::new(1));
    let ledger = scenario.ledger().client();
    scenario.ledger().mining(0).await?;
    let pinned = scenario.withdraw(&wallet.address(), Broadcast).await?;
    let coin = [(OutPoint::new(pinned.txid.unwrap(), pinned.vout.unwrap()), pinned.amount.to_sat())];
    let pin = |version, outputs| wallet.spend_in(Version(version), &coin, vec![wallet.output(330); outputs]);
    for too_much in [pin(2, 1), pin(3, 22)] {
        let refusal = ledger.send_raw_transaction(&too_much).await.unwrap_err();
        assert!(refusal.to_string().contains("TRUC-violation"), "{refusal}");
    }
    // Together they pay just under the new rate.
    let left = coin[0].1.saturating_sub(50_000).max(21 * 330);
    let pin = wallet.spend_in(Version(3), &coin, vec![wallet.output(left / 21); 21]);
    ledger.send_raw_transaction(&pin).await?;
    scenario.ledger().fee_market(SPIKE_SAT_PER_VBYTE, 1.0).await?;
    scenario.ledger().mining(BLOCK_INTERVAL_MS).await?;

    scenario.hand_over("s2-s5").await?;
    scenario.pays().await?;
    assert_eq!(scenario.follow(&pinned, Settled).await?.txid, pinned.txid);
    scenario.finish_with_all_paid().await
}

/// Fees go above `max_fee_rate`, so that nothing can be done but to say so.
#[tokio::test(flavor = "multi_thread")]
async fn an_evicted_payout_is_shown_as_such_and_raises_alarms_until_it_is_mined() -> Result<()> {
    let scenario = Scenario::start(&with_spares(1)).await?;
    scenario.ledger().mining(0).await?;
    let payout = scenario.withdraw(&nobody(), Broadcast).await?;
    assert!(!payout.evicted);
    scenario.ledger().crowd(2_000.0).await?;
    let is_evicted = async || Ok(scenario.follow(&payout, Broadcast).await?.evicted.then_some(()));
    eventually("the payout to be shown as evicted", is_evicted).await?;

    scenario.rotate("s2-s5").await?;
    scenario.ledger().mine(4).await?;
    scenario.await_alarm("transaction_stuck").await?;
    scenario.await_alarm("retirement_stalled").await?;

    scenario.ledger().fee_market(1.0, 0.0).await?;
    scenario.ledger().mining(BLOCK_INTERVAL_MS).await?;
    assert!(!scenario.follow(&payout, Settled).await?.evicted);
    scenario.await_retirement().await?;
    let alarms = scenario.api.alarms().await?.items;
    assert!(
        alarms.iter().all(|it| !["transaction_stuck", "retirement_stalled"].contains(&&*it.code)),
        "{alarms:?}"
    );
    scenario.finish_with_all_paid().await
}

/// The payout leaves handles under the old key, which then waits for its sweeps to season.
#[tokio::test(flavor = "multi_thread")]
async fn a_handover_that_waits_for_seasoning_is_not_called_stalled() -> Result<()> {
    const SEASONING_BLOCKS: u64 = 24;
    let options = with_spares(1).with("grace_blocks", 3).with("seasoning_blocks", SEASONING_BLOCKS);
    let scenario = Scenario::idle(Devnet::temporary(CUSTODY, &options).await?).await?;
    scenario.listed(scenario.recorder.deposit(scenario.customer.public().into(), DEPOSIT).await?).await?;
    let seasoned = scenario.tip().await? + SEASONING_BLOCKS;
    scenario.await_status("the deposit to season", |it| it.settled_height >= seasoned).await?;
    scenario.pays().await?;
    scenario.ledger().mining(0).await?;
    scenario.rotate("s2-s5").await?;
    scenario.ledger().mining(BLOCK_INTERVAL_MS).await?;
    let idle_heights = std::sync::Mutex::new(HashSet::new());
    let has_retired = async || {
        let (alarms, status) = (scenario.api.alarms().await?.items, scenario.api.status().await?);
        assert!(alarms.iter().all(|it| it.code != "retirement_stalled"), "{alarms:?}");
        if status.sweeps.iter().any(|it| it.grace_blocks_left == 0 && it.in_flight.count == 0) {
            idle_heights.lock().expect("no test thread panics").insert(status.settled_height);
        }
        Ok(status.sweeps.is_empty().then_some(()))
    };
    eventually("the old epoch to retire", has_retired).await?;
    let idle_blocks = idle_heights.into_inner()?.len() as u64;
    assert!(
        idle_blocks > federation::settlement::MAX_BLOCKS_TO_MINE + 1,
        "it has waited only {idle_blocks} blocks"
    );
    scenario.await_retirement().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_mempool_that_is_emptied_in_mid_sweep_fills_again() -> Result<()> {
    let scenario = Scenario::start(&with_spares(1)).await?;
    scenario.ledger().mining(0).await?;
    scenario.rotate("s2-s5").await?;
    let payout = scenario.withdraw(&nobody(), Broadcast).await?;
    let flying = scenario.api.transactions().await?.items;
    let sweep = flying.iter().rfind(|it| it.purpose == "sweep").context("the sweep starts at activation")?;
    let both_wait = async || {
        let mempool = HashSet::<Txid>::from_iter(scenario.ledger().client().get_raw_mempool().await?);
        Ok((mempool.contains(&sweep.txid) && mempool.contains(&payout.txid.unwrap())).then_some(()))
    };
    eventually("the sweep to be broadcast", both_wait).await?;
    assert!(scenario.ledger().evict(None).await?.contains(&sweep.txid));
    eventually("the mempool to fill again", both_wait).await?;

    // This time the ledger forgets by a crash, and comes back with its miner running.
    scenario.devnet.kill("ledger").await?;
    scenario.devnet.start("ledger").await?;
    assert_eq!(scenario.follow(&payout, Settled).await?.txid, payout.txid);
    scenario.await_retirement().await?;
    scenario.finish().await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deep_reorganisation_halts_until_a_vote_and_nothing_counts_twice() -> Result<()> {
    let (scenario, account) = (Scenario::start(&Options::quick()).await?, new_account());
    let ledger = scenario.ledger().client();
    scenario.ledger().mining(0).await?;
    let fork = scenario.tip().await?;
    let payout = scenario.withdraw(&nobody(), Broadcast).await?;
    scenario.deposit(0, Memo::Account(account)).await?;
    scenario.mine(4).await?;
    assert_eq!(scenario.balance(account).await?, DEPOSIT);
    scenario.follow(&payout, Settled).await?;

    ledger.invalidate_block(scenario.block(fork + 1).await?.block_hash()).await?;
    for _ in 0..5 {
        ledger.generate_block(&nobody(), &[]).await?;
    }
    let halted = scenario.await_status("the halt", |status| status.halted).await?;
    scenario.await_alarm("halted").await?;
    let second = scenario.deposit(0, Memo::Account(account)).await?;
    scenario.ledger().mine(4).await?;
    let refusal = scenario.api.withdraw_at(0, &scenario.request(&nobody())).await.unwrap_err();
    assert!(refusal.is_undecided(), "{refusal}");
    let still = scenario.await_status("the new branch to be seen", |status| status.tip == fork + 9).await?;
    assert_eq!((still.settled_height, still.next_sequence), (halted.settled_height, halted.next_sequence));

    scenario.command(&format!("devnet vote . resume --height {fork}"));
    scenario.ledger().mining(BLOCK_INTERVAL_MS).await?;
    scenario.listed(second).await?;
    scenario.pays().await?;
    assert_eq!(scenario.balance(account).await?, DEPOSIT * 2);
    let is_mended = async || {
        let coins = scenario.api.reserves().await?.coins;
        Ok(coins.iter().all(|coins| coins.holdings.orphaned.count == 0).then_some(()))
    };
    eventually("the lost coins to return", is_mended).await?;
    scenario.finish().await.map(drop)
}
