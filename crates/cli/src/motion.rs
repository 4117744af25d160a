//! `custody motion`: custodians' votes.

use std::io::{IsTerminal, stdin};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use bitcoin::{Amount, OutPoint, Txid};
use federation::governance::Action;
use federation::{Digest, Height, Key};
use follower::Federation;
use operator::card::read_each;
use operator::checks::Checks;
use operator::log::Log;
use operator::motion::{self, Approval, Changes, Proposal, Review, Rotation, Standing};
use serde_json::json;

use crate::options::{Gateways, PassphraseFile};
use crate::print::{Format, aligned, is_answered};
use crate::runtime::block_on;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  custody motion new rotate --remove dave --add erin.card --out rotate.motion
  custody motion new amend --remove-replica dave --add-replica erin.replica --out amend.motion
  custody motion new disburse --account ll1… --amount 50000000 --out repay.motion
  custody motion show rotate.motion
  custody motion check rotate.motion
  custody motion approve rotate.motion --out alice.approval      (on the cold machine)
  custody motion submit alice.approval")]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    source: Source,
    #[command(flatten)]
    format: Format,
}

// Where a command finds the log.
#[derive(clap::Args)]
pub(crate) struct Source {
    /// The federation's genesis file.
    #[arg(long, value_name = "FILE", global = true, default_value = "genesis.toml")]
    genesis: PathBuf,
    // This saves replaying the whole log. It is off because it needs a node's configuration. Give it once the log has
    // grown: at a minute old, `motion show` took only 0.2 s without it (journal/04-operators-and-keys.md).
    /// Read the log as this node does, from a snapshot if it may, instead of from the genesis file on.
    #[arg(long, value_name = "FILE", global = true, conflicts_with = "genesis")]
    config: Option<PathBuf>,
}

impl Source {
    pub(crate) fn load(&self) -> Result<Federation> {
        match &self.config {
            Some(file) => operator::config::Node::load(file)?.federation(),
            None => Ok(Federation::load(&self.genesis)?),
        }
    }
}

// What some motions are checked against, beside the log.
#[derive(clap::Args)]
pub(crate) struct Evidence {
    // This lets the check see whether a deposit is really gone. It is off because it needs a ledger node, and only
    // `abandon` and `resume` use it. Give it for every such motion (journal/bugs/28-small-wrong-answers.md).
    /// Your ledger node. To abandon a deposit, it must not have that deposit. To resume, it must have that block.
    #[arg(long, value_name = "URL", env = "CUSTODY_LEDGER", hide_env_values = true)]
    ledger: Option<String>,
    #[command(flatten, next_help_heading = "To release dust that only gateways list")]
    gateways: Gateways,
}

