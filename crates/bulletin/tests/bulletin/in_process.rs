//! The whole interface, against replicas that share the test's process.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bulletin::{
    Admission, AdmitAll, Admitted, Cluster, Config, Reader, Refusal, Replica, ReplicaInfo, ReplicaKey,
    Writer, block_at, export,
};
use tempfile::TempDir;

use crate::load::read;

/// Four replicas, and what they need for as long as they run.
fn start(admission: impl Admission + 'static) -> (Cluster, TempDir, impl Sized) {
    let (folder, ports) = (tempfile::tempdir().unwrap(), service::free_ports(8).unwrap());
    let keys: Vec<_> = (0..4).map(|_| ReplicaKey::generate(&mut rand::thread_rng())).collect();
    let info = |(i, key): (usize, &ReplicaKey)| ReplicaInfo {
        name: format!("b{i}"),
        key: key.public(),
        peer_address: format!("localhost:{}", ports.address(2 * i).port()),
        client_address: ports.address(2 * i + 1).to_string(),
    };
    let cluster = Cluster { namespace: [7; 32], replicas: keys.iter().enumerate().map(info).collect() };
    let admission: Arc<dyn Admission> = Arc::new(admission);
    let start = |(i, key): (usize, ReplicaKey)| {
        let config = Config::new(folder.path().join(i.to_string()));
        Replica::start(config, cluster.clone(), key, admission.clone()).unwrap()
    };
    let replicas: Vec<_> = keys.into_iter().enumerate().map(start).collect();
    (cluster, folder, (replicas, ports))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn appends_are_read_fetched_and_exported() {
    let (cluster, folder, _replicas) = start(AdmitAll);
    let scenario = async {
        let writer = Writer::new(cluster.clone());
        let first = writer.append("twice").await.unwrap();
        let second = writer.append("twice").await.unwrap();
        assert!(second > first, "the same bytes are ordered again");
        let last = writer.append(vec![1; bulletin::MAX_ENTRY_BYTES]).await.unwrap();
        assert!(writer.append(vec![1; bulletin::MAX_ENTRY_BYTES + 1]).await.is_err());

        let mut reader = Reader::new(cluster.clone(), None);
        let mut blocks = Vec::new();
        while blocks.len() < last as usize || !reader.is_caught_up() {
            blocks.push(reader.next().await.unwrap());
        }
        let block = |height: u64| &blocks[height as usize - 1];
        assert_eq!(block(first).entries, ["twice"]);
        assert_eq!(block(second).entries, ["twice"]);
        assert_eq!(block_at(cluster.clone(), second).await.unwrap(), *block(second));
        let mut resumed = Reader::new(cluster.clone(), Some((first, block(first).hash)));
        assert_eq!(resumed.next().await.unwrap(), *block(first + 1));
        assert!(Reader::live_height(cluster.clone()).await >= last);

        let file = folder.path().join("export");
        export::write(&cluster, 1..=last, &file).await.unwrap();
        let exported: Vec<_> = export::read(&cluster, &file).unwrap().map(Result::unwrap).collect();
        assert_eq!(exported, blocks[..last as usize]);
    };
    tokio::time::timeout(Duration::from_secs(120), scenario).await.unwrap();
}

/// Always has a deadline, more than two paces after the last.
struct Metronome;

const BEAT_MS: u64 = 70;

impl Admission for Metronome {
    fn admit(&self, entry: &[u8]) -> Result<Admitted, Refusal> {
        AdmitAll.admit(entry)
    }

    fn urgent(&self) -> bool {
        false
    }

    fn deadline_ms(&self) -> Option<u64> {
        Some((service::now_ms() + 1).next_multiple_of(BEAT_MS))
    }
}

/// A slow machine only makes fewer blocks.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_with_a_deadline_makes_no_block_before_it() {
    let (cluster, _folder, _replicas) = start(Metronome);
    let blocks = read(cluster, 100).await;
    let beats: BTreeSet<_> = blocks.iter().map(|block| block.timestamp_ms / BEAT_MS).collect();
    // A leader that has not seen the last block does not know how long it may wait.
    assert!(beats.len() >= 75, "100 blocks in {} beats", beats.len());
}
