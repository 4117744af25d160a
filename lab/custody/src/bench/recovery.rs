//! `custody bench recovery`: how soon a killed signer, and a wiped one, sign again after a long log.

use anyhow::Result;
use harness::{Devnet, Options, bench::recovery};
use tokio::runtime::Runtime;

use crate::{
    progress::timed_progress,
    runtime::{drive_devnet, unless_interrupted},
};
use cli::print::Format;

#[derive(clap::Args)]
#[command(
    mut_arg("signers", |arg| arg.default_value("4")),
    mut_arg("coins", |arg| arg.default_value("40000")),
    mut_arg("depositors", |arg| arg.default_value("2000000")),
)]
pub struct Args {
    /// The least number of withdrawals on the log.
    #[arg(long, value_name = "N", default_value_t = 5_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    withdrawals: u64,
    #[command(flatten)]
    format: Format,
    #[command(flatten, next_help_heading = "Devnet options")]
    devnet: Options,
}

pub fn run(args: Args) -> Result<()> {
    let say = timed_progress();
    let measure = async {
        say(format!("starting and funding a federation of {} signers", args.devnet.signers));
        let devnet = Devnet::temporary(std::env::current_exe()?, &args.devnet.clone().priced()).await?;
        recovery::run(&devnet, args.withdrawals, &say).await
    };
    let report = drive_devnet(Runtime::new()?, unless_interrupted(measure))?;
    match serde_json::to_value(&report)? {
        serde_json::Value::Object(figures) if !args.format.json => {
            figures
                .iter()
                .for_each(|(name, value)| println!("{name:<28}{:.1}", value.as_f64().unwrap_or_default()));
        }
        figures => println!("{figures}"),
    }
    eprintln!("restart_s={:.2} wiped_s={:.2}", report.restart_s, report.wiped_s);
    Ok(())
}
