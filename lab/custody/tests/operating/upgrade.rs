//! A federation under load changes its rules, with real builds. `lab/upgrade/run` plays this from each release to
//! this build, and from this build to an imagined next one. That refuses withdrawals of less than 5,000 sat, and its state
//! has a further field.
//!
//! No one build can follow this log, so the promises are checked on what the clients and the ledger saw.

use std::time::Duration;

use federation::{RULES, RequestId, Rules};
use tokio::time::sleep;

use crate::documents::{self, step};
use crate::founders::Founders;
use crate::machine::{Machine, eventually};
use crate::payer::{Payer, check_the_ledger};
use crate::releases::{self, Release};
use crate::replacement::bring_in_erin;

const BOB: usize = 1;
const CAROL: usize = 2;
const DAVE: usize = 3;

/// Enough for real rules, and dust under the imagined ones.
const SMALL: u64 = 2_000;

/// The rules before the last upgrade.
fn old() -> Rules {
    if documents::released().is_some() { Rules(RULES.0 - 1) } else { RULES }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "it needs a second build: lab/upgrade/run makes that, and runs this"]
async fn a_federation_under_load_changes_its_rules_and_a_late_operator_follows() {
    let releases = releases::all();
    let (next, earlier) = releases.split_last().unwrap();
    let mut founders = Founders::found().await;
    let payer = Payer::funded(&founders).await;
    let (early, late) = (payer.request(SMALL), 9_000);
    let mut accepted = vec![(payer.accept(&early).await, SMALL)];
    let load = payer.start_load(10_000);

    pass_through(&mut founders, &payer, earlier).await;
    for operator in &mut founders.operators {
        operator.hot.set("RELEASE", &next.binary).set("RULES", next.rules);
    }
    start_early_with_a_download(&mut founders.operators[BOB].hot).await;
    assert!(founders.alice().step("propose-upgrade").await.contains(&format!("Rules: {} -> ", old())));
    install_for_all_but_dave(&founders).await;
    founders.vote_unchecked([0, BOB, CAROL]).await;
    for operator in &founders.operators {
        operator.hot.run("rm -rf bookmarks").await;
    }

    payer.await_rules(old().next()).await;
    if old() == RULES {
        founders.alice().await_json("status", "/rules", old().next().0).await;
        assert_eq!(payer.send(&payer.request(SMALL + 1)).await["code"], "dust");
    }
    for role in ["signer", "bulletin"] {
        let complaint = founders.operators[DAVE].hot.await_failure(role).await;
        assert!(complaint.contains(&old().next().release()), "{complaint}");
    }
    founders.assert_pays().await;
    accepted.extend(load.stop("the upgrade").await);

    let load = payer.start_load(20_000);
    catch_up_and_restart(&mut founders).await;
    check_without_a_bookmark(&founders).await;
    pause_without_a_bookmark(&founders).await;

    amend_under_the_new_rules(&mut founders, &payer).await;
    accepted.extend(load.stop("the restarts").await);

    let request = payer.request(late);
    accepted.push((payer.accept(&request).await, late));
    check_the_ledger(&founders, accepted).await;
    find_with_either_release(&founders, &payer, [(early.id, SMALL), (request.id, late)]).await;
    let audit = founders.alice().step("audit-upgrade").await;
    assert!(audit.contains(&format!("version {} of the rules", old().next())) && audit.contains("Passed"));
    let (audit, status) =
        tokio::join!(founders.alice().json("audit --genesis genesis.toml"), payer.get("status"));
    assert_eq!(audit["counts"]["withdrawals"], status["next_sequence"], "it starts at genesis");
    try_a_later_build(founders.alice(), &next.binary).await;
}

