//! The whole interface, against replicas that share the test's process.

use std::{sync::Arc, time::Duration};

use bulletin::{
    AdmitAll, Cluster, Config, Reader, Replica, ReplicaInfo, ReplicaKey, Writer, block_at, export,
};

use crate::{
    load::eventually,
    testnet::{Setup, Testnet},
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn appends_are_read_fetched_and_exported() {
    let (folder, ports) = (tempfile::tempdir().unwrap(), service::free_ports(8).unwrap());
    let keys: Vec<_> = (0..4).map(|_| ReplicaKey::generate(&mut rand::thread_rng())).collect();
    let info = |(i, key): (usize, &ReplicaKey)| ReplicaInfo {
        name: format!("b{i}"),
        key: key.public(),
        peer_address: format!("localhost:{}", ports.address(2 * i).port()),
        client_address: ports.address(2 * i + 1).to_string(),
    };
    let cluster = Cluster {
        mirrors: Vec::new(),
        takes_bare_certificates: false,
        epoch: 0,
        namespace: [7; 32],
        replicas: keys.iter().enumerate().map(info).collect(),
        bytes_per_s: crate::testnet::BYTES_PER_S,
    };
    let start = |(i, key): (usize, ReplicaKey)| {
        let config = Config::new(folder.path().join(i.to_string()));
        Replica::start(config, cluster.clone(), key, Arc::new(AdmitAll)).unwrap()
    };
    let _replicas: Vec<_> = keys.into_iter().enumerate().map(start).collect();

    let scenario = async {
        let writer = Writer::new(cluster.clone());
        let first = writer.append("twice").await.unwrap();
        // For a moment, the same bytes count as a late copy.
        let mut second = first;
        while second == first {
            second = writer.append("twice").await.unwrap();
        }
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
        // It asks only for heads, and those of `f + 1` replicas can lack what another has confirmed.
        for replica in &cluster.replicas {
            while cluster.height_of(replica).await < Some(last) {}
        }
        assert!(Reader::live_height(cluster.clone()).await >= last);

        let file = folder.path().join("export");
        export::write(&cluster, 1..=last, &file, Duration::MAX).await.unwrap();
        let exported: Vec<_> = export::read(&cluster, &file).unwrap().map(Result::unwrap).collect();
        assert_eq!(exported, blocks[..last as usize]);
    };
    tokio::time::timeout(Duration::from_secs(120), scenario).await.unwrap();
}

/// All replicas stop at the same block for a new release. If none kept it, they would have to vote in the old volume again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_is_told_to_stop_first_writes_the_blocks_that_it_has_served() {
    for _ in 0..5 {
        let net = Testnet::new(1);
        let Setup { config, cluster, key, .. } = net.setups[0].clone();
        let blocks = config.data_dir.join("log/blocks");
        let replica =
            Replica::start(config, cluster, ReplicaKey::from_bytes(key), Arc::new(AdmitAll)).unwrap();
        eventually("an append", Writer::new(net.cluster.clone()).append("the last word")).await.unwrap();
        tokio::task::spawn_blocking(|| drop(replica)).await.unwrap();
        let is_kept = std::fs::read(blocks).unwrap().windows(13).any(|bytes| bytes == b"the last word");
        assert!(is_kept, "a block that was served is not in the log's file");
    }
}

#[test]
fn a_replica_names_the_file_that_fails_and_gives_the_reason_once() {
    for name in ["blocks", "index"] {
        let setup = Testnet::new(4).setups.remove(0);
        let folder = tempfile::tempdir().unwrap();
        let config = Config { data_dir: folder.path().into(), ..setup.config };
        let file = config.log_folder(0).join(name);
        std::fs::create_dir_all(config.log_folder(0)).unwrap();
        std::os::unix::fs::symlink("/dev/full", &file).unwrap();
        let key = ReplicaKey::from_bytes(setup.key);
        let error = Replica::start(config, setup.cluster, key, Arc::new(AdmitAll)).err().unwrap();
        assert!(error.to_string().contains(file.to_str().unwrap()), "{error}");
        assert!(std::error::Error::source(&error).is_none());
    }
}
