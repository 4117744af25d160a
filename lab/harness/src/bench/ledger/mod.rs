//! The ledger benchmark: how long a sweep takes the ledger, and what it does to payouts meanwhile.
//!
//! A ledger process mines a block a second, and watchers fetch each one. Payouts come evenly, whether or not
//! earlier ones were answered. Every few seconds a whole sweep arrives at once.

pub mod providers;
mod workload;

use std::fmt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, ensure};
use bitcoin::Transaction;
use chain::Client;
use futures::future::try_join_all;
use ledger::Config;
use serde::Serialize;
use tokio::process::{Child, Command};
use tokio::runtime::Runtime;
use tokio::time::{Instant, sleep, sleep_until};

use workload::Workload;

/// Long enough for a sweep of 40,000 inputs to be taken, mined and fetched, and not in step with the blocks.
const ROUND: Duration = Duration::from_millis(3_300);
const PATIENCE: Duration = Duration::from_secs(60);

/// What the benchmark does.
#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct Plan {
    /// Inputs in each sweep, 200 to a transaction.
    #[arg(long, default_value_t = 40_000, value_parser = clap::value_parser!(u32).range(1..=400_000))]
    inputs: u32,
    /// How many sweeps to send, one after the other.
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..=20))]
    rounds: u32,
    /// How many signers send each of a sweep's transactions.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=4))]
    copies: u32,
    /// Payouts a second. They have 1 to 3 inputs and 6 outputs, but every 50th has 1,200.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=1_000))]
    rate: u32,
    /// Clients that wait for each block and fetch it.
    #[arg(long, default_value_t = 64)]
    watchers: u32,
    // Turn it on to time the ledger on a host that it shares with signers. It is off, and no reason for that is
    // recorded. It only measures; journal/25-stand-in-ledger.md has runs with 32.
    /// Threads that spin at low priority, as signers do during a sweep.
    #[arg(long, default_value_t = 0)]
    busy_threads: u32,
}

/// What it measured.
#[derive(Serialize)]
pub struct Report {
    #[serde(skip)]
    inputs: u32,
    /// The slowest round, from its first send to its last answer.
    sweep_s: f64,
    payouts: usize,
    /// From the scheduled send to the answer.
    payout_p50_ms: f64,
    payout_p99_ms: f64,
    payout_max_ms: f64,
    /// Only the payouts that were due while a sweep was being taken.
    payout_p99_in_sweep_ms: f64,
}

/// Runs the benchmark on a ledger process of this `custody` binary. It blocks, so call it outside a runtime.
pub fn run(binary: &Path, plan: &Plan) -> anyhow::Result<Report> {
    // The payouts' stopwatch gets a runtime of its own, so that it times the ledger and not our other clients.
    let (stopwatch, others) = (Runtime::new()?, Runtime::new()?);
    let (folder, ports) = (tempfile::tempdir()?, service::free_ports(1)?);
    let config = Config::new(ports.address(0), "password", folder.path());
    let connect = |user| Client::new(&config.url(user)).map(|client| client.with_timeout(PATIENCE));
    let (payer, signer) = (connect("payer")?, connect("signer")?);
    let _ledger = others.block_on(start(binary, &config, &signer))?;

    eprintln!("funding and signing");
    let payouts = (ROUND * plan.rounds * plan.rate).as_secs() as usize;
    let workload = others.block_on(Workload::prepare(&signer, plan.rounds, plan.inputs, payouts))?;

    eprintln!("sending for {} s", (ROUND * plan.rounds).as_secs());
    let _busy = BusyThreads::start(plan.busy_threads);
    let watchers: Vec<_> = (0..plan.watchers).map(|_| others.spawn(watch(signer.clone()))).collect();
    let begin = Instant::now() + Duration::from_millis(100);
    let sweeps = others.spawn(send_sweeps(signer, workload.sweeps, plan.copies, begin));
    let waits = stopwatch.block_on(send_payouts(payer, workload.payouts, plan.rate, begin))?;
    let sweeps = others.block_on(sweeps)??;
    ensure!(watchers.iter().all(|watcher| !watcher.is_finished()), "a watcher could not fetch a block");

    Ok(Report::of(plan.inputs, &sweeps, &waits))
}

