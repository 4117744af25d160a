//! `custody status`: the federation on one screen.

use anyhow::Result;
use operator::status::Status;

use crate::options::Gateways;
use crate::print::Format;
use crate::runtime::block_on;

#[derive(clap::Args)]
#[command(after_help = "Example:\n  custody status --gateway http://127.0.0.1:7001")]
pub struct Args {
    #[command(flatten)]
    gateways: Gateways,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { gateways, format }: Args) -> Result<()> {
    format.print(&block_on(Status::fetch(&gateways.client()))?)
}
