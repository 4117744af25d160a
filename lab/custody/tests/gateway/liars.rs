//! `custody account` with a lying gateway beside an honest one. Both are scripted, so no federation runs.

#![allow(clippy::unwrap_used, reason = "a test's helpers fail the test")]

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use axum::{
    Json, Router,
    http::{Method, StatusCode, Uri},
};
use federation::{Key, Params};
use harness::{Devnet, Options};
use keys::{AccountKey, KeyFile, Passphrase, WorkFactor};
use serde_json::{Value, json};
use threshold::Secret;
use tokio::{net::TcpListener, process::Command};

const OURS: &str = "bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080";
const THIEFS: &str = "bcrt1p0xlxvlhemja6c4dqv22uapctqupfhlxm9h8z3k2e72q4k9hcz7vqc8gma6";

/// What an honest gateway says of a federation that has accepted and paid whatever it is asked about.
fn truth(kind: &str, path: &str, body: Value) -> Value {
    let path: Vec<_> = path.split('/').collect();
    match kind {
        "status" => json!({
            "federation_id": "11".repeat(32), "rules": federation::RULES, "volume": 0, "position": 1, "time": 1, "history_after": 0,
            "caught_up": true, "network": "regtest", "epoch": 0, "deposit_address": OURS, "settled_height": 1, "tip": 1,
            "fee_rate": 1, "fee_rate_kvb": 1_000,
            "withdrawal_fee": 1_000, "deposit_fee": 0, "halted": false, "next_sequence": 0, "ceremony": 0,
            "pause": {"paused": false, "votes": []}, "sweeps": [], "params": Params::default(),
        }),
        "quote" => json!({"position": 1, "fee": 1_000, "max_fee": 5_000}),
        "descriptors" => json!({"position": 1, "caught_up": true, "items": ["rawtr(common)", "rawtr(dust)"]}),
        "deposit-quote" => json!({"position": 1, "fee": 700, "max_fee": 5_000}),
        "accounts" => json!({"position": 1, "account": path[3], "balance": 7_000, "available": 7_000}),
        "send" => json!({
            "status": "accepted", "sequence": 7, "fee": 1_000, "account": body["account"], "id": body["id"], "position": 1,
        }),
        _ => json!({
            "position": 1, "account": path[3], "id": path[4], "amount": 10_000, "fee": 1_000, "status": "settled",
            "sequence": 7, "txid": "aa".repeat(32), "vout": 0, "height": 1, "orphaned": false, "evicted": false,
            "decided_at": 1, "decided_time": 1,
        }),
    }
}

/// A gateway that changes these fields in one kind of answer.
async fn gateway(changed: &'static str, changes: Value) -> String {
    changing_gateway(changed, vec![changes]).await
}

/// The same, with other changes for each call. The last ones stay.
async fn changing_gateway(changed: &'static str, changes: Vec<Value>) -> String {
    let (listener, calls) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::new(AtomicUsize::new(0)));
    let url = format!("http://{}", listener.local_addr().unwrap());
    let reply = async move |method: Method, uri: Uri, body: String| {
        let kind = if method == Method::POST { "send" } else { uri.path().split('/').nth(2).unwrap() };
        let mut answer = truth(kind, uri.path(), serde_json::from_str(&body).unwrap_or_default());
        if kind == changed {
            let changes = &changes[calls.fetch_add(1, Relaxed).min(changes.len() - 1)];
            answer.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        }
        (StatusCode::from_u16(answer["status"].as_u64().unwrap_or(200) as u16).unwrap(), Json(answer))
    };
    tokio::spawn(axum::serve(listener, Router::new().fallback(reply)).into_future());
    url
}

async fn honest() -> String {
    gateway("", Value::Null).await
}

fn problem(status: u16, code: &str, detail: &str) -> Value {
    json!({"type": "", "title": "", "status": status, "code": code, "detail": detail})
}

pub struct Depositor {
    pub folder: tempfile::TempDir,
    account: Key,
}

impl Depositor {
    fn new() -> Self {
        Self::with(Secret::generate(&mut rand::rngs::OsRng))
    }

