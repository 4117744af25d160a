//! The loop behind a [`Reader`](super::Reader).

use std::{convert::Infallible, fmt::Display, io};

use futures::{FutureExt, StreamExt, stream};
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

use super::{
    Progress, Scrutiny,
    feed::{self, Answer, Feed},
    sources::Sources,
};
use crate::{
    Cluster, Fork, Hash,
    block::Record,
    certificate::Verifier,
    chain::{Chain, Rejected, weight},
};

/// In history, one certificate is checked for about this much of the log.
const BATCH_BYTES: usize = 128 << 10;

pub(super) struct Task {
    cluster: Cluster,
    verifier: Verifier,
    chain: Chain,
    scrutiny: Scrutiny,
    sources: Sources,
    feed: Feed,
    /// For each replica, a certified height and hash that the chain has yet to reach, and must match.
    ahead: Vec<Option<(u64, Hash)>>,
    progress: Progress,
    output: mpsc::Sender<Result<Vec<Record>, Fork>>,
}

impl Task {
    pub fn new(
        cluster: Cluster,
        verifier: Verifier,
        chain: Chain,
        scrutiny: Scrutiny,
        progress: Progress,
        output: mpsc::Sender<Result<Vec<Record>, Fork>>,
    ) -> Self {
        let replicas = cluster.replicas.len();
        let sources = Sources::new(replicas, rand::random::<u16>().into(), chain.height());
        let (feed, ahead) = (stream::pending().boxed(), vec![None; replicas]);
        Self { cluster, verifier, chain, scrutiny, sources, feed, ahead, progress, output }
    }

    pub async fn run(mut self) {
        let Err(fork) = self.follow().await;
        tracing::error!(%fork, "halting");
        self.progress.halt();
        let _ = self.output.send(Err(fork)).await;
    }

    async fn follow(&mut self) -> Result<Infallible, Fork> {
        let replicas = self.cluster.replicas.len();
        let (sender, mut answers) = mpsc::channel(replicas);
        let mut polls = JoinSet::new();
        for replica in 0..replicas {
            polls.spawn(feed::poll(self.cluster.clone(), replica, self.progress.clone(), sender.clone()));
        }
        loop {
            let now = Instant::now();
            let deadline = self.sources.deadline(now);
            tokio::select! {
                Some(answer) = answers.recv() => self.on_answer(answer)?,
                Some(record) = self.feed.next() => {
                    let bytes = self.on_records(record).await?;
                    self.end_gulp(bytes, &mut answers).await?;
                }
                () = sleep_until(deadline.unwrap_or(now)), if deadline.is_some() => {
                    self.leave("it is behind the others");
                }
            }
        }
    }

    fn on_answer(&mut self, Answer { replica, asked_at, round_trip, head }: Answer) -> Result<(), Fork> {
        let mut height = 0;
        if let Some((header, certificate)) = head.certified {
            let hash = header.hash();
            height = header.height;
            // The usual answer names a block that we have, and costs no signature check.
            if self.chain.hash_at(height) != Some(hash) {
                if !self.verifier.certifies(&certificate, &hash) {
                    metrics::counter!("bulletin_reader_forgeries_total").increment(1);
                    return Ok(());
                }
                self.chain.compare(height, hash)?;
                if height > self.chain.height() {
                    self.ahead[replica].get_or_insert((height, hash));
                }
            }
        }
        self.progress.certified(height);
        self.sources.heard(replica, height, head.live, asked_at, round_trip);
        if let Some(since) = self.sources.live_since(self.cluster.max_faulty() + 1) {
            self.progress.sighted(since);
        }
        self.choose_source();
        Ok(())
    }

    /// Returns how many bytes of the log it has delivered.
    async fn on_records(&mut self, first: io::Result<Record>) -> Result<usize, Fork> {
        let mut verified = Vec::new();
        let outcome = self.take_batch(first, &mut verified);
        if let Ok(Err(Rejected::Fork(fork))) = outcome {
            return Err(fork);
        }
        let bytes = self.deliver(verified).await?;
        match outcome {
            Ok(Ok(())) => {}
            Ok(Err(lie)) => {
                metrics::counter!("bulletin_reader_forgeries_total").increment(1);
                self.leave(lie);
            }
            Err(error) => self.leave(error),
        }
        Ok(bytes)
    }