async fn start(binary: &Path, config: &Config, client: &Client) -> anyhow::Result<Child> {
    let file = config.data_dir.join("config.toml");
    std::fs::write(&file, toml::to_string(config)?)?;
    let mut command = Command::new(binary);
    let mut child = command.args(["ledger", "--config"]).arg(file).kill_on_drop(true).spawn()?;
    while client.get_blockchain_info().await.is_err() {
        ensure!(child.try_wait()?.is_none(), "the ledger did not start");
        sleep(Duration::from_millis(20)).await;
    }
    Ok(child)
}

async fn watch(client: Client) -> Result<(), chain::Error> {
    let mut known = None;
    loop {
        let tip = client.wait_for_new_block(PATIENCE, known).await?;
        client.get_block_bytes(tip.hash).await?;
        client.estimate_smart_fee(2).await?;
        client.get_raw_mempool().await?;
        known = Some(tip.hash);
    }
}

/// When something was due, and when it was done.
type Span = std::ops::Range<Instant>;

async fn send_at(client: Client, tx: Transaction, due: Instant) -> anyhow::Result<Span> {
    sleep_until(due).await;
    client.send_raw_transaction(&tx).await.context("a valid transaction was not accepted")?;
    Ok(due..Instant::now())
}

async fn send_payouts(
    client: Client,
    txs: Vec<Transaction>,
    rate: u32,
    begin: Instant,
) -> anyhow::Result<Vec<Span>> {
    let send =
        |(tx, index)| tokio::spawn(send_at(client.clone(), tx, begin + Duration::from_secs(index) / rate));
    try_join_all(txs.into_iter().zip(0..).map(send)).await?.into_iter().collect()
}

async fn send_sweeps(
    client: Client,
    sweeps: Vec<Vec<Transaction>>,
    copies: u32,
    begin: Instant,
) -> anyhow::Result<Vec<Span>> {
    let mut spans = Vec::new();
    for (sweep, round) in sweeps.into_iter().zip(0..) {
        let due = begin + ROUND * round;
        let txs = sweep.into_iter().flat_map(|tx| vec![tx; copies as usize]);
        let sent = try_join_all(txs.map(|tx| tokio::spawn(send_at(client.clone(), tx, due)))).await?;
        sent.into_iter().try_for_each(|sent| sent.map(drop))?;
        spans.push(due..Instant::now());
    }
    Ok(spans)
}

/// They stop when this is dropped.
struct BusyThreads(Arc<AtomicBool>);

impl BusyThreads {
    fn start(count: u32) -> Self {
        let stop = Arc::new(AtomicBool::new(false));
        for stop in vec![stop.clone(); count as usize] {
            std::thread::spawn(move || {
                service::lower_thread_priority();
                while !stop.load(Ordering::Relaxed) {
                    std::hint::black_box(());
                }
            });
        }
        Self(stop)
    }
}

impl Drop for BusyThreads {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

impl Report {
    fn of(inputs: u32, sweeps: &[Span], payouts: &[Span]) -> Self {
        let in_sweep =
            payouts.iter().filter(|payout| sweeps.iter().any(|sweep| sweep.contains(&payout.start)));
        Self {
            inputs,
            sweep_s: quantile_ms(sweeps, 1.0).round() / 1e3,
            payouts: payouts.len(),
            payout_p50_ms: quantile_ms(payouts, 0.5),
            payout_p99_ms: quantile_ms(payouts, 0.99),
            payout_max_ms: quantile_ms(payouts, 1.0),
            payout_p99_in_sweep_ms: quantile_ms(in_sweep, 0.99),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "slowest sweep of {} inputs: {} s", self.inputs, self.sweep_s)?;
        write!(
            f,
            "{} payouts: p50 {} ms, p99 {} ms ({} ms while a sweep was being taken), worst {} ms",
            self.payouts,
            self.payout_p50_ms,
            self.payout_p99_ms,
            self.payout_p99_in_sweep_ms,
            self.payout_max_ms
        )
    }
}

fn quantile_ms<'a>(spans: impl IntoIterator<Item = &'a Span>, quantile: f64) -> f64 {
    let mut lengths: Vec<_> = spans.into_iter().map(|span| span.end - span.start).collect();
    lengths.sort();
    let rank = (lengths.len() as f64 * quantile).ceil() as usize;
    lengths.get(rank.saturating_sub(1)).map_or(0.0, |length| (length.as_micros() / 100) as f64 / 10.0)
}
