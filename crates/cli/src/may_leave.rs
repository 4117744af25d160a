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
  custody may-leave --signer-only dave && systemctl disable --now custody@signer
  custody may-leave --briefly alice && systemctl restart custody@signer")]
pub struct Args {
    /// A member's name or identity key, or a replica's name.
    member: String,
    /// Ask about a restart or an upgrade, and not about leaving for good.
    #[arg(long)]
    briefly: bool,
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