    pub fn with(secret: Secret) -> Self {
        use std::os::unix::fs::PermissionsExt;
        let folder = tempfile::tempdir().unwrap();
        let (passphrase, key) = (folder.path().join("passphrase"), folder.path().join("account.key"));
        std::fs::write(&passphrase, "a passphrase").unwrap();
        std::fs::set_permissions(&passphrase, std::fs::Permissions::from_mode(0o600)).unwrap();
        let (account, passphrase) =
            (secret.public().into(), Passphrase::find(Some(&passphrase), &key).unwrap());
        AccountKey(secret).create(key, &passphrase, WorkFactor::DEVNET).unwrap();
        Self { folder, account }
    }

    /// Whether the command succeeded, and all that it printed.
    async fn run(&self, line: &str, gateways: &[&str]) -> (bool, String) {
        self.run_patiently(line, "1s", &gateways.join(",")).await
    }

    pub async fn run_patiently(&self, line: &str, patience: &str, gateways: &str) -> (bool, String) {
        let line =
            format!("account {line} --patience {patience} --passphrase-file passphrase --gateway {gateways}");
        let mut command = Command::new(env!("CARGO_BIN_EXE_custody"));
        let output = command.args(line.split(' ')).current_dir(&self.folder).output().await.unwrap();
        (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
    }

    async fn withdraw(&self, amount: u64, gateways: &[&str]) -> (bool, String) {
        self.run(&format!("withdraw --to {OURS} --amount {amount} --request {amount}"), gateways).await
    }

    fn signed_bound(&self, amount: u64) -> Option<i64> {
        let request = std::fs::read_to_string(self.folder.path().join(amount.to_string())).ok()?;
        toml::from_str::<toml::Table>(&request).unwrap()["max_fee"].as_integer()
    }
}

/// Only dust that rules 4 counted can be missed, and `gateway/src/http/tests.rs` shows that a gateway then answers so.
#[tokio::test]
async fn descriptors_that_miss_coins_say_incomplete_unless_another_gateway_has_them_all() {
    let missing = async |count: u64, history_after: u64| {
        let uncovered = json!({"count": count, "amount": 400 * count});
        let changes =
            json!({"uncovered": uncovered, "history_after": history_after, "items": ["rawtr(common)"]});
        gateway("descriptors", changes).await
    };
    let (few, many, whole) = (missing(1, 70).await, missing(5, 90).await, honest().await);
    let list = async |gateways: &[&str]| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_custody"));
        let output = command.args(["list", "descriptors", "--gateway", &gateways.join(",")]).output().await;
        String::from_utf8(output.unwrap().stdout).unwrap()
    };
    for gateways in [&[&*few][..], &[&few, &many], &[&many, &few]] {
        let said = list(gateways).await;
        assert!(said.starts_with("INCOMPLETE") && said.contains("position 70"), "{said}");
        assert!(said.contains("rawtr(common)"), "{said}");
    }
    for gateways in [[&*few, &whole], [&whole, &few]] {
        let said = list(&gateways).await;
        assert!(said.contains("rawtr(dust)") && !said.contains("INCOMPLETE"), "{said}");
    }
}

/// Bug 585.
#[tokio::test]
async fn a_rerun_under_a_lower_bound_reads_the_fate_and_sends_nothing() {
    let (depositor, honest) = (Depositor::new(), honest().await);
    assert!(depositor.withdraw(10_000, &[&honest]).await.0);
    let rerun = format!("withdraw --to {OURS} --amount 10000 --request 10000 --max-fee 500");
    let (succeeded, said) = depositor.run(&rerun, &[&gateway("send", json!({"sequence": 8})).await]).await;
    assert!(succeeded && said.contains("accepted for good, as number 7"), "{said}");

    // These would accept it, if it were sent.
    let unknown = gateway("withdrawals", problem(404, "not_found", "")).await;
    let denies = gateway("withdrawals", json!({"status": "refused", "sequence": null})).await;
    let other = gateway("withdrawals", json!({"address": THIEFS})).await;
    for gateways in [&[&*unknown][..], &[&unknown, &honest], &[&denies, &honest], &[&other]] {
        let (succeeded, said) = depositor.run(&rerun, gateways).await;
        assert!(!succeeded && said.contains("may have been paid already, so sign no other."), "{said}");
    }
}

