//! `custody genesis`: assembles and checks the file that founds a federation.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use federation::Digest;
use operator::card;
use operator::founding::{Founding, Overview};

use crate::print::Format;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  custody genesis assemble --network regtest --members *.card --replicas *.replica --set confirmation_depth=6
  custody genesis check --id ID --card alice.card")]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make the genesis file. The same cards and settings give the same id, whoever does it.
    #[command(after_help = format!(
        "Parameters and their defaults (docs/operating.md says what each means):\n{}",
        operator::founding::defaults()
    ))]
    Assemble {
        #[command(flatten)]
        founding: Founding,
        /// The file to create.
        #[arg(long, value_name = "FILE", default_value = "genesis.toml")]
        out: PathBuf,
    },
    /// Check a genesis file, and print what it says and its id.
    Check {
        #[arg(default_value = "genesis.toml")]
        file: PathBuf,
        // This and `--card` show that everyone has the same file, and that you are in it. They are off because only you
        // can supply what to compare with. Give both at a founding. No journal entry covers them; see
        // docs/operating.md.
        /// Fail unless this is its id.
        #[arg(long)]
        id: Option<Digest>,
        /// Fail unless this member's card is in it.
        #[arg(long, value_name = "FILE")]
        card: Option<PathBuf>,
    },
}

pub fn run(Args { command, format }: Args) -> anyhow::Result<()> {
    let genesis = match command {
        Command::Assemble { founding, out } => founding.assemble(&out)?,
        Command::Check { file, id, card } => {
            let (genesis, name) = (read(&file, id)?, file.display());
            if let Some(card) = card.as_deref().map(card::read).transpose()? {
                let is_member = genesis.charter.committee.members.contains(&card);
                ensure!(is_member, "{name} lacks this card of {}", card.name);
            }
            genesis
        }
    };
    format.print(&Overview(&genesis))
}

/// Fails unless the file has this id.
pub(crate) fn read(file: &Path, id: Option<Digest>) -> anyhow::Result<federation::Genesis> {
    let (genesis, name) = (operator::genesis::read(file)?, file.display());
    let Some(id) = id.filter(|id| *id != genesis.id) else { return Ok(genesis) };
    let text = std::fs::read_to_string(file)?.replace(['\u{feff}', '\r'], "");
    ensure!(
        federation::Genesis::parse(&text).is_ok_and(|plain| plain.id == id),
        "{name} is another genesis file: its id is {}",
        genesis.id
    );
    anyhow::bail!(
        "{name} has gained Windows line endings or a byte order mark, which change its id: copy it again byte for byte, or run dos2unix on it"
    )
}
