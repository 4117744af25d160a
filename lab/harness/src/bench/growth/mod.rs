//! The growth benchmark: what a long past costs. One federation gets millions of later depositors, many rotations and
//! a flood of dust. It then takes snapshots, restarts a signer, wipes it and scans full ledger blocks, all under load.

mod full_blocks;
mod past;

use std::{collections::HashSet, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use client::api::{DepositStatus, ProofQuery};
use federation::{
    State,
    proof::{Incumbent, Proof, Root},
};
use futures::future::try_join_all;
use serde::Serialize;
use tokio::{
    task::block_in_place,
    time::{Instant, sleep},
};

use super::{handover::LogRate, percentile, size_of_folder};
use crate::{
    Depositors, Devnet, Options, Recorder, Role, check::Violation, devnet::Metrics, eventually,
    history::Wait, load::Profile,
};

const MIB: f64 = (1 << 20) as f64;
const BITCOIN_BLOCK_MS: u64 = 600_000;
/// A request meets a snapshot if it is sent from this long before that is due, until it has been written.
const SNAPSHOT_LEAD_US: u64 = 500_000;

/// The size of the past, and of the load.
#[derive(clap::Args, Clone, Debug)]
#[command(about = None, long_about = None)]
pub struct Plan {
    /// Give each depositor a numbered address.
    #[arg(long)]
    pub with_addresses: bool,
    /// Deposits of dust, which are held.
    #[arg(long, value_name = "N", default_value_t = 1_000_000, value_parser = value_parser!(u32).range(..=10_000_000))]
    pub dust: u32,
    /// Rotations, each of which replaces one member.
    #[arg(long, value_name = "N", default_value_t = 40, value_parser = value_parser!(u16).range(1..=1_000))]
    pub rotations: u16,
    /// Withdrawals a second.
    #[arg(long, default_value_t = 1_000.0, value_parser = super::rate)]
    pub rate: f64,
    /// How many snapshots are taken under that load.
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u16).range(1..=100))]
    pub snapshots: u16,
    /// Full ledger blocks of strangers' taproot outputs that signers scan under that load.
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u16).range(1..=100))]
    pub full_blocks: u16,
    /// For how long the idle log is measured.
    #[arg(long, value_name = "S", default_value_t = 120, value_parser = value_parser!(u64).range(1..=86_400))]
    pub idle_seconds: u64,
}

/// What the benchmark found.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// Whether there are no violations and no failures.
    pub correct: bool,
    /// The largest that any signer has been, in any of its lives.
    pub peak_signer_rss_mib: f64,
    /// The median of what one snapshot writes, pages included.
    pub snapshot_written_mb: f64,
    /// The most that one writes.
    pub snapshot_written_max_mb: f64,
    /// From killing a signer, halfway between two snapshots, until it is ready.
    pub restart_s: f64,
    /// The same with its folder deleted.
    pub wiped_s: f64,
    /// A proof for a client that knows the last committee but one.
    pub proof_kb: f64,
    /// A proof for one that knows only the genesis file.
    pub proof_from_genesis_kb: f64,
    /// The log's growth with no requests, and a ledger at Bitcoin's pace.
    pub idle_log_mb_per_day: f64,
    /// By how much the dust has grown the median signer.
    pub dust_rss_mib: f64,
    /// How much of that is left once the gateway has listed the dust.
    pub dust_kept_mib: f64,
    /// A signer's snapshots and their pages.
    pub snapshots_disk_mib: f64,
    /// Withdrawals that were sent before the restart. The waits are theirs.
    pub sent: usize,
    /// The 99th percentile.
    pub wait_p99_ms: f64,
    /// The longest.
    pub wait_max_ms: f64,
    /// The longest of those that met a snapshot.
    pub snapshot_wait_max_ms: f64,
    /// The longest of the later ones, while the signer came back twice.
    pub recovery_wait_max_ms: f64,
    /// The longest from handing the ledger a full block until every member has scanned it.
    pub scan_max_s: f64,
    /// The 99th percentile of the waits of withdrawals that were sent in those times.
    pub scan_wait_p99_ms: f64,
    /// The longest of them.
    pub scan_wait_max_ms: f64,
    /// How promises were broken.
    pub violations: Vec<Violation>,
    /// What else is not as it should be.
    pub failures: Vec<String>,
}

