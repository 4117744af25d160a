//! What a gateway says of payouts and deposits during and after a deep reorganisation.

use anyhow::Result;
use bitcoin::{Amount, Transaction, TxOut};
use federation::{Height, State, governance::Action, settlement::Memo};
use harness::Options;
use serde_json::{Value, json};

use crate::bank::*;

/// The `height` and `orphaned` of every withdrawal, and then of every deposit, once the gateway has all of the log.
async fn places(bank: &Bank) -> Result<Vec<Value>> {
    bank.level(0).await?;
    let (http, mut places) = (reqwest::Client::builder().no_proxy().build()?, Vec::new());
    for list in ["withdrawals", "deposits"] {
        let url = format!("{}/v1/{list}?allow_old=true", bank.devnet.manifest().gateways[0]);
        let page: Value = http.get(url).send().await?.json().await?;
        let items = page["items"].as_array().into_iter().flatten();
        places.extend(items.map(|item| json!([item["height"], item["orphaned"]])));
    }
    Ok(places)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payout_or_deposit_is_in_doubt_while_halted_then_orphaned_and_then_in_its_new_block() -> Result<()>
{
    let bank = Bank::open(Options::quick()).await?;
    let (devnet, ledger, recorder) = (&bank.devnet, bank.devnet.ledger(), &bank.recorder);
    ledger.mining(0).await?;
    let state = recorder.catch_up().await?;
    let depth = state.params().confirmation_depth;
    // Each block holds only what it is given, so what a reorganisation takes away stays away.
    let mine = async |transactions: &[Transaction], count| {
        for index in 0..count {
            ledger.client().generate_block(&somebody(), if index == 0 { transactions } else { &[] }).await?;
        }
        anyhow::Ok(Height(ledger.client().get_blockchain_info().await?.tip().height.into()) + 1)
    };
    let settle = async |height| recorder.wait_for("settlement", |it| it.settled_height() >= height).await;
    let key = state.active().expect("a key is active").group_key;
    let coin = TxOut { value: Amount::ONE_BTC, script_pubkey: key.script() };
    let memo = Memo::Account(devnet.depositors()?.account(1)).script();
    let memo = TxOut { value: Amount::ZERO, script_pubkey: memo };

    // One deposit lies below the fork. A payout, a credited deposit and a held one lie above it.
    let safe = mine(&[], 0).await?;
    let first = mine(&[ledger.pay(&[coin.clone(), memo.clone()], false).await?], 1).await?;
    assert_eq!(verdict(&bank.ask(0, &bank.request(0, 10_000)).await), "200");
    let payout =
        |state: &State| state.vault().flights().find(|it| it.planned.is_payout()).map(|it| it.planned.txid);
    let payout =
        payout(&*recorder.wait_for("a payout", |it| payout(it).is_some()).await?).expect("it is planned");
    eventually("its broadcast", async || ledger.client().get_mempool_entry(payout).await.ok()?).await?;
    let deposits = [ledger.pay(&[coin.clone(), memo], true).await?, ledger.pay(&[coin], true).await?];
    let block = ledger.mine(depth as u32).await?[0];
    settle(first).await?;
    let expected = |lost: Value, kept: Value| vec![lost.clone(), kept, lost.clone(), lost];
    assert_eq!(places(&bank).await?, expected(json!([first, false]), json!([safe, false])));

    ledger.client().invalidate_block(block).await?;
    let second = mine(&[], depth + 1).await?;
    recorder.wait_for("the halt", State::is_halted).await?;
    assert_eq!(places(&bank).await?, expected(json!([first, "unknown"]), json!([safe, "unknown"])));

    devnet.vote(Action::Resume { height: safe }).await?;
    recorder.wait_for("the vote", |state| !state.is_halted()).await?;
    assert_eq!(places(&bank).await?, expected(json!([first, true]), json!([safe, false])));

    for txid in deposits.iter().map(Transaction::compute_txid).chain([payout]) {
        eventually("the mempool", async || ledger.client().get_mempool_entry(txid).await.ok()?).await?;
    }
    ledger.mine(depth as u32).await?;
    let state = settle(second).await?;
    assert_eq!(places(&bank).await?, expected(json!([second, false]), json!([safe, false])));
    // A gateway that starts from a bookmark takes the held deposits from the state.
    assert_eq!(Vec::from_iter(state.held_deposits().map(|held| held.deposit.height)), [second]);
    Ok(())
}
