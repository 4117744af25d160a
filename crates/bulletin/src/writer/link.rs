//! A writer's connection to one replica.

use std::{
    convert::Infallible,
    io,
    sync::{Arc, Mutex},
    time::Duration,
};

use tokio::{
    io::{AsyncWriteExt, BufWriter},
    net::tcp::OwnedWriteHalf,
    sync::mpsc,
    time::{Instant, sleep, timeout},
};

use super::{Shared, tally::Word};
use crate::{
    lock,
    wire::{self, Frames, Response},
};

pub(super) const QUEUED_TAGS: usize = 1 << 16;
/// With this many appends open, new ones are gathered for a moment. Both ends then wake once for many entries, and
/// the replica checks their signatures together.
const CROWD: usize = 64;
const GATHER_FOR: Duration = Duration::from_millis(12);
const RECONNECT_PAUSE: Duration = Duration::from_millis(200);
/// A replica answers every append. If it owes one and is silent for this long, the connection may be
/// dead without either end knowing.
const MAX_SILENCE: Duration = Duration::from_secs(3);

pub(super) async fn run(shared: Arc<Shared>, replica: usize, mut queue: mpsc::Receiver<u64>) {
    let info = &shared.cluster.replicas[replica];
    loop {
        let link = Link { shared: &shared, replica, owed_since: Mutex::new(None) };
        let Err(error) = link.serve(&mut queue).await;
        tracing::debug!(replica = info.name, %error, "lost a connection to the bulletin");
        sleep(RECONNECT_PAUSE).await;
    }
}

struct Link<'a> {
    shared: &'a Shared,
    replica: usize,
    /// When we first sent something after the replica's last word.
    owed_since: Mutex<Option<Instant>>,
}

impl Link<'_> {
    async fn serve(&self, queue: &mut mpsc::Receiver<u64>) -> io::Result<Infallible> {
        let cluster = &self.shared.cluster;
        let (frames, write) =
            wire::connect(&cluster.replicas[self.replica].client_address, cluster.namespace).await?;
        tokio::select! {
            error = self.send(write, queue) => error,
            error = self.listen(frames) => error,
        }
    }

    async fn send(&self, write: OwnedWriteHalf, queue: &mut mpsc::Receiver<u64>) -> io::Result<Infallible> {
        let mut write = BufWriter::new(write);
        // The replica may have restarted, so a new connection starts with all that is open.
        while queue.try_recv().is_ok() {}
        let mut tags: Vec<u64> = lock(&self.shared.appends).open.keys().copied().collect();
        loop {
            for tag in tags.drain(..) {
                let frame = lock(&self.shared.appends).open.get(&tag).map(|open| open.frame.clone());
                if let Some(frame) = frame {
                    lock(&self.owed_since).get_or_insert_with(Instant::now);
                    write.write_all(&frame).await?;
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
            let Ok(response) = timeout(MAX_SILENCE / 3, wire::receive(&mut frames)).await else {
                if lock(&self.owed_since).is_some_and(|since| since.elapsed() > MAX_SILENCE) {
                    return Err(io::ErrorKind::TimedOut.into());
                }
                continue;
            };
            *lock(&self.owed_since) = None;
            let (tag, word) = match response? {
                Response::Final { tag, height } => (tag, Word::Final(height)),
                Response::Refused { tag, refusal } if refusal.permanent => (tag, Word::Never(refusal.reason)),
                Response::Refused { tag, refusal } => {
                    tracing::debug!(replica = self.replica, reason = refusal.reason, "told to append later");
                    metrics::counter!("bulletin_writer_deferrals_total").increment(1);
                    (tag, Word::Later)
                }
                other => return Err(other.unexpected()),
            };
            self.shared.heard(self.replica, tag, word);
        }
    }
}
