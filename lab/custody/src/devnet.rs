//! `custody devnet`: a whole federation in one folder, for trying and testing.

use std::path::{Path, PathBuf};

use anyhow::Result;
use bitcoin::{OutPoint, Txid};
use federation::{Amount, Epoch, Height, governance::Action};
use harness::{
    Devnet, Options, Rotation,
    devnet::{Amendment, Carried, Manifest, expand_names, expand_replicas},
};
use serde_json::json;
use tokio::runtime::Runtime;

use crate::runtime::drive_devnet;
use cli::print::Format;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Args)]
struct Folder {
    /// The devnet's folder.
    dir: PathBuf,
}

#[derive(clap::Args)]
struct NewDevnet {
    #[command(flatten)]
    options: Options,
    // It is off because loopback needs no such budget. Give it for a devnet on real links, so that the log does not
    // outrun them. journal/14-log-flow-control.md has the budget's gain.
    /// Suit the log's budget to links of this many Mbit/s, as `genesis assemble` does. It caps no link.
    #[arg(long, value_name = "N")]
    link_mbit: Option<u32>,
}

impl From<NewDevnet> for Options {
    fn from(NewDevnet { options, link_mbit }: NewDevnet) -> Self {
        Self { link_mbit, ..options }
    }
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write genesis, keys, a config for each node, and devnet.json. Start nothing.
    Init {
        #[command(flatten)]
        folder: Folder,
        #[command(flatten)]
        options: NewDevnet,
    },
    /// Init if needed, start the nodes that are down, fund a new federation, and wait until its coins have settled.
    ///
    /// If the folder already holds a devnet, the options are ignored.
    Up {
        #[command(flatten)]
        folder: Folder,
        #[command(flatten)]
        options: NewDevnet,
    },
    /// Only fund a new federation, whose nodes were started some other way.
    Fund(Folder),
    /// Stop the nodes, and keep their data.
    Down(Folder),
    /// Propose a new committee, and approve it with the devnet's custodian keys.
    Rotate {
        #[command(flatten)]
        folder: Folder,
        /// Its members, such as s1-s6,s9.
        #[arg(long, value_name = "LIST")]
        members: String,
        /// Members needed to sign [default: the least above two thirds].
        #[arg(long, value_name = "T")]
        threshold: Option<u16>,
        // As for `motion new`: above the threshold a key starts with a margin, but fewer members can abort its
        // ceremony, so it is off. Raise it to test that. See journal/bugs/36-fewer-than-a-third-abort-a-ceremony.md.
        /// Members that must prove their share [default: the threshold].
        #[arg(long, value_name = "N")]
        min_ready: Option<u16>,
        /// The epoch that it follows, which must be the active one.
        #[arg(long, value_name = "EPOCH")]
        parent: Option<u64>,
    },
    /// End the log's volume with an amendment, and approve it with the devnet's custodian keys.
    Amend {
        #[command(flatten)]
        folder: Folder,
        /// All the replicas of the next volume, such as b2-b5 [default: today's].
        #[arg(long, value_name = "LIST")]
        replicas: Option<String>,
        /// Change a parameter of the federation.
        #[arg(long, value_name = "NAME=VALUE", value_parser = whole_setting)]
        set: Vec<(String, u64)>,
        /// Rotate to these members with the same vote, such as s1-s6,s9.
        #[arg(long, value_name = "LIST")]
        members: Option<String>,
    },
    /// Cut the log, as operators and custodians would once its replicas are lost. No node need be running.
    Cut {
        #[command(flatten)]
        folder: Folder,
        /// All the replicas of the next volume, such as b3-b6.
        #[arg(long, value_name = "LIST")]
        replicas: String,
        /// Signers that must not stop, since their disks were emptied or damaged, such as s2,s5.
        #[arg(long, value_name = "LIST")]
        without: Option<String>,
    },
    /// Give signers that have been rotated out new keys and cards, and restart them.
    Renew {
        #[command(flatten)]
        folder: Folder,
        /// Which, such as s1-s6,s9.
        #[arg(long, value_name = "LIST")]
        members: String,
    },
    /// Abort the running ceremony, with the devnet's custodian keys.
    Abort(Folder),
    /// Carry any other motion, with the devnet's custodian keys.
    Vote {
        #[command(flatten)]
        folder: Folder,
        #[command(subcommand)]
        motion: Motion,
    },
    /// Copy out what one host's nodes need, and no other node's keys. `devnet up` on the copy starts them.
    Bundle {
        #[command(flatten)]
        folder: Folder,
        /// The host, as --hosts gave it.
        #[arg(long)]
        host: String,
        /// The folder to write.
        #[arg(long, value_name = "DIR2")]
        out: PathBuf,
    },
}

#[derive(clap::Subcommand)]
enum Motion {
    /// End the halt after a deep reorganisation.
    Resume {
        /// The last settled block that is still on the ledger.
        #[arg(long)]
        height: u64,
    },
    /// Credit a held deposit.
    Release {
        /// The deposit.
        #[arg(long, value_name = "TXID:VOUT")]
        deposit: OutPoint,
        /// The account to credit.
        #[arg(long)]
        account: client::api::AccountName,
    },
    /// Pay an account from the reserve.
    Disburse {
        /// The account to credit.
        #[arg(long)]
        account: client::api::AccountName,
        /// In satoshis.
        #[arg(long, value_name = "SAT")]
        amount: u64,
    },
    /// Stop waiting for a deposit that a deep reorganisation took away.
    Abandon {
        /// Its transaction.
        txid: Txid,
    },
    /// Let later payouts pass one that cannot be signed or mined.
    Pass {
        /// The payout.
        #[arg(long)]
        txid: Txid,
    },
}

