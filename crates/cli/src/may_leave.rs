//! `custody may-leave`: whether an operator may switch off its signer and its replica.

use anyhow::{Result, ensure};
use operator::status::Leave;

use crate::options::Gateways;
use crate::print::Format;
use crate::runtime::block_on;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  custody may-leave dave
  custody may-leave --signer-only dave && systemctl mask --now custody@signer
  custody may-leave --briefly alice && systemctl restart custody@signer")]
pub struct Args {
    /// A member's name or identity key, or a replica's name. For a replica whose name has passed to another, give
    /// NAME@ADDRESS, with its client address. NAME@ means the replica, if a member has that name too.
    member: String,
    // This lets a node that is still needed stop while the others have a margin. It is off because its yes does not
    // hold for leaving. Give it before a restart or an upgrade (docs/runbook.md;
    // journal/bugs/23-margins-count-nodes-that-cannot-sign-or-vote.md).
    /// Ask about a restart or an upgrade, and not about leaving for good.
    #[arg(long)]
    briefly: bool,
    // This lets a signer go while its operator's replica stays. It is off so that nobody takes the yes as leave to stop
    // a replica that the log needs. Give it when you stop only the signer, as after renewing its keys
    // (journal/04-operators-and-keys.md).
    /// Ask about the member's signer, and not about a replica that its operator also runs.
    #[arg(long)]
    signer_only: bool,
    #[command(flatten)]
    gateways: Gateways,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { member, briefly, signer_only, gateways, format }: Args) -> Result<()> {
    let answer = block_on(Leave::ask(&gateways.client(), &member, briefly, signer_only))?;
    format.print(&answer)?;
    ensure!(answer.may_leave, "{member} is still needed");
    Ok(())
}
