//! A log with nothing to order rests, and is none the worse for it.

use anyhow::Result;
use federation::State;
use harness::Options;

use crate::bank::*;

/// Until four blocks have taken as long as three of the pauses that the state allows.
async fn await_rest(bank: &Bank) -> Result<()> {
    let mut times = Vec::new();
    let rests = |state: &State| {
        times.push((state.position(), state.now()));
        let earlier = times.iter().rfind(|(position, _)| *position + 4 == state.position());
        earlier.zip(state.idle_block_ms()).is_some_and(|((_, time), ms)| state.now().since(*time) >= 3 * ms)
    };
    bank.recorder.wait_for("the log to rest", rests).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_resting_log_takes_requests_bears_a_dead_replica_and_is_seen_to_stall() -> Result<()> {
    let bank = Bank::open(Options::quick().with("presence_ms", 6_000)).await?;
    let (devnet, gateway) = (&bank.devnet, &bank.gateways[0]);
    devnet.ledger().mining(0).await?;
    await_rest(&bank).await?;
    devnet.kill("b1").await?;
    bank.ask(0, &bank.request(0, 10_000)).await?;

    await_rest(&bank).await?;
    devnet.pause("b2")?;
    let stall = async || gateway.alarms().await.ok()?.items.into_iter().find(|it| it.code == "log_stalled");
    eventually("the alarm", stall).await?;
    devnet.resume("b2")?;
    bank.ask(0, &bank.request(0, 10_000)).await?;
    devnet.ledger().mining(250).await?;
    bank.close(2).await
}
