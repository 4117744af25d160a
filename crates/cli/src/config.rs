//! `custody config`: writes and checks a node's configuration.

use std::path::PathBuf;

use operator::config::{self, Role};
use operator::scratch::Scratch;
use service::files::{self, Readers};

use crate::options::setting;
use crate::print::{Format, to_stdout};
use crate::release::finish;
use crate::runtime::block_on;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  custody config new signer --set ledger=http://alice:secret@127.0.0.1:8332 --out signer.toml
  custody config check signer signer.toml

CUSTODY_<FIELD> in the environment overrides a field, with __ between levels: CUSTODY_FOLLOWER__GENESIS.")]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write a configuration, with a comment on every field.
    New {
        role: Role,
        /// Set a field, with dots between levels.
        #[arg(long = "set", value_name = "FIELD=VALUE", value_parser = setting)]
        settings: Vec<(String, String)>,
        /// The file to create, instead of printing it.
        #[arg(long, value_name = "FILE")]
        out: Option<PathBuf>,
    },
    /// Try all that a stopped node needs in order to start: files, keys, ports, its ledger node and the bulletin.
    Check {
        role: Role,
        file: PathBuf,
        #[command(flatten)]
        scratch: Scratch,
    },
}

pub fn run(Args { command, format }: Args) -> anyhow::Result<()> {
    match command {
        Command::New { role, settings, out } => {
            let text = config::generate(role, &settings)?;
            out.map_or_else(|| to_stdout(&text), |out| files::create(&out, text.as_bytes(), Readers::Owner))
        }
        Command::Check { role, file, mut scratch } => {
            let mut checks = block_on(config::check(role, &file, &mut scratch));
            if matches!(role, Role::Sponsor) {
                checks = checks.map_err(crate::sponsor::without_older_releases);
            }
            let checks = finish(checks, scratch)?;
            format.print(&checks)?;
            checks.verdict()
        }
    }
}