/// Runs the plan on a temporary devnet of `binary`'s processes, whose depositors join after the founding.
/// `say` is told of its progress.
pub async fn run(binary: &Path, options: &Options, plan: &Plan, say: &dyn Fn(String)) -> Result<Report> {
    let later = options.depositors;
    let options = Options { depositors: past::FOUNDERS, spares: 1, ..options.clone().priced() };
    let (devnet, mut report) = (&Devnet::scratch(binary, &options)?, Report::default());
    say(format!("letting {later} depositors join"));
    let depositors = Depositors { count: past::FOUNDERS + later, ..devnet.depositors()? };
    let opening = past::let_join(devnet, depositors, plan.with_addresses).await?;
    say(format!("starting and funding a federation of {} signers", options.signers));
    devnet.up().await?;
    let recorder = &Recorder::after(devnet, opening, depositors, &devnet.manifest().gateways).await?;

    let mut known = Incumbent::founders(&devnet.federation().genesis);
    for number in 1..=plan.rotations {
        say(format!("rotation {number}"));
        let carried = devnet.rotate(&devnet.replacement(&recorder.state(), 1)?).await?;
        recorder.await_handover(&carried).await?;
        recorder.await_bequests().await?;
        (known, report.proof_kb) = prove(devnet, &known, &recorder.state()).await?;
    }
    say(format!("the last proof took {:.1} kB", report.proof_kb));
    let founders = Incumbent::founders(&devnet.federation().genesis);
    report.proof_from_genesis_kb = prove(devnet, &founders, &recorder.state()).await?.1;

    let before = memory_mib(devnet, "process_resident_memory_bytes", 50).await?;
    say(format!("sending {} deposits of dust to signers of {before:.0} MiB", plan.dust));
    past::send_dust(devnet, recorder, plan.dust as usize).await?;
    report.dust_rss_mib = memory_mib(devnet, "process_resident_memory_bytes", 50).await? - before;
    say("waiting for the gateway to index it".into());
    let (gateway, position) = (devnet.gateway(0), recorder.state().position());
    let indexed = async || Ok(gateway.status().await.ok().filter(|status| status.position >= position));
    eventually("the gateway to index the dust", indexed).await?;
    say("listing it".into());
    let held = gateway.all_deposits(Some(DepositStatus::Held)).await?;
    let listed: HashSet<_> =
        held.iter().filter(|it| it.amount == past::DUST).map(|it| (it.txid, it.vout)).collect();
    if listed.len() != plan.dust as usize {
        report.failures.push(format!("the gateway lists {} deposits of dust", listed.len()));
    }
    report.dust_kept_mib = memory_mib(devnet, "process_resident_memory_bytes", 50).await? - before;

    say("paying withdrawals".into());
    work(devnet, recorder, plan, &mut report, say).await?;
    note_peak(devnet, &mut report).await?;
    block_in_place(|| devnet.down())?;

    say("letting a federation idle".into());
    report.idle_log_mb_per_day = idle(binary, &options, plan.idle_seconds).await?;
    Ok(Report { correct: report.violations.is_empty() && report.failures.is_empty(), ..report })
}

/// The active committee of `state`, as a gateway proves it to a client that knows `known`, and the proof's kilobytes.
async fn prove(devnet: &Devnet, known: &Incumbent, state: &State) -> Result<(Incumbent, f64)> {
    let (gateway, active) = (devnet.gateway(0), state.active().context("no key is active")?);
    let look = async || {
        let answer = gateway.proof_of("", ProofQuery { since: Some(known.term.ceremony) }).await;
        let Ok(bytes) = answer.map(|answer| answer.proof) else { return Ok(None) };
        let proven = Proof::from_bytes(&bytes)?.incumbent(Root::at(state.id(), known))?;
        Ok((proven.term.ceremony == active.ceremony).then(|| (proven, bytes.len() as f64 / 1e3)))
    };
    eventually("a proof of the new committee", look).await
}

