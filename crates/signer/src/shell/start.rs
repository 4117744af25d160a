//! Starts the threads, opens the keys, the folder and the ports, and hands them to the [`Shell`].

use std::{io, mem::ManuallyDrop, path::Path, sync::Arc};

use follower::{Follower, Options};
use keys::{KeyFile, Passphrase, SignerKeys};
use service::{DataDir, Probes, config::resolve};
use tokio::{
    runtime::{Builder, Handle},
    sync::{mpsc, watch},
    time::Instant,
};

use super::{Error, KeyReader, QUEUED_INPUTS, Shell, gauges, ledger, links::Links, public, workers::Workers};
use crate::{Config, Signer, checkup::Health};

/// Runs a signer until SIGINT or SIGTERM. `file` is where `config` was read from.
/// Its data folder stays locked until the process ends.
pub fn run(config: &Config, file: &Path) -> Result<(), Error> {
    let aside = Builder::new_multi_thread().worker_threads(1).thread_name("aside").enable_all().build()?;
    let reader = (Builder::new_multi_thread().worker_threads(1).thread_name("reader").enable_all())
        .on_thread_start(service::lower_thread_priority)
        .build()?;
    let main = Builder::new_current_thread().enable_all().build()?;
    let outcome = main.block_on(async {
        let shutdown = service::shutdown();
        tokio::select! {
            () = shutdown => Ok(()),
            outcome = start(config, file, aside.handle().clone(), reader.handle().clone()) => outcome,
        }
    });
    aside.shutdown_background();
    reader.shutdown_background();
    main.shutdown_background();
    outcome
}

async fn start(config: &Config, file: &Path, aside: Handle, reader: Handle) -> Result<(), Error> {
    let federation = config.follower.load(file)?;
    let key_file = resolve(file, &config.key_file);
    let passphrase_file = config.passphrase_file.as_ref().map(|path| resolve(file, path));
    follower::note_files(file, &federation, &key_file, passphrase_file.as_deref());
    let passphrase = Passphrase::find(passphrase_file.as_deref(), &key_file)?;
    let SignerKeys { identity, encryption } = SignerKeys::open(&key_file, &passphrase)?;
    follower::note_identity(federation::Key::from(identity.public()).0);
    let (id, identity) = (federation.genesis.id, Arc::new(identity));
    // The lock is what a successor waits for, so it must last as long as the ports do: until the last thread has ended.
    let data_dir = ManuallyDrop::new(DataDir::lock(resolve(file, &config.data_dir))?);

    let listener = service::bind(config.listen)?;
    let probes = Probes::install().also_saying(federation.lack());
    gauges::describe();
    {
        let _aside = aside.enter();
        aside.spawn(probes.clone().serve(service::bind(config.metrics)?));
    }
    // Each thread has connections of its own, so that none waits for another. Together they leave the operator and a
    // sponsor four of Core's 16 threads. Sweeps can take only four of the relay's.
    let connect = |calls| chain::Client::bounded(&config.ledger, calls);
    let (relay_client, watch_client, block_client) = (connect(7)?, connect(3)?, connect(2)?);
    let network = federation.genesis.charter.network;
    ledger::check(&relay_client, network).await?;
    let options = Options {
        data_dir: Some(data_dir.path().into()),
        anchored: true,
        identity: Some(Arc::clone(&identity)),
        ..Options::default()
    };
    let follower = aside.spawn(async move { Follower::start(&federation, options).await });
    let follower = follower.await.map_err(io::Error::other)??;
    // The first scan needs the table of addresses, which can be built while the log is replayed.
    let watched = follower.state().watchlist(follower.state().watched());
    aside.spawn_blocking(move || watched.prepare());
    let writer = {
        let _aside = aside.enter();
        follower.writer(follower::LINGER)
    };
    tracing::info!(arithmetic = ?threshold::Arithmetic::in_effect(), "the signer starts");

    let (inputs, inbox) = mpsc::channel(QUEUED_INPUTS);
    let health =
        watch::Sender::new(Health { federation: id, encryption: public(&encryption), ..Health::default() });
    let signer = Signer::new(identity.public().into(), encryption.into_iter().map(Arc::new).collect());
    #[cfg(feature = "misbehave")]
    let signer = crate::misbehave::Process::new(signer, config.misbehave.as_ref(), file, &identity, &writer)?;
    let shell = Shell {
        signer,
        links: Links::start(
            listener,
            id,
            Arc::clone(&identity),
            inputs.clone(),
            health.subscribe(),
            reader.clone(),
        )?,
        endpoints: config.endpoints.clone(),
        health,
        stamps: Default::default(),
        workers: Workers::start(&inputs)?,
        key_file: Arc::new(KeyReader::new(key_file, passphrase).into()),
        origin: Instant::now(),
        identity,
        writer,
        progress: follower.progress(),
        node: Arc::new(ledger::Node::new(network)),
        relay_client,
        watch_client,
        block_client,
        inputs,
        aside,
        reader,
    };
    shell.serve(follower, inbox, probes).await
}
