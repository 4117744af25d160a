//! `custody may-leave`: whether a signer may be switched off.

use anyhow::{Result, ensure};
use operator::status::Leave;

use crate::options::Gateways;
use crate::print::Format;
use crate::runtime::block_on;

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  custody may-leave dave && systemctl disable --now custody@signer
  custody may-leave --briefly alice && systemctl restart custody@signer")]
pub struct Args {
    /// The member's name, or its identity key.
    member: String,
    /// Ask about a restart or an upgrade, and not about leaving for good.
    #[arg(long)]
    briefly: bool,
    #[command(flatten)]
    gateways: Gateways,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { member, briefly, gateways, format }: Args) -> Result<()> {
    let answer = block_on(Leave::ask(&gateways.client(), &member, briefly))?;
    format.print(&answer)?;
    ensure!(answer.may_leave, "{member} is still needed");
    Ok(())
}
