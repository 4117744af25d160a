//! `custody cut`: going on without the replicas.

use std::io::{IsTerminal, stdin};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use federation::Digest;
use follower::Federation;
use operator::config::Node;
use operator::cut::{self, Draft, OwnSigner, Summary};
use serde_json::json;
use service::config::load;

use crate::options::PassphraseFile;
use crate::print::{Format, aligned, is_answered};

const WAS_IT_RESTORED: &str = "Since your signer was last ready, has its data folder or its machine been restored from a backup \
    or a disk image? If you are sure that it has not, type `no`: ";

#[derive(clap::Args)]
#[command(after_help = "\
The steps, of which the runbook has more:
  custody cut stop --out alice.stop                                      (each operator)
  custody cut new *.stop --remove-replica bob --add-replica erin.replica (one operator)
  custody cut check draft.cut                                            (each custodian)
  custody cut approve draft.cut --id ID --out alice.approval             (on the cold machine)
  custody cut finish draft.cut *.approval                                (one operator)
  custody cut install final.cut --config gateway.toml                    (for each node)")]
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
    /// Stop your signer from taking further blocks, until a cut. This cannot be undone. The signer may be up or down.
    Stop {
        /// The configuration of your signer.
        #[arg(long, value_name = "FILE", default_value = "signer.toml")]
        config: PathBuf,
        /// The stop to create.
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        /// After a split or a lost disk: stop where this member has, whatever your signer had confirmed. It then counts as faulty.
        #[arg(long, value_name = "STOP")]
        join: Option<PathBuf>,
        /// Your word that the signer's data folder has not come from a backup or a disk image since the signer was last ready.
        #[arg(long, conflicts_with = "join")]
        not_restored: bool,
        /// Do not ask whether to stop.
        #[arg(long)]
        yes: bool,
    },
    /// Draft a cut from the members' stops and your signer's records.
    New(Draft),
    /// Check a draft or a finished cut, and show it.
    Check {
        cut: PathBuf,
        #[command(flatten)]
        start: Start,
    },
    /// On the cold machine: show a draft, and sign it.
    Approve {
        draft: PathBuf,
        /// The cut's id, as `check` printed it on a machine of yours.
        #[arg(long)]
        id: Digest,
        /// The id of a cut that you have approved, and that will never be installed.
        #[arg(long, value_name = "ID")]
        instead_of: Option<Digest>,
        /// The federation's genesis file.
        #[arg(long, value_name = "FILE", default_value = "genesis.toml")]
        genesis: PathBuf,
        #[command(flatten)]
        key: crate::options::CustodianKey,
        /// The approval to create.
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Add the custodians' approvals to a draft.
    Finish {
        draft: PathBuf,
        #[arg(required = true)]
        approvals: Vec<PathBuf>,
        #[command(flatten)]
        start: Start,
        /// The finished cut to create.
        #[arg(long, value_name = "FILE", default_value = "final.cut")]
        out: PathBuf,
    },
    /// Check a finished cut, and put it beside the genesis file. A running node then takes it by itself.
    Install {
        cut: PathBuf,
        #[command(flatten)]
        start: Start,
    },
}

/// Where a replay of the log starts.
#[derive(clap::Args)]
struct Start {
    /// The federation's genesis file.
    #[arg(long, value_name = "FILE", default_value = "genesis.toml")]
    genesis: PathBuf,
    /// Use the genesis file and the snapshots of the node with this configuration. A signer also adds the blocks that the file lacks.
    #[arg(long, value_name = "FILE", conflicts_with = "genesis")]
    config: Option<PathBuf>,
}

impl Start {
    fn signer(&self, passphrase: &PassphraseFile) -> Result<Option<OwnSigner>> {
        let file = self.config.as_ref().filter(|file| load::<signer::Config>(file).is_ok());
        file.map(|file| OwnSigner::open(file, passphrase.path())).transpose()
    }

    /// A signer first has its [say](OwnSigner::fill) on this cut.
    fn federation(self, cut: &Path, passphrase: &PassphraseFile) -> Result<Federation> {
        match (self.signer(passphrase)?, self.config) {
            (Some(signer), _) => signer.fill(cut).map(|_| signer.federation),
            (None, Some(file)) => {
                Node::load(&file).and_then(|node| Ok(node.lend_snapshots(node.federation()?, None)))
            }
            (None, None) => Ok(Federation::load(&self.genesis)?),
        }
    }
}

pub fn run(Args { command, passphrase, format }: Args) -> Result<()> {
    match command {
        Command::Stop { config, out, join, not_restored, yes } => {
            ensure!(
                yes || stdin().is_terminal(),
                "a stop cannot be undone, and nobody is here to confirm: give --yes"
            );
            ensure!(
                join.is_some()
                    || not_restored
                    || stdin().is_terminal() && is_answered(WAS_IT_RESTORED, "no")?,
                "nothing was stopped: a stop from a restored folder can undo confirmed withdrawals. If this one has not come from \
                 a backup or a disk image since its signer was last ready, give --not-restored. Otherwise leave it out of the cut, \
                 or see --join"
            );
            let question =
                "Your signer will take no further block until the log is cut. Type `stop` to go on: ";
            ensure!(yes || is_answered(question, "stop")?, "nothing was stopped");
            let signer = OwnSigner::open(&config, passphrase.path())?;
            let stop = join.map_or_else(|| signer.stop(&out), |other| signer.stop_with(&other, &out))?;
            let text =
                format!("Stopped at block {}. Send {} to the other operators.", stop.position, out.display());
            format.print_as(
                &json!({ "term": stop.term, "position": stop.position, "hash": stop.hash, "file": out }),
                text,
            )
        }
        Command::New(draft) => {
            let signer = OwnSigner::open(&draft.config, passphrase.path())?;
            format.print(&draft.write(&signer)?)
        }
        Command::Check { cut, start } => format.print(&match start.signer(&passphrase)? {
            Some(signer) => signer.check(&cut)?,
            None => cut::check(&start.federation(&cut, &passphrase)?, &cut)?,
        }),
        Command::Approve { draft, id, instead_of, genesis, key, out } => {
            let (federation, cut) = (operator::genesis::read(&genesis)?.id, follower::cut::read(&draft)?.cut);
            let summary = Summary::unchecked(federation, cut.clone());
            ensure!(summary.id == id, "this is not the cut that you checked: its id is {}", summary.id);
            eprintln!("{}", aligned(summary));
            cut::approve((&federation, &cut), (&key.path(), &key.open(&passphrase)?), instead_of, &out)?;
            let text = format!("Approved. Take {} to whoever made the draft.", out.display());
            format.print_as(&json!({ "id": id, "file": out }), text)
        }
        Command::Finish { draft, approvals, start, out } => {
            format.print(&cut::finish(&start.federation(&draft, &passphrase)?, &draft, &approvals, &out)?)
        }
        Command::Install { cut, start } => {
            let file = cut::install(&start.federation(&cut, &passphrase)?, &cut)?;
            let text = format!(
                "Installed as {}. Keep it for good, and back it up with the genesis file. A new machine needs any folder \
                 `bookmarks` beside them too.",
                file.display()
            );
            format.print_as(&json!({ "file": file }), text)
        }
    }
}