/// All that is measured under load.
async fn work(
    devnet: &Devnet,
    recorder: &Recorder,
    plan: &Plan,
    report: &mut Report,
    say: &dyn Fn(String),
) -> Result<()> {
    let start = recorder.state();
    let member = &start.active().context("no key is active")?.committee.members[1].name;
    let load = recorder.load(Profile { rate: plan.rate, bursty: false, ..Profile::default() }).await?;
    let (mut written_mb, mut windows) = (Vec::new(), Vec::new());
    for _ in 0..plan.snapshots {
        let due = next_snapshot(recorder, || load.has_run_dry()).await?;
        let due_us = service::now_us();
        let written = async || {
            let metrics = Metrics::of(devnet.node(member)?).await?;
            let is_taken = metrics.value("follower_snapshot_position") > Some(due);
            Ok(metrics.value("follower_snapshot_written_bytes").filter(|_| is_taken))
        };
        let mb = eventually("a snapshot to be written", written).await? / 1e6;
        let mib = memory_mib(devnet, "process_peak_resident_memory_bytes", 100).await?;
        say(format!("a snapshot wrote {mb:.1} MB, and signers have reached {mib:.0} MiB"));
        written_mb.push(mb);
        windows.push(due_us - SNAPSHOT_LEAD_US..service::now_us());
    }
    let is_signed =
        |state: &State| state.signed_checkpoint().is_some_and(|it| it.position > start.position());
    recorder.wait_for("the members to agree on a snapshot", is_signed).await?;
    recorder.until(|state| state.until_snapshot() <= state.params().snapshot_interval / 2).await?;

    note_peak(devnet, report).await?;
    say(format!("restarting {member}, and then wiping it"));
    let (killed_us, killed) = (service::now_us(), Instant::now());
    devnet.restart(member).await?;
    devnet.await_ready(member).await?;
    report.restart_s = killed.elapsed().as_secs_f64();
    note_peak(devnet, report).await?;
    devnet.wipe(member).await?;
    // So it must fetch every page.
    std::fs::remove_dir_all(devnet.dir().join("bookmarks"))?;
    let wiped = Instant::now();
    devnet.start(member).await?;
    devnet.await_ready(member).await?;
    report.wiped_s = wiped.elapsed().as_secs_f64();
    let recovered_us = service::now_us();
    say("mining full blocks".into());
    let scans = full_blocks::have_scanned(devnet, recorder, plan.full_blocks).await?;
    load.stop().await;

    say("checking the promises".into());
    let (history, end) = (recorder.finish().await?, recorder.state());
    let waits = history.waits();
    let (steady, later) =
        waits.split_at(waits.partition_point(|wait| wait.scheduled_us < killed_us - SNAPSHOT_LEAD_US));
    let (ms, refused) = (|wait: &Wait| wait.wait_ms, waits.iter().filter(|it| it.sequence.is_none()).count());
    let met = steady.iter().filter(|wait| windows.iter().any(|window| window.contains(&wait.scheduled_us)));
    let (later, last) = later.split_at(later.partition_point(|wait| wait.scheduled_us < recovered_us));
    let scanning = || last.iter().filter(|wait| scans.iter().any(|scan| scan.contains(&wait.scheduled_us)));
    let failures = [
        (refused > 0).then(|| format!("{refused} requests were refused")),
        (!block_in_place(|| end.recount())).then(|| "the books differ from a recount".into()),
        end.dissenters().next().map(|card| format!("{} attests another state", card.name)),
    ];
    *report = Report {
        snapshot_written_mb: percentile(written_mb.iter().copied(), 50),
        snapshot_written_max_mb: percentile(written_mb.into_iter(), 100),
        snapshots_disk_mib: size_of_folder(&devnet.data_dir(member).join("snapshots"))? as f64 / MIB,
        sent: steady.len(),
        wait_p99_ms: percentile(steady.iter().map(ms), 99),
        wait_max_ms: percentile(steady.iter().map(ms), 100),
        snapshot_wait_max_ms: percentile(met.map(ms), 100),
        recovery_wait_max_ms: percentile(later.iter().map(ms), 100),
        scan_max_s: percentile(scans.iter().map(|scan| (scan.end - scan.start) as f64 / 1e6), 100),
        scan_wait_p99_ms: percentile(scanning().map(ms), 99),
        scan_wait_max_ms: percentile(scanning().map(ms), 100),
        violations: block_in_place(|| crate::check(&history)),
        failures: failures.into_iter().flatten().collect(),
        ..*report
    };
    Ok(())
}

/// Waits until a snapshot falls due, and gives a position shortly before it.
async fn next_snapshot(recorder: &Recorder, has_run_dry: impl Fn() -> bool) -> Result<f64> {
    let mut last = (u64::MAX, 0);
    let is_past = |state: &State| {
        let is_past = state.until_snapshot() > last.0;
        if !is_past {
            last = (state.until_snapshot(), state.position().0);
        }
        is_past || has_run_dry()
    };
    recorder.until(is_past).await?;
    ensure!(!has_run_dry(), "the depositors ran out of money: give the devnet more coins");
    Ok(last.1 as f64)
}

/// The megabytes a day of a log whose ledger has Bitcoin's pace. No vote can change that, and forty rotations would take
/// days at it, so this is a federation of its own. However short the time, it has one ledger block.
async fn idle(binary: &Path, options: &Options, seconds: u64) -> Result<f64> {
    let options = Options { coins: Options::default().coins, ..options.clone() };
    let devnet = &Devnet::temporary(binary, &options.with("block_interval_ms", BITCOIN_BLOCK_MS)).await?;
    let recorder = Recorder::start(devnet).await?;
    recorder.wait_for("the log to idle", State::reports_seldom).await?;
    let start = recorder.log_tally();
    devnet.ledger().mine(1).await?;
    sleep(Duration::from_secs(seconds)).await;
    let last = recorder.state().position();
    recorder.wait_for("another block", |state| state.position() > last).await?;
    let rate = LogRate::between(&start, &recorder.log_tally());
    Ok(rate.log_bytes_per_s as f64 * 86_400.0 / 1e6)
}

async fn note_peak(devnet: &Devnet, report: &mut Report) -> Result<()> {
    let peak = memory_mib(devnet, "process_peak_resident_memory_bytes", 100).await?;
    report.peak_signer_rss_mib = report.peak_signer_rss_mib.max(peak);
    Ok(())
}

/// A percentile of a series over all signers, each of which must be running.
async fn memory_mib(devnet: &Devnet, series: &str, percent: usize) -> Result<f64> {
    let read = |node| {
        eventually("a signer's metrics", async move || {
            Ok(Metrics::of(node).await.ok().and_then(|it| it.value(series)))
        })
    };
    let all = try_join_all(devnet.with_role(Role::Signer).map(read)).await?;
    Ok(percentile(all.into_iter(), percent) / MIB)
}
