//! `custody bench vault`: whether a solvent vault pays, on slow and hostile ledgers.

use anyhow::{Result, ensure};
use harness::bench::vault::{self, Plan, Report};
use serde_json::Value;

use crate::progress::timed_progress;
use cli::{options::setting, print::Format};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    plan: Plan,
    /// Set a genesis parameter. The others are what `genesis assemble` chooses for each scenario's ledger.
    #[arg(long = "set", value_name = "NAME=VALUE", value_parser = setting)]
    settings: Vec<(String, String)>,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { plan, settings, format }: Args) -> Result<()> {
    let report = vault::run(&plan, &settings, timed_progress())?;
    format.print_as(&report, table(&report)?)?;
    let violations =
        report.items.iter().flat_map(|it| it.violations.iter().map(|what| format!("{}, {what}", it.name)));
    let violations: Vec<String> = violations.collect();
    ensure!(violations.is_empty(), "{}", violations.join("\n"));
    Ok(())
}

/// A column for each scenario, and a row for each figure.
fn table(report: &Report) -> Result<String> {
    let items = report.items.iter().map(serde_json::to_value).collect::<Result<Vec<Value>, _>>()?;
    let figures = items.iter().take(1).filter_map(Value::as_object).flatten();
    let names = figures.filter(|(_, value)| value.is_number()).map(|(name, _)| name.as_str());
    let row = |name: &str| {
        let cells = items.iter().map(|item| format!("\t{}", item[name].to_string().trim_matches('"')));
        format!("{name}{}\n", cells.collect::<String>())
    };
    Ok(["name", "correct"].into_iter().chain(names).map(row).collect())
}
