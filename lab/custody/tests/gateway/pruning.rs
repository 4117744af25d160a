//! Volumes end by size under load, and every node keeps its disk bounded, but only as far as the archive goes.

use std::fs;

use anyhow::Result;
use bitcoin::TxOut;
use federation::{Amount, Position, governance::Action, proof::Proof, sheets::Fate};
use harness::{Devnet, Options, Recorder, load::Profile};

use crate::{
    bank::*,
    bookmark::{custody, get},
};

const REPLICAS: [&str; 4] = ["b1", "b2", "b3", "b4"];
const SIGNERS: [&str; 4] = ["s1", "s2", "s3", "s4"];

/// The replicas and `g2` prune all that they may. The load goes to `g1`, which keeps everything.
async fn open() -> Result<Bank> {
    let options = Options::quick().with("volume_bytes", 60_000).with("request_lifetime_s", 20);
    let devnet = Devnet::scratch(env!("CARGO_BIN_EXE_custody"), &Options { gateways: 2, ..options })?;
    for name in REPLICAS.into_iter().chain(["g2"]) {
        devnet.configure(name, |config| {
            config.insert("disk_limit_mb".into(), 1.into());
            Ok(())
        })?;
        fs::create_dir_all(devnet.data_dir(name))?;
        fs::write(devnet.data_dir(name).join("ballast"), [1; 1 << 20])?;
    }
    devnet.up().await?;
    let recorder = Recorder::through(&devnet, &devnet.manifest().gateways[..1]).await?;
    Ok(Bank { recorder, gateways: [0, 1].map(|index| devnet.gateway(index)), devnet })
}

/// How many replicas and signers have a copy of this volume.
fn copies(bank: &Bank, volume: u64) -> usize {
    let data = |name| bank.devnet.data_dir(name);
    let logs = REPLICAS.map(|name| bulletin::Config::new(data(name).join("bulletin")).log_folder(volume));
    let records = SIGNERS.map(|name| data(name).join(format!("records/{volume}")));
    logs.iter().chain(&records).filter(|folder| folder.exists()).count()
}

/// A replica replaces a bad file only under this lock, so until it is dropped the file stays bad.
fn keep_from_mending(archive: &std::path::Path) -> Result<fs::File> {
    let folder = fs::File::open(archive)?;
    folder.lock()?;
    Ok(folder)
}

async fn await_complaint(devnet: &Devnet, name: &str, words: &str) -> Result<()> {
    let log = devnet.dir().join(name).join("log");
    eventually(words, async || fs::read_to_string(&log).ok()?.contains(words).then_some(())).await
}

