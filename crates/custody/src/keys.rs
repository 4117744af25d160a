//! `custody keys`: makes key files, and shows their public halves.

use std::path::{Path, PathBuf};

use federation::Key;
use gateway::api::AccountName;
use keys::{AccountKey, AnyKeys, CustodianKey, KeyFile, Passphrase, ReplicaKey, SignerKeys, WorkFactor};
use serde_json::json;

use crate::options::PassphraseFile;
use crate::print::Format;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  custody keys new custodian --out custodian.key      (on the cold machine)
  custody keys new signer --out signer.key --passphrase-file passphrase
  custody keys show signer.key")]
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
    /// Make an encrypted key file, and print its public keys.
    New {
        kind: Kind,
        #[command(flatten)]
        file: NewFile,
    },
    /// Print a key file's public keys. This also proves that a backup opens.
    Show { file: PathBuf },
    /// Give a signer a new encryption key for its next card. The old ones stay in the file.
    AddEncryption { file: PathBuf },
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Kind {
    /// A signer's identity and encryption keys.
    Signer,
    /// A custodian's cold voting key.
    Custodian,
    /// A bulletin replica's key.
    Replica,
}

#[derive(clap::Args)]
pub struct NewFile {
    /// The file to create. An existing one is never overwritten.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Opening the file takes 2^N KiB of memory: 18 is 256 MiB and about a second.
    #[arg(long, value_name = "N", default_value = "18", env = "CUSTODY_WORK_FACTOR", value_parser = work_factor)]
    work_factor: WorkFactor,
}

fn work_factor(text: &str) -> Result<WorkFactor, String> {
    text.parse().ok().and_then(WorkFactor::new).ok_or(format!("expected a number in {:?}", WorkFactor::RANGE))
}

impl NewFile {
    pub fn create<K: KeyFile>(&self, passphrase_file: Option<&Path>) -> Result<K, keys::Error> {
        let keys = K::generate();
        keys.create(&self.out, &Passphrase::choose(passphrase_file, &self.out)?, self.work_factor)?;
        Ok(keys)
    }
}

pub fn run(Args { command, passphrase, format }: Args) -> anyhow::Result<()> {
    service::harden();
    let keys = match command {
        Command::New { kind: Kind::Signer, file } => AnyKeys::Signer(file.create(passphrase.path())?),
        Command::New { kind: Kind::Custodian, file } => AnyKeys::Custodian(file.create(passphrase.path())?),
        Command::New { kind: Kind::Replica, file } => AnyKeys::Replica(file.create(passphrase.path())?),
        Command::Show { file } => AnyKeys::open(&file, &Passphrase::find(passphrase.path(), &file)?)?,
        Command::AddEncryption { file } => {
            let keys = SignerKeys::add_encryption_key(&file, &Passphrase::find(passphrase.path(), &file)?)?;
            eprintln!("Back up {} again, and restart the signer so that it loads the key.", file.display());
            AnyKeys::Signer(keys)
        }
    };
    print_public(&keys, format)
}

pub fn print_public(keys: &AnyKeys, format: Format) -> anyhow::Result<()> {
    let single = |kind, key: Key| format.print_as(&json!({ "kind": kind, "key": key }), key);
    match keys {
        AnyKeys::Custodian(key) => single(CustodianKey::KIND, key.0.public().into()),
        AnyKeys::Account(key) => {
            let account = AccountName(key.0.public().into());
            format
                .print_as(&json!({ "kind": AccountKey::KIND, "key": account.0, "account": account }), account)
        }
        AnyKeys::Replica(key) => single(ReplicaKey::KIND, Key(operator::card::replica_public_key(key))),
        AnyKeys::Signer(keys) => {
            let identity = keys.identity.public();
            let encryption: Vec<_> = keys.encryption.iter().map(|key| key.public().to_string()).collect();
            let text = format!("identity\t{identity}\nencryption\t{}", encryption.join("\nencryption\t"));
            format.print_as(
                &json!({ "kind": SignerKeys::KIND, "identity": identity, "encryption": encryption }),
                text,
            )
        }
    }
}
