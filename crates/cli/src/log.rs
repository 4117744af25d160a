//! `custody log`: saves the log, and spares nodes and people the whole of it.

use std::path::{Path, PathBuf};

use client::api::AccountName;
use federation::{Key, Position, RequestId};
use follower::{Exported, Federation};
use operator::scratch::Scratch;
use replica::Pruned;
use serde_json::json;

use crate::{options::http_url, print::Format, release::finish};

#[derive(clap::Args)]
pub struct Common {
    /// The federation's genesis file.
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Save the log with its certificates, for an audit that needs no network.
    Export {
        #[command(flatten)]
        common: Common,
        /// Where to save it. It replaces no file but an export whose every block it holds too.
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        /// The last position to save [default: the log's present end]
        #[arg(long, value_name = "POSITION", value_parser = clap::value_parser!(u64).range(1..))]
        until: Option<u64>,
    },
    /// Save each finished volume that the folder `archive`, beside the genesis file, lacks, and verify those that it has.
    Archive {
        #[command(flatten)]
        common: Common,
        // This lets an archive be complete without its oldest volumes. It is off because nothing then checks that
        // anyone has them. Give it only if others keep them (journal/bugs/05-false-success-of-the-archive.md).
        /// Leave out the volumes before this one, which others keep.
        #[arg(long, value_name = "VOLUME", default_value_t = 0)]
        from: u64,
        /// A signer's data folder. A signer keeps each volume until it is archived, so it may have one that the replicas have lost.
        #[arg(long, value_name = "FOLDER")]
        signer_data: Option<PathBuf>,
    },
    /// Delete a replica's copies of the volumes that are in the archive. The replica may be running.
    Prune {
        /// The replica's configuration.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        #[command(flatten)]
        format: Format,
    },
    /// Save a recent snapshot beside the genesis file. Nodes and commands then start there, and need no older block.
    Bookmark {
        #[command(flatten)]
        common: Common,
        /// A replica's metrics address. It is not trusted.
        #[arg(long, value_name = "URL", value_parser = http_url)]
        from: String,
        /// The group key that is active today. Never take it from the owner of --from.
        #[arg(long, value_name = "HEX")]
        key: Key,
    },
    /// Find out what became of a request that is older than a gateway's history.
    Find {
        #[command(flatten)]
        common: Common,
        /// The account that signed it.
        account: AccountName,
        /// Its id.
        id: RequestId,
        #[command(flatten)]
        scratch: Scratch,
    },
}

#[tokio::main(worker_threads = 2)]
pub async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Export { common, out, until } => export(common, &out, until.map(Position)).await,
        Command::Archive { common: Common { genesis, format }, from, signer_data } => {
            let saved = Federation::load(genesis)?
                .with_cut_files()?
                .archive_to_the_present(from, signer_data.as_deref())
                .await?;
            let which = if from > 0 { format!(" from volume {from} on") } else { String::new() };
            let lines: String = saved.iter().map(|file| format!("Saved {}.\n", file.display())).collect();
            format.print_as(
                &json!({ "saved": saved }),
                format!("{lines}The archive has every finished volume{which}."),
            )
        }
        Command::Prune { config, format } => {
            let done = replica::prune(&service::config::load(&config)?, &config).await?;
            let Pruned { pruned, first_kept, reason } = &done;
            format.print_as(
                &done,
                format!("Volumes pruned: {}. Volume {first_kept} is kept: {reason}.", pruned.len()),
            )
        }
        Command::Bookmark { common, from, key } => {
            let bookmark = Federation::load(common.genesis)?.add_bookmark(&from, key).await?;
            common
                .format
                .print_as(&json!({ "bookmark": bookmark }), format!("Saved the bookmark {bookmark}."))
        }
        Command::Find { common, account, id, mut scratch } => {
            let federation = Federation::load(common.genesis)?;
            let finding = operator::inquiry::find(federation, account.0, id, &mut scratch).await;
            common.format.print(&finish(finding, scratch)?)
        }
    }
}

async fn export(
    Common { genesis, format }: Common,
    out: &Path,
    until: Option<Position>,
) -> anyhow::Result<()> {
    let federation = Federation::load(genesis)?.with_cut_files()?;
    let exported @ Exported { position, growing, .. } = federation.export(until, out).await?;
    let confirmed_to = federation.confirmed_in(&exported).await;
    let (id, bytes, out) = (federation.genesis.id, out.metadata()?.len(), out.to_string_lossy());
    if !growing {
        eprintln!("The log stands still, or too few replicas answer. Those that do not may have more of it.");
    }
    let confirmed = match confirmed_to {
        Some(last) if last == position => "The members confirm all of them.".into(),
        Some(last) => format!("UNCONFIRMED: the members are not seen to have those after {last}."),
        None => {
            "UNCONFIRMED: `custody audit --log` tells how many of them the members have confirmed.".into()
        }
    };
    let saved = json!({
        "federation_id": id, "position": position, "confirmed_to": confirmed_to, "growing": growing, "out": out, "bytes": bytes
    });
    format.print_as(&saved, format!("Saved positions 1 to {position} in {out} ({bytes} bytes).\n{confirmed}"))
}