async fn await_pruned_index(bank: &Bank, beyond: Position) -> Result<Position> {
    let look = async || Some(bank.gateways[1].status().await.ok()?.history_after).filter(|it| *it > beyond);
    eventually("the gateway to prune", look).await
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_pruned_before_it_is_archived_and_no_answer_is_wrong_afterwards() -> Result<()> {
    let bank = open().await?;
    let (devnet, recorder) = (&bank.devnet, &bank.recorder);
    let (account, state) = (devnet.depositors()?.account(0), recorder.catch_up().await?);
    let script_pubkey = state.active().expect("it is founded").group_key.script();
    devnet.ledger().pay(&[TxOut { value: Amount::from_sat(70_000), script_pubkey }], true).await?;
    let state = recorder.wait_for("a held deposit", |state| state.held_deposits().count() == 1).await?;
    let held = state.held_deposits().next().expect("there is one").deposit.outpoint;
    let (paid, unsent) = (bank.request(0, 10_000), bank.request(0, 10_000));
    let accepted = bank.ask(1, &paid).await?;
    let opening = bank.sign(0, id_at(service::now_ms()), &client::api::AccountName(account), 0);
    let opened = bank.ask(1, &opening).await?;
    let old = recorder.catch_up().await?.volume().number;
    let load = recorder.load(Profile { rate: 40.0, ..Profile::default() }).await?;

    // With no archive, and then with a bad one.
    let archive = devnet.dir().join("archive");
    await_complaint(devnet, "g2", "its oldest volume is not archived").await?;
    await_complaint(devnet, "s1", "volume 0 is not archived").await?;
    await_complaint(devnet, "b1", "no such folder to archive in").await?;
    let bad = devnet.dir().join("bad");
    fs::create_dir(&bad)?;
    fs::write(bad.join("volume-00000.log"), "rot")?;
    let unmendable = keep_from_mending(&bad)?;
    fs::rename(bad, &archive)?;
    for name in REPLICAS.into_iter().chain(SIGNERS).chain(["g2"]) {
        await_complaint(devnet, name, "volume-00000.log").await?;
    }
    eventually("the alarm", async || {
        let alarms = bank.gateways[1].alarms().await.ok()?.items;
        alarms.into_iter().find(|it| it.code == "disk_unbounded" && it.message.contains("b4, this gateway"))
    })
    .await?;
    assert_eq!((copies(&bank, 0), bank.gateways[1].status().await?.history_after), (8, Position(0)));

    // Each is killed as soon as it is seen to prune.
    fs::remove_file(archive.join("volume-00000.log"))?;
    drop(unmendable);
    let note = devnet.data_dir("b2").join("first-volume");
    eventually("the replica to prune", async || note.exists().then_some(())).await?;
    devnet.restart("b2").await?;
    await_pruned_index(&bank, Position(0)).await?;
    devnet.restart("g2").await?;
    let is_gone = async || (0..=old + 2).all(|volume| copies(&bank, volume) == 0).then_some(());
    eventually("the old volumes to go", is_gone).await?;

    let path = |what, request: &client::api::SignedRequest| format!("{what}/{account}/{}", request.id);
    let is_archived =
        async |path: &str| (get(&bank, "g2", path).await.ok()?["code"] == "archived").then_some(());
    eventually("the withdrawal to go", async || is_archived(&path("withdrawals", &paid)).await).await?;
    for request in [&paid, &unsent] {
        assert_eq!(verdict(&bank.ask_once(1, request).await), "503 archived");
        assert!(is_archived(&path("withdrawals", request)).await.is_some());
    }
    assert!(is_archived(&path("proof", &paid)).await.is_some());
    // An expiry is proven for as long as its sheet is kept, which may be longer.
    eventually("the expiry's proof", async || bank.gateways[0].proof(Some(&unsent)).await.ok()).await?;
    let found = bank.level(1).await?.proof(Some(&unsent)).await;
    assert!(found.as_ref().err().is_none_or(|it| it.problem().is_some_and(|it| it.code == "archived")));
    if let Ok(proof) = found {
        let request = unsent.request(bitcoin::Network::Regtest).expect("it is of this network");
        assert_eq!(
            Proof::from_bytes(&proof.proof)?.fate(&*devnet.federation().genesis, &request)?,
            Fate::Expired
        );
    }
    for list in ["events?after=0", "withdrawals?after=-1", "deposits?after=1"] {
        eventually(list, async || is_archived(list).await).await?;
    }
    assert_eq!(bank.ask(0, &paid).await?, accepted);
    // The second start comes after the sweep for the first.
    await_pruned_index(&bank, await_pruned_index(&bank, opened.position).await?).await?;
    assert_eq!(bank.ask(1, &opening).await?, opened);
    let proof = eventually("a proof", async || bank.gateways[1].proof(Some(&opening)).await.ok()).await?;
    let request = opening.request(bitcoin::Network::Regtest).expect("it is of this network");
    let fate = Proof::from_bytes(&proof.proof)?.fate(&*devnet.federation().genesis, &request)?;
    assert_eq!(fate, Fate::Accepted(opened.sequence, opened.fee));
    let statement = format!("accounts/{account}/statement");
    let adds_up = async || get(&bank, "g2", &statement).await.ok()?["history_after"].as_u64();
    assert!(eventually("a statement", adds_up).await? > opened.position.0);
    let first_deposit = async |status: &str| {
        let first = get(&bank, "g2", &format!("deposits?txid={}", held.txid)).await.ok()?["items"][0].take();
        (first["status"] == status).then_some(())
    };
    eventually("the held deposit", async || first_deposit("held").await).await?;
    devnet.vote(Action::Release(vec![(held, account)])).await?;
    eventually("its release", async || first_deposit("credited").await).await?;

    // No replica has the start of the log now. The wiped ones are then needed.
    devnet.await_ready("b2").await?;
    for name in ["b3", "s3", "g2"] {
        devnet.wipe(name).await?;
        devnet.start(name).await?;
        devnet.await_ready(name).await?;
    }
    devnet.kill("b4").await?;
    devnet.kill("s4").await?;
    bank.ask(1, &bank.request(0, 10_000)).await?;
    devnet.start("b4").await?;
    devnet.start("s4").await?;
    load.stop().await;
    assert_eq!(harness::check(&recorder.finish().await?), []);
    assert_eq!(custody(&bank, "audit").await?["ok"], true);
    Ok(())
}

/// Rot is most likely found days after the file was written, when its volume is to be pruned.
#[tokio::test(flavor = "multi_thread")]
async fn a_replica_archives_a_volume_again_once_its_bad_file_is_moved_away() -> Result<()> {
    let devnet =
        Devnet::scratch(env!("CARGO_BIN_EXE_custody"), &Options::quick().with("volume_bytes", 30_000))?;
    devnet.configure("b1", |config| {
        config.insert("disk_limit_mb".into(), 20.into());
        Ok(())
    })?;
    let file = |volume| devnet.dir().join(format!("archive/volume-{volume:05}.log"));
    fs::create_dir(devnet.dir().join("archive"))?;
    devnet.up().await?;
    eventually("two volumes to be archived", async || file(1).exists().then_some(())).await?;
    let unmendable = keep_from_mending(&devnet.dir().join("archive"))?;
    fs::write(file(0), "rot")?;
    fs::write(devnet.data_dir("b1").join("ballast"), vec![1; 20 << 20])?;
    await_complaint(&devnet, "b1", "volume-00000.log").await?;

    fs::remove_file(file(0))?;
    drop(unmendable);
    let note = devnet.data_dir("b1").join("first-volume");
    eventually("the replica to prune", async || note.exists().then_some(())).await?;
    assert!(file(0).exists(), "it has pruned a volume that no archive holds");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_whose_start_needs_a_pruned_volume_says_so_and_goes_on_once_it_has_the_file() -> Result<()>
{
    let devnet = Devnet::temporary(env!("CARGO_BIN_EXE_custody"), &Options::quick()).await?;
    let succeed = async |words: &str| {
        let run = async || devnet.custody(&Vec::from_iter(words.split(' '))).output().ok();
        eventually(words, async || run().await?.status.success().then_some(())).await
    };
    succeed("devnet amend .").await?;
    succeed("devnet amend .").await?;
    succeed("log archive --genesis genesis.toml").await?;
    for name in REPLICAS {
        let has_pruned = async || {
            succeed(&format!("log prune --config {name}/config.toml")).await.ok()?;
            devnet.data_dir(name).join("first-volume").exists().then_some(())
        };
        eventually("a replica to prune", has_pruned).await?;
        // It lets go of the volume at once.
        devnet.restart(name).await?;
        devnet.await_ready(name).await?;
    }
    devnet.kill("g1").await?;
    let (archive, elsewhere) = (devnet.dir().join("archive"), devnet.dir().join("elsewhere"));
    fs::rename(&archive, &elsewhere)?;
    fs::remove_dir_all(devnet.data_dir("g1").join("snapshots"))?;
    devnet.start("g1").await?;

    let http = reqwest::Client::builder().no_proxy().timeout(std::time::Duration::from_secs(10)).build()?;
    let url = &devnet.manifest().gateways[0];
    for (path, words) in [("readyz", "volume-00000.log is missing"), ("v1/status", "catching_up")] {
        let says_so = async || {
            let answer = http.get(format!("{url}/{path}")).send().await.ok()?;
            (answer.status() == 503 && answer.text().await.ok()?.contains(words)).then_some(())
        };
        eventually(words, says_so).await?;
    }
    fs::rename(elsewhere, archive)?;
    devnet.await_ready("g1").await
}
