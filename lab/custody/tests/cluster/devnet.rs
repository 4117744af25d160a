//! `custody devnet`, as an outside program drives it.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::Result;
use federation::{Amount, Epoch, Key};
use harness::{Devnet, Options, Recorder, Role, load::Profile};
use serde_json::Value;

use crate::{CUSTODY, json, run};

fn read_manifest(dir: &Path) -> Value {
    serde_json::from_slice(&fs::read(dir.join("devnet.json")).unwrap()).unwrap()
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn up_restarts_what_is_down_and_never_funds_twice() -> Result<()> {
    let devnet = Devnet::scratch(CUSTODY, &Options::quick())?;
    assert!(devnet.processes().is_empty());
    let first = json(&mut devnet.custody(&["devnet", "up", "."]));
    assert_eq!(first, read_manifest(devnet.dir()));
    let assets = devnet.federation().current_state().await?.books().assets();

    devnet.wipe("s2").await?;
    // As if the first command had been killed just before its end.
    fs::remove_file(devnet.dir().join("funded"))?;
    let second = json(&mut devnet.custody(&["devnet", "up", "."]));
    for (before, after) in first["nodes"].as_array().unwrap().iter().zip(second["nodes"].as_array().unwrap())
    {
        assert!(after["pid"].is_u64());
        assert_eq!(before["pid"] == after["pid"], before["name"] != "s2", "{before} became {after}");
    }
    assert_eq!(devnet.federation().current_state().await?.books().assets(), assets);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn down_stops_paused_nodes_and_spares_a_recycled_pid() -> Result<()> {
    let devnet = Devnet::temporary(CUSTODY, &Options::quick()).await?;
    let session = rustix::process::getsid(None)?;
    for (_, pid) in devnet.processes() {
        assert_eq!(
            (rustix::process::getpgid(Some(pid))?, rustix::process::getsid(Some(pid))?),
            (pid, session)
        );
    }
    devnet.pause("s1")?;
    devnet.kill("ledger").await?;
    let mut stranger = tokio::process::Command::new("sleep").arg("600").kill_on_drop(true).spawn()?;
    let mut manifest = read_manifest(devnet.dir());
    manifest["nodes"][0]["pid"] = stranger.id().into();
    fs::write(devnet.dir().join("devnet.json"), manifest.to_string())?;

    assert_eq!(json(&mut devnet.custody(&["devnet", "down", "."]))["stopped"], devnet.nodes().len() - 1);
    assert!(devnet.processes().is_empty());
    assert!(stranger.try_wait()?.is_none());
    assert!(devnet.nodes().iter().all(|node| devnet.dir().join(&node.data_dir).is_dir()));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn fund_and_votes_need_no_miner_and_bear_dead_nodes() -> Result<()> {
    let inputs = tempfile::tempdir()?;
    let (coins, balances) = (inputs.path().join("coins"), inputs.path().join("balances"));
    let account = Key([2; 32]);
    fs::write(&coins, "100000000000\n5000000\n1\n")?;
    fs::write(&balances, format!("{account},70000\n"))?;
    let options =
        Options { spares: 1, coins_file: Some(coins), balances_file: Some(balances), ..Options::quick() };
    let options =
        options.with("block_interval_ms", 0).with("block_vbytes", 4_000).with("phase_deadline_ms", 600_000);
    let devnet = Devnet::scratch(CUSTODY, &options)?;
    for node in devnet.nodes().iter().filter(|node| !["g1", "b1", "s5"].contains(&node.name.as_str())) {
        devnet.start(&node.name).await?;
    }
    // A founding waits for every replica, and says so.
    let http = reqwest::Client::builder().no_proxy().build()?;
    for replica in ["b2", "b3", "b4"] {
        let url = format!("{}/readyz", devnet.node(replica)?.url());
        let says_why = async || {
            let Ok(answer) = http.get(&url).send().await else { return Ok(None) };
            Ok(answer.text().await?.contains("It waits for b1:").then_some(()))
        };
        harness::eventually("a replica to say for whom it waits", says_why).await?;
    }
    devnet.start("b1").await?;
    for replica in ["b2", "b3", "b4"] {
        devnet.await_ready(replica).await?;
    }
    devnet.kill("b1").await?;
    run(&mut devnet.custody(&["devnet", "fund", "."]), 0);
    let state = devnet.federation().current_state().await?;
    assert_eq!(state.accounts().balance(&account), Some(Amount::from_sat(70_000)));
    assert!(state.vault().pool(Epoch(0)).unwrap().count() > 60, "the giant coin is split");
    assert_eq!(state.vault().flights().count(), 0);

    devnet.kill("s1").await?;
    let rotate =
        |more: &[&str]| devnet.custody(&[&["devnet", "rotate", ".", "--members", "s2-s4,s5"], more].concat());
    run(&mut rotate(&["--parent", "1"]), 1);
    run(&mut rotate(&["--threshold", "2"]), 2);
    assert_eq!(json(&mut rotate(&["--min-ready", "4"]))["ceremony"], 1);
    run(&mut rotate(&[]), 1);
    run(&mut devnet.custody(&["devnet", "abort", "."]), 0);
    assert!(devnet.federation().current_state().await?.running_ceremony().is_none());
    run(&mut devnet.custody(&["devnet", "abort", "."]), 1);
    run(&mut devnet.custody(&["devnet", "vote", ".", "resume", "--height", "1"]), 1);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bundle_runs_its_hosts_nodes_and_holds_no_other_key() -> Result<()> {
    let inputs = tempfile::tempdir()?;
    let hosts = inputs.path().join("hosts");
    fs::write(&hosts, "s3,127.0.0.2\ns4,127.0.0.2\nb4,127.0.0.2\n")?;
    let devnet = Devnet::scratch(CUSTODY, &Options { hosts: Some(hosts), ..Options::quick() })?;
    run(&mut devnet.custody(&["devnet", "bundle", ".", "--host", "127.0.0.2", "--out", "bundle"]), 0);
    let bundle = Devnet::open(CUSTODY, &devnet.dir().join("bundle"))?;
    for file in files(bundle.dir()) {
        let top = file.strip_prefix(bundle.dir())?.iter().next().unwrap().to_str().unwrap();
        assert!(["b4", "s3", "s4", "devnet.json", "genesis.toml", "balances.bin"].contains(&top), "{file:?}");
    }

    // Nothing is signed without the bundle's two signers.
    let outcome = async {
        bundle.up().await?;
        for node in devnet.nodes().iter().filter(|node| node.host == "127.0.0.1") {
            devnet.start(&node.name).await?;
        }
        devnet.fund().await?;
        let recorder = Recorder::start(&devnet).await?;
        let load = recorder.load(Profile::default()).await?;
        recorder.wait_for("withdrawals", |state| state.next_sequence().0 > 5).await?;
        load.stop().await;
        recorder.finish().await
    };
    let outcome = outcome.await;
    assert_eq!(bundle.down()?, 3);
    assert_eq!(bundle.names(Role::Signer), ["s3", "s4"]);
    assert_eq!(harness::check(&outcome?), []);
    Ok(())
}

#[test]
fn bad_options_are_bad_usage_and_leave_nothing_behind() {
    let parent = tempfile::tempdir().unwrap();
    let dir = parent.path().join("devnet");
    for options in [
        ["--set", "depth=3"],
        ["--set", "block_timing=often"],
        ["--threshold", "4"],
        ["--base-port", "65530"],
    ] {
        run(Command::new(CUSTODY).args(["devnet", "init"]).arg(&dir).args(options), 2);
        assert!(!dir.exists(), "{options:?}");
    }
    let help =
        String::from_utf8(run(Command::new(CUSTODY).args(["devnet", "up", "--help"]), 0).stdout).unwrap();
    assert!(help.contains("confirmation_depth=6") && help.contains("block_timing=fixed"), "{help}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_is_seen_as_soon_as_it_is_started_and_its_folder_is_free_once_it_is_killed() -> Result<()> {
    let devnet = Devnet::scratch(CUSTODY, &Options::quick())?;
    for life in 0..20 {
        devnet.start("ledger").await?;
        assert!(devnet.pid("ledger").is_some());
        tokio::time::sleep(std::time::Duration::from_millis(life)).await;
        devnet.kill("ledger").await?;
        assert!(!service::DataDir::is_locked(devnet.dir().join("ledger/data")));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn no_node_can_dump_its_core() -> Result<()> {
    let devnet = Devnet::temporary(CUSTODY, &Options::quick()).await?;
    for node in devnet.nodes() {
        let limits = fs::read_to_string(format!("/proc/{}/limits", devnet.pid(&node.name).unwrap()))?;
        let core = limits.lines().find_map(|line| line.strip_prefix("Max core file size")).unwrap();
        assert_eq!(Vec::from_iter(core.split_whitespace()), ["0", "0", "bytes"], "{}", node.name);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_replica_may_not_leave_with_the_last_copy_of_a_volume() -> Result<()> {
    let devnet = Devnet::temporary(CUSTODY, &Options { spare_replicas: 4, ..Options::quick() }).await?;
    let (old, new) = (["b1", "b2", "b3", "b4"].map(String::from), ["b5", "b6", "b7", "b8"]);
    json(&mut devnet.custody(&["devnet", "amend", ".", "--replicas", "b5-b8"]));
    let await_former = async |count: usize| {
        let has_them = async || Ok((devnet.gateway(0).replicas().await?.former.len() == count).then_some(()));
        harness::eventually("the gateway's list of former replicas", has_them).await
    };
    await_former(4).await?;
    devnet.await_ready("g1").await?;

    // The new replicas lose volume 0 as they run, and cannot copy it again while the old ones are down.
    let first_volume = |name| devnet.data_dir(name).join("first-volume");
    let cluster = devnet.federation().cluster_of(devnet.federation().current_state().await?.volume());
    for name in new {
        fs::write(first_volume(name), "1")?;
        let info = cluster.replicas.iter().find(|replica| replica.name == name).unwrap();
        let has_let_go =
            async || Ok(follower::census::Holdings::of(&cluster, info).await.filter(|it| it.first_kept == 1));
        harness::eventually("a replica to let go of volume 0", has_let_go).await?;
        fs::remove_dir_all(devnet.data_dir(name).join("bulletin/log"))?;
    }
    devnet.kill_together(&old)?;
    new.into_iter().try_for_each(|name| fs::remove_file(first_volume(name)))?;
    await_former(0).await?;
    let ask = || devnet.custody(&["may-leave", "b1", "--gateway", &devnet.manifest().gateways[0]]);
    let refusal = async || {
        let answer = ask().output()?;
        assert!(!answer.status.success(), "it may leave with volume 0");
        // A gateway that is not caught up gives no reason.
        Ok(String::from_utf8(answer.stdout)?.contains("hold volume 0").then_some(()))
    };
    harness::eventually("the reason", refusal).await?;

    devnet.start("b1").await?;
    await_former(4).await
}

/// Amends the replicas, with the card in `new.replica` in the place of b4's.
async fn replace_b4(devnet: &Devnet) -> Result<()> {
    let custody = |words: &str| devnet.custody(&words.split(' ').collect::<Vec<_>>());
    let propose = async || {
        let words = "motion new amend --remove-replica b4 --add-replica new.replica --out m --json --genesis genesis.toml";
        Ok(serde_json::from_slice::<Value>(&custody(words).output()?.stdout)
            .ok()
            .filter(|it| it["id"].is_string()))
    };
    let motion = harness::eventually("the newcomer to sign the motion", propose).await?;
    for voter in ["s1", "s2", "s3"] {
        let key = format!("--key custodians/{voter}.key --passphrase-file custodians/passphrase");
        let id = motion["id"].as_str().unwrap();
        run(
            &mut custody(&format!(
                "motion approve m --id {id} {key} --out {voter}.vote --genesis genesis.toml"
            )),
            0,
        );
    }
    run(&mut custody("motion submit s1.vote s2.vote s3.vote --genesis genesis.toml"), 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_was_only_renamed_may_not_go_under_its_old_name() -> Result<()> {
    let devnet = Devnet::temporary(CUSTODY, &Options::quick()).await?;
    let file = devnet.dir().join("replicas.json");
    let cards: Vec<federation::genesis::Replica> = serde_json::from_slice(&fs::read(file)?)?;
    let custody = |words: &str| devnet.custody(&words.split(' ').collect::<Vec<_>>());
    let (peer, client) = (&cards[3].peer_address, &cards[3].client_address);
    let key = "--key b4/node.key --passphrase-file b4/passphrase";
    let card = format!("card replica --name anew --peer {peer} --client {client} {key} --out new.replica");
    run(&mut custody(&card), 0);
    replace_b4(&devnet).await?;

    // Until the new volume has a block, even a replica that was really removed must stay.
    let gateway = client::Client::new([devnet.manifest().gateways[0].clone()]);
    let is_over =
        |it: &client::api::Replicas| it.leaving.is_empty() && it.items.iter().any(|it| it.name == "anew");
    let replicas =
        harness::eventually("the amendment", async || Ok(gateway.replicas().await.ok().filter(is_over)))
            .await?;
    assert!(replicas.former.is_empty(), "a voting replica is called former: {:?}", replicas.former);
    let words = format!("may-leave b4 --gateway {}", devnet.manifest().gateways[0]);
    harness::eventually("an answer of may-leave", async || {
        let output = custody(&words).output()?;
        assert!(!output.status.success());
        Ok(String::from_utf8(output.stderr)?.contains("ask by its new name").then_some(()))
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_was_replaced_under_its_name_is_asked_about_by_its_address() -> Result<()> {
    let devnet = Devnet::temporary(CUSTODY, &Options { spare_replicas: 1, ..Options::quick() }).await?;
    let file = devnet.dir().join("replicas.json");
    let cards: Vec<federation::genesis::Replica> = serde_json::from_slice(&fs::read(file)?)?;
    let [old, new] = [&cards[3], &cards[4]].map(|card| &card.client_address);
    let custody = |words: &str| devnet.custody(&words.split(' ').collect::<Vec<_>>());
    let (peer, key) = (&cards[4].peer_address, "--key b5/node.key --passphrase-file b5/passphrase");
    run(
        &mut custody(&format!("card replica --name b4 --peer {peer} --client {new} {key} --out new.replica")),
        0,
    );
    replace_b4(&devnet).await?;

    // A gateway that is not caught up gives no answer.
    let await_answer = async |name: &str, part: &str| {
        let words = format!("may-leave {name} --gateway {}", devnet.manifest().gateways[0]);
        let answer = async || {
            let output = custody(&words).output()?;
            Ok(String::from_utf8(output.stdout)?.contains(part).then_some(output.status.success()))
        };
        harness::eventually("an answer of may-leave", answer).await
    };
    assert!(await_answer(&format!("b4@{old}"), "Yes, for good").await?);
    for name in ["b4".into(), format!("b4@{new}")] {
        assert!(!await_answer(&name, &format!("ask about b4@{old}")).await?);
    }
    assert!(
        !custody(&format!("may-leave b4@typo:1 --gateway {}", devnet.manifest().gateways[0]))
            .output()?
            .status
            .success()
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn amend_replaces_every_replica_and_a_later_command_still_finds_the_log() -> Result<()> {
    let devnet = Devnet::temporary(CUSTODY, &Options { spare_replicas: 4, ..Options::quick() }).await?;
    let amend =
        |options: &str| devnet.custody(&format!("devnet amend . {options}").split(' ').collect::<Vec<_>>());
    for (options, code, why) in [
        ("--replicas b2-b9", 2, "no replica b9"),
        ("--replicas b2-b4", 1, "4 to 31 replicas, not 3"),
        ("--set withdrawal_fee=low", 2, "a whole number"),
        ("--set confirmation_depth=9", 1, "is fixed"),
    ] {
        assert!(String::from_utf8(run(&mut amend(options), code).stderr)?.contains(why), "{options}");
    }
    assert_eq!(json(&mut amend("--replicas b5-b8"))["volume"], 1);
    harness::eventually("a block in the new volume", async || {
        Ok((devnet.gateway(0).replicas().await?.former == ["b1", "b2", "b3", "b4"]).then_some(()))
    })
    .await?;
    for founder in ["b1", "b2", "b3", "b4"] {
        // Until it has heard that the new replicas are live, a gateway rightly says that it cannot tell.
        devnet.await_ready("g1").await?;
        run(&mut devnet.custody(&["may-leave", founder, "--gateway", &devnet.manifest().gateways[0]]), 0);
        devnet.discard(founder).await?;
    }
    assert_eq!(json(&mut amend("--set withdrawal_fee=700"))["volume"], 2);
    let state = Devnet::open(CUSTODY, devnet.dir())?.federation().current_state().await?;
    assert_eq!(state.params().withdrawal_fee.to_sat(), 700);
    Ok(())
}

#[test]
fn two_releases_do_not_hand_over_to_each_other_for_ever() -> Result<()> {
    let devnet = Devnet::scratch(CUSTODY, &Options::quick())?;
    let (earlier, mut charter) =
        (federation::Rules(federation::RULES.0 - 1), devnet.federation().genesis.charter.clone());
    charter.rules = earlier;
    fs::write(devnet.dir().join("earlier.toml"), charter.to_toml())?;
    // The earlier release hands straight back, up to five times.
    let script = devnet.dir().join("script");
    fs::write(
        &script,
        format!("#!/bin/sh\n[ \"$TURNS\" != xxxxx ] || exit 9\nTURNS=x$TURNS exec '{CUSTODY}' \"$@\"\n"),
    )?;
    // A file cannot be run while a child of another test still holds it open for writing, so another process makes it.
    run(Command::new("install").arg(script).arg(devnet.dir().join(earlier.release())), 0);
    let audit = run(devnet.custody(&["audit", "--genesis", "earlier.toml"]).env("PATH", devnet.dir()), 1);
    assert!(String::from_utf8(audit.stderr)?.contains("keep handing over to each other"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn more_coins_than_the_mempool_holds_are_all_paid_in() -> Result<()> {
    let options = Options { coins: 14_000, ..Options::quick() }.with("mempool_bytes", 1_000_000);
    let devnet = Devnet::scratch(CUSTODY, &options)?;
    devnet.start("ledger").await?;
    devnet.await_ready("ledger").await?;
    devnet.ledger().mining(0).await?;
    devnet.up().await?;
    let state = devnet.federation().current_state().await?;
    let coins = fs::read_to_string(devnet.dir().join("coins.txt"))?;
    let paid: u64 = coins.lines().map(|line| line.parse::<u64>().unwrap()).sum();
    // The planner has split and merged some, for a fee.
    let held = state.books().coins[&Epoch(0)].total().to_sat();
    assert!((paid - paid / 10_000..=paid).contains(&held), "{held} of {paid}");
    Ok(())
}
