//! Operators keep their disks bounded, and bring back nodes that lack the past, as the runbook says.

use std::fs;

use crate::founders::Founders;

const BOB: usize = 1;
const CAROL: usize = 2;

#[tokio::test]
async fn new_nodes_start_from_a_bookmark_and_the_log_answers_for_an_older_request() {
    let mut founders = Founders::found_with("--set snapshot_interval=100").await;
    founders.assert_pays().await;
    let paid = founders.alice().json("list withdrawals").await["items"][0].clone();
    let key = founders.alice().json("audit --genesis genesis.toml").await["epochs"][0]["group_key"].clone();
    let (source, account) = (founders.operators[BOB].replica_url(), founders.account.clone());

    let alice = &mut founders.operators[0].hot;
    alice.set("SOURCE", source).set("GROUP_KEY", key.as_str().unwrap()).retry("bookmark").await;
    for role in ["signer", "gateway"] {
        alice.kill(role).await;
        fs::remove_dir_all(alice.file(&format!("{role}-data"))).unwrap();
        alice.start(role);
    }
    alice.await_json("status", "/caught_up", true).await;
    let found =
        alice.set("ACCOUNT", account).set("REQUEST_ID", paid["id"].as_str().unwrap()).step("find").await;
    assert!(
        found.contains("accepted, as withdrawal 0") && found.contains(paid["txid"].as_str().unwrap()),
        "{found}"
    );

    // Now the key needs Alice.
    founders.operators[CAROL].hot.kill("signer").await;
    founders.assert_pays().await;
}
