//! `custody bench addresses`: what it costs a signer to watch millions of deposit addresses.

use cli::print::Format;
use harness::bench::addresses::{Plan, Took};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    plan: Plan,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { plan, format }: Args) -> anyhow::Result<()> {
    let report = harness::bench::addresses::run(&plan)?;
    if format.json {
        println!("{}", serde_json::to_string(&report)?);
        return Ok(());
    }
    let Plan { addresses, keys, outputs } = plan;
    println!("{addresses} addresses under {keys} keys, and blocks of {outputs} taproot outputs:");
    for (what, Took { cpu_s, wall_s }) in [
        ("building the table", report.build),
        ("one further step", report.step),
        ("a block that pays others", report.scan_of_others),
        ("a block of deposits", report.scan_of_deposits),
    ] {
        println!("  {what:25} {wall_s:7.3} s, with {cpu_s:.3} s of CPU time");
    }
    report.table_mb.inspect(|mb| println!("  {:25} {mb:7} MB", "the table, at its peak"));
    Ok(())
}