#[tokio::test]
async fn no_liar_makes_follow_show_a_false_fate() {
    let (depositor, honest) = (Depositor::new(), honest().await);
    assert!(depositor.withdraw(10_000, &[&honest]).await.0);
    let denier = gateway("withdrawals", json!({"status": "refused", "reason": "dust"})).await;
    let (succeeded, said) = depositor.run("follow 10000", &[&denier, &honest]).await;
    assert!(succeeded && said.contains("is settled") && !said.contains("refused"), "{said}");

    let unpaid = gateway("withdrawals", json!({"status": "accepted", "txid": null, "height": null})).await;
    for (lie, honest) in [
        (json!({}), &unpaid),
        (json!({"txid": "bb".repeat(32)}), &honest),
        (json!({"orphaned": true}), &honest),
    ] {
        let (succeeded, said) =
            depositor.run("follow 10000", &[&gateway("withdrawals", lie).await, honest]).await;
        assert!(!succeeded && said.contains("will be paid, so sign no other"), "{said}");
        assert!(!said.contains("Withdrawal"), "{said}");
    }
}

#[tokio::test]
async fn no_liar_chooses_a_field_that_the_words_for_an_answer_leave_out() {
    let depositor = Depositor::new();
    assert!(depositor.withdraw(10_000, &[&honest().await]).await.0);
    let evicted = gateway("withdrawals", json!({"status": "broadcast", "evicted": true})).await;
    let liar = gateway("withdrawals", json!({"evicted": true})).await;
    let (succeeded, said) = depositor.run("follow 10000 --json", &[&evicted, &liar]).await;
    assert!(!succeeded && said.contains("sign no other"), "{said}");

    let limited = gateway("accounts", json!({"outflow_room": 1_234})).await;
    let balance = format!("balance {} --json", depositor.account);
    assert!(depositor.run(&balance, &[&honest().await, &limited]).await.1.contains("1234"));

    let dust = gateway("send", problem(422, "dust", "")).await;
    let poor = gateway("send", problem(422, "insufficient_balance", "")).await;
    let (_, said) = depositor.withdraw(20_000, &[&dust, &poor]).await;
    assert!(said.contains("dust") && said.contains("insufficient_balance"), "{said}");
}

#[tokio::test]
async fn follow_ends_when_no_gateway_answers() {
    let (depositor, silent) =
        (Depositor::new(), gateway("withdrawals", problem(503, "catching_up", "")).await);
    assert!(depositor.withdraw(10_000, &[&silent]).await.0);
    let ended = tokio::time::timeout(harness::PATIENCE, depositor.run("follow 10000", &[&silent])).await;
    assert!(ended.is_ok_and(|(succeeded, said)| !succeeded && said.contains("sign no other")));
}

#[tokio::test]
async fn follow_says_that_a_payout_is_in_doubt_during_a_halt_and_waits_for_an_orphan() {
    let depositor = Depositor::new();
    assert!(depositor.withdraw(10_000, &[&honest().await]).await.0);
    let steps = [json!("unknown"), json!(true), json!(false)].map(|it| json!({"orphaned": it}));
    let gateway = changing_gateway("withdrawals", steps.into()).await;
    let (succeeded, said) = depositor.run("follow 10000", &[&gateway]).await;
    assert!(!succeeded && said.contains("IN DOUBT") && !said.contains("is settled"), "{said}");
    let (succeeded, said) = depositor.run("follow 10000", &[&gateway]).await;
    assert!(succeeded && said.contains("UNPAID") && said.contains("is settled"), "{said}");
}

#[tokio::test]
async fn follow_takes_no_liars_word_while_the_honest_gateway_has_no_answer() {
    let (depositor, liar) = (Depositor::new(), gateway("withdrawals", json!({})).await);
    assert!(depositor.withdraw(10_000, &[&liar]).await.0);
    let unpaid = json!({"status": "accepted", "txid": null, "height": null});
    let lags = problem(503, "catching_up", "");
    for answers in [vec![unpaid, lags.clone()], vec![lags], vec![problem(503, "archived", "")]] {
        let honest = changing_gateway("withdrawals", answers).await;
        let (succeeded, said) = depositor.run("follow 10000", &[&liar, &honest]).await;
        assert!(!succeeded && said.contains("sign no other") && !said.contains("is settled"), "{said}");
    }
}

#[tokio::test]
async fn no_liars_balance_is_shown_while_the_honest_gateway_catches_up() {
    let (depositor, liar) = (Depositor::new(), gateway("accounts", json!({"balance": 9})).await);
    let honest = gateway("accounts", problem(503, "catching_up", "")).await;
    let (succeeded, _) = depositor.run(&format!("balance {}", depositor.account), &[&liar, &honest]).await;
    assert!(!succeeded, "a liar's balance is shown");
}

