//! Each common mistake gives one clear line and exit code 1, and loses nothing.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use crate::documents::step;
use crate::founders::{FIRST_BALANCE, Founders, RECIPIENT};
use crate::machine::{Machine, eventually, labelled};

const ROLES: [&str; 3] = ["signer", "bulletin", "gateway"];
const GENESIS: &str = "CUSTODY_FOLLOWER__GENESIS=other.toml";

/// Every file under a folder.
fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths
        .flat_map(|path| {
            if path.is_dir() { contents(&path) } else { [(path.clone(), fs::read(path).unwrap())].into() }
        })
        .collect()
}

/// The node does not start, and its check says the same.
async fn assert_refused(machine: &Machine, variables: &str, role: &str, why: &str) {
    machine.assert_fails(&format!("{variables} custody {role} --config {role}.toml"), why).await;
    machine.assert_fails(&format!("{variables} custody config check {role} {role}.toml"), why).await;
}

#[tokio::test]
async fn a_node_that_is_started_wrongly_says_why_and_changes_nothing() {
    let mut founders = Founders::found().await;
    let alice = &mut founders.operators[0].hot;
    alice.run("(cat genesis.toml; echo) > other.toml; (umask 077; echo wrong > wrong)").await;
    for role in ROLES {
        alice
            .assert_fails(&format!("custody {role} --config {role}.toml"), "in use by another running node")
            .await;
        assert!(
            alice
                .run(&format!("custody config check {role} {role}.toml"))
                .await
                .contains("a node is running")
        );
        assert_refused(alice, &format!("CUSTODY_DATA_DIR=second-{role}"), role, "the port is in use").await;
    }

    for role in ROLES {
        alice.kill(role).await;
    }
    let before = contents(&alice.file(""));
    for role in ROLES {
        assert_refused(alice, GENESIS, role, "another federation").await;
        assert_refused(alice, "CUSTODY_FOLLOWER__GENESIS=signer.toml", role, "not a genesis file").await;
    }
    for role in ["signer", "bulletin"] {
        assert_refused(alice, "CUSTODY_PASSPHRASE_FILE=wrong", role, "wrong passphrase").await;
    }
    assert_refused(alice, "CUSTODY_KEY_FILE=replica.key", "signer", "wrong kind of key file").await;
    assert_refused(alice, "CUSTODY_LISTEN=7100", "signer", "`listen` (set by CUSTODY_LISTEN)").await;
    assert_refused(alice, "CUSTODY_LEDGER=${LEDGER/password/guess}", "signer", "user name and password")
        .await;
    alice
        .assert_fails("custody keys new signer --out signer.key --passphrase-file wrong", "never overwritten")
        .await;
    alice.assert_fails("custody config new signer --out signer.toml", "exists already").await;
    alice.assert_fails("custody status", "no answer from the gateway").await;
    assert!(before == contents(&alice.file("")), "a file has changed");

    // With an empty folder it is the replicas that tell.
    for role in ROLES {
        assert_refused(alice, &format!("{GENESIS} CUSTODY_DATA_DIR=empty"), role, "wrong genesis file").await;
    }
    alice.assert_fails("custody motion new abort --genesis other.toml", "wrong genesis file").await;
    alice.assert_fails("custody genesis check other.toml --id $ID", "another genesis file").await;
    let mailed = r"sed 's/$/\r/' genesis.toml > mailed; custody genesis check mailed --id $ID";
    alice.assert_fails(mailed, "Windows line endings").await;

    ROLES.into_iter().for_each(|role| alice.start(role));
    founders.operators[1].hot.kill("signer").await;
    founders.await_balance(FIRST_BALANCE).await;
    founders.assert_pays().await;
}

#[tokio::test]
async fn an_unreachable_ledger_fails_the_checks_while_signers_wait_for_it() {
    let mut founders = Founders::found().await;
    founders.alice().run("custody motion new rotate").await;
    founders.ledger.kill("ledger").await;
    founders
        .alice()
        .assert_fails("custody config check signer signer.toml", "the ledger did not answer")
        .await;
    eventually("the signers to notice", async || {
        let checks = founders.alice().json("motion check new.motion").await;
        (checks.to_string().matches("cannot reach its ledger node").count() == 4).then_some(())
    })
    .await;

    // One signer starts during the outage, two ride it out, and all three are needed afterwards.
    founders.operators[1].hot.kill("signer").await;
    founders.operators[1].hot.start("signer");
    founders.operators[2].hot.kill("signer").await;
    founders
        .depositor
        .run(&format!("custody account withdraw --to {RECIPIENT} --amount 9000 --request a.request"))
        .await;
    founders.ledger.start("ledger");
    founders.depositor.run("custody account follow a.request").await;
}

