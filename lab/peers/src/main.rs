//! Measures our key generation and signing beside two other libraries', in one run:
//!
//! ```text
//! cargo run --release --manifest-path lab/peers/Cargo.toml
//! ```
//!
//! Each library plays every role on one thread, encodes whatever would cross a link, and verifies only the final
//! signature. The libraries take turns, so that a busy machine slows them alike.

mod fun;
#[path = "../../harness/src/bench/signing.rs"]
mod ours;
mod zcash;

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;
use cpu_time::ThreadTime;

/// Compares CPU time with `schnorr_fun` and `frost-secp256k1-tr`.
#[derive(Parser)]
struct Args {
    /// The size of the committee.
    #[arg(long, default_value_t = 64)]
    signers: u16,
    /// How many it takes to sign.
    #[arg(long, default_value_t = 43)]
    threshold: u16,
    /// Messages in one of our requests. The others have no batches, so it makes no difference to them.
    #[arg(long, default_value_t = 200)]
    batch: u32,
    /// Turns at signing, of which the median counts.
    #[arg(long, default_value_t = 5)]
    turns: usize,
}

fn main() -> Result<()> {
    let Args { signers: n, threshold: t, batch, turns } = Args::parse();
    ensure!(2 <= t && t <= n && n <= 128 && batch > 0 && turns > 0, "these sizes make no sense");
    let (ours, our_keygen) = ours::Committee::generate(t, n)?;
    let (fun, fun_keygen) = fun::Committee::generate(t, n)?;
    let (zcash, zcash_keygen) = zcash::Committee::generate(t, n)?;

    let mut signing = [vec![], vec![], vec![]];
    for _ in 0..turns {
        let mut cost = ours::Cost::default();
        ours.sign(batch as usize, &mut cost)?;
        signing[0].push(cost.total() / batch);
        signing[1].push(mean(50, || fun.sign())?);
        signing[2].push(mean(4, || zcash.sign())?);
    }

    let signing = signing.map(median_ms);
    let keygen = [our_keygen, fun_keygen, zcash_keygen].map(|all| all.as_secs_f64() * 1e3 / f64::from(n));
    println!("{t}-of-{n}, CPU in ms      signature  ours/theirs   keygen per member  ours/theirs");
    for (row, name) in ["threshold (ours)", "schnorr_fun", "frost-secp256k1-tr"].iter().enumerate() {
        let (signing_ratio, keygen_ratio) = (signing[0] / signing[row], keygen[0] / keygen[row]);
        println!("{name:24}{:10.2}{signing_ratio:13.2}{:20.1}{keygen_ratio:13.2}", signing[row], keygen[row]);
    }
    Ok(())
}

fn mean(repeats: u32, sign: impl Fn() -> Result<()>) -> Result<Duration> {
    let start = ThreadTime::now();
    (0..repeats).try_for_each(|_| sign())?;
    Ok(start.elapsed() / repeats)
}

fn median_ms(mut times: Vec<Duration>) -> f64 {
    times.sort();
    times[times.len() / 2].as_secs_f64() * 1e3
}
