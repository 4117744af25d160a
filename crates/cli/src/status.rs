//! `custody status`: the federation on one screen.

use anyhow::Result;
use client::Error;
use operator::status::{LogStatus, Status};

use crate::options::Gateways;
use crate::print::{Format, aligned, to_stdout};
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
    let gateway = gateways.client();
    block_on(async {
        match Status::fetch(&gateway).await {
            Err(error) if error.downcast_ref().is_some_and(Error::is_catching_up) => {
                // A program gets the whole status, or none.
                if !format.json
                    && let Ok(log) = LogStatus::fetch(&gateway).await
                {
                    to_stdout(&format!("{}\n", aligned(log)))?;
                }
                Err(error)
            }
            status => format.print(&status?),
        }
    })
}
