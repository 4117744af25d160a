//! Commands say "none" or "all", and give figures, only on evidence.

use anyhow::Result;
use bitcoin::{Amount, TxOut};
use client::api::{AccountName, Deposit, DepositQuery, DepositStatus};
use federation::{AddressNumber, Key, State, dust::MAX_RECORDED, settlement::Memo};
use harness::Options;
use operator::motion::Proposal;

use crate::{
    bank::*,
    bookmark::{custody, get},
    books::run,
    liars::dead,
};

/// Has g2 lose its disk, and start from a trusted snapshot that has all that has happened.
pub async fn restore_g2(bank: &Bank) -> Result<()> {
    let state = bank.recorder.catch_up().await?;
    let (now, key) = (state.position(), state.active().expect("it is founded").group_key);
    let is_signed = |state: &State| state.signed_checkpoint().is_some_and(|signed| signed.position > now);
    bank.recorder.wait_for("a checkpoint", is_signed).await?;
    let add = format!("log bookmark --from {} --key {key}", bank.devnet.node("b1")?.url());
    let added =
        async || custody(bank, &add).await.ok()?["bookmark"]["position"].as_u64().filter(|at| *at > now.0);
    eventually("a bookmark", added).await?;
    bank.devnet.wipe("g2").await?;
    bank.devnet.start("g2").await?;
    bank.devnet.await_ready("g2").await?;
    bank.level(1).await.map(drop)
}

/// Fills the state's record of held deposits, and then pays one more output of dust, to a new numbered address of `owner`.
async fn pay_counted_dust(bank: &Bank, owner: AccountName) -> Result<(Key, Deposit)> {
    bank.ask(0, &bank.sign(0, id_at(service::now_ms()), &owner, 0)).await?;
    let common = bank.recorder.catch_up().await?.active().expect("it is founded").group_key;
    let numbered = common.at(AddressNumber(1)).expect("it is a key");
    let dust = |key: Key| TxOut { value: Amount::from_sat(330), script_pubkey: key.script() };
    bank.devnet.ledger().pay(&vec![dust(common); MAX_RECORDED], true).await?;
    bank.recorder.wait_for("the flood", |state| state.held_deposits().count() == MAX_RECORDED).await?;
    bank.devnet.ledger().pay(&[dust(numbered)], true).await?;
    bank.recorder.wait_for("the dust", |state| state.has_counted_dust()).await?;
    Ok((numbered, bank.level(0).await?.all_deposits(None).await?.pop().expect("it is listed")))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_list_that_lacks_counted_dust_is_not_called_whole() -> Result<()> {
    let bank = Bank::open(Options::quick().with("snapshot_interval", 200)).await?;
    let key = bank.recorder.catch_up().await?.active().expect("it is founded").group_key;
    let dust = vec![TxOut { value: Amount::from_sat(330), script_pubkey: key.script() }; MAX_RECORDED + 2];
    bank.devnet.ledger().pay(&dust, true).await?;
    bank.recorder.wait_for("the dust", |state| state.has_counted_dust()).await?;
    restore_g2(&bank).await?;

    assert!(run(&bank, &["g2"], "list held").await.unwrap().contains("INCOMPLETE"));
    let whole = run(&bank, &["g2", "g1"], "list held").await.unwrap();
    assert!(!whole.contains("INCOMPLETE"));
    assert_eq!(whole.matches("330 sat").count(), dust.len());
    Ok(())
}

/// Bug 702.
#[tokio::test(flavor = "multi_thread")]
async fn a_list_is_not_called_whole_because_a_whole_gateway_gave_its_last_page() -> Result<()> {
    let bank = Bank::open(Options::quick().with("snapshot_interval", 200)).await?;
    let (key, dust) = pay_counted_dust(&bank, AccountName(bank.devnet.depositors()?.account(1))).await?;
    restore_g2(&bank).await?;
    // The cursor after this one is good at every gateway.
    let later = TxOut { value: Amount::from_sat(330), script_pubkey: key.script() };
    bank.devnet.ledger().pay(&[later], true).await?;
    let is_listed =
        async || bank.gateways[1].all_deposits(None).await.ok()?.pop().filter(|it| it.height > dust.height);
    eventually("the later dust", is_listed).await?;
    let (restored, whole) = (bank.level(1).await?.url(0).to_owned(), bank.level(0).await?.url(0));

    // It passes on every read but that of the page after the last deposit.
    let http = reqwest::Client::builder().no_proxy().build()?;
    let pass_on = async move |uri: axum::http::Uri| {
        let answer = http.get(format!("{restored}{uri}")).send().await.unwrap();
        let (status, body) = (answer.status(), answer.json::<serde_json::Value>().await.unwrap());
        if body["items"].as_array().is_some_and(Vec::is_empty) {
            std::future::pending::<()>().await;
        }
        (status, axum::Json(body))
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let slow = format!("http://{}", listener.local_addr()?);
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(pass_on)).into_future());
    let command = bank.devnet.custody(&["list", "held", "--json", "--gateway", &format!("{slow},{whole}")]);
    let output = tokio::process::Command::from(command).output().await?;
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let list: serde_json::Value = serde_json::from_slice(&output.stdout)?;
    assert_eq!(list["items"].as_array().map(Vec::len), Some(MAX_RECORDED + 2));
    Ok(())
}

