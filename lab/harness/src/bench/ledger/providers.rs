//! Whether the providers' ledger nodes keep up with a large federation, whose signers are left out.
//!
//! Each member fetches every block from its provider's node, and submits every payout to it at the same moment as all
//! others. Sweeps go to one member each, and fill what the payouts leave of each block.

use std::{collections::BTreeMap, path::Path, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use bitcoin::Transaction;
use chain::{Client, Error};
use futures::future::try_join_all;
use ledger::Wallet;
use rayon::prelude::*;
use serde::Serialize;
use serde_json::Value;
use tokio::time::{Instant, sleep_until};

use super::{
    watch,
    workload::{fund, spend},
};
use crate::{
    Devnet, Options, Role,
    bench::{percentile, size_of_folder},
    devnet::{LedgerNodes, Metrics},
    eventually,
};

const SECONDS: u32 = 10;
/// Full ones, so 4,000 withdrawals a second.
const PAYOUTS_PER_S: u32 = 14;
const PAYOUT_OUTPUTS: u64 = 284;
const SWEEPS_PER_S: u32 = 86;
const SWEEP_INPUTS: usize = 165;

/// What it measured.
#[derive(Serialize)]
pub struct Report {
    /// From a payout's scheduled send to each member's answer.
    payout_p50_ms: f64,
    payout_p99_ms: f64,
    /// Submissions that found the queue full.
    refused: usize,
    /// From the last answer until the miner has every verdict.
    report_lag_ms: f64,
    /// The processors that each ledger kept busy, on average.
    processors: BTreeMap<String, f64>,
    /// What the miner wrote for each second, to its chain and its record.
    miner_disk_mb_per_s: f64,
    /// How long reading the record takes for each second of the run.
    record_read_s_per_s: f64,
}

/// Runs it on ledger processes of this `custody` binary, with so many members at each provider.
pub async fn run(binary: &Path, sizes: &[u16]) -> Result<Report> {
    let (signers, provider_sizes) =
        (sizes.iter().fold(0u16, |sum, size| sum.saturating_add(*size)), Some(sizes.to_vec()));
    let options = Options { signers, provider_sizes, ledger_nodes: LedgerNodes::Own, ..Options::default() };
    let devnet = Devnet::scratch(binary, &options)?;
    for name in devnet.names(Role::Ledger) {
        devnet.start(&name).await?;
        devnet.await_ready(&name).await?;
    }
    let (miner, nodes, wallet) = (devnet.ledger(), devnet.ledger_nodes()?, Wallet::new(0));
    let (payouts, swept) =
        ((SECONDS * PAYOUTS_PER_S) as usize, (SECONDS * SWEEPS_PER_S) as usize * SWEEP_INPUTS);
    let coins = fund(miner, &wallet, payouts + swept).await?;
    let sweeps: Vec<_> =
        coins[..swept].par_chunks(SWEEP_INPUTS).map(|coins| spend(&wallet, coins, 2)).collect();
    let payouts = coins[swept..][..payouts].chunks(1).map(|coin| spend(&wallet, coin, PAYOUT_OUTPUTS));
    let funded = miner.client().get_blockchain_info().await?.blocks;
    let mut members = Vec::new();
    for ((_, node), size) in nodes.iter().zip(sizes) {
        let is_funded =
            async || Ok((node.client().get_blockchain_info().await?.blocks >= funded).then_some(()));
        eventually("a node to have the coins", is_funded).await?;
        members.extend(vec![node.client().clone(); (*size).into()]);
    }

    let (rows, bytes) =
        (miner.all_submissions(0).await?.len() as u64, size_of_folder(&devnet.data_dir("ledger"))?);
    let (before, begin) = (cpu_s(&devnet).await?, Instant::now() + Duration::from_secs(1));
    let _watchers = tokio::task::JoinSet::from_iter(members.iter().cloned().map(watch));
    let due = |index: u32, per_s: u32| begin + Duration::from_secs(index.into()) / per_s;
    let to_all = payouts.zip(0..).flat_map(|(tx, index)| {
        let call = call(&tx);
        members
            .iter()
            .map(move |member| tokio::spawn(send(member.clone(), call.clone(), due(index, PAYOUTS_PER_S))))
    });
    let to_one = (sweeps.iter().zip(members.iter().cycle()).zip(0..))
        .map(|((tx, member), index)| tokio::spawn(send(member.clone(), call(tx), due(index, SWEEPS_PER_S))));
    let (paid, swept) = tokio::try_join!(try_join_all(to_all), try_join_all(to_one))?;
    let [paid, swept] = [paid, swept].map(|answers| answers.into_iter().collect::<Result<Vec<_>>>());
    let (paid, swept, answered) = (paid?, swept?, Instant::now());
    try_join_all(nodes.iter().map(|(_, node)| node.await_report())).await?;
    let (report_lag, after) = (answered.elapsed(), cpu_s(&devnet).await?);

    let (reading, mut next) = (Instant::now(), rows);
    while let count @ 1.. = miner.brief_submissions(next, 10_000).await?.len() {
        next += count as u64;
    }
    let judged = paid.iter().chain(&swept).flatten().count();
    ensure!(next - rows == judged as u64, "the record has {} of {judged} verdicts", next - rows);
    let per_second = |amount: f64| (amount / f64::from(SECONDS) * 100.0).round() / 100.0;
    Ok(Report {
        payout_p50_ms: percentile(paid.iter().flatten().copied(), 50),
        payout_p99_ms: percentile(paid.iter().flatten().copied(), 99),
        refused: paid.len() + swept.len() - judged,
        report_lag_ms: report_lag.as_millis() as f64,
        processors: after
            .into_iter()
            .map(|(name, cpu_s)| (name.clone(), per_second(cpu_s - before[&name])))
            .collect(),
        miner_disk_mb_per_s: per_second((size_of_folder(&devnet.data_dir("ledger"))? - bytes) as f64 / 1e6),
        record_read_s_per_s: per_second(reading.elapsed().as_secs_f64()),
    })
}

fn call(tx: &Transaction) -> Arc<(&'static str, Value)> {
    Arc::new(chain::submission(tx))
}

/// The milliseconds from `due` to the verdict, or `None` if the queue was full.
async fn send(node: Client, call: Arc<(&str, Value)>, due: Instant) -> Result<Option<f64>> {
    sleep_until(due).await;
    match node.call::<Value>(call.0, call.1.clone()).await {
        Err(Error::Status(503)) => Ok(None),
        Err(error) if error.code() != Some(chain::code::ALREADY_IN_CHAIN) => Err(error.into()),
        _ => Ok(Some(due.elapsed().as_millis() as f64)),
    }
}

async fn cpu_s(devnet: &Devnet) -> Result<BTreeMap<String, f64>> {
    let mut all = BTreeMap::new();
    for node in devnet.with_role(Role::Ledger) {
        all.insert(
            node.name.clone(),
            Metrics::of(node).await?.value("process_cpu_time_seconds").unwrap_or(0.0),
        );
    }
    Ok(all)
}
