//! Starts a gateway: the index, the follower, the indexer, and then the HTTP server.

use std::{
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use federation::Position;
use follower::{Follower, Options, roll_call::RollCall};
use parking_lot::Mutex;
use service::{DataDir, Probes, http::Limits};
use tokio::{net::TcpListener, sync::watch};

use crate::{
    Config, Error, gauges, http, index::Index, indexer::Indexer, places::Places, present::Present,
    pruner::Pruner, replicas::ReplicaWatch, shared::Gateway, sponsors::SponsorWatch, streams::Streams,
    view::View, waiters::Waiters, waits::WaitHistory,
};

const CONNECTION_BUFFER_BYTES: usize = 32 << 10;
/// A start that takes longer may be waiting for blocks that nobody has, so calls are then turned away.
const CALLS_WAIT_FOR_THE_START: Duration = Duration::from_secs(5);
const READINESS_INTERVAL: Duration = Duration::from_millis(20);

/// Runs the gateway that this file configures, until SIGINT or SIGTERM.
///
/// When the index fails, it calls `start_anew`, from any thread. That should replace the process with a new one, whose start
/// mends the index. If it returns, the gateway ends.
pub async fn run(file: &Path, start_anew: fn()) -> Result<(), Error> {
    let mut shutdown = Box::pin(service::shutdown());
    let config: Config = service::config::load(file)?;
    let federation = config.follower.load(file)?;
    let data = DataDir::lock(service::config::resolve(file, &config.data_dir))?;
    federation.claim(data.path()).await?;
    let listener = service::bind(config.listen)?;
    let probes = Probes::install().also_saying(federation.lack());
    gauges::describe();

    let mut index = Index::open(data.path())?.on_failure(start_anew);
    // A later start would leave a hole in the index, and a request in that hole would seem never to have been made.
    // Only the operator, with a bookmark, may let a new index lack the past.
    let is_new = index.position() == Position(0);
    let bookmark = federation.bookmarks()?.first().filter(|_| is_new).map(|newest| newest.position);
    let no_later_than = Some(bookmark.unwrap_or(index.position()));
    let options = Options { data_dir: Some(data.path().into()), no_later_than, ..Options::default() };
    let limits = Limits {
        connections: config.max_connections.get(),
        idle: Duration::from_millis(config.idle_timeout_ms),
        buffer_bytes: CONNECTION_BUFFER_BYTES,
    };
    let listener = listener.into_std()?;
    let stand_in = TcpListener::from_std(listener.try_clone()?)?;
    let turn_away = async {
        tokio::time::sleep(CALLS_WAIT_FOR_THE_START).await;
        service::http::serve(stand_in, http::starting_router(&probes), limits).await
    };
    let follower = tokio::select! {
        follower = Follower::start(&federation, options) => follower?,
        never = turn_away => match never {},
        () = &mut shutdown => return Ok(()),
    };
    let listener = TcpListener::from_std(listener)?;
    if is_new {
        index.begin_after(&follower.state())?;
    }
    let view = View { state: follower.state(), index: index.snapshot(), started: false };
    tracing::info!(listen = %config.listen, from = %view.state.position(), indexed = %index.position(), "gateway started");
    let waits = Mutex::new(WaitHistory::resume(&view.state, &view.index, Instant::now()));
    let gateway = Arc::new(Gateway {
        views: watch::Sender::new(Arc::new(view)),
        signatures: Default::default(),
        waiters: Waiters::default(),
        places: Places::new(config.max_in_flight),
        // An append ends with its place, so the places bound what the replicas are sent.
        writer: follower.writer(Duration::ZERO),
        decision_timeout: Duration::from_millis(config.decision_timeout_ms),
        streams: Streams::new(limits.connections.min(service::http::spare_descriptors())),
        overview: Default::default(),
        forecast: Default::default(),
        progress: follower.progress(),
        present: Present::default(),
        roll_call: RollCall::new(federation.clone(), follower.progress()),
        replica_watch: ReplicaWatch::new(federation.clone(), config.lost_volumes.clone()),
        sponsor_watch: SponsorWatch::new(config.sponsors.clone()),
        last_shed: Mutex::default(),
        waits,
        wanted_start: Mutex::default(),
        disk_alarm: Default::default(),
    });
    let prune = |limit| {
        let (gateway, data_dir) = (Arc::clone(&gateway), data.path().into());
        let pruner = Pruner { gateway, federation, sweeper: index.sweeper(), data_dir, limit };
        follower::bound::in_background(async || pruner.run().await)
    };
    let _pruning = config.disk_limit_mb.map(prune).transpose()?;

    let indexer = Indexer { gateway: Arc::clone(&gateway), index }.spawn(follower, shutdown);
    // Calls wait in the listener's queue meanwhile. A replica that has not been asked would be shown as down.
    let serve = async {
        gateway.replica_watch.first_answers().await;
        service::http::serve_apart(listener, http::router(&gateway, &probes), limits).await
    };
    tokio::select! {
        stopped = indexer => stopped.expect("a panic ends the process"),
        Err(error) = serve => Err(error.into()),
        never = gateway.roll_call.run() => match never {},
        never = gateway.replica_watch.run() => match never {},
        never = gateway.sponsor_watch.run() => match never {},
        never = gateway.present.run(&gateway.progress, &gateway.views) => match never {},
        never = keep_time(&gateway, &probes) => never,
    }
}

/// Does what goes by the clock, even while no block comes.
async fn keep_time(gateway: &Gateway, probes: &Probes) -> Result<(), Error> {
    loop {
        let ready = gateway.is_caught_up();
        if ready != probes.is_ready() {
            tracing::info!(ready, position = %gateway.view().state.position(), "readiness changed");
        }
        probes.set_ready(ready);
        gateway.waits.lock().advance(Instant::now());
        tokio::time::sleep(READINESS_INTERVAL).await;
    }
}
