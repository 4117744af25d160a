//! `custody keys`: makes and renews key files, and shows their public halves.

use std::path::{Path, PathBuf};

use client::api::AccountName;
use federation::Key;
use keys::{
    AccountKey, AnyKeys, CustodianKey, KeyFile, Passphrase, ReplicaKey, SignerKeys, SponsorKey, WorkFactor,
};
use operator::renewal::Renewal;
use serde_json::json;

use crate::options::PassphraseFile;
use crate::print::Format;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  custody keys new custodian --out custodian.key      (on the cold machine)
  custody keys new signer --out signer.key
  custody keys show signer.key
  custody keys renew --card alice.card --endpoint alice.example:7110 --out signer-2
  custody keys passphrase *.key")]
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
    /// Replace a member's signer keys: write a key file, a configuration and a draft card for a second signer.
    Renew {
        #[command(flatten)]
        renewal: Renewal,
        #[command(flatten)]
        next: NewPassphraseFile,
        #[command(flatten)]
        cost: Cost,
    },
    /// Change the passphrase of key files. Copies of them still open with the old one.
    Passphrase {
        /// All that share the passphrase, as the nodes of one folder do.
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
        #[command(flatten)]
        next: NewPassphraseFile,
    },
}

#[derive(clap::Args)]
struct NewPassphraseFile {
    /// A file with the new passphrase. Without it, CUSTODY_NEW_PASSPHRASE is used, or you are asked.
    #[arg(long = "new-passphrase-file", id = "new_passphrase_file", value_name = "FILE")]
    file: Option<PathBuf>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Kind {
    /// A signer's identity and encryption keys.
    Signer,
    /// A custodian's cold voting key.
    Custodian,
    /// A bulletin replica's key.
    Replica,
    /// The key of a sponsor's hot wallet.
    Sponsor,
}

#[derive(clap::Args)]
pub struct NewFile {
    /// The file to create. An existing one is never overwritten.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    cost: Cost,
}

#[derive(clap::Args)]
pub(crate) struct Cost {
    /// Opening the file takes 2^N KiB of memory: 18 is 256 MiB and about a second.
    #[arg(long, value_name = "N", default_value = "18", env = "CUSTODY_WORK_FACTOR", value_parser = work_factor)]
    pub(crate) work_factor: WorkFactor,
}

fn work_factor(text: &str) -> Result<WorkFactor, String> {
    text.parse().ok().and_then(WorkFactor::new).ok_or(format!("expected a number in {:?}", WorkFactor::RANGE))
}

impl NewFile {
    pub fn create<K: KeyFile>(&self, passphrase_file: Option<&Path>) -> Result<K, keys::Error> {
        let keys = K::generate();
        keys.create(&self.out, &Passphrase::choose(passphrase_file, &self.out)?, self.cost.work_factor)?;
        Ok(keys)
    }
}

pub fn run(Args { command, passphrase, format }: Args) -> anyhow::Result<()> {
    let keys = match command {
        Command::New { kind: Kind::Signer, file } => AnyKeys::Signer(file.create(passphrase.path())?),
        Command::New { kind: Kind::Custodian, file } => AnyKeys::Custodian(file.create(passphrase.path())?),
        Command::New { kind: Kind::Replica, file } => AnyKeys::Replica(file.create(passphrase.path())?),
        Command::New { kind: Kind::Sponsor, file } => AnyKeys::Sponsor(file.create(passphrase.path())?),
        Command::Show { file } => AnyKeys::open(&file, &Passphrase::find(passphrase.path(), &file)?)?,
        Command::AddEncryption { file } => {
            let keys = SignerKeys::add_encryption_key(&file, &Passphrase::find(passphrase.path(), &file)?)?;
            eprintln!("Back up {} again, and restart the signer so that it loads the key.", file.display());
            AnyKeys::Signer(keys)
        }
        Command::Renew { renewal, next, cost } => {
            return format.print(&renewal.write(
                passphrase.path(),
                next.file.as_deref(),
                cost.work_factor,
            )?);
        }
        Command::Passphrase { files, next } => {
            let old = Passphrase::find(passphrase.path(), &files[0])?;
            return change_passphrase(&files, &old, next.file.as_deref())?
                .iter()
                .try_for_each(|keys| print_public(keys, format));
        }
    };
    print_public(&keys, format)
}

/// It changes none unless each opens. One that has the new passphrase already is passed over, so a run that was cut short can be repeated.
fn change_passphrase(
    files: &[PathBuf],
    old: &Passphrase,
    next: Option<&Path>,
) -> anyhow::Result<Vec<AnyKeys>> {
    let mut opened = Vec::from_iter(files.iter().map(|file| AnyKeys::open(file, old)));
    // Nobody should type a new passphrase twice, only to hear that the old one was wrong.
    if opened.iter().all(Result::is_err) {
        opened.remove(0)?;
    }
    let new = Passphrase::choose_next(next, &files[0])?;
    let due = Vec::from_iter(files.iter().zip(&opened).filter(|it| it.1.is_ok()).map(|it| it.0));
    let keys = files.iter().zip(opened).map(|(file, keys)| keys.or_else(|_| AnyKeys::open(file, &new)));
    let keys = keys.collect::<Result<_, _>>()?;
    for file in due {
        keys::change_passphrase(file, old, &new)?;
        eprintln!("Back up {} again, and give its node the new passphrase.", file.display());
    }
    let beside = operator::setup::NODE_KEYS.map(|name| files[0].with_file_name(name));
    for file in beside.iter().filter(|file| !files.contains(file) && AnyKeys::open(file, old).is_ok()) {
        eprintln!(
            "WARNING: {} still has the old passphrase. The nodes of one folder share a sealed one, so change this too.",
            file.display()
        );
    }
    Ok(keys)
}

pub fn print_public(keys: &AnyKeys, format: Format) -> anyhow::Result<()> {
    let single = |kind, key: Key| format.print_as(&json!({ "kind": kind, "key": key }), key);
    match keys {
        AnyKeys::Custodian(key) => single(CustodianKey::KIND, key.0.public().into()),
        AnyKeys::Sponsor(key) => single(SponsorKey::KIND, key.0.public().into()),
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