/// The ledger mines nothing meanwhile, so the sweep is in flight. Dave's replica is down, and the log then needs Bob's.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "it needs a second build: lab/upgrade/run makes that, and runs this"]
async fn a_loaded_federation_upgrades_in_mid_handover_with_a_node_down_and_another_from_an_old_disk() {
    let releases = releases::all();
    let (next, earlier) = releases.split_last().unwrap();
    let mut founders = Founders::found().await;
    let payer = Payer::funded(&founders).await;
    bring_in_erin(&mut founders).await;
    founders.clear_vote();
    pass_through(&mut founders, &payer, earlier).await;
    founders.install(next).await;
    let load = payer.start_load(10_000);
    swap_disks(&mut founders.operators[BOB].hot, "cp -a ROLE-data ROLE-backup").await;
    founders.alice().await_json("status", "/replicas/voting", 4).await;

    founders.sim.mining(0).await.unwrap();
    founders.alice().step("propose-rotation").await;
    founders.vote_unchecked([0, BOB, CAROL]).await;
    let key = async |epoch: usize| payer.get("epochs").await["items"][epoch].clone();
    eventually("the new key", async || key(1).await.is_object().then_some(())).await;
    founders.alice().step("propose-upgrade").await;
    founders.operators[DAVE].hot.kill("bulletin").await;
    founders.vote_unchecked([0, BOB, CAROL]).await;
    payer.await_rules(next.rules).await;
    let mut accepted = vec![(payer.accept(&payer.request(8_000)).await, 8_000)];
    assert!(key(0).await["retired_time"].is_null(), "the handover has ended before the upgrade");

    swap_disks(&mut founders.operators[BOB].hot, "rm -r ROLE-data; mv ROLE-backup ROLE-data").await;
    founders.sim.mining(200).await.unwrap();
    accepted.push((payer.accept(&payer.request(9_000)).await, 9_000));
    eventually("the handover's end", async || (!key(0).await["retired_time"].is_null()).then_some(())).await;
    accepted.extend(load.stop("the handover").await);
    founders.adopt(next).await;
    check_the_ledger(&founders, accepted).await;
    founders.operators[DAVE].hot.start("bulletin");
    founders.alice().await_json("status", "/replicas/voting", 4).await;
}

/// Runs this script for the signer and for the replica, while they are down.
async fn swap_disks(machine: &mut Machine, script: &str) {
    for role in ["signer", "bulletin"] {
        machine.kill(role).await;
        machine.run(&script.replace("ROLE", role)).await;
        machine.start(role);
    }
}

/// From an earlier release, a vote brings the new rules, and this build makes the cut.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "it needs a second build: lab/upgrade/run makes that, and runs this"]
async fn a_cut_brings_new_rules_or_follows_them() {
    let releases = releases::all();
    let (next, earlier) = releases.split_last().unwrap();
    let mut founders = Founders::found().await;
    let reader = Payer::new(&founders).await;
    pass_through(&mut founders, &reader, earlier).await;
    founders.install(next).await;
    if old() != RULES {
        founders.alice().step("propose-upgrade").await;
        founders.vote_unchecked([0, BOB, CAROL]).await;
        founders.adopt(next).await;
        founders.alice().await_json("status", "/rules", RULES.0).await;
    }
    founders.assert_pays().await;
    founders.lose_two_replicas_and_cut(&format!("--rules {}", old().next())).await;
    founders.alice().await_json("status", "/rules", old().next().0).await;
}

/// The replicas know only the first volume then, whose release would take the signers' silence for a founding.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "it needs a second build: lab/upgrade/run makes that, and runs this"]
async fn replicas_that_are_emptied_after_an_upgrade_begin_no_rival_log() {
    let mut founders = Founders::found().await;
    let reader = Payer::new(&founders).await;
    let releases = releases::all();
    pass_through(&mut founders, &reader, &releases).await;
    founders.assert_pays().await;
    founders.operators[0].hot.kill("gateway").await;
    for role in ["signer", "bulletin"] {
        for operator in &mut founders.operators {
            operator.hot.kill(role).await;
        }
    }
    for operator in &mut founders.operators {
        operator.hot.run("mv bookmarks lost; rm -r bulletin-data").await;
        operator.hot.start("bulletin");
    }
    for _ in 0..30 {
        sleep(Duration::from_secs(1)).await;
        assert!(!founders.operators[0].replica_is_ready().await, "the replicas have begun a rival log");
    }
    founders.operators[0].hot.start("gateway");
    for (index, operator) in founders.operators.iter_mut().enumerate() {
        operator.hot.start("signer");
        // Dave's replica replays what the signers give the others. Those of rules 2 kept no records.
        if index != DAVE || releases[0].rules == Rules(2) {
            operator.hot.kill("bulletin").await;
            operator.hot.run("rm -rf bookmarks; mv lost bookmarks").await;
            operator.hot.start("bulletin");
        }
    }
    founders.assert_pays().await;
    founders.alice().await_json("status", "/replicas/voting", 4).await;
}

