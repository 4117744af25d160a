//! Each way in which the ledger can stop the service raises an alarm, which clears by itself.

use anyhow::Result;
use harness::Options;

use crate::bank::*;

async fn await_alarm(bank: &Bank, code: &str, is_raised: bool) -> Result<String> {
    let look = async || {
        let alarm = bank.gateways[0].alarms().await.ok()?.items.into_iter().find(|it| it.code == code);
        (alarm.is_some() == is_raised).then(|| alarm.map(|it| it.message).unwrap_or_default())
    };
    eventually(code, look).await
}

#[tokio::test(flavor = "multi_thread")]
async fn fees_above_the_bound_and_a_ledger_without_blocks_raise_alarms() -> Result<()> {
    let bank = Bank::open(Options::quick().with("max_fee_rate", 100)).await?;
    let (ledger, gateway) = (bank.devnet.ledger(), &bank.gateways[0]);
    assert_eq!(gateway.alarms().await?.items, []);
    ledger.fee_market(300.0, 0.5).await?;
    assert!(await_alarm(&bank, "fees_too_high", true).await?.contains("300 sat/vB"));
    assert_eq!(verdict(&bank.ask_once(0, &bank.request(0, 10_000)).await), "503 fees_too_high");
    ledger.fee_market(2.5, 0.5).await?;
    await_alarm(&bank, "fees_too_high", false).await?;
    let status = gateway.status().await?;
    assert_eq!((status.fee_rate, status.fee_rate_kvb), (2, 2_500));

    ledger.mining(0).await?;
    await_alarm(&bank, "ledger_stalled", true).await?;
    ledger.mining(250).await?;
    await_alarm(&bank, "ledger_stalled", false).await?;
    bank.close(0).await
}

#[tokio::test(flavor = "multi_thread")]
async fn without_their_ledger_nodes_members_keep_the_fee_rate_and_say_that_it_is_old() -> Result<()> {
    let bank = Bank::open(Options::quick().with("presence_ms", 3_000)).await?;
    bank.devnet.ledger().fee_market(50.0, 0.5).await?;
    eventually("the market", async || bank.gateways[0].status().await.ok().filter(|it| it.fee_rate == 50))
        .await?;
    bank.devnet.kill("ledger").await?;
    assert!(await_alarm(&bank, "fee_rate_unknown", true).await?.contains("50 sat/vB"));
    bank.devnet.start("ledger").await?;
    await_alarm(&bank, "fee_rate_unknown", false).await.map(drop)
}
