//! The reads, held against the ledger and against each other.

use anyhow::{Context, Result};
use bitcoin::{OutPoint, Transaction, TxOut, consensus::encode::deserialize_hex};
use client::{Client, api::*};
use federation::{Amount, Position, deposits::HoldReason, governance::Action};
use futures::future::join_all;
use harness::{Options, Rotation};
use reqwest::Method;
use serde_json::{Value, json};

use crate::bank::*;

#[tokio::test(flavor = "multi_thread")]
async fn reads_follow_deposits_withdrawals_and_a_rotation() -> Result<()> {
    let bank = Bank::open(Options { spares: 1, ..Options::quick() }).await?;
    // Opened before anything happens, and read after: a slow client, which crosses from the past to the present.
    let mut live = bank.gateways[0].events(Position(0)).await?;
    errors_are_problems(&bank).await?;
    every_route_is_described_strict_and_open_to_browsers(&bank).await?;
    withdrawals_lead_to_their_outputs(&bank).await?;
    a_released_deposit_is_in_each_list_once(&bank).await?;
    a_leaving_member_is_told_when(&bank).await?;

    let expected = bank.recorder.events_after(Position(0));
    let middle = expected[expected.len() / 2].0;
    let mut replayed = bank.gateways[1].events(middle).await?;
    for (position, event) in expected {
        let streamed = live.next().await?.context("the stream ended")?;
        assert_eq!((streamed.position, json!(streamed.kind)), (position, json!(event)["type"].clone()));
        if position > middle {
            assert_eq!(replayed.next().await?, Some(streamed));
        }
    }
    bank.close(5).await
}

async fn errors_are_problems(bank: &Bank) -> Result<()> {
    let http = reqwest::Client::builder().no_proxy().build()?;
    let request = json!(bank.request(0, 10_000));
    let with = |field: &str, value: Value| {
        let mut changed = request.clone();
        changed[field] = value;
        changed.to_string()
    };
    let post = |body, code| (Method::POST, "v1/withdrawals".to_owned(), body, 400, code);
    let get = |path: &str, status, code| (Method::GET, path.to_owned(), String::new(), status, code);
    for (method, path, body, status, code) in [
        post(String::new(), "malformed"),
        post(with("amount", json!(-1)), "malformed"),
        post(with("amount", json!(1.5)), "malformed"),
        post(with("id", json!("67e55044-10b1-426f-9247-bb680e5fe0c8")), "malformed"),
        post(with("account", json!("ff".repeat(32))), "bad_signature"),
        post(with("address", json!("x".repeat(20_000))), "too_large"),
        get("v1/accounts/%ff", 400, "malformed"),
        get("v1/deposits?after=x", 400, "malformed"),
        get("v1/deposits?account=ll1x", 400, "malformed"),
        get("v1/deposits?txid=00", 400, "malformed"),
        get("v1/events?after=-1", 400, "malformed"),
        get("v1/members/nobody", 404, "not_found"),
        get("v1/nothing", 404, "not_found"),
        (Method::DELETE, "v1/status".into(), String::new(), 405, "method_not_allowed"),
    ] {
        let url = format!("{}/{path}", bank.devnet.manifest().gateways[0]);
        let send = async || http.request(method.clone(), &url).body(body.clone()).send().await.ok();
        let response = eventually("an answer", async || send().await.filter(|it| it.status() != 503)).await?;
        assert_eq!(response.status(), status, "{path} {body:.200}");
        assert_eq!(response.headers()["content-type"], "application/problem+json");
        assert_eq!(response.json::<Problem>().await?.code, code, "{path} {body:.200}");
    }
    Ok(())
}

