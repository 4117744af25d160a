//! Following the log.
//!
//! A reader takes blocks from one replica, its *source*, and asks each replica in turn for its newest
//! certificate. A source that fails to deliver a block that another has proved final is left.

mod feed;
mod progress;
mod sources;
mod stall;
mod task;

use std::time::Duration;

pub use progress::Progress;
use sources::PATIENCE;
pub(crate) use sources::PATIENCE_BESIDE_A_REPLICA;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Block, Cluster, Fork, Hash,
    block::{RawBlock, Record},
    certificate::Verifier,
    chain::Chain,
};

/// How many batches of verified blocks may wait for the caller.
const QUEUED_BATCHES: usize = 8;

/// How many of the certificates that come with the blocks are checked.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Scrutiny {
    /// As few as prove every block final.
    EveryBlock,
    /// All, because they will be stored and passed on.
    EveryCertificate,
}

/// What a reader does when a replica proves another history than its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AtFork {
    /// It delivers nothing more.
    Halt,
    /// It [tells](Progress::fork) of it, and reads on from the replicas that share its history, if any.
    Stay {
        /// The source to try first, by its place, for a caller that wants that one's branch.
        favoured: Option<usize>,
    },
}

/// Delivers every final block, in order, whatever up to `f` replicas do.
pub struct Reader {
    batches: mpsc::Receiver<Result<Vec<Record>, Fork>>,
    batch: std::vec::IntoIter<Record>,
    fork: Option<Fork>,
    progress: Progress,
    _task: AbortOnDropHandle<()>,
}

impl Reader {
    /// Follows the log from the block after `after`, a height and its hash, or else from block 1. A log
    /// that does not extend `after` is a [`Fork`].
    ///
    /// # Panics
    /// Outside a Tokio runtime, or if the cluster's keys fail [`Cluster::validate`].
    pub fn new(cluster: Cluster, after: Option<(u64, Hash)>) -> Self {
        let (height, hash) = after.unzip();
        Self::start(cluster, height.unwrap_or(0), hash, Scrutiny::EveryBlock)
    }

    /// The same, with a choice of what to do at a fork. On a replica's own machine it bears with that replica for longer, since
    /// any other source would send it a second copy of the log, over the link that is probably why the replica is late.
    pub fn after(
        cluster: Cluster,
        (height, hash): (u64, Hash),
        at_fork: AtFork,
        is_beside_a_replica: bool,
    ) -> Self {
        let patience = if is_beside_a_replica { PATIENCE_BESIDE_A_REPLICA } else { PATIENCE };
        Self::start_with(cluster, height, Some(hash), Scrutiny::EveryBlock, patience, at_fork)
    }

    /// Follows the log from this height on, whatever came before.
    pub fn from_height(cluster: Cluster, first: u64) -> Self {
        Self::start(cluster, first.saturating_sub(1), None, Scrutiny::EveryBlock)
    }

    pub(crate) fn start(cluster: Cluster, after: u64, hash: Option<Hash>, scrutiny: Scrutiny) -> Self {
        Self::start_with(cluster, after, hash, scrutiny, PATIENCE, AtFork::Halt)
    }

    pub(crate) fn start_with(
        cluster: Cluster,
        after: u64,
        hash: Option<Hash>,
        scrutiny: Scrutiny,
        patience: Duration,
        at_fork: AtFork,
    ) -> Self {
        metrics::describe_counter!("bulletin_reader_switches_total", "Times a reader left a replica.");
        metrics::describe_counter!("bulletin_reader_forgeries_total", "Blocks or heads that did not verify.");
        metrics::describe_counter!("bulletin_reader_forks_total", "Times a replica proved another history.");
        metrics::counter!("bulletin_reader_forgeries_total").increment(0);
        let verifier = Verifier::new(&cluster).expect("the cluster was validated");
        let hash = if after == 0 { Some(RawBlock::genesis_hash(&cluster.namespace)) } else { hash };
        let chain = Chain::new(verifier, after, hash);
        let (output, batches) = mpsc::channel(QUEUED_BATCHES);
        let progress = Progress::new(after);
        let task = task::Task::new(cluster, chain, scrutiny, patience, at_fork, progress.clone(), output);
        let _task = AbortOnDropHandle::new(tokio::spawn(task.run()));
        Self { batches, batch: Vec::new().into_iter(), fork: None, progress, _task }
    }

    /// The next block, however long that takes. After a fork, that fork for ever. Cancel-safe.
    pub async fn next(&mut self) -> Result<Block, Fork> {
        Ok(self.next_record().await?.to_block())
    }

    /// The same, as a record. Any certificate on it has been checked, and one that covers it comes with no further wait.
    pub async fn next_record(&mut self) -> Result<Record, Fork> {
        loop {
            if let Some(fork) = self.fork {
                return Err(fork);
            }
            if let Some(record) = self.batch.next() {
                self.progress.delivered(record.height());
                return Ok(record);
            }
            match self.batches.recv().await {
                Some(Ok(batch)) => self.batch = batch.into_iter(),
                Some(Err(fork)) => self.fork = Some(fork),
                // The runtime is shutting down, and will drop the caller too.
                None => std::future::pending().await,
            }
        }
    }

    /// See [`Progress::is_caught_up`].
    pub fn is_caught_up(&self) -> bool {
        self.progress.is_caught_up()
    }

    /// A handle that other tasks can ask how far this reader is.
    pub fn progress(&self) -> Progress {
        self.progress.clone()
    }

    /// Waits until `f + 1` replicas have answered that the log is growing, and gives the highest of their heads. That may
    /// lack the newest blocks: see [`crate::Voter`].
    pub async fn live_height(cluster: Cluster) -> u64 {
        // No block will ever come this high, so the reader only asks for heads.
        let reader = Self::start(cluster, u64::MAX - 1, None, Scrutiny::EveryBlock);
        while !reader.is_caught_up() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        reader.progress.head()
    }
}

/// Fetches and verifies the block at one height, waiting for it if need be. Height 0 gives the empty
/// block that every log starts from.
///
/// # Panics
/// As [`Reader::new`].
pub async fn block_at(cluster: Cluster, height: u64) -> Result<Block, Fork> {
    match height.checked_sub(1) {
        Some(after) => Reader::start(cluster, after, None, Scrutiny::EveryBlock).next().await,
        None => Ok(Record::new(RawBlock::genesis(&cluster.namespace), None).to_block()),
    }
}
