//! Operators keep their disks bounded, and bring back nodes that lack the past, as the runbook says.

use std::fs;

use crate::founders::Founders;
use crate::machine::{Machine, eventually};

const BOB: usize = 1;
const CAROL: usize = 2;
const DAVE: usize = 3;

pub async fn wipe(machine: &mut Machine, role: &'static str) {
    machine.kill(role).await;
    fs::remove_dir_all(machine.file(&format!("{role}-data"))).unwrap();
    machine.start(role);
}

#[tokio::test]
async fn the_first_volume_is_archived_and_pruned_and_nodes_that_lack_it_come_back() {
    let mut founders = Founders::found_with("--set snapshot_interval=100").await;
    founders.assert_pays().await;
    let paid = founders.alice().json("list withdrawals").await["items"][0].clone();
    let key = founders.alice().json("audit --genesis genesis.toml").await["epochs"][0]["group_key"].clone();
    let (source, account) = (founders.operators[DAVE].replica_url(), founders.account.clone());
    founders.alice().step("end-volume").await;
    founders.alice().retry("review").await;
    founders.operators[CAROL].hot.kill("signer").await;
    founders.vote_unchecked([0, BOB, DAVE]).await;

    for operator in &mut founders.operators {
        let hot = operator.hot.set("SOURCE", &source).set("GROUP_KEY", key.as_str().unwrap());
        assert!(hot.step("prune").await.contains("pruned: 0"));
        assert!(hot.step("archive").await.contains("1 withdrawals"));
        let end = hot.json("audit --genesis genesis.toml --log archive/*.log").await["position"].as_u64();
        eventually("a later bookmark", async || {
            hot.retry("bookmark").await;
            let names = fs::read_dir(hot.file("bookmarks")).unwrap().map(|file| file.unwrap().file_name());
            let position = |name: std::ffi::OsString| name.to_str()?.split('-').next()?.parse::<u64>().ok();
            (names.filter_map(position).max() > end).then_some(())
        })
        .await;
    }
    for operator in &founders.operators {
        eventually("a pruning", async || {
            operator.hot.step("prune").await.contains("pruned: 1").then_some(())
        })
        .await;
        assert!(!operator.hot.file("bulletin-data/bulletin/log").exists());
    }
    assert!(founders.alice().step("archive").await.contains("continued from"));
    let alice =
        founders.operators[0].hot.set("ACCOUNT", account).set("REQUEST_ID", paid["id"].as_str().unwrap());
    let found = alice.step("find").await;
    assert!(found.contains("as withdrawal 0") && found.contains(paid["txid"].as_str().unwrap()), "{found}");

    // Only Carol, whose signer stopped in volume 0, keeps the archive.
    for index in [0, BOB, DAVE] {
        fs::remove_dir_all(founders.operators[index].hot.file("archive")).unwrap();
    }
    founders.operators[CAROL].hot.start("signer");
    wipe(&mut founders.operators[0].hot, "gateway").await;
    let bob = &mut founders.operators[BOB];
    wipe(&mut bob.hot, "signer").await;
    wipe(&mut bob.hot, "bulletin").await;
    eventually("Bob's replica", async || bob.replica_is_ready().await.then_some(())).await;
    let is_in_reach = async || (!bob.hot.step("restore").await.contains("cannot reach")).then_some(());
    eventually("the replicas of today", is_in_reach).await;
    founders.alice().await_json("status", "/caught_up", true).await;
    founders.depositor.assert_fails("custody account follow *.request", "custody log find").await;

    // Now the log needs Bob, and the key both Bob and Carol.
    founders.operators[DAVE].hot.kill("signer").await;
    founders.operators[DAVE].hot.kill("bulletin").await;
    founders.assert_pays().await;
    founders.alice().step("end-volume").await;

    // Bob's emptied replica may have copied the volume.
    founders.operators[BOB].hot.kill("bulletin").await;
    fs::remove_dir_all(founders.operators[CAROL].hot.file("archive")).unwrap();
    let audit = founders.alice().attempt("custody audit --genesis genesis.toml").await;
    let said = String::from_utf8_lossy(&audit.stderr);
    assert!(!audit.status.success() && said.contains("the replicas do not have volume 0"), "{said}");
}

#[tokio::test]
async fn commands_find_the_data_of_a_node_that_the_shipped_unit_runs() {
    let mut founders = Founders::found_without_money().await;
    let bob = &mut founders.operators[BOB];
    eventually("Bob's replica", async || bob.replica_is_ready().await.then_some(())).await;
    bob.hot.kill("bulletin").await;
    bob.hot.run("mv bulletin-data state").await;
    // The second start finds the link that the first has made.
    for _ in 0..2 {
        bob.hot.start_by_the_unit("bulletin");
        eventually("Bob's replica", async || bob.replica_is_ready().await.then_some(())).await;
        assert!(service::DataDir::is_locked(bob.hot.file("state")));
        assert!(bob.hot.step("restore-replica").await.contains("a node is running on it"));
        assert!(bob.hot.step("prune").await.contains("pruned: 0"));
        bob.hot.kill("bulletin").await;
    }
}
