//! `custody bench signing`: what the cryptography costs, without sockets or disks.

use std::time::Duration;

use clap::error::ErrorKind;
use clap::value_parser;
use harness::bench::signing::{Committee, Cost};
use serde::Serialize;
use threshold::MAX_MEMBERS;

use cli::print::Format;

#[derive(clap::Args)]
pub struct Args {
    /// The size of the committee.
    #[arg(long, default_value_t = 64, value_parser = value_parser!(u16).range(1..=MAX_MEMBERS as i64))]
    signers: u16,
    /// How many it takes to sign [default: the least above two thirds].
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    threshold: Option<u16>,
    /// Messages in one request. A sweep asks for about 200, a payout for 1 to 3.
    #[arg(long, default_value_t = 200, value_parser = value_parser!(u32).range(1..=threshold::signing::MAX_MESSAGES as i64))]
    batch: u32,
    /// Signatures to make, rounded up to whole requests. Each request goes to a new set of signers.
    #[arg(long, default_value_t = 1000, value_parser = value_parser!(u32).range(1..))]
    signatures: u32,
    /// Sign for coins at random ones of this many numbered addresses.
    #[arg(long, value_name = "N", default_value_t = 0)]
    addresses: u32,
    #[command(flatten)]
    format: Format,
}

#[derive(Serialize)]
struct Report {
    signers: u16,
    threshold: u16,
    batch: u32,
    signatures: u32,
    /// Over all signers and the coordinator: the sum of the next three.
    signature_cpu_ms: f64,
    nonces_cpu_ms: f64,
    answers_cpu_ms: f64,
    coordinator_cpu_ms: f64,
    bytes_per_signature: usize,
    keygen_cpu_ms_per_member: f64,
}

pub fn run(Args { signers, threshold, batch, signatures, addresses, format }: Args) -> anyhow::Result<()> {
    let threshold = threshold.unwrap_or(signers * 2 / 3 + 1);
    if threshold > signers {
        clap::Error::raw(ErrorKind::ValueValidation, "--threshold cannot exceed --signers\n").exit();
    }
    let (committee, keygen) = Committee::generate(threshold, signers)?;
    let mut cost = Cost::default();
    let requests = signatures.div_ceil(batch);
    for _ in 0..requests {
        committee.sign_at(addresses, batch as usize, &mut cost)?;
    }

    let signatures = requests.saturating_mul(batch);
    let ms = |time: Duration| time.as_micros() as f64 / 1000.0;
    let report = Report {
        signers,
        threshold,
        batch,
        signatures,
        signature_cpu_ms: ms(cost.total() / signatures),
        nonces_cpu_ms: ms(cost.nonces / signatures),
        answers_cpu_ms: ms(cost.answers / signatures),
        coordinator_cpu_ms: ms(cost.coordinator / signatures),
        bytes_per_signature: cost.bytes / signatures as usize,
        keygen_cpu_ms_per_member: ms(keygen / signers.into()),
    };
    if format.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        report.print();
    }
    Ok(())
}

impl Report {
    fn print(&self) {
        let Self { threshold, signers, signatures, batch, .. } = self;
        println!(
            "{threshold}-of-{signers}, {signatures} verified signatures in requests of {batch}; CPU time:"
        );
        println!("  key generation, per member {:8.2} ms", self.keygen_cpu_ms_per_member);
        println!("  one signature, all roles   {:8.2} ms", self.signature_cpu_ms);
        println!("    making nonces            {:8.2} ms", self.nonces_cpu_ms);
        println!("    answering                {:8.2} ms", self.answers_cpu_ms);
        println!("    coordinating             {:8.2} ms", self.coordinator_cpu_ms);
        println!("  traffic per signature      {:8} bytes", self.bytes_per_signature);
    }
}