/// Gives the number that g1 and the restored g2 list for released dust, and that on their statements.
async fn numbers_of_released_dust() -> Result<Vec<(AddressNumber, Option<AddressNumber>)>> {
    let bank = Bank::open(Options::quick().with("snapshot_interval", 200)).await?;
    let account = bank.devnet.depositors()?.account(1);
    let (_, Deposit { txid, vout, amount, epoch, number, height, .. }) =
        pay_counted_dust(&bank, AccountName(account)).await?;
    restore_g2(&bank).await?;
    let outpoint = bitcoin::OutPoint::new(txid, vout);
    bank.recorder.wait_for("it to season", |it| it.is_dust_releasable(&outpoint, epoch, height)).await?;
    let dust = federation::dust::Dust { outpoint, amount, epoch, number, height, account };
    bank.devnet.vote(federation::governance::Action::ReleaseDust(vec![dust])).await?;
    let mut numbers = Vec::new();
    for gateway in [bank.level(0).await?, bank.level(1).await?] {
        let listed = gateway.all_deposits(Some(DepositStatus::Credited)).await?.pop().expect("it is listed");
        let line = gateway.whole_statement(&account, Default::default()).await?.items.pop();
        let line = line.expect("it has a line");
        assert_eq!((listed.txid, line.reference), (txid, Some(outpoint.to_string())));
        numbers.push((listed.number, line.number));
    }
    Ok(numbers)
}

