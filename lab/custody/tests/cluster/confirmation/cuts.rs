//! A cut resumes service whatever has become of the replicas, and takes no answer back.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use federation::{
    Digest, Term,
    cut::{BadCut, BadStop, Cut, SignedCut, Stop},
};
use follower::{Federation, anchor::Anchor, cut, records::Batch};
use harness::{Devnet, Options, Rotation, eventually};
use keys::{CustodianKey, KeyFile, SignerKeys};
use tokio::task::block_in_place;

use super::{Backup, Clients, NEW, OLD, await_alarm, await_handover, await_metric, names, replicas};
use crate::{CUSTODY, json};

const FOUNDING: [&str; 4] = ["b1", "b2", "b3", "b4"];
const SPARE: [&str; 4] = ["b5", "b6", "b7", "b8"];

fn options(spares: u16) -> Options {
    let options = Options { gateways: 2, spares, spare_replicas: 4, ..Options::quick() };
    options.with("presence_ms", 6_000).with("snapshot_interval", 200)
}

async fn under_load(spares: u16) -> Result<(Devnet, Clients)> {
    under_load_with(options(spares)).await
}

/// The spare replicas are down, and have nothing of the log.
async fn under_load_with(options: Options) -> Result<(Devnet, Clients)> {
    let devnet = Devnet::temporary(CUSTODY, &options).await?;
    wipe(&devnet, &SPARE).await?;
    let clients = Clients::start(&devnet)?;
    clients.are_served_by(0).await?;
    Ok((devnet, clients))
}

async fn wipe(devnet: &Devnet, nodes: &[&str]) -> Result<()> {
    devnet.kill_together(&names(nodes))?;
    for node in nodes {
        devnet.wipe(node).await?;
    }
    Ok(())
}

/// As a command would find it now.
fn federation(devnet: &Devnet) -> Result<Federation> {
    Ok(Federation::load(devnet.federation().path())?)
}

/// The members' stops, the highest last.
struct Stops(Vec<(Stop, PathBuf)>);

impl Stops {
    fn of(devnet: &Devnet, members: &[&str]) -> Result<Self> {
        let stop = |name: &&str| {
            let (federation, folder) = (federation(devnet)?, devnet.dir().join(name));
            let keys = SignerKeys::unlock(folder.join("node.key"), Some(&folder.join("passphrase")))?;
            let (term, Anchor { position, hash }) = cut::freeze(&federation, &devnet.data_dir(name))?;
            let stop = Stop::sign(&federation.genesis.id, term, position, Digest(hash), &keys.identity);
            Ok((stop, devnet.data_dir(name)))
        };
        let mut stops: Vec<_> = block_in_place(|| members.iter().map(stop).collect::<Result<_>>())?;
        stops.sort_by_key(|(stop, _)| stop.position);
        Ok(Self(stops))
    }

    /// Writes the cut after the last stop's block.
    fn write(&self, devnet: &Devnet, replicas: &[&str], custodians: &[&str]) -> Result<PathBuf> {
        let (federation, (last, data_dir)) = (federation(devnet)?, self.0.last().context("there is a stop")?);
        let block = Anchor { position: last.position, hash: last.hash.0 };
        let state = block_in_place(|| cut::state_at(&federation, data_dir, last.member, block))?.state;
        let cards = devnet.replica_cards()?.into_iter().filter(|card| replicas.contains(&&*card.name));
        let cut = Cut { replicas: cards.collect(), ..state.cut(&block.hash) };
        let approve = |name: &&str| {
            let folder = devnet.dir().join("custodians");
            let key =
                CustodianKey::unlock(folder.join(format!("{name}.key")), Some(&folder.join("passphrase")))?;
            Ok(cut.approve(state.id(), &key.0))
        };
        let approvals = custodians.iter().map(approve).collect::<Result<_>>()?;
        let signed =
            SignedCut { cut, stops: self.0.iter().map(|(stop, _)| stop.clone()).collect(), approvals };
        let path = devnet.dir().join(format!("proposed-{}", signed.cut.id(state.id())));
        block_in_place(|| cut::write(&federation, data_dir, last.member, &signed, &path))?;
        Ok(path)
    }

    fn cut(&self, devnet: &Devnet, replicas: &[&str], custodians: &[&str]) -> Result<()> {
        let (path, federation) = (self.write(devnet, replicas, custodians)?, federation(devnet)?);
        check_and_install(devnet, &federation, &path)
    }
}

