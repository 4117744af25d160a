//! A gateway that cannot see the log repeats what the log has said, and decides nothing by itself.

use anyhow::Result;
use federation::Amount;
use harness::{Options, Role};
use service::now_ms;

use crate::bank::*;

const NEWCOMER: u64 = 1_000_000;

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_without_the_log_says_503_and_not_expired_or_unknown() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    let old = bank.request(0, 10_000);
    let accepted = bank.ask(0, &old).await?;
    let replicas = bank.devnet.names(Role::Bulletin);
    replicas.iter().try_for_each(|replica| bank.devnet.pause(replica))?;
    let noticed = async || bank.gateways[0].status().await.ok().filter(|status| !status.caught_up);
    eventually("the gateway to notice", noticed).await?;
    assert_eq!(bank.gateways[0].alarms().await?.items[0].code, "log_stalled");
    let says_stalled = async || bank.gateways[0].status().await.ok()?.log_stalled_ms;
    eventually("the gateway to call it a stall", says_stalled).await?;

    // Expired by the gateway's own clock, but not by the last block that it has.
    let doubtful = bank.sign(0, id_at(now_ms() - 600_001), &somebody(), 10_000);
    let fresh = bank.request(0, 10_000);
    for restarted in [false, true] {
        assert_eq!(bank.ask(0, &old).await?, accepted);
        for request in [&doubtful, &fresh, &bank.request(NEWCOMER, 10_000)] {
            assert_eq!(
                verdict(&bank.ask_once(0, request).await),
                "503 catching_up",
                "restarted: {restarted}"
            );
        }
        assert!(bank.gateways[0].withdrawal(&fresh.account, fresh.id).await.is_err());
        bank.devnet.kill("g1").await?;
        bank.devnet.start("g1").await?;
    }

    replicas.iter().try_for_each(|replica| bank.devnet.resume(replica))?;
    assert_eq!(verdict(&bank.ask(0, &fresh).await), "200");
    assert_eq!(verdict(&bank.ask(0, &doubtful).await), "422 expired");
    bank.close(2).await
}

/// One that runs fast must not wait for a block from its own future, nor a slow one take any block for a new one.
#[tokio::test(flavor = "multi_thread")]
async fn whether_an_account_is_unknown_does_not_depend_on_the_gateways_clock() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    for (gateway, error_ms) in [("g1", 3_600_000i64), ("g2", -3_600_000)] {
        std::fs::write(bank.devnet.clock_file(gateway), error_ms.to_le_bytes())?;
        bank.devnet.restart(gateway).await?;
    }
    for gateway in [1, 0] {
        bank.level(gateway).await?;
        let before = bank.recorder.catch_up().await?.position();
        // No gateway may answer from that block until the members have confirmed it.
        let is_shown = async || {
            anyhow::Ok(bank.gateways[1 - gateway].status().await.ok().filter(|it| it.position >= before))
        };
        harness::poll_every(std::time::Duration::from_millis(1), "the other gateway", is_shown).await?;
        let request = bank.request(NEWCOMER, 10_000);
        let problem = bank.ask(gateway, &request).await.expect_err("it has no account");
        assert_eq!((problem.status, &*problem.code), (400, "unknown_account"), "gateway {gateway}");
        assert!(problem.position >= before, "gateway {gateway} answered from a block older than the request");
    }
    bank.close(0).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_slept_through_a_first_deposit_does_not_call_the_account_unknown() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    let account = bank.devnet.depositors()?.account(NEWCOMER);
    bank.devnet.pause("g2")?;
    bank.recorder.deposit(account, Amount::from_sat(100_000)).await?;
    bank.recorder.wait_for("the deposit", |state| state.accounts().balance(&account).is_some()).await?;

    // The request is in its socket before the gateway wakes.
    let request = bank.request(NEWCOMER, 10_000);
    let wake = async {
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        bank.devnet.resume("g2")
    };
    let (answer, woken) = tokio::join!(bank.ask(1, &request), wake);
    woken?;
    assert_eq!(verdict(&answer), "200");
    bank.close(1).await
}
