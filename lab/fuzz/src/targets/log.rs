//! The bulletin: requests and responses on its wire, blocks, certificates, exports, and the cuts' files that hold those.

use std::{fs, sync::Arc, sync::LazyLock, time::Duration};

use bulletin::{AdmitAll, Cluster, Config, Replica, ReplicaInfo, ReplicaKey, Writer, export, fuzzing};

use crate::fixtures::{RUNTIME, scratch, tagged};

const CUT: &[u8] = b"custody-cut-v1\n\0";
const ENTRIES: [&str; 3] = ["one", "two", "three"];

static CLUSTER: LazyLock<Cluster> = LazyLock::new(|| cluster(|index| format!("host:{}", index + 1)));

fn key(index: usize) -> ReplicaKey {
    ReplicaKey::from_bytes([index as u8 + 1; 32])
}

fn cluster(address: impl Fn(usize) -> String) -> Cluster {
    let replica = |index| ReplicaInfo {
        name: format!("b{index}"),
        key: key(index).public(),
        peer_address: address(2 * index),
        client_address: address(2 * index + 1),
    };
    Cluster {
        mirrors: Vec::new(),
        takes_bare_certificates: false,
        epoch: 0,
        namespace: [7; 32],
        replicas: (0..4).map(replica).collect(),
        bytes_per_s: std::num::NonZero::<u32>::MAX,
    }
}

/// Only real replicas make certificates, so four of them run for a moment.
pub fn seeds() -> Vec<Vec<u8>> {
    let (folder, ports) = (tempfile::tempdir_in(scratch()).unwrap(), service::free_ports(8).unwrap());
    let (cluster, file) = (cluster(|index| ports.address(index).to_string()), folder.path().join("export"));
    let start = |index: usize| {
        let config = Config::new(folder.path().join(index.to_string()));
        Replica::start(config, cluster.clone(), key(index), Arc::new(AdmitAll)).unwrap()
    };
    let _replicas: Vec<_> = (0..4).map(start).collect();
    RUNTIME.block_on(async {
        let (writer, mut last) = (Writer::new(cluster.clone()), 0);
        for entry in ENTRIES {
            last = writer.append(entry).await.unwrap();
        }
        export::write(&cluster, last.saturating_sub(5).max(1)..=last, &file, Duration::MAX).await.unwrap();
    });
    let export = fs::read(file).unwrap();
    let frames = fuzzing::frames(&export[64..]).into_iter().map(|frame| tagged(1, frame));
    let messages = fuzzing::messages().into_iter().map(|message| tagged(3, message));
    frames.chain(messages).chain([tagged(0, &export), tagged(2, &cut_file(&export))]).collect()
}

/// Its cut is all zeros, and has no replicas and no signatures.
fn cut_file(export: &[u8]) -> Vec<u8> {
    [CUT, &40_u32.to_be_bytes(), &[0; 40], &[1], &(export.len() as u64).to_be_bytes(), export].concat()
}

pub fn run(input: &[u8]) {
    match input {
        [0, bytes @ ..] => {
            let believed = export::Blocks::new(&CLUSTER, bytes).into_iter().flatten().flatten();
            for entry in believed.flat_map(|block| block.entries) {
                assert!(ENTRIES.iter().any(|known| entry == known), "an invented entry was believed");
            }
        }
        [1, bytes @ ..] => fuzzing::parse(&CLUSTER, bytes),
        [3, bytes @ ..] => fuzzing::hear(&CLUSTER, bytes),
        [2, bytes @ ..] => {
            let file = tempfile::NamedTempFile::new_in(scratch()).unwrap();
            fs::write(&file, bytes).unwrap();
            if let Ok(signed) = follower::cut::read(file.path()) {
                assert!(bytes[CUT.len() + 4..].starts_with(&signed.to_bytes()), "a cut has two encodings");
            }
        }
        _ => {}
    }
}
