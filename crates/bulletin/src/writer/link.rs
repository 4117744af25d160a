//! A writer's connection to one replica.

use std::{
    convert::Infallible,
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use service::Backoff;
use tokio::{
    io::{AsyncWriteExt, BufWriter},
    net::tcp::OwnedWriteHalf,
    sync::mpsc,
    time::{Instant, sleep, timeout},
};

use super::{Shared, tally::Word};
use crate::{
    lock,
    wire::{self, Frames, RECONNECT, Response},
};

pub(super) const QUEUED_TAGS: usize = 1 << 16;
/// With this many appends open, new ones are gathered for a moment. Both ends then wake once for many entries, and
/// the replica checks their signatures together.
const CROWD: usize = 64;
const GATHER_FOR: Duration = Duration::from_millis(12);
/// A replica answers every append or enquiry. If it owes an answer and is silent for this long, the connection may be
/// dead without either end knowing. It may also be very slow, so the next one gets longer.
const SILENCE: Backoff = Backoff { first: Duration::from_secs(3), longest: Duration::from_secs(12) };

pub(super) async fn run(shared: Arc<Shared>, replica: usize, mut queue: mpsc::Receiver<u64>) {
    let (info, seed) = (&shared.cluster.replicas[replica], rand::random());
    // Both count since the replica last answered.
    let (mut failures, mut silences) = (0, 0);
    loop {
        let (owed_since, has_answered) = Default::default();
        let patience = SILENCE.pause(silences, seed);
        let link = Link { shared: &shared, replica, patience, owed_since, has_answered };
        let Err(error) = link.serve(&mut queue).await;
        tracing::debug!(replica = info.name, %error, "lost a connection to the bulletin");
        if link.has_answered.into_inner() {
            (failures, silences) = (0, 0);
        }
        sleep(RECONNECT.pause(failures, seed)).await;
        failures += 1;
        silences += u32::from(error.kind() == io::ErrorKind::TimedOut);
    }
}

struct Link<'a> {
    shared: &'a Shared,
    replica: usize,
    patience: Duration,
    /// When we first sent something after the replica's last word.
    owed_since: Mutex<Option<Instant>>,
    has_answered: AtomicBool,
}

impl Link<'_> {
    async fn serve(&self, queue: &mut mpsc::Receiver<u64>) -> io::Result<Infallible> {
        let cluster = &self.shared.cluster;
        let (frames, write) =
            wire::connect(&cluster.replicas[self.replica].client_address, cluster.namespace).await?;
        // Or the system would go on sending what a connection holds, beside the one that replaces it.
        write.as_ref().set_zero_linger()?;
        tokio::select! {
            error = self.send(write, queue) => error,
            error = self.listen(frames) => error,
        }
    }

    async fn send(&self, write: OwnedWriteHalf, queue: &mut mpsc::Receiver<u64>) -> io::Result<Infallible> {
        let mut write = BufWriter::new(write);
        while queue.try_recv().is_ok() {}
        let mut tags = self.shared.reconnected(self.replica);
        loop {
            for tag in tags.drain(..) {
                if let Some(request) = self.shared.take_errand(self.replica, tag) {
                    lock(&self.owed_since).get_or_insert_with(Instant::now);
                    write.write_all(&request.frame()).await?;
                }
            }
            write.flush().await?;
            if lock(&self.shared.appends).open.len() >= CROWD {
                sleep(GATHER_FOR).await;
            }
            queue.recv_many(&mut tags, 1024).await;
        }
    }

    async fn listen(&self, mut frames: Frames) -> io::Result<Infallible> {
        loop {
            let Ok(response) = timeout(SILENCE.first / 6, wire::receive(&mut frames)).await else {
                if lock(&self.owed_since).is_some_and(|since| since.elapsed() > self.patience) {
                    return Err(io::ErrorKind::TimedOut.into());
                }
                continue;
            };
            *lock(&self.owed_since) = None;
            let Self { shared, replica, .. } = *self;
            match response? {
                Response::Final { tag, height } => shared.heard(replica, tag, Word::Final(height)),
                Response::Refused { tag, refusal } if refusal.permanent => {
                    shared.heard(replica, tag, Word::Never(refusal.reason));
                }
                Response::Refused { tag, refusal } => {
                    tracing::debug!(replica, reason = refusal.reason, "told to append later");
                    metrics::counter!("bulletin_writer_deferrals_total").increment(1);
                    shared.heard(replica, tag, Word::Later);
                }
                Response::Held { tag, is_held: true } => shared.heard(replica, tag, Word::Owed),
                Response::Held { tag, is_held: false } => shared.heard(replica, tag, Word::Later),
                other => return Err(other.unexpected()),
            }
            self.has_answered.store(true, Ordering::Relaxed);
        }
    }
}
