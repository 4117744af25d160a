//! `custody search`.

use anyhow::Result;

use crate::options::Gateways;
use crate::print::Format;
use crate::runtime::block_on;

#[derive(clap::Args)]
pub struct Args {
    /// A whole txid, account, request id or address.
    text: String,
    #[command(flatten)]
    gateways: Gateways,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { text, gateways, format }: Args) -> Result<()> {
    block_on(async { format.print(&operator::books::search(&gateways.client(), &text).await?) })
}
