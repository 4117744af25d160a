//! An export verifies offline, by this crate or from the documented format, and any damage shows.

use std::time::Duration;

use bulletin::{
    Block, Cluster, ReplicaKey,
    export::{self, Blocks, Error},
};
use ed25519_dalek::{Signature, VerifyingKey};
use sha2::{Digest, Sha256};

use crate::{
    frames::{BODY_AT, RECORD, certificate_at, framed, u32_at, u64_at},
    load::{Load, eventually},
    testnet::Testnet,
};

const HEADER_BYTES: usize = 64;

/// The log's first ten blocks, and their export.
async fn exported() -> (Cluster, Vec<Block>, Vec<u8>) {
    let net = Testnet::started(4);
    let mut log = Load::start(&net.cluster).await.check(&net).await;
    log.truncate(10);
    let file = net.path("export");
    eventually("an export", export::write(&net.cluster, 4..=6, &file, Duration::MAX)).await.unwrap();
    let middle: Result<Vec<_>, _> = export::read(&net.cluster, &file).unwrap().collect();
    assert_eq!(middle.unwrap(), log[3..6]);
    eventually("an export", export::write(&net.cluster, 1..=10, &file, Duration::MAX)).await.unwrap();
    (net.cluster.clone(), log, std::fs::read(file).unwrap())
}

fn records(file: &[u8]) -> Vec<&[u8]> {
    let (mut rest, mut records) = (&file[HEADER_BYTES..], Vec::new());
    while !rest.is_empty() {
        let record;
        (record, rest) = rest[4..].split_at(u32_at(rest, 0));
        records.push(record);
    }
    records
}

/// The blocks that verify, and the error that ends them.
fn verify(cluster: &Cluster, file: &[u8]) -> (Vec<Block>, Option<Error>) {
    let mut blocks = Vec::new();
    let all = Blocks::new(cluster, file).and_then(|mut all| all.try_for_each(|b| b.map(|b| blocks.push(b))));
    (blocks, all.err())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damage_anywhere_is_found_and_named() {
    let (cluster, log, file) = exported().await;
    assert!(matches!(verify(&cluster, &file), (blocks, None) if blocks == log));

    let mut start = HEADER_BYTES;
    let mut certified = 0;
    for record in records(&file) {
        let end = start + 4 + record.len();
        // Every byte of the fields and the certificate, and a sample of the body.
        for at in (start..end).filter(|at| *at < start + 80 || *at + 260 > end || at % 97 == 0) {
            let mut flipped = file.clone();
            flipped[at] ^= 1;
            for damaged in [&flipped, &file[..at]] {
                let (blocks, error) = verify(&cluster, damaged);
                assert_eq!(blocks, log[..certified], "byte {at}");
                assert!(matches!(error, Some(Error::Bad { height, .. }) if height == certified as u64 + 1));
            }
        }
        if record.len() > certificate_at(record) {
            certified = u64_at(record, 1) as usize;
        }
        start = end;
    }
    assert!(verify(&cluster, &[&file[..], &[0]].concat()).1.is_some());

    let mut other = cluster.clone();
    other.replicas[..2]
        .iter_mut()
        .zip(1..)
        .for_each(|(r, seed)| r.key = ReplicaKey::from_bytes([seed; 32]).public());
    assert!(matches!(verify(&other, &file), (_, Some(Error::Bad { height: 1, .. }))));
    other.namespace = [8; 32];
    assert!(matches!(verify(&other, &file), (_, Some(Error::Header(_)))));

    // One certificate at the end vouches for all the blocks before it.
    let mut records = records(&file);
    let last = records.pop().unwrap();
    let stripped =
        records.iter().map(|record| &record[..certificate_at(record)]).chain([last]).flat_map(framed);
    let stripped: Vec<_> = file[..HEADER_BYTES].iter().copied().chain(stripped).collect();
    assert!(matches!(verify(&cluster, &stripped), (blocks, None) if blocks == log));
}

/// Follows `docs/protocol.md` step by step, with other libraries than the replicas use.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_documented_format_is_enough_to_verify_an_export() {
    let (cluster, log, file) = exported().await;
    let range = [1u64, 10].map(u64::to_be_bytes).concat();
    assert_eq!(file[..HEADER_BYTES], [&b"bulletin-log-v1\n"[..], &cluster.namespace, &range].concat());
    let mut keys: Vec<_> = cluster.replicas.iter().map(|replica| replica.key).collect();
    keys.sort_unstable();
    let hash_of = |fields: &[u8], body: &[u8]| {
        Sha256::digest([b"bulletin/block/v1", fields, &Sha256::digest(body)].concat())
    };

    let mut hash = hash_of(&[&[0; 16][..], &cluster.namespace].concat(), &[]);
    let mut certified = 0;
    for (record, height) in records(&file).into_iter().zip(1..) {
        assert_eq!((record[0], u64_at(record, 1), &record[17..49]), (RECORD, height, &hash[..]));
        let (block, certificate) = record.split_at(certificate_at(record));
        hash = hash_of(&block[1..49], &block[BODY_AT..]);
        assert!(log.get(height as usize - 1).is_none_or(|block| block.hash == hash[..]));
        if certificate.is_empty() {
            continue;
        }
        let varints = certificate.iter().enumerate().filter(|(_, byte)| **byte < 0x80).nth(2).unwrap().0 + 1;
        let (proposal, rest) = certificate.split_at(varints + 32);
        assert_eq!(proposal[varints..], hash[..]);
        let (replicas, bitmap, count, signatures) = (u64_at(rest, 0), rest[8], rest[9], &rest[10..]);
        assert!(replicas == 4 && count >= 3);
        assert_eq!((bitmap.count_ones(), signatures.len()), (count.into(), 64 * usize::from(count)));

        let message = [&[53][..], b"bulletin/v1/", &cluster.namespace, b"_FINALIZE", proposal].concat();
        let signers = (0..4).filter(|index| bitmap >> index & 1 == 1);
        for (signer, signature) in signers.zip(signatures.as_chunks().0) {
            let key = VerifyingKey::from_bytes(&keys[signer]).unwrap();
            key.verify_strict(&message, &Signature::from_bytes(signature)).unwrap();
        }
        certified = height;
    }
    assert!(certified >= 10);
}
