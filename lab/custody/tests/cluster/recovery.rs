//! Nodes that lose or damage their disks, under load; and the audit of all that.

use std::{fs, os::fd::AsRawFd};

use anyhow::{Context, Result};
use client::api::SignedRequest;
use federation::{Amount, Event, Position, State};
use harness::{Answer, Devnet, Options, Recorder, Rotation, devnet::Metrics, eventually, load::Profile};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};

use crate::{CUSTODY, json, run};

fn options() -> Options {
    Options::quick().with("snapshot_interval", 300)
}

/// Starts a node, and says where its follower began.
async fn start(devnet: &Devnet, name: &str) -> Result<Position> {
    devnet.start(name).await?;
    devnet.await_ready(name).await?;
    // A busy host can let one probe time out. The value does not change.
    let metrics = eventually("its metrics", async || Ok(Metrics::of(devnet.node(name)?).await.ok())).await?;
    let position = metrics.value("follower_start_position");
    Ok(Position(position.context("no such metric")? as u64))
}

/// Waits until a node has stopped by itself, and gives its last words.
async fn await_exit(devnet: &Devnet, name: &str) -> Result<String> {
    eventually("a node to stop", async || Ok(devnet.pid(name).is_none().then_some(()))).await?;
    Ok(devnet.log_tail(devnet.node(name)?))
}

/// Waits for a payout and a checkpoint that are both newer than the present.
async fn carries_on(recorder: &Recorder) -> Result<Position> {
    let now = recorder.catch_up().await?;
    let signed = |state: &State| state.signed_checkpoint().map(|signed| signed.position);
    let later =
        |state: &State| signed(state) > Some(now.position()) && state.relayed() > now.vault().next_number();
    signed(&*recorder.wait_for("a payout and a checkpoint", later).await?).context("it was there")
}

#[tokio::test(flavor = "multi_thread")]
async fn wiped_and_damaged_nodes_return_from_snapshots_after_the_founders_have_left() -> Result<()> {
    let devnet = Devnet::temporary(CUSTODY, &Options { spares: 4, ..options() }).await?;
    let recorder = Recorder::start(&devnet).await?;
    let load = recorder.load(Profile { rate: 100.0, ..Profile::default() }).await?;
    let rotation = devnet.rotate(&Rotation::to("s5-s8")?).await?;
    recorder.await_handover(&rotation).await?;
    for founder in ["s1", "s2", "s3", "s4"] {
        devnet.kill(founder).await?;
    }
    let signed = carries_on(&recorder).await?;
    // From here on every payout needs s5, s6 and s7, and a checkpoint needs their states to agree to the byte.
    devnet.kill("s8").await?;
    carries_on(&recorder).await?;

    devnet.wipe("s5").await?;
    devnet.kill("s6").await?;
    devnet.kill("s7").await?;
    for file in fs::read_dir(devnet.data_dir("s7").join("snapshots"))? {
        fs::write(file?.path(), "rot")?;
    }
    for file in fs::read_dir(devnet.data_dir("s7").join("records/0"))? {
        fs::write(file?.path(), "rot")?;
    }
    // A wiped signer is ready only once a quorum has told it how far the log went.
    devnet.start_together(&["s5", "s6", "s7"].map(String::from))?;
    for name in ["s5", "s6", "s7"] {
        assert!(start(&devnet, name).await? >= signed, "{name} started from too far back");
    }
    carries_on(&recorder).await?;

    devnet.wipe("b2").await?;
    assert!(start(&devnet, "b2").await? > Position(0));
    devnet.kill("g1").await?;
    assert!(start(&devnet, "g1").await? > Position(0));
    devnet.wipe("g1").await?;
    assert_eq!(start(&devnet, "g1").await?, Position(0), "its index needs every event");
    carries_on(&recorder).await?;

    load.stop().await;
    assert_eq!(harness::check(&recorder.finish().await?), []);
    audits_agree_with_the_gateway(&devnet).await
}

