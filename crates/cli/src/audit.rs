//! `custody audit`: replays the log, with no secrets, and checks every key, coin and balance.

use std::path::PathBuf;

use follower::{Federation, audit::Report};

use crate::print::Format;

#[derive(clap::Args)]
pub struct Args {
    /// The federation's genesis file. The opening balances must lie beside it.
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// A file from `custody log export` [default: the live log]
    #[arg(long, value_name = "FILE")]
    log: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
}

#[tokio::main(worker_threads = 2)]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let federation = Federation::load(args.genesis)?;
    let report = match args.log {
        Some(file) => follower::audit::export(&federation, &file)?,
        None => follower::audit::live(&federation).await?,
    };
    if args.format.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        print(&report);
    }
    report.failure.map_or(Ok(()), |failure| Err(failure.into()))
}

fn print(Report { ok, federation_id, rules, differing, position, epochs, counts, books, .. }: &Report) {
    println!("Federation {federation_id}, under version {rules} of the rules, up to position {position}");
    for epoch in epochs {
        let state = format!("{:?}", epoch.state).to_lowercase();
        let quorum = format!("{}-of-{}", epoch.threshold, epoch.members.len());
        println!("  epoch {:<3} {state:<8} {quorum:<10} {}", epoch.epoch, epoch.address);
    }
    println!(
        "  {} deposits, {} withdrawals, {} transfers, {} transactions, {} signed checkpoints",
        counts.deposits, counts.withdrawals, counts.transfers, counts.transactions, counts.checkpoints
    );
    println!(
        "  coins {} = balances {} + unsettled {} + held {} + reserve {} (satoshis)",
        books.assets().to_sat(),
        books.balances.to_sat(),
        books.unsettled.amount.to_sat(),
        books.held.amount.to_sat(),
        books.reserve.to_sat()
    );
    println!("  young: {} of those coins, worth {}", books.young().count, books.young().amount.to_sat());
    println!("  covered: {}", operator::cover(books.missing, books.shortfall));
    if !differing.is_empty() {
        println!("  WARNING: these members attest another state: {}", differing.join(", "));
    }
    if *ok {
        println!(
            "Passed: every key follows from its transcript, no coin is planned twice, the books balance, and the \
             members' attestations do not dispute them."
        );
    }
}
