//! Appending to the log.
//!
//! An entry goes straight to every replica, so whichever leads next already has it. No replica's word
//! counts alone: see [`tally`].
//!
//! An entry's bytes cross a link once, however slow that is. While a replica is silent the writer only *enquires*
//! after the append, by its name, and it sends the bytes again only to a replica that says that it lacks them.

mod link;
mod tally;

use std::{
    collections::{BTreeMap, HashMap},
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use service::{Backoff, Retry};
pub use tally::Refused;
use tally::{Errand, Outcome, Tally, Word};
use tokio::{
    sync::{mpsc, watch},
    task::JoinSet,
    time::{Instant, timeout},
};

use crate::{Cluster, MAX_ENTRY_BYTES, block::Tagged, lock, wire::Request};

/// A live connection loses nothing, so this only finds dead ones, and answers that a replica had to drop.
const ENQUIRE: Backoff = Backoff { first: Duration::from_secs(1), longest: Duration::from_secs(8) };
/// For a replica that said "later", or that it lacks the entry. A large entry starts with a longer pause: see [`RESENT_BYTES_PER_S`].
const RESEND: Backoff = Backoff { first: Duration::from_millis(50), longest: Duration::from_secs(4) };
/// An entry that is refused again and again takes no more of a link than this.
const RESENT_BYTES_PER_S: u32 = 64 << 10;
/// An append outlives its callers until it is this old, so that a caller's own retry finds it, and sends nothing.
pub const LINGER: Duration = Duration::from_secs(30);

/// Appends entries. Clones share its connections.
#[derive(Clone)]
pub struct Writer {
    shared: Arc<Shared>,
    _links: Arc<JoinSet<()>>,
}

struct Shared {
    cluster: Cluster,
    linger: Duration,
    /// For each replica, the tags that have an errand there.
    queues: Vec<mpsc::Sender<u64>>,
    appends: Mutex<Appends>,
}

struct Appends {
    next_tag: u64,
    open: BTreeMap<u64, Open>,
    /// How the callers of each open append learn its outcome.
    by_entry: HashMap<Bytes, watch::Sender<Option<Outcome>>>,
}

/// An append that has no outcome yet.
struct Open {
    entry: Bytes,
    tally: Tally,
}

impl Writer {
    /// Connects to every replica in the background.
    ///
    /// # Panics
    /// Outside a Tokio runtime.
    pub fn new(cluster: Cluster) -> Self {
        Self::with_linger(cluster, LINGER)
    }

    /// The same, but an append that nobody waits for is given up at this age.
    pub fn with_linger(cluster: Cluster, linger: Duration) -> Self {
        metrics::describe_counter!(
            "bulletin_writer_deferrals_total",
            "Times a replica said to append later."
        );
        let (queues, receivers): (_, Vec<_>) =
            cluster.replicas.iter().map(|_| mpsc::channel(link::QUEUED_TAGS)).unzip();
        // Tags count up from a random start, with room never to wrap: their order is the sending order.
        let next_tag = rand::random::<u64>() >> 1;
        let appends = Mutex::new(Appends { next_tag, open: BTreeMap::new(), by_entry: HashMap::new() });
        let shared = Arc::new(Shared { cluster, linger, queues, appends });
        let links = receivers.into_iter().enumerate();
        let links = links.map(|(replica, queue)| link::run(shared.clone(), replica, queue)).collect();
        Self { shared, _links: Arc::new(links) }
    }

    /// Sees that `entry` becomes final, and returns the height of a block that holds it.
    ///
    /// If these bytes are still on their way from an earlier call, this one sends nothing and shares that one's outcome,
    /// so a caller may give up and call again as often as it likes. The same goes for another writer's bytes, until half a
    /// second after they are final. Later it orders the entry anew, and after a fault it may order it twice. While
    /// replicas say "later", it keeps trying.
    /// Dropping the future stops that within a minute, but what was sent may still be ordered.
    pub async fn append(&self, entry: impl Into<Bytes>) -> Result<u64, Refused> {
        let entry = entry.into();
        if !(1..=MAX_ENTRY_BYTES).contains(&entry.len()) {
            let reason = format!("an entry has 1 to {MAX_ENTRY_BYTES} bytes, not {}", entry.len());
            return Err(Refused { reason });
        }
        let mut outcome = self.shared.join(entry);
        let outcome = outcome.wait_for(Option::is_some).await.expect("an append outlives its callers");
        outcome.clone().expect("it was waited for")
    }
}

impl Shared {
    /// Opens an append, unless one is open for these bytes.
    fn join(self: &Arc<Self>, entry: Bytes) -> watch::Receiver<Option<Outcome>> {
        let mut appends = lock(&self.appends);
        if let Some(outcome) = appends.by_entry.get(&entry) {
            return outcome.subscribe();
        }
        let (sender, outcome) = watch::channel(None);
        appends.by_entry.insert(entry.clone(), sender);
        let tag = self.open(&mut appends, entry.clone());
        tokio::spawn(self.clone().pursue(tag, entry, outcome.clone()));
        outcome
    }

    fn open(&self, appends: &mut Appends, entry: Bytes) -> u64 {
        let (tag, tally) = (appends.next_tag, Tally::new(self.queues.len(), self.cluster.max_faulty()));
        appends.next_tag += 1;
        appends.open.insert(tag, Open { entry, tally });
        (0..self.queues.len()).for_each(|replica| self.queue(replica, tag));
        tag
    }

    fn queue(&self, replica: usize, tag: u64) {
        // A full queue belongs to a stalled replica. The append is queued again when it is overdue.
        let _ = self.queues[replica].try_send(tag);
    }

    /// Follows an append up, at growing intervals, until it has an outcome or nobody has a use for one.
    async fn pursue(
        self: Arc<Self>,
        mut tag: u64,
        entry: Bytes,
        mut outcome: watch::Receiver<Option<Outcome>>,
    ) {
        let first = RESEND.first.max(Duration::from_secs(entry.len() as u64) / RESENT_BYTES_PER_S);
        let (started, mut enquiry) = (Instant::now(), Retry::default());
        enquiry.tried(Duration::ZERO, ENQUIRE, tag);
        for repeats in 0.. {
            let pause = Backoff { first, ..RESEND }.pause(repeats, tag);
            let _ = timeout(pause, outcome.changed()).await;
            let mut appends = lock(&self.appends);
            let Appends { open, by_entry, .. } = &mut *appends;
            let Some(Open { tally, .. }) = open.get_mut(&tag) else { return };
            // This task holds one receiver.
            if started.elapsed() >= self.linger && by_entry[&entry].receiver_count() == 1 {
                open.remove(&tag);
                by_entry.remove(&entry);
                return;
            }
            let is_overdue = enquiry.is_due(started.elapsed(), ENQUIRE, tag);
            if is_overdue && enquiry.tries() > 2 && tally.is_disputed() {
                open.remove(&tag);
                tag = self.open(&mut appends, entry.clone());
                continue;
            }
            let due = (0..self.queues.len()).filter(|&replica| tally.follow_up(replica, is_overdue));
            due.for_each(|replica| self.queue(replica, tag));
        }
    }

    /// What to send to this replica about this append now, if anything.
    fn take_errand(&self, replica: usize, tag: u64) -> Option<Request> {
        let mut appends = lock(&self.appends);
        let open = appends.open.get_mut(&tag)?;
        let (errand, append) = (open.tally.take_errand(replica)?, Tagged { tag, entry: open.entry.clone() });
        drop(appends);
        Some(match errand {
            Errand::Send => Request::Append(append),
            Errand::Enquire => Request::Enquire { tag, entry_hash: append.entry_hash() },
        })
    }

    /// Notes a new connection, and gives every open append's tag. The replica may have restarted, or may have them all.
    fn reconnected(&self, replica: usize) -> Vec<u64> {
        let mut appends = lock(&self.appends);
        appends.open.values_mut().for_each(|open| open.tally.reconnected(replica));
        appends.open.keys().copied().collect()
    }

    fn heard(&self, replica: usize, tag: u64, word: Word) {
        let mut appends = lock(&self.appends);
        if let Some(outcome) = appends.open.get_mut(&tag).and_then(|open| open.tally.heard(replica, word))
            && let Some(Open { entry, .. }) = appends.open.remove(&tag)
            && let Some(callers) = appends.by_entry.remove(&entry)
        {
            callers.send_replace(Some(outcome));
        }
    }
}
