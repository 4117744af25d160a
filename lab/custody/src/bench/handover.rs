//! `custody bench handover`: how long withdrawals wait while the coins change hands.

use std::{path::PathBuf, process::exit};

use anyhow::Result;
use clap::builder::ArgPredicate;
use harness::{
    Devnet, Options, Role,
    bench::handover::{Plan, Report, Strike, replicas_traffic},
    history::ENDLESS,
    network::{Network, Places, Shape},
};

use crate::{
    devnet::open,
    progress::timed_progress,
    runtime::{drive_devnet, unless_interrupted},
};
use cli::print::Format;

#[derive(clap::Args)]
#[command(
    mut_arg("signers", |arg| arg.default_value("64")),
    mut_arg("sponsors", |arg| arg.default_value_if("places", "providers", "2")),
    mut_arg("replicas", |arg| arg.default_value_if("places", "providers", "7")),
    mut_arg("gateways", |arg| arg.default_value("2").default_value_if("places", "providers", "5")),
    mut_arg("coins", |arg| arg.default_value("40000")),
    mut_arg("depositors", |arg| arg.default_value("2000000")),
    mut_arg("addresses", with_generated_money),
    mut_arg("spares", |arg| arg.help("Further signers, in no committee yet. There are at least as many as --replace needs")),
)]
pub struct Args {
    #[command(flatten)]
    plan: Plan,
    /// Drive the running devnet in this folder, instead of starting one.
    #[arg(long, value_name = "DIR", conflicts_with_all = ["devnet", "shape"])]
    attach: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
    #[command(flatten, next_help_heading = "Devnet options")]
    devnet: Options,
}

/// Addresses are opened by default, unless the coins or the depositors are the user's own.
fn with_generated_money(addresses: clap::Arg) -> clap::Arg {
    let files = ["balances_file", "coins_file"].map(|file| (file, ArgPredicate::IsPresent, "0"));
    addresses.default_value("2000").default_value_ifs(files).default_value_if("depositors", "0", "0")
}

pub fn run(args: Args) -> Result<()> {
    // For its file descriptors: a heavy load keeps thousands of connections open.
    service::harden();
    // The runtime's threads are the clients. Nodes are started from this one, which keeps its priority.
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.enable_all().on_thread_start(harness::load::favour_this_thread).build()?;
    let report = drive_devnet(runtime, unless_interrupted(measure(&args)))?;
    print(&report, args.format.json)?;
    report.violations.iter().for_each(|violation| eprintln!("{violation}"));
    eprintln!("worst_5s_p99_ms={:.1} sweep_s={:.2}", report.figures.worst_5s_p99_ms, report.figures.sweep_s);
    if !report.correct {
        exit(1);
    }
    Ok(())
}

async fn measure(Args { plan, attach, devnet: options, .. }: &Args) -> Result<Report> {
    let say = timed_progress();
    let binary = std::env::current_exe()?;
    let needed = if plan.steady.is_some() { 0 } else { plan.replace.min(options.signers) };
    let (spares, regions) = (options.spares.max(needed), options.regions || plan.shape.has_regions());
    // Signers watch, and keep a table for, an address for every other depositor. Opening all of them would take minutes.
    let step = format!(
        "address_step={}",
        (options.depositors / 2).max(options.addresses.into()).clamp(256, 1 << 25)
    );
    let addresses = options.addresses.min(options.coins.try_into()?);
    let providers = options.providers || plan.shape.places == Some(Places::Providers);
    let options =
        &Options { addresses, providers, set: [&[step], &options.set[..]].concat(), ..options.clone() };
    let founded = match plan.shape.places {
        _ if options.assembled => options.clone(),
        Some(Places::Providers) => Options { assembled: true, ..options.clone().priced() },
        _ => options.clone().priced(),
    };
    let devnet = match attach {
        Some(dir) => open(dir)?,
        None => Devnet::scratch(
            &binary,
            &Options { spares, regions, link_mbit: plan.shape.link_mbit, ..founded },
        )?,
    };
    plan.check(&devnet)?;
    let install = || Network::install(&binary, &devnet, plan.shape, &devnet.names(Role::Signer));
    let network = (plan.shape != Shape::default()).then(install).transpose()?;
    // A run that a drowned log has ended gives no report, and these bytes are what explains it.
    let say_traffic = |_: &anyhow::Error| {
        replicas_traffic(&devnet, network.as_ref())
            .iter()
            .for_each(|(name, it)| say(format!("{name}: {it:?}")));
    };
    if attach.is_none() {
        say(format!("starting and funding a federation of {} signers", options.signers));
        devnet.up().await.inspect_err(say_traffic)?;
    }
    let running = devnet.processes();
    let report =
        harness::bench::handover::run(&devnet, network.as_ref(), plan, &say).await.inspect_err(say_traffic);
    let still: Vec<&String> = devnet.processes().iter().map(|(node, _)| &node.name).collect();
    // The federation is built to hide a crash from its clients, so the figures would not show one.
    for (node, _) in running.iter().filter(|(node, _)| !still.contains(&&node.name)) {
        say(format!("{} has stopped; its log ends:\n{}", node.name, devnet.log_tail(node)));
    }
    report
}

fn print(report: &Report, json: bool) -> Result<()> {
    let text = serde_json::to_string_pretty(report)?;
    if json {
        println!("{text}");
        return Ok(());
    }
    let top_level = text.lines().filter_map(|line| line.strip_prefix("  \"")?.split_once("\": "));
    for (name, value) in top_level.filter(|(_, value)| !value.starts_with(['[', '{'])) {
        println!("{name:<32}{}", in_words(value.trim_end_matches(',')));
    }
    for (kind, bytes) in &report.log_rate.log_bytes_per_s_of {
        println!("{:<31} {bytes}", format!("log_bytes_per_s_of.{kind}"));
    }
    for (code, count) in &report.refusals {
        println!("{:<32}{count}", format!("refusals.{code}"));
    }
    for (role, cpu_us) in &report.cpu_us_per_request {
        println!("{:<32}{cpu_us}", format!("cpu_us_per_request.{role}"));
    }
    for (name, traffic) in &report.replicas {
        println!("{:<32}{}", format!("{name}.received_bytes"), traffic.received_bytes);
        println!("{:<32}{}", format!("{name}.sent_bytes"), traffic.sent_bytes);
    }
    for Strike { fault, hits } in &report.strikes {
        println!("{:<32}{}", format!("strikes.{fault:?}"), hits.values().sum::<u64>());
    }
    let (surge, slowest) = (serde_json::to_value(&report.surge)?, serde_json::to_value(&report.slowest)?);
    for (part, figures) in
        [("surge", surge), ("storm", serde_json::to_value(&report.storm)?), ("slowest", slowest)]
    {
        for (name, value) in figures.as_object().into_iter().flatten() {
            println!("{:<32}{}", format!("{part}.{name}"), in_words(&value.to_string()));
        }
    }
    Ok(())
}

fn in_words(value: &str) -> &str {
    if value == "null" || value.parse() == Ok(ENDLESS) { "never" } else { value }
}
