//! Requests that the account can pay, but the coins cannot.

use std::time::{Duration, Instant};

use anyhow::Result;
use bitcoin::OutPoint;
use client::api::{
    Withdrawal,
    WithdrawalStatus::{Broadcast, Settled},
};
use federation::{Amount, Event};
use harness::Options;
use serde_json::json;

use crate::bank::*;

/// One depositor, who owns 45% of these coins. They are the pool's size, so none is merged.
async fn bank_with(count: usize, sats: u64, options: Options) -> Result<Bank> {
    let coins = tempfile::NamedTempFile::new()?;
    std::fs::write(&coins, format!("{sats}\n").repeat(count))?;
    Bank::open(Options {
        coins_file: Some(coins.path().into()),
        depositors: 1,
        ..options.with("pool_coins", count.max(20))
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_amount_that_no_ten_payouts_can_fund_is_refused_and_costs_nothing() -> Result<()> {
    // Half of such a block holds about 33 inputs.
    let bank = bank_with(
        1_000,
        1_000_000,
        Options::quick().with("block_vbytes", 4_000).with("liquidity_patience_ms", 0),
    )
    .await?;
    let request = bank.request(0, 400_000_000);
    let before = bank.level(0).await?.account(&request.account).await?.balance;
    let quote = bank.gateways[0].quote(&somebody(), request.amount).await.unwrap_err();
    assert_eq!(quote.problem().map(|it| (it.status, &*it.code)), Some((422, "insufficient_liquidity")));
    for gateway in [0, 1] {
        assert_eq!(verdict(&bank.ask(gateway, &request).await), "422 insufficient_liquidity");
    }
    let alarms = bank.gateways[0].alarms().await?.items;
    assert!(alarms.iter().any(|alarm| alarm.code == "liquidity_short"), "{alarms:?}");
    assert_eq!(bank.gateways[0].account(&request.account).await?.balance, before);
    for half in [bank.request(0, 200_000_000), bank.request(0, 200_000_000)] {
        assert_eq!(verdict(&bank.ask(0, &half).await), "200");
    }
    bank.close(2).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_withdrawal_in_parts_is_as_far_as_its_slowest_and_reads_the_same_after_a_rebuild() -> Result<()> {
    let bank = bank_with(200, 1_000_000, Options::quick().with("block_vbytes", 4_000)).await?;
    let (ledger, request) = (bank.devnet.ledger(), bank.request(0, 80_000_000));
    ledger.mining(0).await?;
    let before = bank.recorder.catch_up().await?.position();
    bank.ask(0, &request).await?;
    let read =
        async |gateway: usize| bank.gateways[gateway].withdrawal(&request.account, request.id).await.ok()?;
    let sent = eventually("its parts", async || read(0).await.filter(|it| it.status == Broadcast)).await?;
    assert_eq!(sent.parts.len(), 3);
    assert_eq!(sent.parts.iter().map(|part| part.amount).sum::<Amount>(), request.amount);
    assert_eq!((sent.txid, sent.vout), (Some(sent.parts[2].txid), Some(0)));
    for part in &sent.parts {
        let output = ledger.client().get_tx_out(OutPoint::new(part.txid, part.vout), true).await?;
        assert_eq!(output.map(|it| it.value), Some(part.amount));
    }

    // A block holds two parts at most, and only the first one settles.
    ledger.mine(3).await?;
    let is_begun = |it: &Withdrawal| it.parts.iter().any(|part| part.status == Settled);
    let begun = eventually("some parts", async || read(0).await.filter(is_begun)).await?;
    assert_eq!((begun.status, begun.height), (Broadcast, None));
    ledger.mining(250).await?;
    let paid = eventually("all parts", async || read(0).await.filter(|it| it.status == Settled)).await?;
    assert_eq!(paid.height, paid.parts.iter().filter_map(|part| part.height).max());

    bank.devnet.stop("g2").await?;
    std::fs::remove_dir_all(bank.devnet.data_dir("g2"))?;
    bank.devnet.start("g2").await?;
    let again = eventually("the rebuild", async || read(1).await).await?;
    assert_eq!(Withdrawal { position: paid.position, ..again }, paid);
    let (mut events, mut parts, mut amounts) =
        (bank.gateways[1].events(before).await?, json!(null), Vec::new());
    while amounts.len() < 3 {
        let event = json!(events.next().await?);
        if event["type"] == "accepted" {
            parts = event["parts"].clone();
        } else if event["type"] == "planned" && event["transaction"]["part"]["count"] == 3 {
            amounts.push(event["transaction"]["payments"][0]["amount"].clone());
        }
    }
    assert_eq!(json!([parts, amounts]), json!([3, Vec::from_iter(paid.parts.iter().map(|it| it.amount))]));

    let finder = tokio::process::Command::new(env!("CARGO_BIN_EXE_custody"))
        .args([
            "log",
            "find",
            "--genesis",
            "genesis.toml",
            &request.account.to_string(),
            &request.id.to_string(),
        ])
        .current_dir(bank.devnet.dir())
        .output();
    let found = String::from_utf8(finder.await?.stdout)?;
    assert!(paid.parts.iter().all(|part| found.contains(&format!("{}:0 pays part", part.txid))), "{found}");
    let audit = audit::live(bank.devnet.federation(), None).await?;
    assert_eq!(audit.failure, None);
    bank.close(1).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_that_the_log_deferred_is_accepted_when_it_is_sent_again() -> Result<()> {
    let bank = bank_with(4, 100_000_000, Options::quick().with("liquidity_patience_ms", 500_000)).await?;
    bank.devnet.ledger().mining(0).await?;
    // With no blocks, each payout keeps a coin in flight, until none is left.
    let mut accepted = 0;
    let mut request = bank.request(0, 10_000);
    loop {
        match verdict(&bank.ask_once(0, &request).await).as_str() {
            "503 coins_in_flight" => break,
            "200" => (accepted, request) = (accepted + 1, bank.request(0, 10_000)),
            other => assert!(other.starts_with("503"), "{other}"),
        }
    }
    bank.recorder.catch_up().await?;
    let deferred =
        |(_, event): &(_, Event)| matches!(event, Event::Deferred { request: it, .. } if it.id == request.id);
    assert!(bank.recorder.events_after(Default::default()).iter().any(deferred));

    bank.devnet.ledger().mining(250).await?;
    assert_eq!(bank.ask(0, &request).await?.sequence.0, accepted);
    bank.close(accepted + 1).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_that_awaits_signatures_is_held_by_the_gateway_and_stays_off_the_log() -> Result<()> {
    let bank = bank_with(2_000, 1_000_000, Options::quick().with("max_backlog_ms", 3_600_000)).await?;
    // Each is paid in parts, and so needs a turn of its own. Without the ledger, only the first can be signed.
    let [earlier @ .., request] = [(); 4].map(|()| bank.request(0, 170_000_000));
    bank.devnet.pause("ledger")?;
    for request in &earlier {
        bank.ask(0, request).await?;
    }
    let is_deferred = async || {
        let sent = Instant::now();
        (verdict(&bank.ask_once(0, &request).await) == "503 awaiting_signatures").then(|| sent.elapsed())
    };
    let held = eventually("a deferral", is_deferred).await?;
    assert!(held >= Duration::from_secs(1), "it was held for {held:?}");
    bank.recorder.catch_up().await?;
    let deferred =
        |(_, event): &(_, Event)| matches!(event, Event::Deferred { request: it, .. } if it.id == request.id);
    assert!(!bank.recorder.events_after(Default::default()).iter().any(deferred));

    bank.devnet.resume("ledger")?;
    assert_eq!(bank.ask(0, &request).await?.sequence.0, 3);
    bank.close(4).await
}

/// The withdrawal fee is flat, so customers can drain the reserve. Refusals begin while it is still above its floor.
#[tokio::test(flavor = "multi_thread")]
async fn operators_are_warned_before_high_fees_drain_the_reserve_and_told_when_they_have() -> Result<()> {
    let bank = bank_with(20, 300_000, Options::quick().with("liquidity_patience_ms", 500_000)).await?;
    let is_raised = async |code: &str| {
        bank.gateways[0]
            .alarms()
            .await
            .is_ok_and(|alarms| alarms.items.iter().any(|alarm| alarm.code == code))
    };
    assert!(!is_raised("reserve_short").await && !is_raised("reserve_low").await);
    bank.devnet.ledger().fee_market(400.0, 0.0).await?;
    assert!(!is_raised("reserve_draining").await);
    let (mut accepted, mut warned, mut drained) = (0, 0, 0);
    loop {
        drained += u64::from(is_raised("reserve_draining").await);
        warned += u64::from(is_raised("reserve_short").await);
        match verdict(&bank.ask(0, &bank.request(0, 1_000)).await).as_str() {
            "200" => accepted += 1,
            other => break assert_eq!(other, "422 reserve_low"),
        }
    }
    eventually("the alarm", async || is_raised("reserve_low").await.then_some(())).await?;
    assert!(warned > 3 && drained > 3 && bank.gateways[0].reserves().await?.reserve.is_positive());
    bank.close(accepted).await
}
