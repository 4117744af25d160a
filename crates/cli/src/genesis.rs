//! `custody genesis`: assembles and checks the file that founds a federation.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use bitcoin::Network;
use federation::Digest;
use operator::card;
use operator::founding::{Founding, Overview};

use crate::options::setting;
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
        /// bitcoin, testnet4, signet, or regtest for the stand-in ledger.
        #[arg(long)]
        network: Network,
        /// The members' cards.
        #[arg(long, value_name = "FILE", num_args = 1.., required = true)]
        members: Vec<PathBuf>,
        /// The replicas' cards: at least four off regtest, and seven are recommended.
        #[arg(long, value_name = "FILE", num_args = 1.., required = true)]
        replicas: Vec<PathBuf>,
        /// The replicas nearest to the gateways. They are listed first, and across regions the first third leads the log.
        #[arg(long, value_name = "NAME", value_delimiter = ',')]
        leaders: Vec<String>,
        /// Members needed to sign [default: the least above two thirds].
        #[arg(long, value_name = "T")]
        threshold: Option<u16>,
        // Above the threshold, a key starts with a margin. It is off because n − `min_ready` + 1 members can then abort
        // the ceremony: 16 of 64 did at the old default. Raise it if you prefer that risk to a key with no margin
        // (journal/bugs/36-fewer-than-a-third-abort-a-ceremony.md).
        /// Members that must prove their share before the key activates [default: T].
        #[arg(long, value_name = "N")]
        min_ready: Option<u16>,
        /// The speed of the slowest node's link, in Mbit/s each way. The log's budget follows from it.
        #[arg(long, value_name = "N", default_value_t = operator::founding::USUAL_LINK_MBIT)]
        link_mbit: u32,
        #[arg(long, value_name = "N", help = format!(
            "The most signers and gateways that will follow the log at once [default: {}]",
            operator::founding::usual_readers()
        ))]
        readers: Option<usize>,
        /// Set a parameter.
        #[arg(long = "set", value_name = "NAME=VALUE", value_parser = setting)]
        settings: Vec<(String, String)>,
        /// Opening balances, as `account,amount` lines. They are written to balances.bin beside the genesis file.
        #[arg(long, value_name = "FILE")]
        balances_file: Option<PathBuf>,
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
        Command::Assemble {
            network,
            members,
            replicas,
            leaders,
            threshold,
            min_ready,
            link_mbit,
            readers,
            settings,
            balances_file,
            out,
        } => Founding {
            network,
            members,
            replicas,
            leaders,
            threshold,
            min_ready,
            link_mbit,
            readers,
            settings,
            balances: balances_file,
        }
        .assemble(&out)?,
        Command::Check { file, id, card } => {
            let (genesis, name) = (read(&file, id)?, file.display());
            if let Some(card) = card.as_deref().map(card::read).transpose()? {
                ensure!(
                    genesis.charter.committee.members.contains(&card),
                    "{name} lacks this card of {}",
                    card.name
                );
            }
            genesis
        }
    };
    format.print(&Overview::of(&genesis))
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