impl From<Motion> for Action {
    fn from(motion: Motion) -> Self {
        match motion {
            Motion::Abandon { txid } => Action::Abandon { txid },
            Motion::Resume { height } => Action::Resume { height: Height(height) },
            Motion::Release { deposit, account } => Action::Release(vec![(deposit, account.0)]),
            Motion::Disburse { account, amount } => {
                Action::Disburse { account: account.0, amount: Amount::from_sat(amount) }
            }
            Motion::Pass { txid } => Action::Pass { txid },
        }
    }
}

fn whole_setting(text: &str) -> Result<(String, u64), &'static str> {
    let (name, value) = cli::options::setting(text)?;
    Ok((name, value.parse().or(Err("the value must be a whole number"))?))
}

pub fn run(Args { command, format }: Args) -> Result<()> {
    let (text, value) = drive_devnet(Runtime::new()?, execute(command))?;
    println!("{}", if format.json { serde_json::to_string_pretty(&value)? } else { text });
    Ok(())
}

pub fn open(dir: &Path) -> Result<Devnet> {
    Devnet::open(std::env::current_exe()?, dir)
}

/// Gives the result for people, and for programs.
async fn execute(command: Command) -> Result<(String, serde_json::Value)> {
    match command {
        Command::Init { folder, options } => describe(
            "written",
            Devnet::init(std::env::current_exe()?, &folder.dir, &options.into())?.manifest(),
        ),
        Command::Up { folder: Folder { dir }, options } => {
            let devnet = match Devnet::exists(&dir) {
                true => open(&dir)?,
                false => Devnet::init(std::env::current_exe()?, &dir, &options.into())?,
            };
            eprintln!("bringing up the devnet in {}; each node's log is in its folder", dir.display());
            if let Err(error) = devnet.up().await {
                eprintln!("`custody devnet down {}` stops the nodes that did start", dir.display());
                return Err(error);
            }
            describe("up", open(&dir)?.manifest())
        }
        Command::Fund(folder) => {
            let devnet = open(&folder.dir)?;
            devnet.fund().await?;
            describe("funded", devnet.manifest())
        }
        Command::Down(folder) => {
            let stopped = open(&folder.dir)?.down()?;
            Ok((format!("stopped {stopped} nodes"), json!({ "stopped": stopped })))
        }
        Command::Rotate { folder, members, threshold, min_ready, parent } => {
            let rotation = Rotation {
                members: expand_names(&members)?,
                threshold,
                min_ready,
                parent: parent.map(Epoch),
            };
            let vote = open(&folder.dir)?.rotate(&rotation).await?;
            carried(format!("ceremony {} has started, for epoch {}", vote.ceremony, vote.epoch), &vote)
        }
        Command::Amend { folder, replicas, set, members } => {
            let (devnet, rotation) = (open(&folder.dir)?, members.as_deref().map(Rotation::to).transpose()?);
            let amendment = Amendment {
                replicas: replicas.as_deref().map(expand_replicas).transpose()?,
                params: set.into_iter().collect(),
                committee: rotation.map(|rotation| devnet.committee(&rotation)).transpose()?,
            };
            let vote = devnet.amend(amendment).await?;
            devnet.list_mirrors()?;
            carried(format!("volume {} is open", vote.volume), &vote)
        }
        Command::Cut { folder, replicas, without } => {
            let left_out = without.as_deref().map(expand_names).transpose()?.unwrap_or_default();
            let cut = open(&folder.dir)?.cut(&expand_replicas(&replicas)?, &left_out)?;
            Ok((
                format!(
                    "the log is cut after block {}, and goes on in volume {}",
                    cut.position,
                    cut.volume + 1
                ),
                json!(cut),
            ))
        }
        Command::Renew { folder, members } => {
            let cards = open(&folder.dir)?.renew(&expand_names(&members)?).await?;
            Ok((format!("renewed the keys of {members}"), json!({ "items": cards })))
        }
        Command::Abort(folder) => {
            let vote = open(&folder.dir)?.abort().await?;
            carried(format!("ceremony {} is aborted", vote.ceremony), &vote)
        }
        Command::Vote { folder, motion } => {
            carried("the motion is carried".into(), &open(&folder.dir)?.vote(motion.into()).await?)
        }
        Command::Bundle { folder, host, out } => {
            describe("bundled", &open(&folder.dir)?.bundle(&host, &out)?)
        }
    }
}

fn describe(state: &str, manifest: &Manifest) -> Result<(String, serde_json::Value)> {
    let Manifest { federation_id, ledger, gateways, nodes, .. } = manifest;
    let (count, gateways) = (nodes.len(), gateways.join(" "));
    let text = format!(
        "{state}: {count} nodes\nfederation  {federation_id}\ngateways    {gateways}\nledger      {ledger}"
    );
    Ok((text, serde_json::to_value(manifest)?))
}

fn carried(what: String, vote: &Carried) -> Result<(String, serde_json::Value)> {
    Ok((format!("{what} (position {})", vote.position), serde_json::to_value(vote)?))
}
