//! Appending to the log.
//!
//! An entry goes straight to every replica, so whichever leads next already has it. No replica's word
//! counts alone: see [`tally`].

mod link;
mod tally;

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
pub use tally::Refused;
use tally::{Outcome, Tally, Word};
use tokio::{
    sync::{mpsc, oneshot},
    task::JoinSet,
    time::timeout,
};

use crate::{Cluster, MAX_ENTRY_BYTES, block::Tagged, lock, wire::Request};

/// A live connection loses nothing, so this only covers an answer that a replica had to drop.
const RESEND_AFTER: Duration = Duration::from_secs(2);
/// The pause before asking again a replica that said "later". It doubles each time.
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// Appends entries. Clones share its connections.
#[derive(Clone)]
pub struct Writer {
    shared: Arc<Shared>,
    _links: Arc<JoinSet<()>>,
}

struct Shared {
    cluster: Cluster,
    /// For each replica, the tags to send to it.
    queues: Vec<mpsc::Sender<u64>>,
    appends: Mutex<Appends>,
}

struct Appends {
    next_tag: u64,
    open: BTreeMap<u64, Open>,
}

/// An append that a caller is waiting for.
struct Open {
    frame: Bytes,
    tally: Tally,
    outcome: Option<oneshot::Sender<Outcome>>,
}

/// Forgets an append when its caller stops waiting.
struct Ticket<'a> {
    shared: &'a Shared,
    tag: u64,
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        lock(&self.shared.appends).open.remove(&self.tag);
    }
}

impl Writer {
    /// Connects to every replica in the background.
    ///
    /// # Panics
    /// Outside a Tokio runtime.
    pub fn new(cluster: Cluster) -> Self {
        metrics::describe_counter!(
            "bulletin_writer_deferrals_total",
            "Times a replica said to append later."
        );
        let (queues, receivers): (_, Vec<_>) =
            cluster.replicas.iter().map(|_| mpsc::channel(link::QUEUED_TAGS)).unzip();
        // Tags count up from a random start, with room never to wrap: their order is the sending order.
        let appends = Mutex::new(Appends { next_tag: rand::random::<u64>() >> 1, open: BTreeMap::new() });
        let shared = Arc::new(Shared { cluster, queues, appends });
        let links = receivers.into_iter().enumerate();
        let links = links.map(|(replica, queue)| link::run(shared.clone(), replica, queue)).collect();
        Self { shared, _links: Arc::new(links) }
    }

    /// Resends `entry` until it is final, and returns the height of a block that holds it.
    ///
    /// Each call orders the entry anew, even if the same bytes are in the log already; after a fault
    /// one call may order it twice. While replicas say "later", it keeps trying. Dropping the future
    /// stops the resending, but what was sent may still be ordered.
    pub async fn append(&self, entry: impl Into<Bytes>) -> Result<u64, Refused> {
        let entry = entry.into();
        if !(1..=MAX_ENTRY_BYTES).contains(&entry.len()) {
            let reason = format!("an entry has 1 to {MAX_ENTRY_BYTES} bytes, not {}", entry.len());
            return Err(Refused { reason });
        }
        loop {
            if let Some(outcome) = self.attempt(entry.clone()).await {
                return outcome;
            }
        }
    }

    /// Sends the entry under one tag, until there is an outcome or the replicas dispute its height.
    async fn attempt(&self, entry: Bytes) -> Option<Outcome> {
        let (ticket, mut outcome) = self.shared.open(entry);
        let (mut pause, mut waited) = (FIRST_PAUSE, Duration::ZERO);
        loop {
            if let Ok(outcome) = timeout(pause, &mut outcome).await {
                return outcome.ok();
            }
            waited += pause;
            let overdue = waited >= RESEND_AFTER;
            if overdue {
                if self.shared.is_disputed(ticket.tag) {
                    return None;
                }
                waited = Duration::ZERO;
            }
            self.shared.resend(ticket.tag, overdue);
            pause = (pause * 2).min(LONGEST_PAUSE);
        }
    }
}

impl Shared {
    fn open(&self, entry: Bytes) -> (Ticket<'_>, oneshot::Receiver<Outcome>) {
        let (sender, outcome) = oneshot::channel();
        let tally = Tally::new(self.queues.len(), self.cluster.max_faulty());
        let mut appends = lock(&self.appends);
        let tag = appends.next_tag;
        appends.next_tag += 1;
        let frame = Request::Append(Tagged { tag, entry }).frame();
        appends.open.insert(tag, Open { frame, tally, outcome: Some(sender) });
        drop(appends);
        for queue in &self.queues {
            // A full queue belongs to a stalled replica. The resend will reach it.
            let _ = queue.try_send(tag);
        }
        (Ticket { shared: self, tag }, outcome)
    }

    fn resend(&self, tag: u64, to_silent_too: bool) {
        let mut appends = lock(&self.appends);
        let Some(open) = appends.open.get_mut(&tag) else { return };
        for (replica, queue) in self.queues.iter().enumerate() {
            if open.tally.ask_again(replica, to_silent_too) {
                let _ = queue.try_send(tag);
            }
        }
    }

    fn is_disputed(&self, tag: u64) -> bool {
        lock(&self.appends).open.get(&tag).is_some_and(|open| open.tally.is_disputed())
    }

    fn heard(&self, replica: usize, tag: u64, word: Word) {
        let mut appends = lock(&self.appends);
        if let Some(open) = appends.open.get_mut(&tag)
            && let Some(outcome) = open.tally.heard(replica, word)
            && let Some(sender) = open.outcome.take()
        {
            let _ = sender.send(outcome);
        }
    }
}