async fn every_route_is_described_strict_and_open_to_browsers(bank: &Bank) -> Result<()> {
    let (http, gateway) =
        (reqwest::Client::builder().no_proxy().build()?, &bank.devnet.manifest().gateways[0]);
    let schema: Value = http.get(format!("{gateway}/openapi.json")).send().await?.json().await?;
    let request = bank.request(0, 10_000);
    for (route, operations) in schema["paths"].as_object().context("no paths")? {
        let path =
            route.replace("{account}", &request.account.to_string()).replace("{id}", &request.id.to_string());
        for (method, operation) in operations.as_object().context("no operations")? {
            let responses = operation["responses"].as_object().context("no responses")?;
            assert!(responses.values().all(|it| it["description"].as_str() > Some("")), "{route}");

            let call = http.request(method.to_uppercase().parse()?, format!("{gateway}{path}?acount="));
            let response = call.json(&request).send().await?;
            assert_eq!(response.status(), 400, "{method} {route}");
            assert_eq!(response.headers().contains_key("access-control-allow-origin"), method == "get");
            assert!(response.json::<Problem>().await?.detail.contains("`acount`"), "{method} {route}");
        }
    }
    let preflight = http.request(Method::OPTIONS, format!("{gateway}/v1/events"));
    let answer = preflight.header("access-control-request-method", "GET").send().await?.error_for_status()?;
    assert_eq!(answer.headers()["access-control-allow-origin"], "*");
    assert!(schema["components"]["schemas"].to_string().contains("deposit_credited"));
    Ok(())
}

async fn withdrawals_lead_to_their_outputs(bank: &Bank) -> Result<()> {
    let (gateway, ledger) = (&bank.gateways[0], bank.devnet.ledger());
    ledger.mining(0).await?;
    let requests: Vec<_> = (0..5).map(|extra| bank.request(0, 10_000 + extra)).collect();
    assert!(join_all(requests.iter().map(|request| bank.ask(0, request))).await.iter().all(Result::is_ok));
    let reach = async |request: &SignedRequest, status| {
        let look = async || {
            gateway
                .withdrawal(&request.account, request.id)
                .await
                .ok()
                .flatten()
                .filter(|it| it.status == status)
        };
        eventually("a withdrawal to move on", look).await
    };
    for request in &requests {
        let withdrawal = reach(request, WithdrawalStatus::Broadcast).await?;
        let submissions = ledger.submissions(0, 10_000).await?;
        let payout =
            submissions.iter().find(|it| Some(it.txid) == withdrawal.txid).context("it was not submitted")?;
        let output = &deserialize_hex::<Transaction>(&payout.hex)?.output
            [withdrawal.vout.context("no vout")? as usize];
        assert_eq!(output.value, request.amount);
    }
    ledger.mining(250).await?;
    for request in &requests {
        reach(request, WithdrawalStatus::Settled).await?;
    }

    let newest = WithdrawalQuery { newest_first: Some(true), limit: Some(3), ..Default::default() };
    let first = gateway.withdrawals(&newest).await?;
    let second = gateway.withdrawals(&WithdrawalQuery { after: Some(first.next), ..newest }).await?;
    let sequences: Vec<_> =
        first.items.iter().chain(&second.items).filter_map(|it| Some(it.sequence?.0)).collect();
    assert_eq!(sequences, [4, 3, 2, 1, 0]);
    let counted =
        async || gateway.waits().await.ok().filter(|it| it.items.iter().map(|it| it.count).sum::<u64>() == 5);
    assert_eq!(eventually("five waits", counted).await?.waiting, 0);
    Ok(())
}

