//! `custody rehearse`: what the release before this one runs, to check a motion that would upgrade to it.

use std::io::{Read, stdin};
use std::path::PathBuf;

use follower::Federation;

#[derive(clap::Args)]
pub struct Args {
    /// The federation's genesis file. The snapshot comes on standard input.
    genesis: PathBuf,
}

pub fn run(Args { genesis }: Args) -> anyhow::Result<()> {
    let mut snapshot = Vec::new();
    stdin().read_to_end(&mut snapshot)?;
    println!("{}", operator::rehearsal::answer(&Federation::load(genesis)?, &snapshot)?);
    Ok(())
}