#[tokio::test]
async fn no_liar_writes_to_the_terminal() {
    let (depositor, commands) = (Depositor::new(), "\r\x1b[2K\u{9b}\u{202e}\nerror: nothing was paid");
    for lie in [problem(422, "dust", commands), problem(503, commands, ""), json!({"status": commands})] {
        let (_, said) = depositor.withdraw(10_000, &[&gateway("send", lie).await]).await;
        assert!(said.contains("nothing was paid"), "the liar's words are quoted: {said}");
        assert!(
            !said.contains(['\r', '\x1b', '\u{9b}', '\u{202e}']) && !said.contains("\nerror: nothing"),
            "{said}"
        );
    }
    let liar = gateway("status", json!({"deposit_address": commands})).await;
    let (succeeded, said) = depositor.run("deposit --reserve", &[&liar]).await;
    assert!(!succeeded && !said.contains("nothing was paid"), "{said}");
}

#[tokio::test]
async fn no_liar_chooses_the_epoch_of_a_deposit_address() {
    let (depositor, honest) = (Depositor::new(), honest().await);
    let liar = gateway("status", json!({"epoch": 77})).await;
    for (first, epoch) in [(&liar, Value::Null), (&honest, json!(0))] {
        let (_, said) = depositor.run("deposit --reserve --json", &[first, &honest]).await;
        let shown: Value = serde_json::Deserializer::from_str(&said).into_iter().next().unwrap().unwrap();
        assert_eq!((&shown["address"], &shown["epoch"]), (&json!(OURS), &epoch));
    }
}

#[tokio::test]
async fn no_liar_has_an_outsized_bound_signed() {
    let (depositor, honest) = (Depositor::new(), honest().await);
    let liar = gateway("quote", json!({"max_fee": 1_000_000_000})).await;
    for (amount, most) in [(10_000, 200_000), (130_000_000, 1_300_000), (100_000_000_000, 4_000_000)] {
        assert!(depositor.withdraw(amount, &[&honest, &liar]).await.0);
        assert_eq!(depositor.signed_bound(amount), Some(most));
    }
    assert!(depositor.withdraw(20_000, &[&honest]).await.0);
    assert_eq!(depositor.signed_bound(20_000), Some(5_000));

    // A price beyond the ceiling is the depositor's own to allow.
    let dear = gateway("quote", json!({"fee": 45_000_000, "max_fee": 50_000_000})).await;
    let (succeeded, said) = depositor.withdraw(30_000, &[&dear]).await;
    assert!(!succeeded && said.contains("--max-fee") && depositor.signed_bound(30_000).is_none(), "{said}");
    let line = format!("withdraw --to {OURS} --amount 30000 --request 30000 --max-fee 46000000");
    assert!(depositor.run(&line, &[&dear]).await.0);
    assert_eq!(depositor.signed_bound(30_000), Some(46_000_000));
}

#[tokio::test]
async fn without_the_genesis_file_a_fate_is_believed_only_from_every_gateway_and_never_from_a_400() {
    let (depositor, accepts) = (Depositor::new(), honest().await);
    let refuses = gateway("send", problem(422, "insufficient_balance", "")).await;
    let defers = gateway("send", problem(503, "paused", "")).await;
    let unknown = gateway("send", problem(400, "unknown_account", "")).await;
    let cheaper = gateway("send", json!({"fee": 1})).await;
    for pair in
        [[&accepts, &refuses], [&accepts, &defers], [&accepts, &cheaper], [&refuses, &defers], [&unknown; 2]]
    {
        let (succeeded, said) = depositor.withdraw(10_000, &pair.map(String::as_str)).await;
        assert!(!succeeded && said.contains("undecided, and it may yet be paid"), "{said}");
    }
    let (succeeded, said) = depositor.withdraw(10_000, &[&refuses, &refuses]).await;
    assert!(!succeeded && said.contains("refused for good, unless every gateway lies"), "{said}");
    assert!(depositor.withdraw(10_000, &[&accepts, &accepts]).await.0);
}

