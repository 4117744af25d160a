//! `custody sponsor`: a [`Sponsor`] with a configuration, a key file, a follower of the log and a real ledger node.

mod claim;
mod config;
mod drain;
mod gauges;
mod rpc;
mod saver;
mod setup;
mod worker;

use std::{path::Path, thread};

use anyhow::Result;
use follower::{Follower, Options};
use service::{DataDir, Probes, http};
use tokio::sync::watch;

pub use self::{
    claim::claim,
    config::Config,
    drain::{Drained, Sent, drain},
    rpc::Rpc,
    setup::Setup,
};
use crate::Sponsor;

/// Runs the sponsor that this file configures, until SIGINT or SIGTERM.
pub async fn run(file: &Path) -> Result<()> {
    let shutdown = service::shutdown();
    let setup = Setup::load(file)?;
    let key_file = setup.key_file_digest();
    let (node, key) = (setup.node(chain::Client::new)?, setup.unlock()?);
    let data = DataDir::lock(setup.data_dir())?;
    setup.federation.claim(data.path()).await?;
    if let Err(error) = setup.note_script(key_file, key.script()) {
        tracing::warn!(%error, "the wallet's address is not saved, so a statement needs the passphrase");
    }
    let probes = Probes::install().also_saying(setup.federation.lack());
    gauges::describe();
    let shown = probes.clone();
    let routes = probes.router_with(move || gauges::readiness(shown.is_ready()));
    tokio::spawn(http::serve(service::bind(setup.config.metrics)?, routes, http::Limits::METRICS));
    tracing::info!(address = %setup.address(key.script()), "sponsor started");

    let options = Options { data_dir: Some(data.path().into()), ..Options::default() };
    let follow = async {
        let mut follower = Follower::start(&setup.federation, options).await?;
        let (announce, states) = watch::channel(follower.state());
        let wallet = setup.wallet(key.script());
        let sponsor = Sponsor::new(key, wallet, setup.config.coins.get().into());
        let worker = worker::Worker::new(sponsor, node, &setup, probes, follower.progress())?;
        // It may be stopped at any moment, so nobody waits for it.
        thread::Builder::new().name("sponsor".into()).spawn(move || worker.run(&states))?;
        loop {
            announce.send_replace(follower.next().await?.state);
        }
    };
    tokio::select! {
        failed = follow => failed,
        () = shutdown => Ok(()),
    }
}
