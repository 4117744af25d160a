//! A cursor from one gateway goes on from exactly there at another, or is told that it cannot.

use anyhow::Result;
use bitcoin::{OutPoint, TxOut};
use client::api::AccountName;
use federation::{Amount, State, governance::Action};
use harness::Options;
use serde_json::Value;

use crate::{
    bank::*,
    bookmark::{custody, get},
};

/// Reads a list to its end, one item at a time. Gives the amounts and the last `next`, or the problem's code.
async fn follow(bank: &Bank, gateway: &str, list: &str, after: &str) -> Result<(Vec<u64>, String), String> {
    let (mut amounts, mut after) = (Vec::new(), after.to_owned());
    loop {
        let path = format!("{list}&limit=1&after={after}");
        let is_answer = |page: &Value| page["code"] != "catching_up";
        let page = eventually("a page", async || get(bank, gateway, &path).await.ok().filter(is_answer));
        let page = page.await.expect("the gateway runs");
        after = page["next"].as_str().ok_or_else(|| page["code"].as_str().unwrap_or_default())?.into();
        match page["items"][0]["amount"].as_u64() {
            Some(amount) => amounts.push(amount),
            None => return Ok((amounts, after)),
        }
    }
}

/// Starts g2 anew from a bookmark that is later than all so far.
async fn forget_the_past(bank: &Bank) -> Result<()> {
    let now = bank.recorder.catch_up().await?;
    let is_signed = |state: &State| state.signed_checkpoint().is_some_and(|it| it.position > now.position());
    bank.recorder.wait_for("a checkpoint", is_signed).await?;
    let key = now.active().expect("it is founded").group_key;
    let add = format!("log bookmark --from {} --key {key}", bank.devnet.node("b1")?.url());
    let is_later = |at: &u64| *at > now.position().0;
    let added = async || custody(bank, &add).await.ok()?["bookmark"]["position"].as_u64().filter(is_later);
    eventually("a bookmark", added).await?;
    bank.devnet.wipe("g2").await?;
    bank.devnet.start("g2").await?;
    bank.devnet.await_ready("g2").await
}

#[tokio::test(flavor = "multi_thread")]
async fn no_cursor_skips_or_repeats_between_gateways_with_and_without_the_past() -> Result<()> {
    let bank = Bank::open(Options::quick().with("snapshot_interval", 40)).await?;
    let (account, payee) = (bank.request(0, 1).account, AccountName(bank.request(1, 1).account));
    let lists = [
        "deposits?status=credited".to_owned(),
        format!("deposits?account={account}"),
        "withdrawals?account=".into(),
        format!("withdrawals?account={account}"),
        "transfers?account=".into(),
        format!("transfers?account={account}"),
    ];
    let follow_all = async |gateway, cursors: &[String]| {
        let each = lists.iter().zip(cursors).map(|(list, after)| follow(&bank, gateway, list, after));
        futures::future::join_all(each).await
    };
    let expect = async |gateway, cursors: &[String], due: [&[u64]; 3]| {
        let pages = follow_all(gateway, cursors).await.into_iter().map(Result::unwrap);
        let (amounts, cursors): (Vec<_>, Vec<_>) = pages.unzip();
        assert_eq!(amounts, due.map(|amounts| [amounts; 2]).concat(), "at {gateway}");
        cursors
    };
    let empty = expect("g1", &vec![String::new(); 6], [&[]; 3]).await;

    // Three deposits are held, and one withdrawal is signed early and decided late.
    let script_pubkey = bank.recorder.state().active().expect("it is founded").group_key.script();
    let coin = |sats| TxOut { value: Amount::from_sat(sats), script_pubkey: script_pubkey.clone() };
    let held = bank.devnet.ledger().pay(&[70_000, 70_001, 70_002].map(coin), true).await?.compute_txid();
    bank.recorder.wait_for("held deposits", |state| state.held_deposits().count() == 3).await?;
    bank.recorder.deposit(account, Amount::from_sat(50_000)).await?;
    eventually("the credit", async || follow(&bank, "g1", &lists[0], "").await.ok()?.0.pop()).await?;
    let early = bank.sign(0, id_at(service::now_ms() - 1_000), &somebody(), 11_000);
    bank.ask(0, &bank.request(0, 10_000)).await?;
    bank.ask(0, &bank.sign(0, id_at(service::now_ms()), &payee, 5)).await?;
    let first = expect("g1", &empty, [&[50_000], &[10_000], &[5]]).await;

    forget_the_past(&bank).await?;
    assert_eq!(follow_all("g2", &empty).await, vec![Err("archived".into()); 6]);
    let among_the_held = eventually("a page", async || {
        Some(get(&bank, "g2", "deposits?status=held&limit=1").await.ok()?["next"].as_str()?.to_owned())
    });
    let among_the_held = among_the_held.await?;
    assert_eq!(
        follow(&bank, "g2", "deposits?status=held", &among_the_held).await.unwrap().0,
        [70_001, 70_002]
    );

    // A reader that has kept up goes on at either, although none of its pages had an item.
    let kept_up = expect("g1", &first, [&[]; 3]).await;
    bank.ask(0, &early).await?;
    bank.devnet.vote(Action::Release(vec![(OutPoint::new(held, 0), account)])).await?;
    for gateway in ["g1", "g2"] {
        let cursors = expect(gateway, &kept_up, [&[70_000], &[11_000], &[]]).await;
        expect("g1", &cursors, [&[]; 3]).await;
    }
    for list in &lists[2..4] {
        let backwards = format!("{list}&newest_first=true");
        assert_eq!(follow(&bank, "g1", &backwards, "").await.unwrap().0, [11_000, 10_000]);
        assert_eq!(follow(&bank, "g2", &backwards, "").await, Err("archived".into()));
    }

    forget_the_past(&bank).await?;
    for gateway in ["g1", "g2"] {
        assert_eq!(
            follow(&bank, gateway, "deposits?status=held", &among_the_held).await,
            Err("archived".into())
        );
    }
    Ok(())
}
