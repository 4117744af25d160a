//! One replica.
//!
//! ```text
//! writers ─► server ─► pool ─► proposer ─► engine ─► marshal ─┐
//!                                                             ├─► log ─► server ─► readers
//!                         other replicas ─► its own reader ───┘
//! ```
//!
//! Final blocks reach the log by whichever way is first, so catching up is nothing special. (Usually
//! that is the [`observer`]'s short cut past the marshal.) On a restart the replica serves what it has
//! at once, and [`rejoin`] decides when it votes. A failed write is fatal.

mod archive;
mod budget;
mod config;
mod engine;
mod error;
mod log;
mod marshal;
mod network;
mod node;
mod observer;
mod pool;
mod proposer;
mod queue;
mod ration;
mod rejoin;
mod rota;
mod server;
mod slow_clock;
mod slow_runtime;
mod status;

use std::{
    convert::Infallible,
    io,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::{Arc, Mutex},
    thread,
};

pub use config::{Config, Leaders, Limits, Preset, Timing};
pub use error::ReplicaError;
use log::Log;
use node::Node;
use pool::Pool;
pub use status::Status;
use tokio::{net::TcpListener, sync::Notify};

use crate::{
    Admission, Cluster, Fork, InvalidCluster, Reader, ReplicaKey,
    certificate::Verifier,
    cluster::split_address,
    reader::{PATIENCE_BESIDE_A_REPLICA, Scrutiny},
};

/// A running replica, on threads of its own. Dropping it stops it.
pub struct Replica {
    status: Status,
    thread: Option<thread::JoinHandle<Result<(), ReplicaError>>>,
}

impl Replica {
    /// Runs a replica, blocking until it fails.
    pub fn run(
        config: Config,
        cluster: Cluster,
        key: ReplicaKey,
        admission: Arc<dyn Admission>,
    ) -> Result<(), ReplicaError> {
        Self::start(config, cluster, key, admission)?.wait()
    }

    /// Opens the log and the client port, and leaves the replica running. It may be called from within
    /// a Tokio runtime or outside one.
    pub fn start(
        config: Config,
        cluster: Cluster,
        key: ReplicaKey,
        admission: Arc<dyn Admission>,
    ) -> Result<Self, ReplicaError> {
        let node = Arc::new(open(config, cluster, &key, admission)?);
        let info = &node.cluster.replicas[node.me];
        let peer_address = listen_address(node.config.peer_listen, &info.peer_address)?;
        let client_address = listen_address(node.config.client_listen, &info.client_address)?;
        let clients = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .max_blocking_threads(node.config.limits.admission_threads + 8)
            .thread_name("bulletin-clients")
            .enable_all()
            .build()?;
        let bind = |address| {
            let _inside = clients.enter();
            service::bind(address)
        };
        // The engine opens the peer port again by itself, and would panic where this gives an error.
        let listener = match bind(peer_address).and_then(|_| bind(client_address)) {
            Ok(listener) => listener,
            Err(error) => {
                clients.shutdown_background();
                return Err(ReplicaError::Listen(error));
            }
        };
        let status = node.status.clone();
        let thread = thread::Builder::new().name("bulletin".into()).spawn(move || {
            let (status, serving) = (node.status.clone(), clients.spawn(serve(node.clone(), listener)));
            let stop = async { serving.await.unwrap_or(Err(ReplicaError::EngineStopped)) };
            let outcome = engine::run(node, peer_address, stop);
            status.set_voting(false);
            outcome
        })?;
        Ok(Self { status, thread: Some(thread) })
    }

    /// A handle for other threads.
    pub fn status(&self) -> Status {
        self.status.clone()
    }

    /// Blocks until the replica fails, or is stopped through its [`Status`].
    pub fn wait(mut self) -> Result<(), ReplicaError> {
        self.join()
    }

    fn join(&mut self) -> Result<(), ReplicaError> {
        self.thread.take().map_or(Ok(()), |thread| thread.join().unwrap_or(Err(ReplicaError::EngineStopped)))
    }
}

impl Drop for Replica {
    fn drop(&mut self) {
        self.status.stop();
        let _ = self.join();
    }
}

fn open(
    config: Config,
    cluster: Cluster,
    key: &ReplicaKey,
    admission: Arc<dyn Admission>,
) -> Result<Node, ReplicaError> {
    cluster.validate()?;
    if !config.timing().is_valid() {
        return Err(ReplicaError::Timing);
    }
    let me = cluster.replicas.iter().position(|replica| replica.key == key.public());
    let me = me.ok_or(ReplicaError::NotInCluster)?;
    let verifier = Verifier::new(&cluster)?;
    let log = Arc::new(Log::open(&config.data_dir.join("log"), &cluster.namespace)?);
    if let Some(record) = log.certified()
        && !record.certificate.is_some_and(|certificate| verifier.certifies(&certificate, &record.hash))
    {
        return Err(io::Error::other("the log is damaged, or is another bulletin's").into());
    }
    describe_metrics();
    let (pool, arrived, status) = (Mutex::new(Pool::new(&cluster)), Notify::new(), Status::default());
    let key = key.signer();
    Ok(Node { config, cluster, me, key, verifier, admission, log, pool, arrived, status })
}

/// All that a replica does apart from consensus.
async fn serve(node: Arc<Node>, listener: TcpListener) -> Result<(), ReplicaError> {
    tokio::select! {
        never = server::serve(node.clone(), listener) => match never {},
        Err(error) = node.log.clone().keep_flushing() => Err(error.into()),
        Err(fork) = follow(&node) => Err(fork.into()),
        () = node.status.stop.cancelled() => Ok(()),
    }
}

/// Fills the log from whichever replica is ahead. Mostly none is, and the reader follows this one.
async fn follow(node: &Node) -> Result<Infallible, Fork> {
    let (height, hash) = node.log.last();
    let mut reader = Reader::start_with(
        node.cluster.clone(),
        height,
        Some(hash),
        Scrutiny::EveryCertificate,
        PATIENCE_BESIDE_A_REPLICA,
    );
    loop {
        let record = reader.next_record().await?;
        node.log.room().await;
        node.accept(&record)?;
    }
}

fn listen_address(chosen: Option<SocketAddr>, public: &str) -> Result<SocketAddr, InvalidCluster> {
    let (host, port) = split_address(public)?;
    Ok(chosen.unwrap_or(match public.parse::<SocketAddr>() {
        Ok(address) if address.ip().is_loopback() => address,
        Ok(SocketAddr::V6(_)) => (Ipv6Addr::UNSPECIFIED, port).into(),
        _ if host == "localhost" => (Ipv4Addr::LOCALHOST, port).into(),
        _ => (Ipv4Addr::UNSPECIFIED, port).into(),
    }))
}

fn describe_metrics() {
    use metrics::{describe_counter, describe_gauge};
    describe_gauge!("bulletin_height", "Height of the last final block.");
    describe_gauge!("bulletin_voting", "1 once the replica has caught up and takes part in consensus.");
    describe_gauge!("bulletin_timeout_stretch", "What the timeouts are multiplied by; over 1 if they fail.");
    describe_gauge!("bulletin_queued_bytes", "Admitted entries that wait for a block.");
    describe_counter!("bulletin_refused_entries_total", "Appends refused, for good or for now.");
    describe_counter!("bulletin_malformed_requests_total", "Connections closed for a malformed request.");
    describe_counter!("bulletin_untimely_proposals_total", "Proposals rejected for their timestamp.");
    describe_counter!("bulletin_overfull_proposals_total", "Proposals rejected for their leader's budget.");
}