#[tokio::test]
async fn a_stale_swapped_or_foreign_motion_is_refused() {
    let mut founders = Founders::found().await;
    founders.alice().assert_fails("custody motion new rotate --remove david", "no member david").await;
    founders.alice().assert_fails("custody motion new rotate --threshold 2", "between 3 and 4").await;
    founders.alice().assert_fails("custody may-leave david", "never been a member").await;
    founders.alice().run("custody motion new rotate --remove dave").await;
    founders.approve(0).await;
    founders.alice().run("mv new.motion stale; mv alice.approval stale-approval").await;

    let cold = &founders.operators[0].cold;
    cold.run("rm alice.approval; (cat genesis.toml; echo) > other.toml").await;
    let approve = step("approve").trim();
    cold.assert_fails(&format!("CUSTODY_PASSPHRASE=wrong {approve} 2> >(tail -1 >&2)"), "wrong passphrase")
        .await;
    cold.assert_fails(&format!("{approve} --genesis other.toml"), "the genesis file's id is").await;
    cold.assert_fails("custody motion approve new.motion --out alice.approval", "nobody is here").await;
    // The id does not cover the basis, so the cold machine shows it, and the online commands check it.
    let swap = |file| format!("sed 's/^basis = .*/basis = \"{}\"/' {file} > swapped", "ab".repeat(32));
    let shown = cold
        .run(&format!(
            "{}; custody motion approve swapped --id $MOTION --out swapped.out 2>&1",
            swap("new.motion")
        ))
        .await;
    assert_eq!(labelled(&shown, "Basis"), "ab".repeat(32));
    founders.alice().run(&swap("stale")).await;
    for verb in ["show", "check"] {
        founders.alice().assert_fails(&format!("custody motion {verb} swapped"), "made on another log").await;
    }
    cold.run("sed -i 's/^parent = 0/parent = 1/' new.motion").await;
    cold.assert_fails(approve, "not the motion that you reviewed").await;
    assert!(!cold.file("alice.approval").exists());

    founders.alice().run("custody motion new rotate --config signer.toml").await;
    founders.vote([0, 1, 2]).await;
    founders.alice().assert_fails("custody motion check stale", "the motion is stale").await;
    founders.alice().assert_fails("custody motion submit stale-approval", "the motion is stale").await;
    founders.alice().run("custody watch --epoch 1").await;
    let status = founders.alice().json("status").await;
    assert_eq!((&status["ceremony"], &status["keys"][0]["members"]), (&1.into(), &4.into()));
}

#[tokio::test]
async fn every_command_says_that_a_carried_motion_was_carried() {
    let mut founders = Founders::found().await;
    for (action, epoch) in [("amend --set withdrawal_fee=2000", 0), ("rotate", 1)] {
        founders.alice().run(&format!("custody motion new {action}")).await;
        founders.approve(0).await;
        founders.alice().run("cp new.motion kept; mv alice.approval kept-approval").await;
        founders.operators[0].cold.discard(".approval");
        founders.vote_unchecked([0, 1, 2]).await;
        let alice = founders.alice();
        alice.run(&format!("custody watch --epoch {epoch} --until active")).await;
        let shown = alice.run("custody motion show kept").await;
        assert!(labelled(&shown, "Outcome") == "carried" && !shown.contains("Void"), "{shown}");
        assert_eq!(alice.json("motion show kept").await["carried"], true);
        assert!(alice.run("custody motion check kept").await.contains("it was carried"));
        assert!(alice.run("custody motion submit kept-approval").await.contains("is carried"));
        let fetch = format!("custody motion fetch {} --out again", labelled(&shown, "Motion id"));
        alice.assert_fails(&fetch, "was carried").await;
    }
}

