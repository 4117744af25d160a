//! `custody audit --ledger`, before and after a threshold of members steals a coin.

#![allow(clippy::unwrap_used, reason = "a test's helpers fail the test")]

use anyhow::Result;
use bitcoin::{Amount, Transaction};
use federation::{Key, Planned, State, coin::Coin};
use harness::{Devnet, Options};
use keys::{KeyFile, SignerKeys};
use serde_json::{Value, json};
use threshold::signing::{self, Session};

use crate::bank::*;

async fn audit(devnet: &Devnet) -> Result<Value> {
    let line = ["audit", "--genesis", "genesis.toml", "--json", "--ledger", &devnet.manifest().ledger];
    let output = tokio::process::Command::from(devnet.custody(&line)).output().await?;
    let report: Value = serde_json::from_slice(&output.stdout)?;
    assert_eq!(report["ok"], output.status.success());
    Ok(report)
}

/// Has the members sign, from their key files, what the log has not planned.
fn steal(devnet: &Devnet, state: &State, like: &Planned, coin: Coin) -> Result<Transaction> {
    let destination_key: Key = devnet.depositors()?.account(0);
    let change = vec![coin.amount - Amount::from_sat(1_000)];
    let theft = Planned { inputs: vec![coin], payments: Vec::new(), change, destination_key, ..like.clone() };
    let (ceremony, messages) = (state.newest_ceremony(), theft.sighashes(0..1));
    let thieves: Vec<_> = ceremony.committee.iter().take(ceremony.committee.threshold()).collect();
    let (secret, public): (Vec<_>, Vec<_>) =
        thieves.iter().map(|_| signing::nonces(1, &mut rand::thread_rng())).unzip();
    let key = ceremony.key().unwrap();
    let mut session =
        Session::start(key, messages.clone(), thieves.iter().map(|it| it.0).zip(public).collect())?;
    for ((seat, card), nonces) in thieves.into_iter().zip(secret) {
        let folder = devnet.dir().join(&card.name);
        let keys = SignerKeys::unlock(folder.join("node.key"), Some(&folder.join("passphrase")))?;
        let share = ceremony.share(seat, &keys.encryption[0])?;
        session.receive(seat, signing::sign(&share, key, session.request(), &messages, nonces)?)?;
    }
    Ok(theft.signed(&session.finish()?))
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audit_finds_every_coin_on_the_ledger_and_names_one_that_is_stolen() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    let (devnet, ledger) = (&bank.devnet, bank.devnet.ledger());
    ledger.mining(0).await?;
    assert_eq!(verdict(&bank.ask(0, &bank.request(0, 10_000)).await), "200");
    let state =
        bank.recorder.wait_for("a payout", |state| state.vault().flights().any(|it| it.planned.is_payout()));
    let state = state.await?;
    let payout = &state.vault().flights().find(|flight| flight.planned.is_payout()).unwrap().planned;
    eventually("its broadcast", async || ledger.client().get_mempool_entry(payout.txid).await.ok()?).await?;
    ledger.mine(1).await?;

    let report = audit(devnet).await?;
    let count = |kind: &str| report["reserves"][kind]["count"].as_u64().unwrap();
    assert!(report["ok"] == true && count("in_flight") >= 1 && count("spent_since") == 0, "{report}");
    assert!(count("unspent") >= state.params().pool_coins, "{report}");

    // It is named while the theft is in a block that has not settled, and also after that.
    let coin = state.vault().pools().next().unwrap().1.largest_first().next().unwrap();
    ledger.client().send_raw_transaction(&steal(devnet, &state, payout, coin)?).await?;
    ledger.mine(1).await?;
    let stolen_at = u64::from(ledger.client().get_blockchain_info().await?.tip().height);
    assert_eq!(audit(devnet).await?["reserves"]["missing"], json!([coin]));
    ledger.mine(state.params().confirmation_depth as u32).await?;
    bank.recorder.wait_for("the theft to settle", |state| state.settled_height().0 >= stolen_at).await?;
    let report = audit(devnet).await?;
    assert_eq!((&report["ok"], &report["reserves"]["missing"]), (&json!(false), &json!([coin])));
    Ok(())
}