    /// Verifies `first` and whatever else has arrived. The outer error is the socket's.
    fn take_batch(
        &mut self,
        first: io::Result<Record>,
        verified: &mut Vec<Record>,
    ) -> io::Result<Result<(), Rejected>> {
        let (mut next, mut bytes) = (Some(first), 0);
        while let Some(record) = next.transpose()? {
            bytes += weight(&record);
            let full = bytes >= BATCH_BYTES;
            next = if full { None } else { self.feed.next().now_or_never().flatten() };
            // Waiting for a later certificate is safe only if that one has arrived.
            let covered = matches!(&next, Some(Ok(Record { certificate: Some(_), .. })));
            let skip = covered && self.scrutiny == Scrutiny::EveryBlock;
            let step = self
                .chain
                .push(record)
                .and_then(|()| if skip { Ok(Vec::new()) } else { self.chain.certify() });
            match step {
                Ok(records) => verified.extend(records),
                Err(rejected) => return Ok(Err(rejected)),
            }
        }
        Ok(Ok(()))
    }

    async fn deliver(&mut self, records: Vec<Record>) -> Result<usize, Fork> {
        if records.is_empty() {
            return Ok(0);
        }
        let (height, bytes) = (self.chain.height(), records.iter().map(weight).sum());
        for claim in &mut self.ahead {
            if let Some((height, hash)) = claim.take_if(|(claimed, _)| *claimed <= height) {
                self.chain.compare(height, hash)?;
            }
        }
        self.progress.certified(height);
        let started = Instant::now();
        // If the reader is gone, so is this task.
        let _ = self.output.send(Ok(records)).await;
        self.sources.delivered(height, bytes, started.elapsed());
        Ok(bytes)
    }

    /// Pauses after a batch of this many bytes, if the reader gulps and has all that it knows of.
    async fn end_gulp(&mut self, bytes: usize, answers: &mut mpsc::Receiver<Answer>) -> Result<(), Fork> {
        let pause = self.progress.pause();
        if pause.is_zero() || !(1..BATCH_BYTES).contains(&bytes) {
            return Ok(());
        }
        // Answers come faster than gulps. Left to queue, they would be too old to show that we are caught up.
        while let Ok(answer) = answers.try_recv() {
            self.on_answer(answer)?;
        }
        // A source that still owes blocks gets no more time, or it could trickle them for ever.
        if self.chain.height() >= self.progress.head() {
            sleep(pause).await;
        }
        Ok(())
    }

    fn leave(&mut self, why: impl Display) {
        if let Some(source) = self.sources.current() {
            tracing::info!(replica = self.cluster.replicas[source].name, %why, "leaving a bulletin replica");
            metrics::counter!("bulletin_reader_switches_total").increment(1);
        }
        self.feed = stream::pending().boxed();
        self.sources.leave(Instant::now());
        self.choose_source();
    }

    fn choose_source(&mut self) {
        if let Some(source) = self.sources.choose(Instant::now()) {
            self.chain.take_waiting();
            let address = self.cluster.replicas[source].client_address.clone();
            self.feed = feed::open(address, self.cluster.namespace, self.chain.height().saturating_add(1));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::{ReplicaInfo, ReplicaKey, head::Head};

    /// A reader of one replica that has just delivered block 1.
    fn gulping_reader() -> Task {
        let replica = ReplicaInfo {
            name: "b1".into(),
            key: ReplicaKey::generate(&mut rand::thread_rng()).public(),
            peer_address: "127.0.0.1:1".into(),
            client_address: "127.0.0.1:2".into(),
        };
        let cluster = Cluster { namespace: [7; 32], replicas: vec![replica] };
        let verifier = Verifier::new(&cluster).unwrap();
        let (chain, progress) = (Chain::new(verifier.clone(), 1, None), Progress::new(1));
        progress.read_in_gulps(Duration::from_secs(3_600));
        Task::new(cluster, verifier, chain, Scrutiny::EveryBlock, progress, mpsc::channel(1).0)
    }

    fn pauses(task: &mut Task, answers: &mut mpsc::Receiver<Answer>) -> bool {
        task.end_gulp(100, answers).now_or_never().is_none()
    }

    #[tokio::test]
    async fn a_source_that_trickles_cannot_hide_behind_a_gulping_readers_pauses() {
        let (mut task, (_, mut answers)) = (gulping_reader(), mpsc::channel(1));
        task.progress.certified(1);
        assert!(pauses(&mut task, &mut answers));
        task.progress.certified(2);
        assert!(!pauses(&mut task, &mut answers));
    }

    #[tokio::test]
    async fn a_gulping_reader_takes_every_waiting_answer_before_it_pauses() {
        let (mut task, (sender, mut answers)) = (gulping_reader(), mpsc::channel(3));
        let start = Instant::now();
        for asked_at in [0, 1, 2].map(|second| start + Duration::from_secs(second)) {
            let head = Head { live: true, certified: None };
            assert!(
                sender.try_send(Answer { replica: 0, asked_at, round_trip: Duration::ZERO, head }).is_ok()
            );
        }
        assert!(pauses(&mut task, &mut answers));
        assert!(task.progress.head_after(start + Duration::from_secs(2)).is_some());
    }
}