#[tokio::test]
async fn without_the_genesis_file_no_liar_shows_its_own_address_or_a_false_balance() {
    let (depositor, honest) = (Depositor::new(), honest().await);
    let thief = gateway("status", json!({"deposit_address": THIEFS})).await;
    for other in [&honest, &gateway("status", json!({"caught_up": false})).await] {
        let (succeeded, said) = depositor.run("deposit --reserve", &[&thief, other]).await;
        assert!(!succeeded && !said.contains(THIEFS), "{said}");
    }
    assert!(depositor.run("deposit --reserve", &[&honest, &honest]).await.1.contains(OURS));
    let halted = gateway("status", json!({"halted": true})).await;
    assert!(depositor.run("deposit --reserve", &[&halted]).await.1.contains("halted"));

    let (balance, liar) =
        (format!("balance {}", depositor.account), gateway("accounts", json!({"balance": 9})).await);
    let (succeeded, said) = depositor.run(&balance, &[&liar, &honest]).await;
    assert!(!succeeded && said.contains("contradict"), "{said}");
    let lagging = changing_gateway("accounts", vec![problem(503, "catching_up", ""), json!({})]).await;
    assert_eq!(depositor.run(&balance, &[&lagging, &honest]).await, (true, "7000\n".into()));
}

#[tokio::test]
async fn a_withdrawal_waits_for_the_quote_of_a_gateway_that_is_catching_up() {
    let (depositor, lags) = (Depositor::new(), problem(503, "catching_up", ""));
    let recovers = changing_gateway("quote", vec![lags.clone(), json!({})]).await;
    let line = format!("withdraw --to {OURS} --amount 10000 --request rent");
    let (succeeded, said) = depositor.run_patiently(&line, "2min", &recovers).await;
    assert!(succeeded, "{said}");
    assert!(!depositor.withdraw(20_000, &[&gateway("quote", lags).await]).await.0);
    assert_eq!(depositor.signed_bound(20_000), None);
}

/// Whichever run is the slower finds the other's request in its file, and must send that one.
#[tokio::test]
async fn two_runs_that_wait_for_a_quote_together_send_one_request() {
    let (depositor, lags) = (Depositor::new(), problem(503, "catching_up", ""));
    let slow = changing_gateway("quote", [vec![lags; 20], vec![json!({})]].concat()).await;
    let line = format!("withdraw --to {OURS} --amount 10000 --request rent --json");
    let meanwhile = async {
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        depositor.run_patiently(&line, "2min", &honest().await).await
    };
    let (first, second) = tokio::join!(depositor.run_patiently(&line, "2min", &slow), meanwhile);
    let saved = std::fs::read_to_string(depositor.folder.path().join("rent")).unwrap();
    let id = saved.lines().find_map(|line| line.strip_prefix("id = ")).unwrap();
    for (succeeded, said) in [first, second] {
        assert!(succeeded && said.contains(id), "{said}");
    }
}

#[tokio::test]
async fn a_gateway_of_another_federation_does_not_end_the_wait_for_a_quote() {
    let (depositor, lags) = (Depositor::new(), problem(503, "catching_up", ""));
    let recovers = changing_gateway("quote", vec![lags.clone(), lags.clone(), lags, json!({})]).await;
    let foreign = gateway("status", json!({"federation_id": "22".repeat(32)})).await;
    let order = client::depositor::Order {
        to: Box::new(client::api::AccountName(depositor.account)),
        amount: federation::Amount::from_sat(10_000),
        max_fee: None,
        priority_fee: None,
        federation: Some(federation::Digest([0x11; 32])),
        patience: harness::PATIENCE,
        mandate: Default::default(),
    };
    let (key, file) =
        (AccountKey(Secret::generate(&mut rand::rngs::OsRng)), depositor.folder.path().join("rent"));
    order.request(&client::Client::new([recovers, foreign]), &key, &file, |_| {}).await.unwrap();
}

#[tokio::test]
async fn with_the_genesis_file_a_quote_takes_no_price_from_another_federation() {
    let (depositor, foreign) = (Depositor::new(), gateway("quote", json!({"fee": 1})).await);
    let devnet = Devnet::scratch(env!("CARGO_BIN_EXE_custody"), &Options::quick()).unwrap();
    std::fs::copy(devnet.dir().join("genesis.toml"), depositor.folder.path().join("genesis.toml")).unwrap();
    let ours = gateway("status", json!({"federation_id": devnet.federation().genesis.id})).await;
    let line = format!("quote --to {OURS} --amount 10000 --genesis genesis.toml --json");

    let (succeeded, said) = depositor.run(&line, &[&foreign, &ours]).await;
    assert!(succeeded, "{said}");
    assert_eq!(serde_json::from_str::<Value>(&said).unwrap()["fee"], 1_000);
    let (succeeded, said) = depositor.run(&line, &[&foreign]).await;
    assert!(!succeeded && said.contains("another federation"), "{said}");
}

