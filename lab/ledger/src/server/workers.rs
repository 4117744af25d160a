//! Bitcoin Core's threads for RPC and the queue before them, which a provider's node has too.

use std::sync::Arc;
use std::time::{Duration, Instant};

use metrics::{counter, histogram};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Core's `-rpcthreads`.
const THREADS: usize = 16;
/// Core's `-rpcworkqueue`.
const QUEUE: usize = 64;

pub struct Workers {
    threads: Arc<Semaphore>,
    /// One for each request that runs or waits.
    places: Arc<Semaphore>,
    submission: Duration,
}

/// One request's thread. It is free again on drop.
pub struct Worker {
    /// How long each submission takes.
    pub submission: Duration,
    _thread_and_place: [OwnedSemaphorePermit; 2],
}

impl Workers {
    pub fn new(submission: Duration) -> Self {
        let [threads, places] = [THREADS, THREADS + QUEUE].map(|count| Arc::new(Semaphore::new(count)));
        Self { threads, places, submission }
    }

    /// Waits for a thread, first come first served. `None` at once if the queue is full.
    pub async fn next(&self) -> Option<Worker> {
        let Ok(place) = self.places.clone().try_acquire_owned() else {
            counter!("ledger_requests_refused_total").increment(1);
            return None;
        };
        let start = Instant::now();
        let thread = self.threads.clone().acquire_owned().await.ok()?;
        histogram!("ledger_queue_seconds").record(start.elapsed());
        Some(Worker { submission: self.submission, _thread_and_place: [thread, place] })
    }
}
