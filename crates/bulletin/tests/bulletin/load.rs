//! Clients that keep appending and reading, and the check of all that they saw.

use std::{
    collections::HashSet,
    sync::{Arc, Mutex},
    time::Duration,
};

use bulletin::{Block, Cluster, Reader, Writer};
use bytes::Bytes;
use tokio::{
    task::{JoinHandle, JoinSet},
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use crate::testnet::Testnet;

const WRITERS: usize = 16;
const READERS: usize = 3;

/// Waits are only there to turn a hang into a failure.
pub async fn eventually<T>(what: &str, future: impl Future<Output = T>) -> T {
    timeout(Duration::from_secs(120), future).await.unwrap_or_else(|_| panic!("still waiting for {what}"))
}

pub async fn until(what: &str, condition: impl Fn() -> bool) {
    eventually(what, async {
        while !condition() {
            sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
}

pub async fn until_voting(net: &Testnet, index: usize, starts: usize) {
    until("a replica to vote", || net.log(index).matches("voting").count() >= starts).await;
}

/// Until this starting replica says that it waits for just these nodes.
pub async fn until_it_awaits(net: &Testnet, index: usize, names: &str) {
    let says_so = || {
        let log = net.log(index);
        let last = log.rsplit("voting").next().unwrap().rsplit_once("It waits for ");
        last.is_some_and(|(_, awaited)| awaited.starts_with(&format!("{names}:")))
    };
    until(&format!("replica {index} to say that it waits for {names}"), says_so).await;
}

/// These replicas must wait for just those nodes, until their operators waive them.
pub async fn waive(net: &Testnet, replicas: &[usize], names: &str) {
    for &index in replicas {
        until_it_awaits(net, index, names).await;
    }
    for &index in replicas {
        std::fs::write(net.setups[index].config.waiver_file(), names).unwrap();
    }
}

/// `starts` counts this start too.
pub async fn until_all_vote(net: &Testnet, replicas: &[usize], starts: usize) {
    for &index in replicas {
        until_voting(net, index, starts).await;
    }
}

/// A testnet under load, once every replica votes. A quorum alone would let the load start earlier.
pub async fn started(replicas: usize) -> (Testnet, Load) {
    let net = Testnet::started(replicas);
    for index in 0..replicas {
        until_voting(&net, index, 1).await;
    }
    let load = Load::start(&net.cluster).await;
    (net, load)
}

/// The blocks from 1 to `height`.
pub async fn read(cluster: Cluster, height: u64) -> Vec<Block> {
    let (mut reader, mut blocks) = (Reader::new(cluster, None), Vec::new());
    for _ in 0..height {
        blocks.push(eventually("a block", reader.next()).await.unwrap());
    }
    blocks
}

#[derive(Default)]
struct History {
    sent: HashSet<Bytes>,
    /// Each entry that a writer was told is final, with its height.
    acknowledged: Vec<(Bytes, u64)>,
    read: [Vec<Block>; READERS],
    failures: Vec<String>,
}

pub struct Load {
    history: Arc<Mutex<History>>,
    stop: CancellationToken,
    writers: Vec<JoinHandle<()>>,
    _readers: JoinSet<()>,
}

impl Load {
    /// Returns once entries are flowing.
    pub async fn start(cluster: &Cluster) -> Self {
        let (history, stop) = (Arc::<Mutex<History>>::default(), CancellationToken::new());
        let writer = Writer::new(cluster.clone());
        let write = |name| tokio::spawn(keep_writing(writer.clone(), name, history.clone(), stop.clone()));
        let writers = (0..WRITERS).map(write).collect();
        let read = |index| keep_reading(Reader::new(cluster.clone(), None), index, history.clone());
        let _readers = (0..READERS).map(read).collect();
        let load = Self { history, stop, writers, _readers };
        load.flows(10).await;
        load
    }

    pub fn height(&self) -> u64 {
        self.history.lock().unwrap().read.iter().map(Vec::len).max().unwrap() as u64
    }

    /// Waits until an entry is final this many blocks further on, and every reader has it.
    pub async fn flows(&self, blocks: u64) {
        let goal = self.height() + blocks;
        until("the log to grow", || {
            let history = self.history.lock().unwrap();
            assert_eq!(history.failures, [""; 0]);
            history.acknowledged.last().is_some_and(|&(_, height)| height >= goal)
                && history.read.iter().all(|read| read.len() as u64 >= goal)
        })
        .await;
    }

    /// Lets every open append finish, and checks the record. Returns the log.
    ///
    /// Every reader, and a new one at each running replica, must have the same unbroken chain. It must
    /// hold every acknowledged entry at its height, and nothing that was not sent.
    pub async fn check(mut self, net: &Testnet) -> Vec<Block> {
        self.stop.cancel();
        for writer in self.writers.drain(..) {
            eventually("an append", writer).await.unwrap();
        }
        let acknowledged = self.history.lock().unwrap().acknowledged.clone();
        let height = acknowledged.iter().map(|&(_, height)| height).max().unwrap();
        until("the readers", || self.history.lock().unwrap().read.iter().all(|r| r.len() as u64 >= height))
            .await;
        let History { sent, read: seen, failures, .. } = std::mem::take(&mut *self.history.lock().unwrap());
        assert_eq!(failures, [""; 0]);

        let log = &seen[0][..height as usize];
        assert!(seen.iter().all(|other| other.starts_with(log)), "two readers disagree");
        for index in net.running() {
            assert!(read(net.only(index), height).await == log, "replica {index} holds another log");
        }
        assert_eq!(log[0].height, 1);
        for [parent, block] in log.array_windows() {
            assert_eq!((block.height, block.parent), (parent.height + 1, parent.hash));
            assert!(block.timestamp_ms >= parent.timestamp_ms);
        }
        assert_eq!(acknowledged.len(), sent.len());
        for (entry, height) in &acknowledged {
            assert!(log[*height as usize - 1].entries.contains(entry), "an entry is not at height {height}");
        }
        assert!(log.iter().flat_map(|block| &block.entries).all(|entry| sent.contains(entry)));
        log.to_vec()
    }
}

async fn keep_writing(writer: Writer, name: usize, history: Arc<Mutex<History>>, stop: CancellationToken) {
    let mut previous = 0;
    for count in (0..).take_while(|_| !stop.is_cancelled()) {
        let entry = Bytes::from(format!("{:<250}", format!("{name}/{count}")));
        history.lock().unwrap().sent.insert(entry.clone());
        let outcome = writer.append(entry.clone()).await;
        let mut history = history.lock().unwrap();
        match outcome {
            // It was sent after the one before was final, so it must come later.
            Ok(height) if height > std::mem::replace(&mut previous, height) => {
                history.acknowledged.push((entry, height));
            }
            other => return history.failures.push(format!("append {name}/{count}: {other:?}")),
        }
    }
}

async fn keep_reading(mut reader: Reader, index: usize, history: Arc<Mutex<History>>) {
    loop {
        match reader.next().await {
            Ok(block) => history.lock().unwrap().read[index].push(block),
            Err(fork) => return history.lock().unwrap().failures.push(fork.to_string()),
        }
    }
}
