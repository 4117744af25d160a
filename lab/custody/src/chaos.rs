//! `custody chaos`: handovers under load and faults, on real processes.

use anyhow::{Result, ensure};
use harness::{
    Options,
    chaos::{Attack, Findings, Plan, Report},
};
use tokio::runtime::Runtime;

use crate::{
    progress::timed_progress,
    runtime::{drive_devnet, unless_interrupted},
};
use cli::print::Format;

#[derive(clap::Args)]
#[command(
    mut_arg("gateways", |arg| arg.default_value("2")),
    mut_arg("hosts", |arg| arg.hide(true)),
    mut_arg("spares", |arg| arg.help("Further signers, in no committee yet. There are at least as many as --replace needs")),
)]
pub struct Args {
    #[command(flatten)]
    plan: Plan,
    #[command(flatten)]
    format: Format,
    #[command(flatten, next_help_heading = "Devnet options")]
    devnet: Options,
}

pub fn run(args: Args) -> Result<()> {
    // For its file descriptors: in an outage, every request that falls due holds a connection.
    service::harden();
    let plan = Plan { lies: lies(), ..args.plan };
    let say = timed_progress();
    let binary = std::env::current_exe()?;
    let report = drive_devnet(
        Runtime::new()?,
        unless_interrupted(harness::chaos::run(&binary, &args.devnet, &plan, say)),
    )?;
    println!("{}", if args.format.json { serde_json::to_string_pretty(&report)? } else { summary(&report) });
    report.violations.iter().for_each(|violation| eprintln!("{violation}"));
    report.failures.iter().for_each(|failure| eprintln!("{failure}"));
    if let Some(Findings { worst_5s_p99_ms, wait_p50_ms, acceptance_p99_ms, keygen_max_s, .. }) =
        report.greedy
    {
        eprintln!(
            "worst_5s_p99_ms={worst_5s_p99_ms:.0} wait_p50_ms={wait_p50_ms:.0} \
             acceptance_p99_ms={acceptance_p99_ms:.0} keygen_max_s={keygen_max_s}"
        );
    }
    ensure!(report.ok, "the run with seed {} has failed", report.seed);
    Ok(())
}

/// One of the processes that a run's links pass through.
pub fn relay() -> Result<()> {
    service::harden();
    harness::network::relay()
}

fn summary(report: &Report) -> String {
    let Report { seed, handovers, sent, accepted, wait_max_ms, faults, liars, .. } = report;
    let (verdict, faults, liars) = (if report.ok { "ok" } else { "FAILED" }, faults.len(), liars.len());
    let (evidence, harm) = match &report.greedy {
        Some(greedy) => {
            (greedy.attacks.iter().map(describe).collect(), format!("{} attacks", greedy.attacks.len()))
        }
        None => (String::new(), format!("{faults} faults, {liars} liars")),
    };
    format!(
        "{evidence}{verdict}: seed {seed}, {harm}, {handovers} handovers, \
         {accepted} of {sent} withdrawals accepted, longest wait {wait_max_ms:.0} ms"
    )
}

fn describe((name, attack): (&String, &Attack)) -> String {
    let outcomes: Vec<_> =
        attack.outcomes.iter().map(|(outcome, count)| format!("{count} {outcome}")).collect();
    format!("{name:<30}{:>8} sent: {}\n", attack.sent, outcomes.join("; "))
}

#[cfg(feature = "misbehave")]
fn lies() -> Vec<String> {
    let names = serde_json::to_value(signer::misbehave::Lie::ALL).and_then(serde_json::from_value);
    names.expect("a lie is written as its name")
}

#[cfg(not(feature = "misbehave"))]
fn lies() -> Vec<String> {
    Vec::new()
}