async fn audits_agree_with_the_gateway(devnet: &Devnet) -> Result<()> {
    let custody = |line: &str| devnet.custody(&line.split(' ').collect::<Vec<_>>());
    let live = crate::audit(devnet).await?;
    assert!(
        live["counts"]["checkpoints"].as_u64() >= Some(3) && live["counts"]["withdrawals"].as_u64() > Some(0)
    );

    json(&mut custody(&format!(
        "log export --genesis genesis.toml --out log.bin --until {}",
        live["position"]
    )));
    devnet.down()?;
    assert_eq!(json(&mut custody("audit --genesis genesis.toml --log log.bin")), live);

    let mut bytes = fs::read(devnet.dir().join("log.bin"))?;
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(devnet.dir().join("log.bin"), bytes)?;
    let output = run(&mut custody("audit --genesis genesis.toml --log log.bin --json"), 1);
    let report: serde_json::Value = serde_json::from_slice(&output.stdout)?;
    assert_eq!(report["ok"], false);
    assert!(
        (Some(2)..live["position"].as_u64()).contains(&report["failure"]["position"].as_u64()),
        "{report:#}"
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_disk_stops_a_signer_which_returns_once_there_is_room() -> Result<()> {
    let devnet = Devnet::temporary(CUSTODY, &options()).await?;
    let recorder = Recorder::start(&devnet).await?;
    let load = recorder.load(Profile { rate: 100.0, ..Profile::default() }).await?;
    devnet.kill("s1").await?;
    let draft = devnet.data_dir("s1").join("snapshots/draft");
    let _ = fs::remove_file(&draft);
    std::os::unix::fs::symlink("/dev/full", draft)?;
    devnet.start("s1").await?;
    let last_words = await_exit(&devnet, "s1").await?;
    assert!(last_words.contains("No space left") && !last_words.contains("panic"), "{last_words}");

    devnet.kill("s2").await?;
    start(&devnet, "s1").await?;
    carries_on(&recorder).await?;
    load.stop().await;
    assert_eq!(harness::check(&recorder.finish().await?), []);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_signer_that_cannot_write_its_anchor_stops_and_the_payout_stays_unsigned() -> Result<()> {
    let devnet = Devnet::temporary(CUSTODY, &Options::quick()).await?;
    let recorder = Recorder::start(&devnet).await?;
    let (federation, account) = (devnet.federation().genesis.id, devnet.depositors()?.secret(0));
    let sign =
        || SignedRequest::new(&federation, &account, &ledger::sim::nobody(), Amount::from_sat(10_000), None);
    // Every signature now needs s1, whose records grow in a file that can be sealed against writes while it is open.
    devnet.kill_together(&["s1".into(), "s4".into()])?;
    let segments = fs::read_dir(devnet.data_dir("s1").join("records/0"))?.flatten();
    let mut growing = segments.filter(|it| it.file_name().to_string_lossy().parse::<u64>().is_ok());
    let segment = growing.next().context("no segment grows")?.path();
    let file = memfd_create("records", MemfdFlags::ALLOW_SEALING)?;
    let sealable = format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd());
    fs::write(&sealable, fs::read(&segment)?)?;
    fs::remove_file(&segment)?;
    std::os::unix::fs::symlink(&sealable, &segment)?;
    start(&devnet, "s1").await?;
    assert!(matches!(recorder.withdraw(&sign()).await, Answer::Accepted(_)));
    recorder.finish().await?;

    fcntl_add_seals(&file, SealFlags::WRITE)?;
    let (sealed_at, request) = (recorder.catch_up().await?.position(), sign());
    let entry = request.request(bitcoin::Network::Regtest).context("it is valid")?.seal(&request.signature);
    devnet.federation().writer().append(entry).await?;
    let is_planned = |state: &State| state.next_sequence().0 == 2 && state.batch_deadline().is_none();
    recorder.wait_for("its payout", is_planned).await?;
    assert!(devnet.gateway(0).withdraw_at(0, &request).await.unwrap_err().is_undecided());
    let last_words = await_exit(&devnet, "s1").await?;
    assert!(
        last_words.contains("records/0/")
            && last_words.contains("Operation not permitted")
            && !last_words.contains("panic"),
        "{last_words}"
    );
    let history = recorder.history().await?;
    for (_, event) in history.events().filter(|(block, _)| block.position > sealed_at) {
        if let Event::Planned { transaction } = event {
            assert!(history.submissions.iter().all(|it| it.transaction.compute_txid() != transaction.txid));
        }
    }

    fs::remove_file(&segment)?;
    fs::write(segment, fs::read(sealable)?)?;
    start(&devnet, "s1").await?;
    assert!(matches!(recorder.withdraw(&request).await, Answer::Accepted(_)));
    assert_eq!(harness::check(&recorder.finish().await?), []);
    Ok(())
}