/// Bug 703.
#[tokio::test(flavor = "multi_thread")]
async fn every_list_and_statement_gives_released_dust_its_own_number() -> Result<()> {
    assert_eq!(numbers_of_released_dust().await?, [(AddressNumber(1), Some(AddressNumber(1))); 2]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_search_finds_a_payment_to_the_reserve() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    let state = bank.recorder.catch_up().await?;
    let key = state.active().expect("it is founded").group_key;
    let payment = TxOut { value: Amount::from_sat(7_654_321), script_pubkey: key.script() };
    let memo = TxOut { value: Amount::ZERO, script_pubkey: Memo::Reserve.script() };
    bank.devnet.ledger().pay(&[payment, memo], true).await?;
    let find = async |text: &str| {
        let page = get(&bank, "g1", &format!("search?q={text}&limit=1000")).await.ok()?;
        let found =
            page["items"].as_array()?.iter().find(|it| it["event"]["deposit"]["amount"] == 7_654_321)?;
        Some(found["event"]["deposit"]["outpoint"].as_str()?.split_once(':')?.0.to_owned())
    };
    let address = state.address(&key).to_string();
    let txid = eventually("the payment to be found", async || find(&address).await).await?;
    assert_eq!(find(&txid).await.as_ref(), Some(&txid));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_genesis_file_keeps_another_federations_figures_out() -> Result<()> {
    let (ours, other) = (Bank::open(Options::quick()).await?, Bank::open(Options::quick()).await?);
    let account = ours.devnet.depositors()?.account(0);
    let (right, wrong) = (ours.level(0).await?.url(0), other.level(0).await?.url(0));
    for command in ["balance", "statement"] {
        let ask =
            async |url: &str| custody(&ours, &format!("account {command} {account} --gateway {url}")).await;
        assert!(ask(wrong).await.unwrap_err().to_string().contains("serves another federation"));
        eventually("our own figures", async || ask(right).await.ok()).await?;
    }
    let line = format!("account deposit hex:{account} --amount 1000000 --gateway {right} --gateway {wrong}");
    assert_eq!(custody(&ours, &line).await?["unanswered"], 1, "another federation's fee has counted");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_gateway_repeats_and_skips_no_dust_that_is_released() -> Result<()> {
    let bank = Bank::open(Options::quick().with("snapshot_interval", 200)).await?;
    let owner = AccountName(bank.devnet.depositors()?.account(1));
    let (key, dust) = pay_counted_dust(&bank, owner).await?;
    restore_g2(&bank).await?;
    // A page can end at this one, which lies between the snapshot and the release.
    let later = TxOut { value: Amount::from_sat(330), script_pubkey: key.script() };
    bank.devnet.ledger().pay(&[later], true).await?;
    let is_listed =
        async || bank.gateways[1].all_deposits(None).await.ok()?.pop().filter(|it| it.height > dust.height);
    eventually("the later dust", is_listed).await?;
    let (whole, restored) = (bank.level(0).await?, &bank.gateways[1]);
    let after = Some(restored.deposits_to_the_end(DepositQuery::default()).await?.next);
    let begun_there = DepositQuery { after, ..Default::default() };
    let mut queries = [
        DepositQuery::default(),
        DepositQuery { txid: Some(dust.txid), ..Default::default() },
        DepositQuery { status: Some(DepositStatus::Credited), ..Default::default() },
        DepositQuery { account: Some(owner), ..Default::default() },
    ];
    let first_pages = queries.clone();
    for query in &mut queries {
        query.after = Some(whole.deposits_to_the_end(query.clone()).await?.next);
    }

    let seasoned = |state: &State| state.settled_height() >= dust.height + state.params().seasoning_blocks;
    let (state, folder) = (bank.recorder.wait_for("it to season", seasoned).await?, tempfile::tempdir()?);
    let file = folder.path().join("motion");
    let propose = async |url: &str| {
        let line =
            format!("motion new release {}:0={owner} --gateway {url} --out {}", dust.txid, file.display());
        custody(&bank, &line).await
    };
    assert!(propose(restored.url(0)).await.unwrap_err().to_string().contains("lacks that past"));
    propose(whole.url(0)).await?;
    bank.devnet.vote(Proposal::read(&file, state.id())?.motion.action).await?;
    let (whole, restored) = (bank.level(0).await?, bank.level(1).await?);

    let [all, by_txid, credited, by_account] = &queries;
    for (query, count) in [(all, 0), (by_txid, 0), (credited, 1)] {
        assert_eq!(whole.deposits(query).await?.items.len(), count, "{query:?}");
    }
    assert_eq!(restored.deposits(credited).await?.items.len(), 1);
    for gateway in [whole, restored] {
        let items = gateway.deposits(&begun_there).await?.items;
        assert_eq!(Vec::from_iter(items.iter().map(|it| (it.txid, it.released))), [(dust.txid, true)]);
    }
    for query in [all, by_txid, by_account] {
        assert!(restored.deposits(query).await.is_err_and(|error| error.is_archived()), "{query:?}");
    }
    let in_short_pages = DepositQuery { limit: Some(1), ..Default::default() };
    for query in first_pages.into_iter().chain([in_short_pages]) {
        let items = restored.deposits_to_the_end(query.clone()).await?.items;
        let marks = items.iter().filter(|it| it.txid == dust.txid).map(|it| it.released);
        assert_eq!(Vec::from_iter(marks), [true], "{query:?}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_descriptors_cover_counted_dust() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    let (key, _) = pay_counted_dust(&bank, AccountName(bank.devnet.depositors()?.account(1))).await?;
    let descriptors = bank.gateways[0].descriptors().await?.items;
    assert!(descriptors.iter().any(|it| it.starts_with(&format!("rawtr({key})"))));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_gateways_descriptors_cover_older_dust() -> Result<()> {
    let bank = Bank::open(Options::quick().with("snapshot_interval", 200)).await?;
    let (key, _) = pay_counted_dust(&bank, AccountName(bank.devnet.depositors()?.account(1))).await?;
    restore_g2(&bank).await?;
    let list = eventually("a list", async || run(&bank, &["g2"], "list descriptors").await.ok()).await?;
    assert!(list.contains(&format!("rawtr({key})")) && !list.contains("INCOMPLETE"), "{list}");
    Ok(())
}

/// It cannot catch up while too few members run.
#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_has_just_started_names_no_position() -> Result<()> {
    let bank = Bank::open(Options::quick().with("snapshot_interval", 20)).await?;
    let snapshots = bank.devnet.data_dir("g2").join("snapshots");
    eventually("snapshots", async || (std::fs::read_dir(&snapshots).ok()?.count() > 1).then_some(())).await?;
    let shown = bank.level(1).await?.status().await?.position.0;
    let position = async |path| {
        let answer = async || get(&bank, "g2", path).await.ok().filter(|it| it.get("code").is_none());
        anyhow::Ok(eventually(path, answer).await?["position"].as_u64().expect("it has one"))
    };
    let paths = ["overview", "replicas", "alarms?allow_old=true"];
    for node in ["g2", "s1", "s2"] {
        bank.devnet.stop(node).await?;
    }
    bank.devnet.start("g2").await?;
    for path in paths {
        assert_eq!(position(path).await?, 0, "{path}");
    }
    assert_eq!(get(&bank, "g2", "status").await?["position"], 0);
    for node in ["s1", "s2"] {
        bank.devnet.start(node).await?;
    }
    bank.devnet.await_ready("g2").await?;
    for path in paths {
        assert!(position(path).await? >= shown, "{path}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_gateway_lists_held_deposits_oldest_first() -> Result<()> {
    let bank = Bank::open(Options::quick().with("snapshot_interval", 200)).await?;
    let key = bank.recorder.catch_up().await?.active().expect("it is founded").group_key;
    let without_a_memo = [TxOut { value: Amount::from_sat(70_000), script_pubkey: key.script() }];
    for count in 1..=6 {
        bank.devnet.ledger().pay(&without_a_memo, true).await?;
        bank.recorder.wait_for("a held deposit", |state| state.held_deposits().count() == count).await?;
    }
    restore_g2(&bank).await?;
    let (mut query, mut heights) = (DepositQuery { limit: Some(1), ..Default::default() }, Vec::new());
    for _ in 0..6 {
        let page = bank.gateways[1].deposits(&query).await?;
        heights.push(page.items[0].height);
        query.after = Some(page.next);
    }
    assert!(heights.is_sorted(), "{heights:?}");
    // An earlier release's index with this beginning has another order.
    let theirs = format!("deposits?after={}.1", bank.gateways[1].status().await?.history_after);
    assert_eq!(get(&bank, "g2", &theirs).await?["code"], "archived");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proven_address_comes_with_its_fee_while_a_gateway_is_down() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    let (account, genesis) = (bank.devnet.depositors()?.account(0), bank.devnet.dir().join("genesis.toml"));
    let line = format!(
        "account deposit hex:{account} --amount 1000000 --genesis {} --gateway {}",
        genesis.display(),
        dead().await
    );
    let said = run(&bank, &["g1"], &line).await.unwrap();
    assert!(said.contains("No quote from 1 of the gateways"), "{said}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_calls_an_opening_an_opening() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    let request =
        bank.sign(0, id_at(service::now_ms()), &AccountName(bank.devnet.depositors()?.account(1)), 0);
    bank.ask(0, &request).await?;
    let genesis = bank.devnet.dir().join("genesis.toml");
    let line = format!("log find --genesis {} {} {}", genesis.display(), request.account, request.id);
    let said = String::from_utf8(bank.devnet.custody(&Vec::from_iter(line.split(' '))).output()?.stdout)?;
    assert!(said.contains("opened address 1") && !said.contains("transfer"), "{said}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_schema_requires_no_field_that_the_last_event_of_rules_2_lacks() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    let call = reqwest::Client::builder()
        .no_proxy()
        .build()?
        .get(format!("{}/openapi.json", bank.gateways[0].url(0)));
    let schema: serde_json::Value = call.send().await?.json().await?;
    let parts =
        schema["components"]["schemas"]["Event_volume_opened"]["allOf"].as_array().expect("it has parts");
    let required = Vec::from_iter(parts.iter().flat_map(|part| part["required"].as_array()).flatten());
    assert!(required.contains(&&"volume".into()) && !required.contains(&&"by_size".into()), "{required:?}");
    Ok(())
}
