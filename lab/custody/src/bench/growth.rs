//! `custody bench growth`: what millions of depositors, much dust and many rotations cost.

use anyhow::{Result, ensure};
use cli::print::Format;
use harness::{Options, bench::growth};
use tokio::runtime::Runtime;

use crate::{
    progress::timed_progress,
    runtime::{drive_devnet, unless_interrupted},
};

#[derive(clap::Args)]
#[command(
    mut_arg("signers", |arg| arg.default_value("4").value_parser(clap::value_parser!(u16).range(4..=100))),
    mut_arg("coins", |arg| arg.default_value("40000")),
    mut_arg("depositors", |arg| {
        let range = clap::value_parser!(u64).range(1..=100_000_000);
        arg.default_value("20000000").value_parser(range).help("Depositors who join after the founding")
    }),
    mut_arg("spares", |arg| arg.hide(true)),
    mut_arg("balances_file", |arg| arg.hide(true)),
    mut_arg("hosts", |arg| arg.hide(true)),
)]
pub struct Args {
    #[command(flatten)]
    plan: growth::Plan,
    #[command(flatten)]
    format: Format,
    #[command(flatten, next_help_heading = "Devnet options")]
    devnet: Options,
}

pub fn run(Args { plan, format, devnet: options }: Args) -> Result<()> {
    let say = timed_progress();
    let measure = async { growth::run(&std::env::current_exe()?, &options, &plan, &say).await };
    let report = drive_devnet(Runtime::new()?, unless_interrupted(measure))?;
    match serde_json::to_value(&report)? {
        serde_json::Value::Object(figures) if !format.json => {
            let numbers = figures.iter().filter_map(|(name, value)| Some((name, value.as_f64()?)));
            numbers.for_each(|(name, value)| println!("{name:<28}{value:.1}"));
        }
        figures => println!("{figures:#}"),
    }
    report.violations.iter().for_each(|violation| eprintln!("{violation}"));
    report.failures.iter().for_each(|failure| eprintln!("{failure}"));
    ensure!(report.correct, "the run has failed");
    Ok(())
}
