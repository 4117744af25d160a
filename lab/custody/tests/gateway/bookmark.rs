//! A gateway that starts from a bookmark, and so lacks the past, says so and never guesses.

use anyhow::{Result, ensure};
use bitcoin::TxOut;
use client::api::SignedRequest;
use federation::{
    Amount, Position, State, governance::Action, proof::Proof, sheets::Fate, withdrawals::MAX_CLOCK_LEAD_MS,
};
use harness::Options;
use serde_json::Value;
use service::now_ms;

use crate::{bank::*, books::run};

const LIFETIME_MS: u64 = 20_000;

pub async fn custody(bank: &Bank, arguments: &str) -> Result<Value> {
    let genesis = bank.devnet.dir().join("genesis.toml");
    let line = format!("{arguments} --json --genesis {}", genesis.display());
    let output = bank.devnet.custody(&line.split(' ').collect::<Vec<_>>()).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(serde_json::from_slice(&output.stdout)?)
}

pub async fn get(bank: &Bank, gateway: &str, path: &str) -> Result<Value> {
    let url = format!("{}/v1/{path}", bank.devnet.node(gateway)?.url());
    Ok(reqwest::Client::builder().no_proxy().build()?.get(url).send().await?.json().await?)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_from_before_the_bookmark_is_never_called_expired_or_paid_again() -> Result<()> {
    let options =
        Options::quick().with("request_lifetime_s", LIFETIME_MS / 1_000).with("snapshot_interval", 200);
    let bank = Bank::open(options).await?;
    let account = bank.devnet.depositors()?.account(0);
    bank.recorder.deposit(account, Amount::from_sat(100_000)).await?;
    let state = bank.recorder.catch_up().await?;
    let group_key = state.active().expect("it is founded").group_key;
    let without_a_memo = TxOut { value: Amount::from_sat(70_000), script_pubkey: group_key.script() };
    bank.devnet.ledger().pay(&[without_a_memo], true).await?;
    let state = bank.recorder.wait_for("a held deposit", |state| state.held_deposits().count() == 1).await?;
    let held = state.held_deposits().next().expect("there is one").deposit.outpoint;

    // The second is from as far in the future as the log allows.
    let early = |lead_ms| bank.sign(0, id_at(now_ms() + lead_ms), &somebody(), 10_000);
    let (paid, ahead, refused, unsent) = (early(0), early(MAX_CLOCK_LEAD_MS), bank.request(0, 1), early(0));
    let (accepted, _) = (bank.ask(0, &paid).await?, bank.ask(0, &ahead).await?);
    assert_eq!(verdict(&bank.ask(0, &refused).await), "422 dust");
    let asked = bank.recorder.catch_up().await?.position();
    let is_signed = |state: &State| state.signed_checkpoint().is_some_and(|signed| signed.position > asked);
    bank.recorder.wait_for("a checkpoint", is_signed).await?;
    let add = format!("log bookmark --from {} --key {group_key}", bank.devnet.node("b1")?.url());
    let bookmark = eventually("a bookmark", async || {
        custody(&bank, &add).await.ok()?["bookmark"]["position"].as_u64().filter(|at| *at > asked.0)
    });
    let bookmark = Position(bookmark.await?);
    bank.devnet.wipe("g2").await?;
    bank.devnet.start("g2").await?;
    bank.devnet.await_ready("g2").await?;
    assert_eq!(bank.level(1).await?.status().await?.history_after, bookmark);

    let assert_archived = async |requests: &[&SignedRequest]| {
        for request in requests {
            assert_eq!(verdict(&bank.ask_once(1, request).await), "503 archived");
            let path = format!("withdrawals/{}/{}", request.account, request.id);
            assert_eq!(get(&bank, "g2", &path).await.unwrap()["code"], "archived");
        }
    };
    assert_archived(&[&paid, &ahead, &refused]).await;
    assert_eq!(get(&bank, "g2", &format!("proof/{account}/{}", paid.id)).await?["code"], "archived");
    let (fresh, late) = (early(MAX_CLOCK_LEAD_MS + 1), early(MAX_CLOCK_LEAD_MS + 1));
    let fresh_answer = bank.ask(1, &fresh).await?;
    bank.devnet.vote(Action::Release(vec![(held, account)])).await?;

    // What the state has forgotten too, and after a restart.
    bank.recorder
        .wait_for("the requests to expire", |state| state.now() > late.id.time() + LIFETIME_MS)
        .await?;
    bank.devnet.restart("g2").await?;
    bank.devnet.await_ready("g2").await?;
    bank.level(1).await?;
    assert_archived(&[&paid, &ahead, &refused, &unsent]).await;
    // As after a deadline, for which an id is dated back.
    let proof =
        eventually("a proof of the expiry", async || bank.gateways[1].proof(Some(&unsent)).await.ok());
    let (proof, genesis) = (Proof::from_bytes(&proof.await?.proof)?, &bank.devnet.federation().genesis);
    assert_eq!(proof.fate(&**genesis, &unsent.request(genesis.charter.network).unwrap()), Ok(Fate::Expired));
    assert_eq!(get(&bank, "g2", &format!("proof/{account}/{}", paid.id)).await?["code"], "archived");
    assert_eq!(bank.ask(1, &fresh).await?, fresh_answer);
    assert_eq!(verdict(&bank.ask(1, &late).await), "422 expired");
    assert_eq!(bank.ask(0, &paid).await?, accepted);

    assert_eq!(get(&bank, "g2", "events?after=0").await?["code"], "archived");
    let old_cursor = get(&bank, "g1", "deposits?limit=1").await?["next"].clone();
    let resumed = get(&bank, "g2", &format!("deposits?after={}", old_cursor.as_str().unwrap())).await?;
    assert_eq!(resumed["code"], "archived");
    let deposits = get(&bank, "g2", "deposits").await?;
    assert_eq!(
        (&deposits["history_after"], &deposits["items"][0]["released"]),
        (&bookmark.0.into(), &true.into())
    );

    let list = async |gateways: &[&str], more: &[&str]| {
        let urls: Vec<_> = gateways.iter().map(|name| bank.devnet.node(name).unwrap().url()).collect();
        let (account, urls) = (account.to_string(), urls.join(","));
        let line = ["list", "withdrawals", "--account", &account, "--gateway", &urls];
        let list = tokio::process::Command::from(bank.devnet.custody(&[&line, more].concat())).output().await;
        String::from_utf8(list.unwrap().stdout).unwrap()
    };
    let said = list(&["g2"], &[]).await;
    assert!(said.starts_with("INCOMPLETE"), "a part of the list is passed off as the whole: {said}");
    assert_eq!(
        serde_json::from_str::<Value>(&list(&["g2"], &["--json"]).await)?["history_after"],
        bookmark.0
    );
    assert!(list(&["g2"], &["--limit", "1"]).await.starts_with("SEQUENCE"));
    let said = list(&["g2", "g1"], &[]).await;
    assert!(said.starts_with("SEQUENCE") && said.contains(&paid.id.to_string()), "{said}");

    // The statement begins with the balance at the bookmark, and no command passes it off as the whole.
    let (query, line) = (Default::default(), format!("account statement {account} --csv"));
    let whole = bank.gateways[0].statement(&account, &query).await?;
    let part = bank.gateways[1].statement(&account, &query).await?;
    let (before, since) = whole.items.split_at(whole.items.partition_point(|line| line.position <= bookmark));
    assert_eq!((part.history_after, &part.items[..]), (bookmark, since));
    assert_eq!(part.opening_balance, before.last().unwrap().balance);
    for line in [line.clone(), format!("{line} --from 2020-01-01")] {
        assert!(run(&bank, &["g2"], &line).await.unwrap_err().contains("no gateway has all of that period"));
    }
    assert_eq!(run(&bank, &["g2", "g1"], &line).await.unwrap().lines().count(), 1 + whole.items.len());
    let said = run(&bank, &["g2"], &format!("list withdrawals --account {account} --csv")).await;
    assert!(said.unwrap_err().contains("knows only what came after"));
    assert!(run(&bank, &["g2"], &format!("search {}", paid.id)).await.unwrap().starts_with("INCOMPLETE"));

    let find = async |request: &SignedRequest| {
        custody(&bank, &format!("log find {} {}", request.account, request.id)).await
    };
    let (found, payout) =
        (find(&paid).await?, bank.gateways[0].withdrawal(&paid.account, paid.id).await?.unwrap());
    assert_eq!(found["decision"]["sequence"], accepted.sequence.0);
    assert_eq!(found["output"], format!("{}:{}", payout.txid.unwrap(), payout.vout.unwrap()));
    assert_eq!(find(&refused).await?["decision"]["reason"], "dust");
    assert_eq!(find(&fresh).await?["decision"]["sequence"], fresh_answer.sequence.0);
    assert_eq!(find(&unsent).await?["expired"], true);

    // Without the bookmark it gets its past back, which the checker asks of every gateway.
    bank.devnet.wipe("g2").await?;
    std::fs::remove_dir_all(bank.devnet.dir().join("bookmarks"))?;
    bank.devnet.start("g2").await?;
    bank.devnet.await_ready("g2").await?;
    assert_eq!(bank.ask(1, &paid).await?, accepted);
    bank.close(3).await
}