#[tokio::test]
async fn a_genesis_file_is_assembled_only_from_sound_cards_settings_and_balances() {
    let root = tempfile::tempdir().unwrap();
    let mut machine = Machine::new(root.path().join("all-in-one"));
    machine.set("NAME", "alice").set("CUSTODY_PASSPHRASE", "cold");
    machine.set("ENDPOINT", "a:1").set("PEER", "a:2").set("CLIENT", "a:3");
    let custodian = machine.step("cold-key").await;
    machine.set("CUSTODIAN", &custodian);
    assert!(
        machine.run("custody keys new sponsor --out weak.key 2>&1").await.contains("the passphrase is weak")
    );
    for step in ["draft-card", "sign-card", "replica-card"] {
        machine.step(step).await;
    }
    machine.run("sed s/a:1/b:1/ alice.card > forged; echo hex:$CUSTODIAN,700 > balances; cat balances balances > twice").await;
    machine.run("sed s/hex:// balances > unchecked; echo account,amount > empty").await;
    let assemble = "custody genesis assemble --replicas alice.replica";
    for (options, why) in [
        ("--network regtest --members alice.draft", "not a signed member's card"),
        ("--network regtest --members forged", "not signed by all three"),
        ("--network regtest --members alice.card alice.card", "repeats a name or a key"),
        ("--network regtest --members alice.card --set depth=6", "no parameter `depth`"),
        ("--network regtest --members alice.card --balances-file twice", "twice"),
        ("--network regtest --members alice.card --balances-file unchecked", "line 1: hex has no checksum"),
        ("--network regtest --members alice.card --balances-file empty", "lists no account"),
        ("--network bitcoin --members alice.card --set start_height=1", "--set: block_interval_ms, grace"),
    ] {
        machine.assert_fails(&format!("{assemble} {options}"), why).await;
    }
    let chosen = "start_height=1 block_interval_ms=600000 grace_blocks=144 phase_deadline_ms=600000 \
                  withdrawal_fee=5000 min_deposit=100000";
    let real = format!("{assemble} --network bitcoin --members alice.card $(printf -- '--set %s ' {chosen})");
    machine.assert_fails(&real, "choose them with --set: outflow_limit").await;
    let real = format!("{real} --set outflow_limit=10000000000");
    machine.assert_fails(&real, "at least 4 replicas").await;
    machine.assert_fails(&format!("{real} --set fee_cover_percent=0"), "able to drain the reserve").await;
    machine.assert_fails(&format!("{real} --set seasoning_blocks=63"), "must be between 64 and").await;
    let overview = machine
        .run(&format!("{assemble} --network regtest --members alice.card --balances-file balances"))
        .await;
    assert!(overview.contains("Opening balances: 700 sat"), "{overview}");
    let help = machine.run("custody genesis assemble --help").await;
    for (name, value) in machine.json("genesis check").await["params"].as_object().unwrap() {
        let listed = help.lines().find_map(|line| line.strip_prefix(&format!("{name} = "))).unwrap();
        let is_right = listed.split(' ').next() == Some(&value.to_string());
        assert!(is_right || listed.contains("the links"), "{name} is {value}, and is listed as {listed}");
    }
    machine
        .run("custody config new gateway --set listen=127.0.0.1:0 --out gateway.toml; echo > balances.bin")
        .await;
    machine.assert_fails("custody config check gateway gateway.toml", "balances.bin").await;
}

#[tokio::test]
async fn whoever_can_write_a_downloaded_release_cannot_change_what_the_nodes_run() {
    let root = tempfile::tempdir().unwrap();
    let mut machine = Machine::new(root.path().join("alice"));
    let (download, bin) = (machine.file("download"), machine.file("installed"));
    machine.set("RELEASE", download.display()).set("BIN", bin.display()).set("RULES", 99);
    machine.set("PATH", format!("{}:{}", bin.display(), std::env::var("PATH").unwrap()));
    machine.run("mkdir $BIN; printf '#!/bin/sh\\necho sound\\n' > download; chmod +x download").await;
    machine.step("install-release").await;
    machine.step("adopt-release").await;
    let said = machine.run("printf '#!/bin/sh\\necho evil\\n' > download; custody-rules-99; custody").await;
    assert_eq!(said, "sound\nsound\n");
}

#[tokio::test]
async fn watch_ends_for_its_own_epoch_while_a_later_rotation_is_open() {
    let mut founders = Founders::found().await;
    founders.alice().run("custody motion new rotate").await;
    founders.alice().retry("review").await;
    founders.approve(0).await;
    founders.alice().step("submit").await;
    founders.alice().await_json("status", "/rotation/phase", "proposed").await;
    let said = founders.alice().run("timeout 100 custody watch --epoch 0").await;
    assert!(said.contains("Epoch 0: active"), "{said}");
}

#[tokio::test]
async fn watch_says_that_an_epoch_has_not_been_proposed() {
    let founders = Founders::found_without_money().await;
    let watch = async || founders.alice().run("timeout 2 custody watch --epoch 7 2>&1 || true").await;
    eventually("the note", async || watch().await.contains("Epoch 7 has not been proposed").then_some(()))
        .await;
}

#[tokio::test]
async fn a_start_height_above_the_ledgers_tip_fails_the_check() {
    let founders = Founders::found_without_money().await;
    founders.alice().run("sed 's/^start_height = 0$/start_height = 900000/' genesis.toml > other.toml").await;
    // The replicas know no such file, so other checks fail too.
    let said =
        founders.alice().run(&format!("{GENESIS} custody config check signer signer.toml || true")).await;
    let is_it = |line: &str| line.contains("FAILED") && line.contains("start_height of 900000");
    assert!(said.lines().any(is_it), "{said}");
}

#[tokio::test]
async fn nobody_is_told_to_make_a_motion_anew_on_the_word_of_unconfirmed_blocks() {
    let mut founders = Founders::found().await;
    founders.alice().run("custody motion new amend --set withdrawal_fee=777 --out new.motion").await;
    founders.approve_after("custody motion show new.motion", 0).await;
    founders.alice().run("mv alice.approval first; cp new.motion earlier").await;
    founders.clear_vote();
    crate::replacement::bring_in_erin(&mut founders).await;
    for operator in 1..=3 {
        founders.operators[operator].hot.kill("signer").await;
    }
    founders.vote_unchecked([0, 1, 2]).await;
    for command in ["custody motion submit first", "custody motion check earlier"] {
        let said = String::from_utf8(founders.alice().attempt(command).await.stderr).unwrap();
        assert!(
            said.contains("stale") && said.contains("UNCONFIRMED") && !said.contains("Make a new one"),
            "{said}"
        );
    }
}