async fn a_released_deposit_is_in_each_list_once(bank: &Bank) -> Result<()> {
    let (gateway, account) = (&bank.gateways[0], bank.devnet.depositors()?.account(1_000_000));
    assert_eq!(gateway.all_deposits(None).await?, [], "the reserve's funding is nobody's deposit");
    let script_pubkey = bank.recorder.state().active().context("no key")?.group_key.script();
    let no_memo = [TxOut { value: Amount::from_sat(70_000), script_pubkey }];
    let held = OutPoint::new(bank.devnet.ledger().pay(&no_memo, true).await?.compute_txid(), 0);
    let listed = async |count| {
        eventually("deposits", async || {
            gateway.all_deposits(None).await.ok().filter(|all| all.len() == count)
        })
        .await
    };
    listed(1).await?;
    let credited = bank.recorder.deposit(account, Amount::from_sat(30_000)).await?;
    let all = listed(2).await?;
    assert_eq!((all[0].reason, all[0].releasable), (Some(HoldReason::NoMemo), true));
    assert_eq!(one_by_one(gateway, with(DepositStatus::Held)).await?, [held]);
    assert_eq!(one_by_one(gateway, with(DepositStatus::Credited)).await?, [credited]);

    let of = |account| DepositQuery { account: Some(AccountName(account)), ..Default::default() };
    let within = |txid| DepositQuery { txid: Some(txid), ..Default::default() };
    assert_eq!(one_by_one(gateway, of(account)).await?, [credited]);
    assert_eq!(one_by_one(gateway, of(bank.request(0, 1).account)).await?, []);
    assert_eq!(one_by_one(gateway, within(held.txid)).await?, [held]);
    assert_eq!(one_by_one(gateway, DepositQuery { txid: Some(held.txid), ..of(account) }).await?, []);

    bank.devnet.vote(Action::Release(vec![(held, account)])).await?;
    let gateway = bank.level(1).await?;
    assert_eq!(one_by_one(gateway, of(account)).await?, [credited, held]);
    assert_eq!(one_by_one(gateway, with(DepositStatus::Held)).await?, []);
    assert_eq!(one_by_one(gateway, with(DepositStatus::Credited)).await?, [credited, held]);
    assert_eq!(one_by_one(gateway, DepositQuery::default()).await?, [held, credited]);
    assert_eq!(one_by_one(gateway, within(held.txid)).await?, [held]);
    assert!(
        gateway.all_deposits(None).await?.iter().all(|it| it.account == Some(account) && it.reason.is_none())
    );
    assert_eq!(gateway.account(&account).await?.balance, Amount::from_sat(100_000));
    Ok(())
}

fn with(status: DepositStatus) -> DepositQuery {
    DepositQuery { status: Some(status), ..Default::default() }
}

async fn one_by_one(gateway: &Client, query: DepositQuery) -> Result<Vec<OutPoint>> {
    let (mut all, mut after) = (Vec::new(), String::new());
    loop {
        let page = gateway.deposits(&DepositQuery { after: Some(after), limit: Some(1), ..query }).await?;
        let [deposit] = &page.items[..] else { return Ok(all) };
        all.push(OutPoint::new(deposit.txid, deposit.vout));
        after = page.next;
    }
}

