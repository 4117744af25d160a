//! What numbered addresses cost a signer's scan: its table, and a ledger block that is full of taproot outputs.

use std::time::Instant;

use anyhow::{Result, ensure};
use bitcoin::{Amount, Block, Network, Transaction, TxOut, absolute::LockTime, transaction::Version};
use clap::value_parser;
use cpu_time::ProcessTime;
use federation::{
    AddressNumber, Height, Key, KeyId,
    settlement::{Memo, Watchlist, scan},
};
use rand::{Rng, thread_rng};
use serde::Serialize;
use threshold::Secret;

use crate::history::key_at;

/// The default `address_step` for real coins.
const STEP: u32 = 65_536;

/// What the benchmark does.
#[derive(clap::Args, Clone, Debug)]
#[command(about = None, long_about = None)]
pub struct Plan {
    /// Addresses that are watched under each key.
    #[arg(long, value_name = "N", default_value_t = 20_000_000, value_parser = value_parser!(u32).range(1..=200_000_000))]
    pub addresses: u32,
    /// Watched keys. Ten years of quarterly rotations leave forty.
    #[arg(long, value_name = "N", default_value_t = 40, value_parser = value_parser!(u16).range(1..))]
    pub keys: u16,
    /// Taproot outputs in the block. The default fills one of Bitcoin's.
    #[arg(long, value_name = "N", default_value_t = 23_000, value_parser = value_parser!(u32).range(..=1_000_000))]
    pub outputs: u32,
}

/// How long something took, in seconds.
#[derive(Clone, Copy, Debug, Serialize)]
#[allow(missing_docs, reason = "the names say it")]
pub struct Took {
    pub cpu_s: f64,
    pub wall_s: f64,
}

/// What the benchmark found.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// Building the table, as a signer does after each start.
    pub build: Took,
    /// Extending it by one step.
    pub step: Took,
    /// How much the process's peak memory has grown by then, where the system tells.
    pub table_mb: Option<u64>,
    /// A block in which no output is ours.
    pub scan_of_others: Took,
    /// A block in which each output pays a random address of ours.
    pub scan_of_deposits: Took,
}

/// Runs the plan, which must be this process's first scan. Fails if a scan finds anything but what was paid.
pub fn run(plan: &Plan) -> Result<Report> {
    let rng = &mut thread_rng();
    let mut random_keys =
        |count| (0..count).map(|_| Secret::generate(rng).public().into()).collect::<Vec<Key>>();
    let (keys, others) = (random_keys(plan.keys.into()), random_keys(plan.outputs));
    let paid: Vec<(usize, u32)> =
        others.iter().map(|_| (rng.gen_range(0..keys.len()), rng.gen_range(1..=plan.addresses))).collect();
    let ours: Vec<Key> = paid.iter().map(|&(key, number)| key_at(&keys[key], number.into())).collect();
    let timed = |outputs: &[Key], addresses| {
        let (block, watched) = (paying(outputs), Watchlist { keys: keys.clone(), addresses });
        let (cpu, wall) = (ProcessTime::now(), Instant::now());
        let (_, chunks) = scan(&block, Height(1), &watched);
        let [cpu_s, wall_s] = [cpu.elapsed(), wall.elapsed()].map(|it| it.as_millis() as f64 / 1e3);
        (
            Took { cpu_s, wall_s },
            chunks.into_iter().flat_map(|chunk| chunk.outputs).map(|it| (it.key, it.memo)),
        )
    };
    let before_kb = peak_memory_kb();
    let (build, _) = timed(&[], plan.addresses.saturating_sub(STEP));
    let (step, _) = timed(&[], plan.addresses);
    let table_mb =
        peak_memory_kb().zip(before_kb).map(|(after, before)| (after - before) * 1_024 / 1_000_000);
    let (scan_of_others, found) = timed(&others, plan.addresses);
    ensure!(found.count() == 0, "the scan has taken another's output for ours");
    let (scan_of_deposits, found) = timed(&ours, plan.addresses);
    let due =
        paid.iter().map(|&(key, number)| (KeyId(key as u64), Some(Memo::Address(AddressNumber(number)))));
    ensure!(found.eq(due), "the scan has not found exactly what was paid");
    Ok(Report { build, step, table_mb, scan_of_others, scan_of_deposits })
}

fn paying(keys: &[Key]) -> Block {
    let output =
        keys.iter().map(|key| TxOut { value: Amount::ONE_BTC, script_pubkey: key.script() }).collect();
    let transaction =
        Transaction { version: Version::TWO, lock_time: LockTime::ZERO, input: Vec::new(), output };
    Block { txdata: vec![transaction], ..bitcoin::constants::genesis_block(Network::Regtest) }
}

fn peak_memory_kb() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse().ok()
}