/// His trusted snapshot lies beyond the cut, which only the earlier release can take.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "it needs a second build: lab/upgrade/run makes that, and runs this"]
async fn a_machine_that_has_missed_a_cut_and_the_upgrade_comes_back() {
    let releases = releases::all();
    let (next, earlier) = releases.split_last().unwrap();
    let mut founders = Founders::found().await;
    let reader = Payer::new(&founders).await;
    pass_through(&mut founders, &reader, earlier).await;
    founders.cut_without_dave(old(), earlier.len() > 1).await;
    founders.install(next).await;
    founders.alice().step("propose-upgrade").await;
    founders.vote_unchecked([0, BOB, CAROL]).await;
    reader.await_rules(next.rules).await;
    founders.operators[DAVE].hot.step("cut-install").await;
    founders.adopt(next).await;
    founders.bookmark_under_new_rules(&reader, [DAVE]).await;
    let dave = &mut founders.operators[DAVE];
    ["signer", "bulletin"].into_iter().for_each(|role| dave.hot.start(role));
    let is_ready = async || (dave.signer_is_ready().await && dave.replica_is_ready().await).then_some(());
    eventually("Dave's nodes", is_ready).await;
}

/// Upgrades from the first of these releases to the last, one at a time.
async fn pass_through(founders: &mut Founders, payer: &Payer, releases: &[Release]) {
    founders.install(&releases[0]).await;
    for release in &releases[1..] {
        founders.install(release).await;
        founders.alice().step("propose-upgrade").await;
        founders.vote_unchecked([0, BOB, CAROL]).await;
        payer.await_rules(release.rules).await;
        founders.adopt(release).await;
        founders.bookmark_under_new_rules(payer, 0..=DAVE).await;
        founders.alice().await_json("status", "/replicas/voting", 4).await;
    }
}

/// The signer hands back to today's release. At the upgrade it must run the installed one, since the download is gone.
async fn start_early_with_a_download(bob: &mut Machine) {
    bob.run("cp \"$RELEASE\" download").await;
    bob.kill("signer").await;
    let log = bob.file("signer.log");
    let handovers = || std::fs::read_to_string(&log).unwrap().matches("handing over").count();
    let earlier = handovers();
    bob.start_by("signer", "exec ./download signer --config signer.toml");
    eventually("the way back", async || (handovers() > earlier).then_some(())).await;
    bob.run("rm download").await;
}

/// The installed release of today's rules must not do the work of a build that is on trial, so here it cannot.
async fn try_a_later_build(alice: &Machine, build: &str) {
    let installed = old().next().release();
    let trial = format!(
        "mkdir trial; ln -s {build} trial/custody; ln -s /bin/false trial/{installed}; PATH=$PWD/trial:$PATH\n{}",
        step("try-release")
    );
    let output = alice.attempt(&trial).await;
    assert!(output.status.success(), "the trial was left to the installed release: {output:?}");
    assert!(String::from_utf8(output.stdout).unwrap().contains("Passed"));
}

/// The check fails while a release cannot convert the state, and while too few nodes have it.
async fn install_for_all_but_dave(founders: &Founders) {
    let (alice, release) = (founders.alice(), old().next().release());
    let install = async |machine: &Machine| {
        assert!(machine.step("install-release").await.contains(&format!("(rules {})", old().next())));
    };
    install(alice).await;
    // This switch of `next-rules.patch` breaks the conversion, to show that the review notices.
    if old() == RULES {
        let broken = format!("export UPGRADE_FORGETS_TO_CONVERT=1\n{}", step("review"));
        alice.assert_fails(&broken, "cannot convert the snapshot").await;
    }
    alice.assert_fails(step("review"), "of 4 are ready, and it takes 3").await;
    for operator in [BOB, CAROL] {
        install(&founders.operators[operator].hot).await;
    }
    let passes = async || Some(alice.attempt(step("review")).await).filter(|output| output.status.success());
    let review = String::from_utf8(eventually("the check to pass", passes).await.stdout).unwrap();
    assert_eq!(
        review.matches(&format!("it has no `{release}`")).count(),
        2,
        "Dave's nodes are named: {review}"
    );
    // A node that could not open its key file again would end at the upgrade.
    for key in ["signer.key", "replica.key"] {
        founders.operators[BOB].hot.run(&format!("mv {key} away")).await;
        alice.assert_fails(step("review"), "of 4 are ready, and it takes 3").await;
        founders.operators[BOB].hot.run(&format!("mv away {key}")).await;
        eventually("the check to pass again", passes).await;
    }
}