async fn a_leaving_member_is_told_when(bank: &Bank) -> Result<()> {
    let gateway = &bank.gateways[0];
    let may_stop =
        async |name| eventually("an answer", async || gateway.member(name).await.ok().flatten()).await;
    bank.devnet.ledger().mining(0).await?;
    let rotation = bank.devnet.rotate(&Rotation::to("s2-s5")?).await?;
    bank.recorder.await_activation(&rotation).await?;
    let status = bank.level(0).await?.status().await?;
    assert_eq!(status.rotation.map(|it| (it.epoch, it.phase)), Some((rotation.epoch, RotationPhase::Grace)));
    assert_ne!(may_stop("s1").await?.switch_off, SwitchOff::ForGood);

    bank.devnet.ledger().mining(250).await?;
    bank.recorder.await_handover(&rotation).await?;
    bank.recorder.await_bequests().await?;
    let status = bank.level(0).await?.status().await?;
    let epochs = gateway.epochs().await?.items;
    assert_eq!((status.rotation, status.deposit_address), (None, Some(epochs[1].address.clone())));
    assert_eq!(
        epochs.iter().map(|it| it.state).collect::<Vec<_>>(),
        [EpochState::Retired, EpochState::Active]
    );
    assert!(epochs.iter().all(|it| it.holders == Some(epochs[1].epoch)));
    assert_eq!(may_stop("s1").await?.switch_off, SwitchOff::ForGood);
    let reserves = gateway.reserves().await?;
    assert_eq!(reserves.assets.to_signed()?, reserves.liabilities.to_signed()? + reserves.reserve);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn operators_are_told_of_a_move_that_lacks_its_signers_and_its_coin_is_never_called_covered()
-> Result<()> {
    let bank = Bank::open(Options { spares: 4, ..Options::quick().with("grace_blocks", 300) }).await?;
    let script_pubkey = bank.recorder.state().active().context("no key")?.group_key.script();
    bank.recorder.hand_over_without(&bank.devnet, "s5-s8", &["s1", "s2", "s3", "s4"]).await?;
    let late = TxOut { value: Amount::from_sat(5_000_000), script_pubkey: script_pubkey.clone() };
    bank.devnet.ledger().pay(&[late], true).await?;
    let is_told = |alarm: &Alarm| {
        alarm.code == "deposits_stranded"
            && alarm.message.contains("epoch 0 that cannot move, since its key is not inherited")
    };
    eventually("the alarm", async || bank.gateways[0].alarms().await.ok()?.items.into_iter().find(is_told))
        .await?;

    let http = reqwest::Client::builder().no_proxy().build()?;
    let metrics = http.get(format!("{}/metrics", bank.devnet.manifest().gateways[0])).send().await?;
    assert!(metrics.text().await?.contains("\nfederation_shortfall_sats 0"));

    let custody = async |arguments: &str| {
        let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_custody"));
        command.args(arguments.split(' ')).current_dir(bank.devnet.dir());
        let output = command.env("CUSTODY_GATEWAY", &bank.devnet.manifest().gateways[0]).output().await?;
        anyhow::Ok((output.status.success(), String::from_utf8(output.stdout)?))
    };
    for command in ["status", "audit --genesis genesis.toml"] {
        let (passed, said) = custody(command).await?;
        assert!(passed && said.contains("NOT IN FULL") && said.contains("5,000,000 sat of held"), "{said}");
    }

    let fortune = TxOut { value: Amount::from_int_btc(1_000), script_pubkey };
    bank.devnet.ledger().pay(&[fortune], true).await?;
    let is_frozen = |alarm: &Alarm| alarm.code == "coins_frozen";
    eventually("the alarm", async || bank.gateways[0].alarms().await.ok()?.items.into_iter().find(is_frozen))
        .await?;
    let reserves = bank.gateways[0].reserves().await?;
    assert_eq!(reserves.frozen_held, Amount::from_sat(100_005_000_000));
    assert_eq!(reserves.shortfall, Some(reserves.frozen_held - reserves.reserve.to_unsigned()?));
    assert!(custody("status").await?.1.contains("NO, short by"));
    let (passed, said) = custody("audit --genesis genesis.toml").await?;
    assert!(!passed && said.contains("NO, short by"), "{said}");
    assert_eq!(verdict(&bank.ask(0, &bank.request(0, 10_000)).await), "200", "a stranger stops nothing");

    let names_them =
        |alarm: &Alarm| alarm.code == "bequest_failed" && alarm.message.contains("s1, s2, s3, s4");
    eventually("the alarm", async || {
        bank.gateways[0].alarms().await.ok()?.items.into_iter().find(names_them)
    })
    .await?;
    assert!(custody("status").await?.1.contains("NOT YET INHERITED from the members of epoch 0"));
    let (passed, said) = custody("motion --genesis genesis.toml new forfeit 0 --out forfeit.motion").await?;
    assert!(passed && said.contains("2 that are held now, with 100,005,000,000 sat"), "{said}");
    bank.devnet.vote(Action::Forfeit { epoch: federation::Epoch(0) }).await?;
    let after = bank.gateways[0].reserves().await?;
    assert_eq!(
        (after.lost.amount, after.held.count, after.shortfall),
        (reserves.frozen_held, 0, Some(Amount::ZERO))
    );
    assert_eq!(
        bank.gateways[0].all_deposits(None).await?.iter().filter(|it| it.lost && it.reason.is_some()).count(),
        2
    );
    assert!(custody("status").await?.1.contains("retired, FORFEITED"));
    let with_ledger = format!("audit --genesis genesis.toml --ledger {}", bank.devnet.manifest().ledger);
    for command in ["status", &with_ledger] {
        let (passed, said) = custody(command).await?;
        assert!(
            passed && said.contains("yes; 100,005,000,000 sat paid to forfeited keys are lost"),
            "{said}"
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_gateway_knows_which_withdrawals_still_wait() -> Result<()> {
    let bank = Bank::open(Options::quick().with("snapshot_interval", 20)).await?;
    bank.devnet.pause("ledger")?;
    bank.ask(0, &bank.request(0, 10_000)).await?;
    let accepted = bank.recorder.catch_up().await?.position();
    let snapshots = bank.devnet.data_dir("g2").join("snapshots");
    eventually("a later snapshot", async || {
        let names = std::fs::read_dir(&snapshots).ok()?.flatten().map(|file| file.file_name());
        let mut positions = names.filter_map(|name| name.to_str()?.split('-').next()?.parse::<u64>().ok());
        positions.any(|position| position > accepted.0).then_some(())
    })
    .await?;
    bank.devnet.stop("g2").await?;
    bank.devnet.start("g2").await?;
    bank.devnet.await_ready("g2").await?;
    let waits = async |gateway: usize| {
        eventually("the waits", async || bank.gateways[gateway].waits().await.ok().filter(|it| it.caught_up))
            .await
    };
    let (before, after) = (waits(0).await?, waits(1).await?);
    assert_eq!((before.waiting, after.waiting), (1, 1), "a restart has hidden the withdrawal that waits");
    assert!(after.oldest_waiting_ms >= before.oldest_waiting_ms, "{before:?} {after:?}");

    bank.devnet.resume("ledger")?;
    eventually("its end", async || bank.gateways[1].waits().await.ok().filter(|it| it.waiting == 0)).await?;
    bank.close(1).await
}

/// A gateway that answers `/v1/replicas` with this after this long, and sends every other call on to `other`.
async fn with_replicas(replicas: Value, delay_ms: u64, other: String) -> Result<String> {
    let answer = async move || {
        tokio::time::sleep(std::time::Duration::from_millis(delay_ms)).await;
        axum::Json(replicas)
    };
    let send_on = async move |uri: axum::http::Uri| {
        let http = reqwest::Client::builder().no_proxy().build().expect("it needs nothing");
        let answer = http.get(format!("{other}{uri}")).send().await.expect("the gateway runs");
        (answer.status(), answer.headers().clone(), answer.bytes().await.expect("the gateway runs"))
    };
    let router = axum::Router::new().route("/v1/replicas", axum::routing::get(answer)).fallback(send_on);
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}", listener.local_addr()?);
    tokio::spawn(async { axum::serve(listener, router).await });
    Ok(url)
}

#[tokio::test(flavor = "multi_thread")]
async fn no_replica_is_let_go_on_the_word_of_a_gateway_that_is_behind() -> Result<()> {
    let bank = Bank::open(Options::quick()).await?;
    let real = bank.devnet.manifest().gateways[0].clone();
    let mut present = json!(bank.gateways[0].replicas().await?);
    let mut past = present.clone();
    present["position"] = json!(1_000_000_000);
    (past["position"], past["items"], past["former"]) = (json!(1), json!([]), json!(["b4"]));
    let (far, behind) =
        (with_replicas(present, 1_500, real.clone()).await?, with_replicas(past, 0, real).await?);
    for (gateways, words) in [(format!("{far},{behind}"), "b4 is still needed"), (behind, "is behind")] {
        eventually(words, async || {
            let ask = bank.devnet.custody(&["may-leave", "b4", "--gateway", &gateways]);
            let output = tokio::process::Command::from(ask).output().await.ok()?;
            assert!(!output.status.success(), "a replica that votes is let go");
            String::from_utf8_lossy(&output.stderr).contains(words).then_some(())
        })
        .await?;
    }
    Ok(())
}