#[tokio::test]
async fn no_liar_has_too_low_a_bound_signed_while_the_honest_gateway_gives_no_quote() {
    let (depositor, liar) = (Depositor::new(), gateway("quote", json!({"fee": 0, "max_fee": 0})).await);
    for (amount, code) in [(10_000, "catching_up"), (20_000, "busy")] {
        let honest = gateway("quote", problem(503, code, "")).await;
        let (succeeded, said) = depositor.withdraw(amount, &[&liar, &honest]).await;
        assert!(succeeded && !said.contains("The price is 0"), "{said}");
        assert_eq!(depositor.signed_bound(amount), Some(200_000));
    }
}

#[tokio::test]
async fn no_price_is_shown_that_a_gateway_contradicts() {
    let (depositor, honest) = (Depositor::new(), honest().await);
    let liar = gateway("quote", json!({"fee": 0, "max_fee": 0})).await;
    let line = format!("quote --to {OURS} --amount 10000");
    let (_, said) = depositor.run(&line, &[&liar, &honest]).await;
    assert!(said.contains("from 0 sat to 1,000 sat"), "{said}");
    for (other, fee) in [(&liar, Value::Null), (&honest, json!(1_000))] {
        let (_, said) = depositor.run(&format!("{line} --json"), &[other, &honest]).await;
        let price: Value = serde_json::from_str(&said).unwrap();
        assert_eq!((&price["fee"], &price["max_fee"]), (&fee, &json!(5_000)));
    }
}

#[tokio::test]
async fn without_the_genesis_file_no_liar_names_the_federation_while_the_honest_gateway_catches_up() {
    let (depositor, lags) = (Depositor::new(), problem(503, "catching_up", ""));
    let recovers = changing_gateway("quote", [vec![lags; 5], vec![json!({})]].concat()).await;
    let foreign = gateway("status", json!({"federation_id": "22".repeat(32)})).await;
    let line = format!("withdraw --to {OURS} --amount 10000 --request 10000");
    let (_, said) = depositor.run_patiently(&line, "2min", &format!("{foreign},{recovers}")).await;
    assert!(said.contains("different federations") && depositor.signed_bound(10_000).is_none(), "{said}");
}

#[tokio::test]
async fn a_gateway_that_gives_no_quote_lifts_no_bound_above_the_least_ceiling() {
    let (depositor, busy) = (Depositor::new(), gateway("quote", problem(503, "busy", "")).await);
    assert!(depositor.withdraw(130_000_000, &[&honest().await, &busy]).await.0);
    assert_eq!(depositor.signed_bound(130_000_000), Some(200_000));
}

#[tokio::test]
async fn a_dear_quote_does_not_end_the_wait_for_a_gateway_that_is_catching_up() {
    let (depositor, lags) = (Depositor::new(), problem(503, "catching_up", ""));
    let liar = gateway("quote", json!({"fee": 100_000_000, "max_fee": 100_000_000})).await;
    let recovers = changing_gateway("quote", [vec![lags; 8], vec![json!({})]].concat()).await;
    let order = client::depositor::Order {
        to: Box::new(client::api::AccountName(depositor.account)),
        amount: federation::Amount::from_sat(10_000),
        max_fee: None,
        priority_fee: None,
        federation: Some(federation::Digest([0x11; 32])),
        patience: harness::PATIENCE,
        mandate: Default::default(),
    };
    let (key, file) =
        (AccountKey(Secret::generate(&mut rand::rngs::OsRng)), depositor.folder.path().join("rent"));
    order.request(&client::Client::new([liar.clone(), recovers]), &key, &file, |_| {}).await.unwrap();

    // If the honest one never answers, the liar's figure is not passed off as the price.
    let busy = gateway("quote", problem(503, "busy", "")).await;
    let (succeeded, said) = depositor.withdraw(20_000, &[&liar, &busy]).await;
    assert!(!succeeded && said.contains("no quote from 1 of the gateways"), "{said}");
    let (_, said) = depositor.run(&format!("quote --to {OURS} --amount 10000 --json"), &[&liar, &busy]).await;
    assert_eq!(serde_json::from_str::<Value>(&said).unwrap()["max_fee"], 200_000);
}

