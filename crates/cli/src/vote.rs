//! `custody vote`: all that a custodian does online about one motion.

use std::path::PathBuf;

use anyhow::{Context, Result};
use federation::{Digest, Key};
use operator::custodian::{Custodian, read_key};
use operator::log::Log;
use operator::motion::{self, Approval, Proposal, Review, Standing, Submitted};
use serde_json::json;

use crate::motion::{Evidence, Source};
use crate::print::{Format, aligned, to_stdout};
use crate::runtime::block_on;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  custody vote new.motion                   (then approve it on the cold machine)
  custody vote new.motion --external XPUB
  custody vote ID --external XPUB

It stops if a check fails. To approve all the same, use `custody motion approve`.")]
pub struct Args {
    /// The motion's file, or the id of one that is open on the log.
    motion: PathBuf,
    /// The public key or xpub of your device. You are asked for its signature, which is then handed in.
    #[arg(long, value_name = "KEY", value_parser = read_key)]
    external: Option<Key>,
    #[command(flatten)]
    source: Source,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    evidence: Evidence,
}

pub fn run(args: Args) -> Result<()> {
    block_on(vote(args))
}

async fn vote(Args { motion: mut file, external, source, format, evidence }: Args) -> Result<()> {
    let federation = source.load()?;
    let (proposal, mut log);
    if let Some(id) = file.to_str().and_then(|text| text.parse::<Digest>().ok()) {
        log = Log::open_at_present(federation).await?;
        if log.state().is_carried(&id) {
            let carried = log.mark(Submitted::carried(log.state(), id)).await;
            return format.print_as(&json!({ "submitted": carried }), &carried);
        }
        (proposal, file) = (Proposal::fetch(log.state(), &id)?, format!("{}.motion", short(id)).into());
        proposal.write(&file)?;
    } else {
        proposal = Proposal::read(&file, &federation.genesis.id)?;
        log = Log::open_at_present(federation).await?;
    }
    let (id, checks) = (proposal.motion.id(), evidence.check(&log, &proposal).await?);
    let review = log.mark(Review::of(log.state(), &proposal.motion)).await;
    // Whoever signs must see it first, whatever the format.
    let shown = format!("{}\n\n{}\n\n", aligned(&review), aligned(&checks));
    if format.json {
        eprint!("{shown}")
    } else {
        to_stdout(&shown)?
    }

    let mut all = json!({ "file": file, "review": review, "checks": checks });
    let outcome = match external {
        _ if checks.verdict().is_err() => "Nothing was signed.".into(),
        _ if Standing::of(log.state(), &proposal.motion) == Standing::Carried => {
            Submitted::carried(log.state(), id).to_string()
        }
        None => format!(
            "On the cold machine: custody motion approve {} --id {id} --out NAME.approval\n\
             Then anyone can hand that in with `custody motion submit`.",
            file.file_name().unwrap_or_default().display()
        ),
        Some(key) => {
            let submitted = sign_and_submit(&mut log, &proposal, key).await;
            let submitted = log.mark(log.mark_failure(submitted).await?).await;
            all["submitted"] = json!(submitted);
            submitted.to_string()
        }
    };
    format.print_as(&all, outcome)?;
    checks.verdict()
}

/// The approval is saved before it is sent, so that a second run need not ask the device again.
async fn sign_and_submit(log: &mut Log, proposal: &Proposal, key: Key) -> Result<Submitted> {
    let members = log.state().active().map_or(&[][..], |active| &active.committee.members);
    let card = members.iter().find(|card| card.custodian == key);
    let card = card.with_context(|| {
        format!("{key} is no custodian of the active committee: check the derivation path")
    })?;
    let file = PathBuf::from(format!("{}-{}.approval", short(proposal.motion.id()), card.name));
    if !file.exists() {
        eprintln!("Your signature covers this:\n{}", aligned(proposal));
        proposal.approve(&Custodian::External(key))?.write(&file)?;
        // A person may have taken an hour.
        log.read_to_present(&mut Vec::new()).await?;
    }
    let vote = Approval::read(&file, &proposal.federation)?;
    anyhow::ensure!(
        vote.is_by(&key, &proposal.motion),
        "{} holds another vote; move it away",
        file.display()
    );
    motion::submit(log, &[vote]).await
}

fn short(id: Digest) -> String {
    id.to_string()[..12].into()
}