/// Each member's check adds the blocks that the file lacks.
fn check_and_install(devnet: &Devnet, federation: &Federation, path: &Path) -> Result<()> {
    block_in_place(|| {
        for member in OLD.into_iter().chain(NEW) {
            cut::fill(federation, &devnet.data_dir(member), path)?;
        }
        Ok(cut::install(federation, path).map(drop)?)
    })
}

async fn await_words(devnet: &Devnet, nodes: &[&str], words: &str) -> Result<()> {
    for node in nodes {
        let log = devnet.dir().join(node).join("log");
        let has_said = async || Ok(fs::read_to_string(&log)?.contains(words).then_some(()));
        eventually(&format!("{node} to say {words:?}"), has_said).await?;
    }
    Ok(())
}

/// When this node took a cut, in a form that sorts, and what it has logged since.
fn since_the_cut(devnet: &Devnet, node: &str) -> Result<(String, String)> {
    let log = fs::read_to_string(devnet.dir().join(node).join("log"))?;
    let (before, later) = log.split_once("has taken a cut").context("it has taken no cut")?;
    let time =
        before.lines().last().and_then(|line| line.split(' ').next()).context("the line has no time")?;
    Ok((time.into(), later.into()))
}

/// A replica that takes the cut before s1 and s2 do can hear them as caught up, and then needs no waiver. Nor does one
/// whose process has run since before the cut. Any other must wait.
async fn waive_after_the_cut(devnet: &Devnet, replicas: &[&str], awaited: &str) -> Result<()> {
    let first_signer = since_the_cut(devnet, "s1")?.0.min(since_the_cut(devnet, "s2")?.0);
    await_words(devnet, replicas, "has taken a cut").await?;
    for name in replicas {
        let waits_or_may_vote = async || {
            let (time, later) = since_the_cut(devnet, name)?;
            let has_run = fs::read_to_string(devnet.dir().join(name).join("log"))?.contains("starting anew");
            let votes = (has_run || time < first_signer) && later.contains("voting height");
            Ok((votes || devnet.node(name)?.awaited().await.as_deref() == Some(awaited)).then_some(()))
        };
        eventually(&format!("{name} to wait for {awaited}"), waits_or_may_vote).await?;
    }
    let waive =
        |name: &&str| fs::write(devnet.data_dir(name).join("bulletin/vote-without-witnesses"), awaited);
    Ok(replicas.iter().try_for_each(waive)?)
}

fn copy_genesis(devnet: &Devnet, folder: &str) -> Result<()> {
    fs::create_dir(devnet.dir().join(folder))?;
    for file in ["genesis.toml", "balances.bin"] {
        fs::copy(devnet.dir().join(file), devnet.dir().join(folder).join(file))?;
    }
    Ok(())
}

/// Restarts a node with the genesis file, and so the cuts, in this folder.
async fn start_beside(devnet: &Devnet, node: &str, folder: &str) -> Result<()> {
    devnet.configure(node, |config| {
        config["follower"]["genesis"] = format!("{folder}/genesis.toml").into();
        Ok(())
    })?;
    devnet.restart(node).await
}

fn run(devnet: &Devnet, line: &str) -> serde_json::Value {
    block_in_place(|| json(&mut devnet.custody(&Vec::from_iter(line.split(' ')))))
}