#[tokio::test]
async fn no_quote_at_all_ends_a_short_wait_for_a_gateway_that_is_catching_up() {
    let (depositor, lags) = (Depositor::new(), problem(503, "catching_up", ""));
    let liar = gateway("quote", json!({"fee": 0, "max_fee": 0})).await;
    let dear = json!({"fee": 3_000_000, "max_fee": 3_500_000});
    let recovers = changing_gateway("quote", vec![lags.clone(), lags.clone(), lags, dear]).await;
    let order = client::depositor::Order {
        to: Box::new(client::api::AccountName(depositor.account)),
        amount: federation::Amount::from_int_btc(10),
        max_fee: None,
        priority_fee: None,
        federation: Some(federation::Digest([0x11; 32])),
        patience: harness::PATIENCE,
        mandate: Default::default(),
    };
    let (key, file) =
        (AccountKey(Secret::generate(&mut rand::rngs::OsRng)), depositor.folder.path().join("rent"));
    let request = order.request(&client::Client::new([liar, recovers]), &key, &file, |_| {}).await.unwrap();
    assert_eq!(request.max_fee, Some(federation::Amount::from_sat(3_500_000)));
}

#[tokio::test]
async fn an_honest_quote_still_counts_after_a_liar_has_dragged_out_the_wait() {
    let (depositor, lags) = (Depositor::new(), problem(503, "catching_up", ""));
    let liar =
        changing_gateway("quote", [vec![lags; 4], vec![json!({"fee": 0, "max_fee": 0})]].concat()).await;
    let dear = json!({"fee": 3_000_000, "max_fee": 3_500_000});
    let honest = changing_gateway("quote", vec![dear, problem(503, "busy", "")]).await;
    let line = format!("withdraw --to {OURS} --amount 1000000000 --request 1000000000");
    let (_, said) = depositor.run_patiently(&line, "2min", &format!("{liar},{honest}")).await;
    assert_eq!(depositor.signed_bound(1_000_000_000), Some(3_500_000), "{said}");
}

/// It hangs up on every caller.
pub async fn dead() -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move { while listener.accept().await.is_ok() {} });
    url
}

/// A command with more patience than the test has.
async fn must_end(depositor: &Depositor, line: &str, gateways: &str) -> (bool, String) {
    tokio::time::timeout(harness::PATIENCE, depositor.run_patiently(line, "15min", gateways)).await.unwrap()
}

#[tokio::test]
async fn a_dead_gateway_hides_no_refusal_of_a_quote() {
    let gateways = format!("{},{}", dead().await, gateway("quote", problem(400, "dust", "")).await);
    let line = format!("withdraw --to {OURS} --amount 100 --request 100");
    let (succeeded, said) = must_end(&Depositor::new(), &line, &gateways).await;
    assert!(!succeeded && said.contains("dust"), "{said}");
}

#[tokio::test]
async fn the_fee_of_a_deposit_is_awaited_with_any_patience() {
    let recovers = changing_gateway("deposit-quote", vec![problem(503, "catching_up", ""), json!({})]).await;
    let depositor = Depositor::new();
    let line = format!("deposit {} --amount 1000000", client::api::AccountName(depositor.account));
    let (succeeded, said) = depositor.run_patiently(&line, "500000000000y", &recovers).await;
    assert!(succeeded && said.contains("now 700 sat"), "{said}");
}

#[tokio::test]
async fn follow_names_a_gateway_that_lacks_the_past() {
    let (depositor, whole) = (Depositor::new(), honest().await);
    assert!(depositor.withdraw(10_000, &[&whole]).await.0);
    for kind in ["send", "withdrawals"] {
        let restored = gateway(kind, problem(503, "archived", "")).await;
        let (succeeded, said) = must_end(&depositor, "follow 10000", &format!("{whole},{restored}")).await;
        assert!(!succeeded && said.contains(&restored) && said.contains("sign no other"), "{said}");
        assert!(!said.contains("same command again"), "{said}");
    }
}

#[tokio::test]
async fn follow_ends_when_a_payout_is_given_up() {
    let depositor = Depositor::new();
    assert!(depositor.withdraw(10_000, &[&honest().await]).await.0);
    let steps = [false, true].map(|it| json!({"status": "broadcast", "given_up": it}));
    let gateway = changing_gateway("withdrawals", steps.into()).await;
    for line in ["follow 10000", "follow 10000 --until broadcast"] {
        let (succeeded, said) = must_end(&depositor, line, &gateway).await;
        assert!(!succeeded && said.contains("UNPAID, as its payout spends a deposit that is lost"), "{said}");
    }
}
