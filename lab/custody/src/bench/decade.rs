//! `custody bench decade`: whether a federation outlives its founders.

use anyhow::{Result, ensure};
use harness::{Options, bench::decade};
use tokio::runtime::Runtime;

use crate::{
    progress::timed_progress,
    runtime::{drive_devnet, unless_interrupted},
};
use cli::print::Format;

#[derive(clap::Args)]
#[command(
    mut_arg("gateways", |arg| arg.default_value("2")),
    mut_arg("signers", |arg| arg.hide(true)),
    mut_arg("threshold", |arg| arg.hide(true)),
    mut_arg("spares", |arg| arg.hide(true)),
    mut_arg("spare_replicas", |arg| arg.hide(true)),
    mut_arg("hosts", |arg| arg.hide(true)),
)]
pub struct Args {
    #[command(flatten)]
    plan: decade::Plan,
    #[command(flatten)]
    format: Format,
    #[command(flatten, next_help_heading = "Devnet options")]
    devnet: Options,
}

pub fn run(Args { plan, format, devnet: options }: Args) -> Result<()> {
    // For its file descriptors: while the log changes hands, every request that falls due holds a connection.
    service::harden();
    let say = timed_progress();
    let measure = async {
        say(format!("seed {}: starting and funding a federation of {} signers", plan.seed, plan.sizes[0]));
        decade::run(&std::env::current_exe()?, &options, &plan, &say).await
    };
    let report = drive_devnet(Runtime::new()?, unless_interrupted(measure))?;
    match serde_json::to_value(&report)? {
        serde_json::Value::Object(figures) if !format.json => {
            let plain = figures.iter().filter(|(_, value)| !value.is_array());
            plain.for_each(|(name, value)| println!("{name:<28}{value}"));
        }
        figures => println!("{figures:#}"),
    }
    report.violations.iter().for_each(|violation| eprintln!("{violation}"));
    report.failures.iter().for_each(|failure| eprintln!("{failure}"));
    ensure!(report.correct, "the run with seed {} has failed", report.seed);
    Ok(())
}