/// Service has resumed in this term, every answer stands, and the live log and an export of it pass the audit.
async fn finish(devnet: &Devnet, clients: Clients, term: u64) -> Result<()> {
    clients.are_served_by(0).await?;
    clients.are_served_by(1).await?;
    assert_eq!(federation(devnet)?.current_state().await?.term(), Term(term));
    clients.finish(devnet).await?;
    // The second takes the place of the first only if it has all that that has.
    for _ in 0..2 {
        federation(devnet)?.export(None, &devnet.dir().join("export")).await?;
    }
    let report = run(devnet, "audit --genesis genesis.toml --log export");
    let cut = cut::read(&federation(devnet)?.cut_path(Term(term)))?.cut;
    assert!(report["ok"] == true && report["confirmed_to"].as_u64() > Some(cut.position.0), "{report:#}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn two_of_four_replicas_are_destroyed_and_then_all_four() -> Result<()> {
    let (devnet, clients) = under_load(0).await?;
    wipe(&devnet, &["b3", "b4"]).await?;
    let second = ["b1", "b2", "b5", "b6"];
    Stops::of(&devnet, &OLD[..3])?.cut(&devnet, &second, &OLD[1..])?;
    devnet.start_together(&names(&second))?;
    clients.are_served_by(0).await?;

    // One member stops while its signer is down, and a gateway sleeps through the cut.
    devnet.kill_together(&names(&["s2", "g1"]))?;
    clients.are_served_by(1).await?;
    wipe(&devnet, &second).await?;
    let third = ["b3", "b4", "b7", "b8"];
    Stops::of(&devnet, &OLD[1..])?.cut(&devnet, &third, &OLD[..3])?;
    devnet.start_together(&names(&[&third[..], &["s2", "g1"]].concat()))?;
    clients.are_served_by(0).await?;

    wipe(&devnet, &["s1", "g2"]).await?;
    devnet.start_together(&names(&["s1", "g2"]))?;
    for node in third.into_iter().chain(["s1", "p1"]) {
        devnet.await_ready(node).await?;
    }
    devnet.kill("s3").await?;
    finish(&devnet, clients, 2).await
}

/// They take a gateway with them, whose operator has not heard of the cut.
#[tokio::test(flavor = "multi_thread")]
async fn the_dead_replicas_return_and_go_on_with_the_old_volume() -> Result<()> {
    let (devnet, clients) = under_load(0).await?;
    let unaware = [&FOUNDING[..], &["g2", "s4"]].concat();
    copy_genesis(&devnet, "unaware")?;
    for node in &unaware {
        start_beside(&devnet, node, "../unaware").await?;
        devnet.await_ready(node).await?;
    }
    unaware.iter().try_for_each(|node| devnet.pause(node))?;
    Stops::of(&devnet, &OLD[..3])?.cut(&devnet, &SPARE, &OLD[..3])?;
    devnet.start_together(&names(&SPARE))?;
    unaware.iter().try_for_each(|node| devnet.resume(node))?;
    devnet.waive(&SPARE, "signer s4").await?;
    let last_kept = cut::read(&devnet.dir().join("cut-1"))?.cut.position;
    await_metric(&devnet, "s4", "follower_position", last_kept.0 as f64 + 20.0).await?;
    await_alarm(&devnet, 1, "unconfirmed", "It takes 3 of 4 signers.").await?;
    clients.are_served_by(0).await?;
    assert!(clients.acknowledged_up_to(1) <= last_kept);

    start_beside(&devnet, "b1", "..").await?;
    await_words(&devnet, &["g2"], "get the file cut-1").await?;
    fs::copy(devnet.dir().join("cut-1"), devnet.dir().join("unaware/cut-1"))?;
    await_words(&devnet, &unaware, "has taken a cut").await?;
    devnet.kill("s1").await?;
    finish(&devnet, clients, 1).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forged_cut_a_low_one_and_one_whose_replicas_never_start_lose_nothing() -> Result<()> {
    let (devnet, clients) = under_load(0).await?;
    let (place, nodes) = (devnet.dir().join("cut-1"), ["s1", "s2", "s3", "s4", "b1", "b2", "g1", "g2", "p1"]);
    let early = Stops::of(&devnet, &["s1"])?;
    fs::rename(early.write(&devnet, &SPARE, &["s1"])?, &place)?;
    await_words(&devnet, &nodes, "a cut takes the approvals of 3 custodians, and has 1").await?;
    for node in ["b1", "g1"] {
        devnet.restart(node).await?;
    }
    clients.are_served_by(0).await?;

    // The signers stop under full load, while the replicas go on.
    let mut stops = Stops::of(&devnet, &OLD[..3])?;
    assert!(stops.0[0].0.position < clients.acknowledged_up_to(0));
    stops.0.reverse();
    let low = stops.write(&devnet, &SPARE, &OLD)?;
    let refusal = cut::verify(&federation(&devnet)?, &low).map(drop).unwrap_err();
    let is_too_low =
        matches!(refusal, follower::Error::BadCut { bad: BadCut::Stop(_, BadStop::Beyond(_)), .. });
    assert!(is_too_low, "{refusal}");
    fs::rename(low, &place)?;
    await_words(&devnet, &nodes, "lies beyond the last block that the cut keeps").await?;
    fs::remove_file(&place)?;

    stops.0.reverse();
    stops.cut(&devnet, &SPARE, &OLD)?;
    await_words(&devnet, &nodes, "has taken a cut").await?;
    Stops::of(&devnet, &OLD[1..])?.cut(&devnet, &FOUNDING, &OLD)?;
    finish(&devnet, clients, 2).await
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_rival_cuts_only_the_one_with_a_quorum_answers() -> Result<()> {
    let (devnet, clients) = under_load(0).await?;
    let stops = Stops::of(&devnet, &OLD)?;
    let winner = stops.write(&devnet, &FOUNDING, &OLD)?;
    copy_genesis(&devnet, "rival")?;
    fs::rename(stops.write(&devnet, &SPARE, &OLD)?, devnet.dir().join("rival/cut-1"))?;
    for node in SPARE.into_iter().chain(["s3", "s4", "g2"]) {
        start_beside(&devnet, node, "../rival").await?;
    }
    cut::install(&federation(&devnet)?, &winner)?;
    for gateway in 0..2 {
        await_words(&devnet, &[["g1", "g2"][gateway]], "has taken a cut").await?;
        let is_unsure =
            async || Ok(devnet.gateway(gateway).epochs().await.err().filter(|it| it.is_catching_up()));
        eventually("the gateway to refuse reads", is_unsure).await?;
    }
    await_words(&devnet, &OLD, "has taken a cut").await?;

    // A signer that has taken one cut takes no other, unless it is wiped.
    start_beside(&devnet, "s3", "..").await?;
    await_words(&devnet, &["s3"], "A node that has taken the wrong cut needs an empty data folder").await?;
    let last_kept = stops.0[3].0.position;
    assert!(clients.acknowledged_up_to(0) <= last_kept);
    devnet.wipe("s3").await?;
    devnet.start("s3").await?;
    waive_after_the_cut(&devnet, &FOUNDING, "signer s4").await?;
    clients.are_served_by(0).await?;
    assert!(clients.acknowledged_up_to(1) <= last_kept);
    devnet.wipe("g2").await?;
    start_beside(&devnet, "g2", "..").await?;
    finish(&devnet, clients, 1).await
}

#[tokio::test(flavor = "multi_thread")]
async fn all_replicas_are_destroyed_in_a_handover_between_disjoint_committees() -> Result<()> {
    let (devnet, clients) = under_load(4).await?;
    super::begin_handover(&devnet).await?;
    wipe(&devnet, &FOUNDING).await?;
    let mut stops = Stops::of(&devnet, &[&OLD[..3], &NEW[1..]].concat())?;
    let (last, data_dir) = stops.0.last().unwrap();
    let block = Anchor { position: last.position, hash: last.hash.0 };
    let state = cut::state_at(&federation(&devnet)?, data_dir, last.member, block)?.state;
    assert_eq!(state.unretired_epochs().count(), 2);
    // The old committee may have been relieved by now.
    let path = stops.write(&devnet, &SPARE, &NEW[..3])?;
    stops.0.retain(|(stop, _)| state.is_confirmer(&stop.member));
    let signed =
        SignedCut { stops: stops.0.into_iter().map(|(stop, _)| stop).collect(), ..cut::read(&path)? };
    cut::reseal(&path, &signed, &path)?;
    check_and_install(&devnet, &federation(&devnet)?, &path)?;
    devnet.start_together(&names(&SPARE))?;
    devnet.resume("ledger")?;
    clients.are_served_by(1).await?;
    await_handover(&devnet, 1).await?;
    devnet.kill_together(&names(&OLD))?;
    finish(&devnet, clients, 1).await
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_that_have_forked_below_a_confirmed_block_serve_again_after_a_cut() -> Result<()> {
    let (devnet, clients) = under_load(0).await?;
    let backup = Backup::take(&devnet, || devnet.kill_together(&names(&["s4"])))?;
    let twins = backup.run_too()?;
    twins.deceive(&devnet).await?;
    twins.attract(&devnet, "s4")?;
    devnet.start("s4").await?;
    clients.are_served_by(0).await?;
    devnet.kill_together(&names(&FOUNDING))?;
    let stops = Stops::of(&devnet, &OLD[..3])?;
    let load = twins.keep_busy(&devnet)?;
    await_metric(&devnet, "s4", "follower_position", stops.0[2].0.position.0 as f64 + 5.0).await?;

    // Only the losing branch is left, at the replicas' own addresses.
    drop((load, twins));
    backup.restore()?;
    replicas::release(&devnet, "s4")?;
    devnet.restart("s4").await?;
    await_words(&devnet, &["g1"], "a replica is on another branch").await?;
    stops.cut(&devnet, &FOUNDING, &OLD[..3])?;
    await_words(&devnet, &["s4"], "has taken a cut").await?;
    clients.are_served_by(0).await?;
    devnet.kill("s1").await?;
    for replica in FOUNDING {
        devnet.await_ready(replica).await?;
    }
    finish(&devnet, clients, 1).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leap_of_all_the_replicas_clocks_is_cut_away() -> Result<()> {
    const YEAR_MS: i64 = 365 * 86_400_000;
    let (devnet, clients) = under_load(0).await?;
    let set_clocks = |error_ms: i64| {
        devnet.kill_together(&names(&FOUNDING))?;
        FOUNDING.iter().try_for_each(|name| fs::write(devnet.clock_file(name), error_ms.to_le_bytes()))?;
        devnet.start_together(&names(&FOUNDING))
    };
    set_clocks(YEAR_MS)?;
    await_words(&devnet, &OLD, "stamped over an hour ahead").await?;
    set_clocks(0)?;
    Stops::of(&devnet, &OLD[..3])?.cut(&devnet, &FOUNDING, &OLD[..3])?;
    finish(&devnet, clients, 1).await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_is_cut_before_the_old_committee_is_relieved() -> Result<()> {
    let (devnet, clients) = under_load_with(options(4).with("phase_deadline_ms", 60_000)).await?;
    devnet.kill_together(&names(&NEW))?;
    devnet.rotate(&Rotation::to("s5-s8")?).await?;
    devnet.kill_together(&names(&OLD[..2]))?;
    devnet.start_together(&names(&NEW))?;
    replicas::let_catch_up(&devnet, &devnet.federation().cluster(), &NEW, &OLD[..1]).await?;
    let is_active = async || {
        let state = federation(&devnet)?.unconfirmed_state().await?;
        Ok((state.confirmers().count() == 2).then(|| state.position()))
    };
    let activated = eventually("the activation", is_active).await?;
    await_metric(&devnet, "s5", "follower_position", activated.0 as f64).await?;
    wipe(&devnet, &FOUNDING).await?;

    let refusal = Stops::of(&devnet, &NEW)?.cut(&devnet, &SPARE, &NEW).unwrap_err();
    assert!(refusal.to_string().contains("3 members of epoch 0, and has 0"), "{refusal}");
    Stops::of(&devnet, &[&OLD[..3], &NEW[..3]].concat())?.cut(&devnet, &SPARE, &NEW)?;
    devnet.start_together(&names(&[&SPARE, &OLD[..2]].concat()))?;
    await_handover(&devnet, 1).await?;
    devnet.kill_together(&names(&OLD))?;
    finish(&devnet, clients, 1).await
}

#[tokio::test(flavor = "multi_thread")]
async fn new_machines_need_only_the_cut_and_a_bookmark_once_the_first_volumes_are_archived() -> Result<()> {
    let (devnet, clients) = under_load_with(options(0).with("volume_bytes", 300_000)).await?;
    let has_three = async || Ok(devnet.data_dir("s1").join("records/2").exists().then_some(()));
    eventually("a third volume", has_three).await?;
    federation(&devnet)?.archive(0).await?;
    let has_dropped = |name: &&str| !devnet.data_dir(name).join("records/0").exists();
    eventually("the signers to drop volume 0", async || Ok(OLD.iter().all(has_dropped).then_some(())))
        .await?;
    wipe(&devnet, &[&FOUNDING[..], &["s4"]].concat()).await?;
    Stops::of(&devnet, &OLD[..3])?.cut(&devnet, &SPARE, &OLD)?;

    let (old, new) = (devnet.dir(), devnet.dir().join("new"));
    copy_genesis(&devnet, "new")?;
    replicas::copy(&old.join("bookmarks"), &new.join("bookmarks"))?;
    block_in_place(|| cut::install(&Federation::load(new.join("genesis.toml"))?, &old.join("cut-1")))?;
    for node in SPARE.into_iter().chain(["s4"]) {
        start_beside(&devnet, node, "../new").await?;
    }
    for node in SPARE.into_iter().chain(["s4"]) {
        devnet.await_ready(node).await?;
    }
    devnet.kill("s1").await?;
    finish(&devnet, clients, 1).await
}

/// Loses all replicas, and gives the cut of a signer that has no records up to its first snapshot, as if it had just started from that.
async fn cut_by_a_signer_with_a_gap() -> Result<(Devnet, Clients, String)> {
    let (devnet, clients) = under_load(0).await?;
    let gap = await_metric(&devnet, "s4", "follower_snapshot_position", 1.0).await?;
    for node in ["s1", "s2", "s3", "g1", "g2", "p1"] {
        await_metric(&devnet, node, "follower_snapshot_position", gap + 1.0).await?;
    }
    clients.are_served_by(0).await?;
    let mut stops = Stops::of(&devnet, &OLD[..2])?;
    await_metric(&devnet, "s4", "follower_position", stops.0[1].0.position.0 as f64 + 2.0).await?;
    wipe(&devnet, &FOUNDING).await?;
    devnet.kill("s4").await?;
    for file in fs::read_dir(devnet.data_dir("s4").join("records/0"))? {
        let path = file?.path();
        let bytes = fs::read(&path)?;
        let is_in_the_gap = |batch: &Batch| batch.records().iter().all(|it| it.height() <= gap as u64);
        fs::write(
            path,
            &bytes[Batch::all(&bytes).take_while(is_in_the_gap).last().map_or(0, |it| it.end)..],
        )?;
    }
    stops.0.extend(Stops::of(&devnet, &["s4"])?.0);
    let path = stops.write(&devnet, &SPARE, &OLD)?;
    let refusal = cut::install(&federation(&devnet)?, &path);
    assert!(matches!(refusal, Err(follower::Error::NoWayTo(_))), "{refusal:?}");
    Ok((devnet, clients, path.file_name().context("it is a file")?.display().to_string()))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cut_gets_the_blocks_that_only_its_other_members_hold() -> Result<()> {
    let (devnet, clients, file) = cut_by_a_signer_with_a_gap().await?;
    let [own, other] =
        ["s4", "s1"].map(|it| run(&devnet, &format!("cut check {file} --config {it}/config.toml")));
    assert!(own["last_lacking"].is_u64() && own["filled"] == false, "{own:#}");
    assert!(
        other["last_lacking"].is_null() && other["filled"] == true && other["id"] == own["id"],
        "{other:#}"
    );
    run(&devnet, &format!("cut install {file}"));
    assert!(!devnet.dir().join("bookmarks").exists());
    devnet.start_together(&names(&[&SPARE[..], &["s4"]].concat()))?;
    finish(&devnet, clients, 1).await
}

/// Nobody has passed a fuller copy on, and all nodes already run on the file that is replaced.
#[tokio::test(flavor = "multi_thread")]
async fn a_member_adds_its_blocks_to_a_cut_when_it_installs_it() -> Result<()> {
    let (devnet, clients, file) = cut_by_a_signer_with_a_gap().await?;
    run(&devnet, &format!("cut install {file} --config s4/config.toml"));
    devnet.start_together(&names(&[&SPARE[..], &["s4"]].concat()))?;
    clients.are_served_by(0).await?;
    run(&devnet, &format!("cut install {file} --config s1/config.toml"));
    finish(&devnet, clients, 1).await
}

/// The audit then has no source for the first blocks, until a member adds them after all.
#[tokio::test(flavor = "multi_thread")]
async fn service_resumes_from_a_snapshot_after_a_cut_that_nobody_has_filled() -> Result<()> {
    let (devnet, clients, file) = cut_by_a_signer_with_a_gap().await?;
    run(&devnet, &format!("cut install {file} --config s4/config.toml"));
    devnet.start_together(&names(&[&SPARE[..], &["s4"]].concat()))?;
    clients.are_served_by(0).await?;
    clients.are_served_by(1).await?;

    let nodes = names(&[&SPARE[..], &OLD, &["g1", "g2", "p1"]].concat());
    devnet.kill_together(&nodes)?;
    assert_eq!(run(&devnet, &format!("cut check {file} --config s1/config.toml"))["filled"], true);
    run(&devnet, &format!("cut install {file}"));
    devnet.start_together(&nodes)?;
    finish(&devnet, clients, 1).await
}