impl Evidence {
    pub(crate) async fn check(&self, log: &Log, proposal: &Proposal) -> Result<Checks> {
        let Self { ledger, gateways } = self;
        log.mark_failure(proposal.check_basis(log.state())).await?;
        let mut checks = motion::preflight(log, &proposal.motion).await;
        let is_pending = Standing::of(log.state(), &proposal.motion) != Standing::Carried;
        if is_pending && let Action::Abandon { txid } = proposal.motion.action {
            checks.require("deposit", motion::check_lost(log.state(), txid, ledger.as_deref()).await);
        }
        if is_pending && let (Action::Resume { height }, Some(ledger)) = (&proposal.motion.action, ledger) {
            checks.require("block", motion::check_fork(log.state(), *height, ledger).await);
        }
        if is_pending && let Action::ReleaseDust(stated) = &proposal.motion.action {
            checks.require("dust", motion::check_dust(&gateways.client(), stated).await);
        }
        Ok(checks)
    }
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write a motion to a file. It needs no key, and changes nothing until it is approved.
    New {
        #[command(subcommand)]
        action: NewAction,
        /// The file to create.
        #[arg(long, value_name = "FILE", global = true, default_value = "new.motion")]
        out: PathBuf,
        /// How long custodians have to approve it, up to 30 days.
        #[arg(long, value_name = "TIME", global = true, default_value = "7days", value_parser = humantime::parse_duration)]
        valid_for: Duration,
    },
    /// Write a motion that is open on the log to a file.
    Fetch {
        /// Its id, from `custody list motions`.
        id: Digest,
        /// The file to create.
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Show what a motion would change, and who has approved it.
    Show { motion: PathBuf },
    /// Check that a motion would work: are the new members, replicas and release ready, and does the reserve cover the sweep?
    Check {
        motion: PathBuf,
        #[command(flatten)]
        evidence: Evidence,
    },
    /// On the cold machine: show all that a motion says, and sign it. This uses no network.
    Approve {
        motion: PathBuf,
        // This replaces the question with a comparison, so that only the motion that you reviewed is signed. It is off
        // because the id must come from a machine of your own. Give it whenever you have run `show` there
        // (journal/04-operators-and-keys.md).
        /// The motion's id, as `show` printed it on a machine of yours. Without it, you are asked to confirm.
        #[arg(long)]
        id: Option<Digest>,
        #[command(flatten)]
        key: crate::options::CustodianKey,
        #[command(flatten)]
        passphrase: PassphraseFile,
        /// The approval to create.
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Put approvals on the log. The motion takes effect with the last one that it needs.
    Submit {
        #[arg(required = true)]
        approvals: Vec<PathBuf>,
    },
}

#[derive(clap::Subcommand)]
enum NewAction {
    /// Hand the coins to a new committee: today's, with these changes.
    Rotate(Rotation),
    /// End this volume of the log, and begin the next with these changes to its replicas, parameters or rules.
    Amend(Changes),
    /// End the running ceremony. The old committee carries on.
    Abort,
    /// End the halt after a deep reorganisation.
    #[group(required = true, multiple = false)]
    Resume {
        /// Your ledger node, which is asked for the last settled block that it still has.
        #[arg(long, value_name = "URL")]
        ledger: Option<String>,
        /// That block's height, if you know it.
        #[arg(long)]
        height: Option<u64>,
    },
    /// Credit held deposits: up to 500 by name, or all late ones.
    Release {
        /// The deposits. One may have an account of its own, as TXID:VOUT=ll1….
        #[arg(value_name = "TXID:VOUT", required_unless_present_any = ["all", "late_through"], value_parser = held_deposit)]
        deposits: Vec<(OutPoint, Option<Key>)>,
        /// All that can go to the accounts in their memos now, dust aside.
        #[arg(long, conflicts_with_all = ["deposits", "account"])]
        all: bool,
        /// Every late deposit up to this block, to the account that it names, as soon as its move has seasoned. A future
        /// block makes a standing order, which another such motion replaces.
        #[arg(long, value_name = "HEIGHT", conflicts_with_all = ["deposits", "account", "all"])]
        late_through: Option<u32>,
        /// The account to credit, as `ll1…` [default: the one in each memo].
        #[arg(long, value_parser = client::words::payee)]
        account: Option<Key>,
        #[command(flatten, next_help_heading = "For dust that only gateways list")]
        gateways: Gateways,
    },
    /// Pay an account from the reserve, as to repay a sponsor. The money leaves as an ordinary withdrawal.
    Disburse {
        /// The account to credit, as `ll1…`.
        #[arg(long, value_parser = client::words::payee)]
        account: Key,
        /// The amount, in satoshis.
        #[arg(long, value_name = "SAT", value_parser = clap::value_parser!(u64).range(1..=Amount::MAX_MONEY.to_sat()))]
        amount: u64,
    },
    /// Let later payouts pass one that cannot be signed or mined.
    Pass { txid: Txid },
    /// Stop waiting for a deposit that a deep reorganisation took away for good.
    Abandon {
        /// Its transaction [default: the only lost one].
        txid: Option<Txid>,
    },
    /// Give up for good a retired key whose holders left without bequeathing it. Deposits to it are lost.
    Forfeit {
        /// The key's epoch.
        epoch: u64,
    },
}

fn held_deposit(text: &str) -> Result<(OutPoint, Option<Key>)> {
    Ok(match text.split_once('=') {
        Some((deposit, account)) => (deposit.parse()?, Some(client::words::payee(account)?)),
        None => (text.parse()?, None),
    })
}

impl NewAction {
    async fn resolve(self, log: &Log) -> Result<Action> {
        let state = log.state();
        Ok(match self {
            Self::Rotate(rotation) => rotation.action(state)?,
            Self::Amend(changes) => changes.action(log).await?,
            Self::Abort => Action::Abort,
            Self::Resume { height: Some(height), .. } => Action::Resume { height: Height(height) },
            Self::Resume { ledger, .. } => {
                let ledger = chain::Client::patient(&ledger.unwrap_or_default())?;
                Action::Resume { height: motion::last_common_block(state, &ledger).await? }
            }
            Self::Release { all: true, .. } => motion::release_all(state)?,
            Self::Release { late_through: Some(height), .. } => Action::ReleaseLate(Height(height.into())),
            Self::Release { deposits, account, gateways, .. } => {
                let deposits = deposits.into_iter().map(|(deposit, own)| (deposit, own.or(account)));
                motion::release(state, &gateways.client(), deposits.collect()).await?
            }
            Self::Disburse { account, amount } => {
                Action::Disburse { account, amount: Amount::from_sat(amount) }
            }
            Self::Forfeit { epoch } => Action::Forfeit { epoch: federation::Epoch(epoch) },
            Self::Pass { txid } => Action::Pass { txid },
            Self::Abandon { txid } => motion::abandon(state, txid)?,
        })
    }
}

pub fn run(Args { command, source, format }: Args) -> Result<()> {
    if let Command::Approve { motion, id, key, passphrase, out } = command {
        let proposal = Proposal::read(&motion, &operator::genesis::read(&source.genesis)?.id)?;
        confirm(&proposal, id)?;
        proposal.approve(&key.open(&passphrase)?)?.write(&out)?;
        let text = format!("Approved. Take {} to any machine that can reach the bulletin.", out.display());
        return format.print_as(&json!({ "motion": proposal.motion.id(), "file": out }), text);
    }
    block_on(run_online(command, source.load()?, format))
}

async fn run_online(command: Command, federation: Federation, format: Format) -> Result<()> {
    let ours = federation.genesis.id;
    let save = async |log: &Log, proposal: Proposal, out: &Path| {
        proposal.write(out)?;
        format.print(&log.mark(Review::of(log.state(), &proposal.motion)).await)
    };
    match command {
        Command::New { action, out, valid_for } => {
            let log = Log::open_at_present(federation).await?;
            save(&log, Proposal::new(log.state(), action.resolve(&log).await?, valid_for)?, &out).await
        }
        Command::Fetch { id, out } => {
            let log = Log::open_at_present(federation).await?;
            save(&log, Proposal::fetch(log.state(), &id)?, &out).await
        }
        Command::Show { motion } => {
            let (proposal, log) = (Proposal::read(&motion, &ours)?, Log::open_at_present(federation).await?);
            log.mark_failure(proposal.check_basis(log.state())).await?;
            format.print(&log.mark(Review::of(log.state(), &proposal.motion)).await)
        }
        Command::Check { motion, evidence } => {
            let (proposal, log) = (Proposal::read(&motion, &ours)?, Log::open_at_present(federation).await?);
            let checks = evidence.check(&log, &proposal).await?;
            format.print(&checks)?;
            if !log.is_confirmed().await {
                eprintln!("{}", operator::log::UNCONFIRMED);
            }
            checks.verdict()
        }
        Command::Submit { approvals } => {
            let votes = read_each(&approvals, |path| Approval::read(path, &ours))?;
            let mut log = Log::open_at_present(federation).await?;
            let submitted = motion::submit(&mut log, &votes).await;
            format.print(&log.mark(log.mark_failure(submitted).await?).await)
        }
        Command::Approve { .. } => unreachable!("it runs offline"),
    }
}

/// The file crossed to this machine on a stick, so a person vouches that it is the motion they reviewed.
fn confirm(proposal: &Proposal, reviewed: Option<Digest>) -> Result<()> {
    let id = proposal.motion.id();
    ensure!(
        reviewed.is_none_or(|reviewed| reviewed == id),
        "this is not the motion that you reviewed: its id is {id}"
    );
    ensure!(reviewed.is_some() || stdin().is_terminal(), "nobody is here to confirm: give the motion's --id");
    eprintln!("{}", aligned(proposal));
    if reviewed.is_none() {
        let question =
            "Are these the basis and the id that `custody motion show` gave you? Type `approve` to sign: ";
        ensure!(is_answered(question, "approve")?, "nothing was signed");
    }
    Ok(())
}
