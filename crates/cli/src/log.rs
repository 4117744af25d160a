//! `custody log`: saves the log for an audit.

use std::path::PathBuf;

use federation::Position;
use follower::{Exported, Federation};
use serde_json::json;

use crate::print::Format;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Save the log with its certificates, for an audit that needs no network.
    Export {
        /// The federation's genesis file.
        #[arg(long, value_name = "FILE")]
        genesis: PathBuf,
        /// Where to save it.
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        /// The last position to save [default: the log's present end]
        #[arg(long, value_name = "POSITION", value_parser = clap::value_parser!(u64).range(1..))]
        until: Option<u64>,
        #[command(flatten)]
        format: Format,
    },
}

#[tokio::main(worker_threads = 2)]
pub async fn run(Command::Export { genesis, out, until, format }: Command) -> anyhow::Result<()> {
    let federation = Federation::load(genesis)?;
    let Exported { position, growing } = federation.export(until.map(Position), &out).await?;
    let (id, bytes, out) = (federation.genesis.id, out.metadata()?.len(), out.to_string_lossy());
    if !growing {
        eprintln!("The log stands still, or too few replicas answer. Those that do not may have more of it.");
    }
    if format.json {
        let saved = json!({ "federation_id": id, "position": position, "growing": growing, "out": out, "bytes": bytes });
        println!("{saved}");
    } else {
        println!("Saved positions 1 to {position} in {out} ({bytes} bytes).");
    }
    Ok(())
}