/// Dave starts his old binary again, and Bob starts the new one with empty disks. Without Carol, both are needed.
async fn catch_up_and_restart(founders: &mut Founders) {
    founders.alice().step("adopt-release").await;
    founders.operators[DAVE].hot.step("install-release").await;
    ["signer", "bulletin"].into_iter().for_each(|role| founders.operators[DAVE].hot.start(role));
    founders.alice().await_json("status", "/replicas/voting", 4).await;
    // His search for a snapshot must stop where the rules change, or the two releases would call each other for ever.
    let (source, bob) = (founders.operators[0].replica_url(), &mut founders.operators[BOB].hot);
    bob.set("CUSTODY_FOLLOWER__RECOVERY__SOURCES", format!("[{source:?}]"));
    bob.step("adopt-release").await;
    bob.kill("signer").await;
    std::fs::remove_dir_all(bob.file("signer-data")).unwrap();
    bob.start("signer");
    for role in ["signer", "bulletin"] {
        founders.operators[CAROL].hot.kill(role).await;
    }
    founders.assert_pays().await;

    // Carol's old binary now meets snapshots that it cannot read, and must not take them for damaged.
    let carol = &mut founders.operators[CAROL];
    carol.hot.start("bulletin");
    eventually("Carol's replica", async || carol.replica_is_ready().await.then_some(())).await;
    let log = std::fs::read_to_string(carol.hot.file("bulletin.log")).unwrap();
    // Once at each upgrade, and once at this start.
    let due = releases::all().len();
    assert!(log.matches("handing over").count() == due && !log.contains("deleting a snapshot"), "{log}");
}

/// Whichever release is started, and whether or not the node has a snapshot.
async fn check_without_a_bookmark(founders: &Founders) {
    let dave = &founders.operators[DAVE].hot;
    for release in [old(), old().next()].map(|rules| rules.release()) {
        for disk in ["", "CUSTODY_DATA_DIR=lost CUSTODY_LISTEN=127.0.0.1:0 CUSTODY_METRICS=127.0.0.1:0"] {
            let said = dave.run(&format!("{disk} {release} config check signer signer.toml")).await;
            assert!(said.contains("the keys of dave") && !said.contains("only the log can tell"), "{said}");
        }
        dave.run(&format!("{release} config check bulletin bulletin.toml")).await;
    }
}

/// Requests from before and after the change. Alice has a bookmark from after it, and Carol has none.
async fn find_with_either_release(founders: &Founders, payer: &Payer, requests: [(RequestId, u64); 2]) {
    let account = payer.account();
    for (operator, rules) in [(0, old()), (0, old().next()), (CAROL, old().next())] {
        for (id, sats) in requests {
            let find = format!("{} log find --genesis genesis.toml {account} {id}", rules.release());
            let said = founders.operators[operator].hot.run(&find).await;
            assert!(said.contains(&format!("for {sats} sat")) && said.contains("pays it"), "{said}");
        }
    }
}

/// Whichever release is started, and whether or not the signer has a snapshot. One vote at a time pauses nothing.
async fn pause_without_a_bookmark(founders: &Founders) {
    let (dave, carol) = (&founders.operators[DAVE].hot, &founders.operators[CAROL].hot);
    std::fs::remove_dir_all(carol.file("signer-data")).unwrap();
    for (name, machine) in [("dave", dave), ("carol", carol)] {
        assert!(!machine.file("bookmarks").exists());
        for release in [old(), old().next()].map(|rules| rules.release()) {
            for (option, is_voter) in [("", true), ("--withdraw", false)] {
                let said =
                    machine.run(&format!("{release} pause --config signer.toml --json {option}")).await;
                let said: serde_json::Value = serde_json::from_str(&said).unwrap();
                assert_eq!(said["votes"][0] == name, is_voter, "{release} {option}: {said}");
            }
        }
    }
}

/// The new release cannot read the log from its start, so the custodians' commands start from a bookmark.
async fn amend_under_the_new_rules(founders: &mut Founders, payer: &Payer) {
    let epochs = payer.get("epochs").await;
    let (source, alice) = (founders.operators[0].replica_url(), &mut founders.operators[0].hot);
    alice
        .set("FEE", 900)
        .set("SOURCE", source)
        .set("GROUP_KEY", epochs["items"][0]["group_key"].as_str().unwrap());
    alice.assert_fails(step("propose-parameters"), "need a bookmark").await;
    alice.retry("bookmark").await;
    alice.step("propose-parameters").await;
    founders.operators[DAVE].hot.step("adopt-release").await;
    for voter in [BOB, DAVE] {
        let copy = format!("cp -r bookmarks {}", founders.operators[voter].hot.file("").display());
        founders.alice().run(&copy).await;
    }
    for voter in [0, BOB, DAVE] {
        founders.operators[voter]
            .cold
            .set("RELEASE", releases::all().pop().unwrap().binary)
            .step("adopt-release")
            .await;
    }
    founders.vote([0, BOB, DAVE]).await;
    founders.alice().await_json("status", "/params/withdrawal_fee", 900).await;
}
