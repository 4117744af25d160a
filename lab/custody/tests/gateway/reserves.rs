//! `custody audit --ledger`, before and after a threshold of members steals a coin.

#![allow(clippy::unwrap_used, reason = "a test's helpers fail the test")]

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use anyhow::Result;
use bitcoin::{Amount, BlockHash, Transaction, TxOut, hashes::Hash};
use federation::{
    Height, Key, Planned, State, Statement,
    coin::Coin,
    governance::Action,
    settlement::{Chunk, Memo, Report, Summary, scan},
};
use harness::{Devnet, Options};
use keys::{KeyFile, SignerKeys};
use serde_json::{Value, json};
use threshold::signing::{self, Session};

use crate::bank::*;

async fn audit(devnet: &Devnet) -> Result<Value> {
    audit_at(devnet, &devnet.manifest().ledger, &[]).await
}

async fn audit_at(devnet: &Devnet, ledger: &str, more: &[&str]) -> Result<Value> {
    let line = [&["audit", "--genesis", "genesis.toml", "--json", "--ledger", ledger], more].concat();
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

/// Stops the miner, and then mines one payout. Gives the state that has it in flight, the payout, and its block.
async fn mine_a_payout(bank: &Bank) -> Result<(Arc<State>, Planned, BlockHash)> {
    let ledger = bank.devnet.ledger();
    ledger.mining(0).await?;
    assert_eq!(verdict(&bank.ask(0, &bank.request(0, 10_000)).await), "200");
    let payout = |state: &State| {
        state.vault().flights().map(|it| Planned::clone(&it.planned)).find(Planned::is_payout)
    };
    let state = bank.recorder.wait_for("a payout", |state| payout(state).is_some()).await?;
    let payout = payout(&state).unwrap();
    eventually("its broadcast", async || ledger.client().get_mempool_entry(payout.txid).await.ok()?).await?;
    Ok((state, payout, ledger.mine(1).await?[0]))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_that_is_replaced_during_an_audit_is_no_theft() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    let (_, _, block) = mine_a_payout(&bank).await?;
    let (url, client) = (bank.devnet.manifest().ledger.clone(), bank.devnet.ledger().client().clone());
    let [looked_up, replaced] = [(); 2].map(|()| Arc::new(AtomicBool::new(false)));
    let (http, was_replaced) = (reqwest::Client::builder().no_proxy().build()?, Arc::clone(&replaced));
    // It takes the payout off the ledger after the coins have been looked up, and before the blocks are read.
    let pass_on = move |call: String| async move {
        if call.contains("gettxout") {
            looked_up.store(true, Ordering::SeqCst);
        } else if looked_up.load(Ordering::SeqCst) && !replaced.swap(true, Ordering::SeqCst) {
            client.invalidate_block(block).await.unwrap();
            client.generate_block(&somebody(), &[]).await.unwrap();
        }
        let answer = http.post(url).header("content-type", "application/json").body(call).send().await;
        answer.unwrap().text().await.unwrap()
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let proxy = format!("http://user:password@{}", listener.local_addr()?);
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(pass_on)).into_future());
    let report = audit_at(&bank.devnet, &proxy, &[]).await?;
    assert!(was_replaced.load(Ordering::SeqCst) && report["ok"] == true, "{report}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audit_of_the_live_log_or_of_an_export_names_change_that_is_stolen_before_it_settles() -> Result<()>
{
    let bank = Bank::open(Options::quick().with("confirmation_depth", 4)).await?;
    let (devnet, ledger) = (&bank.devnet, bank.devnet.ledger());
    let (state, payout, _) = mine_a_payout(&bank).await?;
    let before = u64::from(ledger.client().get_blockchain_info().await?.tip().height);
    bank.recorder.wait_for("that block", |state| state.settled_height().0 + 3 >= before).await?;
    let before = before.to_string();
    let coin = payout.change_coins().max_by_key(|coin| coin.amount).unwrap();
    ledger.client().send_raw_transaction(&steal(devnet, &state, &payout, coin)?).await?;
    ledger.mine(1).await?;
    assert_eq!(audit(devnet).await?["reserves"]["missing"], json!([coin]));

    devnet.federation().export(None, &devnet.dir().join("export")).await?;
    let url = &devnet.manifest().ledger;
    assert_eq!(audit_at(devnet, url, &["--log", "export"]).await?["reserves"]["missing"], json!([coin]));
    assert_eq!(audit_at(devnet, url, &["--log", "export", "--as-of", &before]).await?["ok"], true);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payout_in_a_block_that_has_replaced_the_one_noted_for_an_export_is_no_theft() -> Result<()> {
    let bank = Bank::open(Options::quick().with("confirmation_depth", 4)).await?;
    let (devnet, ledger, url) = (&bank.devnet, bank.devnet.ledger(), &bank.devnet.manifest().ledger);
    ledger.mining(0).await?;
    ledger.client().generate_block(&somebody(), &[]).await?;
    let noted = ledger.client().get_blockchain_info().await?.tip();
    let has_followed = |state: &State| state.settled_height().0 + 3 >= u64::from(noted.height);
    bank.recorder.wait_for("that block", has_followed).await?;
    devnet.federation().export(None, &devnet.dir().join("export")).await?;
    ledger.client().invalidate_block(noted.hash).await?;
    let (state, payout, block) = mine_a_payout(&bank).await?;
    assert_eq!(ledger.client().get_block_header(block).await?.height, noted.height);

    let as_of = async |block: String| audit_at(devnet, url, &["--log", "export", "--as-of", &block]).await;
    let report = as_of(noted.height.to_string()).await?;
    let reason = report["failure"]["reason"].as_str().unwrap();
    assert!(reason.contains("was replaced"), "an honest export is accused without a doubt: {reason}");
    let report = as_of(noted.hash.to_string()).await?;
    assert!(report["ok"] == true && report["reserves"]["spent_since"]["count"] != 0, "{report}");

    // A theft in the very block that is named is still found.
    let coin = state.vault().pools().next().unwrap().1.largest_first().next().unwrap();
    ledger.client().invalidate_block(block).await?;
    ledger.client().generate_block(&somebody(), &[steal(devnet, &state, &payout, coin)?]).await?;
    let robbed = ledger.client().get_block_hash(noted.height).await?;
    assert_eq!(as_of(robbed.to_string()).await?["reserves"]["missing"], json!([coin]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audit_fails_if_every_coin_is_there_and_they_do_not_cover_the_balances() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let [coins, balances] = ["coins", "balances"].map(|name| folder.path().join(name));
    let account = Key::from(threshold::Secret::generate(&mut rand::thread_rng()).public());
    std::fs::write(&coins, "10000000\n".repeat(40))?;
    std::fs::write(&balances, format!("{account},500000000\n"))?;
    let options = Options { coins_file: Some(coins), balances_file: Some(balances), ..Options::quick() };
    let devnet = Devnet::temporary(env!("CARGO_BIN_EXE_custody"), &options.with("pool_coins", 20)).await?;
    let report = audit(&devnet).await?;
    assert_eq!((&report["ok"], &report["reserves"]["missing"]), (&json!(false), &json!([])));
    assert!(report["failure"]["reason"].as_str().unwrap().contains("short of what it owes"), "{report}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_deep_reorganisation_an_audit_wants_a_lost_deposit_paid_in_and_an_undone_payouts_inputs()
-> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    let (devnet, ledger, recorder) = (&bank.devnet, bank.devnet.ledger(), &bank.recorder);
    let (state, payout, block) = mine_a_payout(&bank).await?;
    let fork = Height(u64::from(ledger.client().get_blockchain_info().await?.tip().height) - 1);
    let value = state.reserve().to_unsigned()? + Amount::ONE_BTC;
    let pay = async |memo: Memo| {
        let to_vault = TxOut { value, script_pubkey: state.active().unwrap().group_key.script() };
        ledger.pay(&[to_vault, TxOut { value: Amount::ZERO, script_pubkey: memo.script() }], false).await
    };
    // Nothing else is mined, so what a reorganisation takes away stays away.
    let mine = async |transactions: &[Transaction], count| {
        for index in 0..count {
            ledger.client().generate_block(&somebody(), if index == 0 { transactions } else { &[] }).await?;
        }
        anyhow::Ok(())
    };
    mine(&[pay(Memo::Account(devnet.depositors()?.account(0))).await?], 3).await?;
    recorder.wait_for("the deposit", |state| state.settled_height() >= fork + 2).await?;
    ledger.client().invalidate_block(block).await?;
    mine(&[], 5).await?;
    recorder.wait_for("the halt", State::is_halted).await?;
    devnet.vote(Action::Resume { height: fork }).await?;
    recorder
        .wait_for("the new branch", |state| !state.is_halted() && state.settled_height() >= fork + 3)
        .await?;
    let report = audit(devnet).await?;
    assert!(report["failure"]["reason"].as_str().unwrap().contains("short of what it owes"), "{report}");

    mine(&[pay(Memo::Reserve).await?], 3).await?;
    recorder.wait_for("the top-up", |state| state.settled_height() >= fork + 6).await?;
    let report = audit(devnet).await?;
    assert!(report["ok"] == true && report["reserves"]["lost"]["amount"] == value.to_sat(), "{report}");
    // The rewound blocks are compared too, unless the auditor's node never saw their branch.
    assert_eq!(report["blocks"]["not_compared"], 0, "{report}");
    let unaware = lacking(devnet, block, -5, "Block not found").await?;
    let report = audit_at(devnet, &unaware, &[]).await?;
    assert!(report["ok"] == true && report["blocks"]["not_compared"] == 1, "{report}");

    let coin = payout.inputs[0];
    mine(&[steal(devnet, &state, &payout, coin)?], 1).await?;
    assert_eq!(audit(devnet).await?["reserves"]["missing"], json!([coin]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_that_ends_before_a_deposit_proves_no_reserves_after_it() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    let (devnet, ledger, url) = (&bank.devnet, bank.devnet.ledger(), &bank.devnet.manifest().ledger);
    ledger.mining(0).await?;
    let height = u64::from(ledger.client().get_blockchain_info().await?.tip().height);
    let has_followed = |state: &State| state.settled_height().0 + state.params().confirmation_depth > height;
    let state = bank.recorder.wait_for("the ledger's tip", has_followed).await?;
    devnet.federation().export(None, &devnet.dir().join("export")).await?;
    assert_eq!(audit_at(devnet, url, &["--log", "export"]).await?["ok"], true);

    let to_vault =
        TxOut { value: Amount::ONE_BTC, script_pubkey: state.active().unwrap().group_key.script() };
    let memo = Memo::Account(devnet.depositors()?.account(0)).script();
    let deposit = ledger.pay(&[to_vault, TxOut { value: Amount::ZERO, script_pubkey: memo }], false).await?;
    ledger.client().generate_block(&somebody(), &[deposit]).await?;
    for _ in 1..state.params().confirmation_depth {
        ledger.client().generate_block(&somebody(), &[]).await?;
    }
    let now = (height + state.params().confirmation_depth).to_string();
    for more in [&[][..], &["--as-of", &now]] {
        let report = audit_at(devnet, url, &[&["--log", "export"], more].concat()).await?;
        assert_eq!(report["ok"], false, "an export that lacks a deposit proves the reserves");
        assert!(report["failure"]["reason"].as_str().unwrap().contains("only to height"), "{report}");
    }
    let report = audit_at(devnet, url, &["--log", "export", "--as-of", &height.to_string()]).await?;
    assert_eq!(report["ok"], true, "{report}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_live_audit_waits_for_books_that_lag_and_proves_nothing_with_books_that_stand_still() -> Result<()>
{
    let bank = Bank::open(Options::quick()).await?;
    let (devnet, ledger, absent) = (&bank.devnet, bank.devnet.ledger(), ["s3", "s4"]);
    ledger.mining(0).await?;
    for signer in absent {
        devnet.kill(signer).await?;
    }
    ledger.mine(10).await?;
    let report = audit(devnet).await?;
    assert_eq!(report["ok"], false, "books that stand still prove the reserves");
    assert!(report["failure"]["reason"].as_str().unwrap().contains("only to height"), "{report}");

    let restart = async {
        for signer in absent {
            devnet.start(signer).await?;
        }
        anyhow::Ok(())
    };
    let (report, ()) = tokio::try_join!(audit(devnet), restart)?;
    assert_eq!(report["ok"], true, "{report}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deep_reorganisation_during_an_audit_is_no_theft() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    let (devnet, ledger) = (&bank.devnet, bank.devnet.ledger());
    let (_, _, block) = mine_a_payout(&bank).await?;
    let height = u64::from(ledger.client().get_blockchain_info().await?.tip().height);
    ledger.mine(3).await?;
    bank.recorder.wait_for("the payout to settle", |state| state.settled_height().0 >= height).await?;
    let (url, client) = (devnet.manifest().ledger.clone(), ledger.client().clone());
    let (http, undone) =
        (reqwest::Client::builder().no_proxy().build()?, Arc::new(tokio::sync::OnceCell::new()));
    // It takes the payout, and so its change, off the ledger just before the first coin is looked up.
    let pass_on = move |call: String| async move {
        if call.contains("gettxout") {
            undone.get_or_init(|| client.invalidate_block(block)).await.as_ref().unwrap();
        }
        let answer = http.post(url).header("content-type", "application/json").body(call).send().await;
        answer.unwrap().text().await.unwrap()
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let proxy = format!("http://user:password@{}", listener.local_addr()?);
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(pass_on)).into_future());
    let audit = devnet.custody(&["audit", "--genesis", "genesis.toml", "--ledger", &proxy]);
    let output = tokio::process::Command::from(audit).output().await?;
    let said = String::from_utf8([output.stdout, output.stderr].concat())?;
    assert!(!said.contains("MISSING"), "a reorganisation is called a theft: {said}");
    assert!(!output.status.success() && said.contains("has left the ledger"), "{said}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_leaves_its_branch_and_returns_to_the_same_tip_shows_no_theft() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    mine_a_payout(&bank).await?;
    let url = bank.devnet.manifest().ledger.clone();
    let (http, denied) =
        (reqwest::Client::builder().no_proxy().build()?, Arc::new(tokio::sync::OnceCell::new()));
    // For one look-up, it is on a branch without that coin.
    let pass_on = move |call: String| async move {
        if call.contains("gettxout") && denied.set(()).is_ok() {
            return r#"{"jsonrpc":"2.0","result":null,"id":0}"#.into();
        }
        let answer = http.post(url).header("content-type", "application/json").body(call).send().await;
        answer.unwrap().text().await.unwrap()
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let proxy = format!("http://user:password@{}", listener.local_addr()?);
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(pass_on)).into_future());
    let audit = bank.devnet.custody(&["audit", "--genesis", "genesis.toml", "--ledger", &proxy]);
    let output = tokio::process::Command::from(audit).output().await?;
    let said = String::from_utf8([output.stdout, output.stderr].concat())?;
    assert!(output.status.success() && !said.contains("MISSING"), "{said}");
    Ok(())
}

/// The address of a ledger node that answers with this error when it is asked for one block.
async fn lacking(devnet: &Devnet, block: BlockHash, code: i32, message: &'static str) -> Result<String> {
    let (url, http) = (devnet.manifest().ledger.clone(), reqwest::Client::builder().no_proxy().build()?);
    let pass_on = move |call: String| async move {
        if call.contains(r#""getblock""#) && call.contains(&block.to_string()) {
            return json!({"jsonrpc": "2.0", "error": {"code": code, "message": message}, "id": 0})
                .to_string();
        }
        let answer = http.post(url).header("content-type", "application/json").body(call).send().await;
        answer.unwrap().text().await.unwrap()
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let proxy = format!("http://user:password@{}", listener.local_addr()?);
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(pass_on)).into_future());
    Ok(proxy)
}

/// Stops the miner and the signers, and mines a deposit until it has its confirmations. The members' key files then report
/// every block, and `lie` may change what they say of the deposit's. Gives that block's height.
async fn settle_a_deposit(bank: &Bank, lie: impl Fn(&mut Summary, &mut Vec<Chunk>)) -> Result<u64> {
    let (devnet, ledger, writer) = (&bank.devnet, bank.devnet.ledger(), bank.devnet.federation().writer());
    ledger.mining(0).await?;
    let tip = u64::from(ledger.client().get_blockchain_info().await?.tip().height);
    let has_followed = |state: &State| state.settled_height().0 + state.params().confirmation_depth > tip;
    let state = bank.recorder.wait_for("the ledger's tip", has_followed).await?;
    let (active, mut liars) = (state.active().unwrap(), Vec::new());
    for card in &active.committee.members {
        devnet.kill(&card.name).await?;
        let folder = devnet.dir().join(&card.name);
        liars.push(SignerKeys::unlock(folder.join("node.key"), Some(&folder.join("passphrase")))?.identity);
    }
    let to_vault = TxOut { value: Amount::ONE_BTC, script_pubkey: active.group_key.script() };
    let memo = Memo::Account(devnet.depositors()?.account(0)).script();
    let deposit = ledger.pay(&[to_vault, TxOut { value: Amount::ZERO, script_pubkey: memo }], false).await?;
    ledger.client().generate_block(&somebody(), &[deposit]).await?;
    for _ in 0..state.params().confirmation_depth {
        ledger.client().generate_block(&somebody(), &[]).await?;
    }

    let (mut blocks, mut all_chunks) = (Vec::<Summary>::new(), Vec::new());
    for height in state.agreed_height().0 + 1..=tip + 2 {
        let block = ledger.client().get_block(ledger.client().get_block_hash(height as u32).await?).await?;
        let (mut summary, mut chunks) = scan(&block, Height(height), &state.watchlist(state.watched()));
        if height == tip + 1 {
            lie(&mut summary, &mut chunks);
        }
        summary.parent = blocks.last().map_or(summary.parent, |last| last.hash);
        summary.chunks = chunks.iter().map(Chunk::digest).collect();
        blocks.push(summary);
        all_chunks.extend(chunks);
    }
    // A later position than in any report that the signers have sent.
    let past = audit::live(devnet.federation(), None).await?.position;
    let state = bank.recorder.wait_for("a newer block", |state| state.position() > past).await?;
    let last = &liars.iter().find_map(|liar| state.heard(&liar.public().into())).unwrap().report;
    let report = Report {
        position: state.position(),
        attestation: state.attestation(),
        blocks,
        ..Report::clone(last)
    };
    for liar in &liars {
        writer.append(Statement::Report(report.clone()).seal(&state, liar)).await?;
    }
    let state = bank.recorder.wait_for("agreement", |state| state.agreed_height().0 == tip + 2).await?;
    for chunk in all_chunks {
        writer.append(Statement::Chunk(chunk).seal(&state, &liars[0])).await?;
    }
    bank.recorder.wait_for("settlement", |state| state.settled_height().0 == tip + 2).await?;
    Ok(tip + 1)
}

/// The same with no lie. The members then confirm the log again, as a pass needs, and do nothing else.
async fn settle_truly(bank: &Bank) -> Result<u64> {
    let (devnet, height) = (&bank.devnet, settle_a_deposit(bank, |_, _| {}).await?);
    for name in devnet.names(harness::Role::Signer) {
        let folder = devnet.dir().join(&name);
        let keys = SignerKeys::unlock(folder.join("node.key"), Some(&folder.join("passphrase")))?;
        let options = follower::Options {
            data_dir: Some(devnet.data_dir(&name)),
            anchored: true,
            identity: Some(keys.identity.into()),
            ..Default::default()
        };
        let mut member = follower::Follower::start(devnet.federation(), options).await?;
        tokio::spawn(async move { while member.next().await.is_ok() {} });
    }
    let is_confirmed = async || Ok(devnet.federation().current_state().await.ok());
    harness::eventually("the members to confirm the log", is_confirmed).await?;
    Ok(height)
}

/// Whether an audit has failed for more than the silence of its members, which is the last thing that it objects to.
fn fails_on_its_books(report: &Value) -> bool {
    let reason = report["failure"]["reason"].as_str();
    report["ok"] == false && reason.is_some_and(|reason| !reason.contains("it is sound so far"))
}

/// The audit names the block, also if one without a ledger has gone over it first, and again the next time.
async fn assert_is_found_out(lie: impl Fn(&mut Summary, &mut Vec<Chunk>)) -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    let (devnet, height) = (&bank.devnet, settle_a_deposit(&bank, lie).await?);
    let progress = devnet.dir().join("progress");
    assert!(audit::live(devnet.federation(), Some(&progress)).await?.ok);
    for more in [&[][..], &["--progress", "progress"], &["--progress", "progress"]] {
        let report = audit_at(devnet, &devnet.manifest().ledger, more).await?;
        assert!(fails_on_its_books(&report), "books that wrong a depositor have passed: {report}");
        assert_eq!(report["blocks"]["misreported"][0]["height"], height, "{report}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audit_finds_a_deposit_that_liars_have_left_out_of_a_settled_block() -> Result<()> {
    assert_is_found_out(|_, chunks| chunks.clear()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audit_finds_a_deposit_that_liars_have_given_to_the_reserve() -> Result<()> {
    assert_is_found_out(|_, chunks| chunks[0].outputs[0].memo = Some(Memo::Reserve)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audit_finds_a_block_that_liars_have_invented_in_place_of_a_deposits() -> Result<()> {
    assert_is_found_out(|summary, chunks| (summary.hash, *chunks) = (BlockHash::all_zeros(), Vec::new()))
        .await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audit_says_which_blocks_it_cannot_compare_and_reads_no_true_one_twice() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    let (devnet, height) = (&bank.devnet, settle_truly(&bank).await?);
    let block = devnet.ledger().client().get_block_hash(height as u32).await?;
    let pruned = lacking(devnet, block, -1, "Block not available (pruned data)").await?;
    let counts = async |ledger: &str| {
        let report = audit_at(devnet, ledger, &["--progress", "progress"]).await?;
        assert_eq!(report["ok"], true, "{report}");
        anyhow::Ok(["as_reported", "not_compared"].map(|it| report["blocks"][it].as_u64().unwrap()))
    };
    assert!(matches!(counts(&pruned).await?, [(1..), 1]));
    assert_eq!(counts(&devnet.manifest().ledger).await?, [1, 0]);
    assert_eq!(counts(&pruned).await?, [0, 0]);
    Ok(())
}

/// The audit's own node has pruned the block, so only the coins can show the lie.
#[tokio::test(flavor = "multi_thread")]
async fn an_audit_counts_a_coin_once_although_liars_have_reported_it_again() -> Result<()> {
    let bank = Bank::open(Options::quick().with("seasoning_blocks", 64)).await?;
    let (devnet, state) = (&bank.devnet, bank.recorder.catch_up().await?);
    let coin = state.vault().pools().next().unwrap().1.largest_first().next().unwrap();
    let copy = |_: &mut Summary, chunks: &mut Vec<Chunk>| {
        let output = &mut chunks[0].outputs[0];
        (output.outpoint, output.amount) = (coin.outpoint, coin.amount);
    };
    let height = settle_a_deposit(&bank, copy).await?;
    let block = devnet.ledger().client().get_block_hash(height as u32).await?;
    let pruned = lacking(devnet, block, -1, "Block not available (pruned data)").await?;
    let report = audit_at(devnet, &pruned, &[]).await?;
    assert!(fails_on_its_books(&report), "one coin has been counted twice: {report}");
    assert_eq!(report["reserves"]["missing"], json!([coin]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_words_of_an_audit_that_passes_say_what_it_has_not_checked() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    let (devnet, height) = (&bank.devnet, settle_truly(&bank).await?);
    let last_line = async |more: &[&str]| {
        let audit = devnet.custody(&[&["audit", "--genesis", "genesis.toml"], more].concat());
        let output = tokio::process::Command::from(audit).output().await?;
        assert!(output.status.success());
        anyhow::Ok(String::from_utf8(output.stdout)?.lines().last().unwrap().to_owned())
    };
    let block = devnet.ledger().client().get_block_hash(height as u32).await?;
    let pruned = lacking(devnet, block, -1, "Block not available (pruned data)").await?;
    let said = last_line(&["--ledger", &pruned]).await?;
    assert!(said.starts_with("Not checked") && said.contains("1 settled blocks"), "{said}");
    let said = last_line(&[]).await?;
    assert!(said.starts_with("Not checked") && said.contains("the ledger has these coins"), "{said}");
    let said = last_line(&["--ledger", &devnet.manifest().ledger]).await?;
    assert!(!said.contains("settled blocks") && !said.contains("these coins"), "{said}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_audit_says_that_it_waits_for_a_busy_node_and_outlasts_a_reader_that_has_left() -> Result<()> {
    use std::process::Stdio;

    use tokio::io::{AsyncBufReadExt, BufReader};

    let bank = Bank::open(Options::quick()).await?;
    let audit = |more: &[&str]| {
        let audit = bank.devnet.custody(&[&["audit", "--genesis", "genesis.toml"], more].concat());
        tokio::process::Command::from(audit)
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
    };
    let mut unheard = audit(&[])?;
    drop(unheard.stdout.take());
    assert!(unheard.wait().await?.success());

    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://user:secret@{}", listener.local_addr()?);
    let busy = axum::Router::new().fallback(async || axum::http::StatusCode::SERVICE_UNAVAILABLE);
    tokio::spawn(axum::serve(listener, busy).into_future());
    let mut waiting = audit(&["--ledger", &url])?;
    let said = BufReader::new(waiting.stderr.take().unwrap()).lines().next_line().await?.unwrap();
    assert!(said.starts_with("waiting") && said.contains("503") && !said.contains("secret"), "{said}");
    Ok(())
}
