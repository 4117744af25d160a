//! `custody card`: the public files from which committees and the genesis file are made.

use std::path::PathBuf;

use federation::{Key, Provider};
use operator::card::{self, Draft, Summary};

use crate::options::PassphraseFile;
use crate::print::Format;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  custody card draft --name alice --endpoint alice.example:7100 --custodian KEY --out alice.draft
  custody card sign alice.draft --out alice.card      (on the cold machine)
  custody card replica --name alice --peer alice.example:7200 --client alice.example:7201 --out alice.replica")]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    passphrase: PassphraseFile,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Subcommand)]
enum Command {
    /// On the signer's machine: draft a member's card.
    Draft {
        /// What people will call this member.
        #[arg(long)]
        name: String,
        /// Where other signers reach it.
        #[arg(long, value_name = "HOST:PORT")]
        endpoint: String,
        /// Who hosts this machine. Use the name that other operators there use.
        #[arg(long, value_name = "NAME")]
        provider: Option<Provider>,
        /// The custodian's public key, as `custody keys new custodian` printed it, or a device's xpub.
        #[arg(long, value_name = "KEY", value_parser = operator::custodian::read_key)]
        custodian: Key,
        /// The signer's key file.
        #[arg(long, value_name = "FILE", default_value = "signer.key")]
        key: PathBuf,
        /// The draft to create.
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// On the cold machine: finish a draft with the custodian's key.
    Sign {
        draft: PathBuf,
        #[command(flatten)]
        key: crate::options::CustodianKey,
        /// The card to create.
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Check a member's card, and print its fingerprint.
    Show { card: PathBuf },
    /// Make a bulletin replica's card.
    Replica {
        /// What people will call this replica.
        #[arg(long)]
        name: String,
        /// Where other replicas reach it.
        #[arg(long, value_name = "HOST:PORT")]
        peer: String,
        /// Where signers, gateways and auditors reach it.
        #[arg(long, value_name = "HOST:PORT")]
        client: String,
        /// Who hosts this machine. Use the name that other operators there use.
        #[arg(long, value_name = "NAME")]
        provider: Option<Provider>,
        /// The replica's key file.
        #[arg(long, value_name = "FILE", default_value = "replica.key")]
        key: PathBuf,
        /// The card to create.
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
}

pub fn run(Args { command, passphrase, format }: Args) -> anyhow::Result<()> {
    match command {
        Command::Draft { name, endpoint, provider, custodian, key, out } => {
            let draft = Draft::new(&name, &endpoint, provider, &passphrase.unlock(&key)?, custodian)?;
            draft.write(&out)?;
            format.print(&draft.summary())
        }
        Command::Sign { draft, key, out } => {
            let card = Draft::read(&draft)?.sign(&key.open(&passphrase)?)?;
            card::write(&out, &card)?;
            format.print(&Summary::of(&card))
        }
        Command::Show { card } => format.print(&Summary::of(&card::read(&card)?)),
        Command::Replica { name, peer, client, provider, key, out } => {
            let card = card::replica(&name, &peer, &client, provider, &passphrase.unlock(&key)?)?;
            card::write_replica(&out, &card)?;
            format.print_as(&card, card::replica_line(&card))
        }
    }
}
