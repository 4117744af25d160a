//! What a node finds on its disk, or fetches: snapshots, their names, a signer's records, and the last release's anchor.

use std::{fs, sync::Arc};

use bulletin::Record;
use federation::{Checkpoint, Digest, Position};
use follower::{
    anchor::{self, Anchor},
    records::Batch,
    snapshots::Snapshot,
};
use sha2::{Digest as _, Sha256};

use crate::fixtures::{STAGES, decode, encode, scratch, tagged};

const ANCHORS: [Anchor; 2] =
    [Anchor { position: Position(5), hash: [5; 32] }, Anchor { position: Position(6), hash: [6; 32] }];

pub fn seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for world in STAGES.iter() {
        let (name, bytes) = Snapshot { state: Arc::new(world.state.clone()), hash: [1; 32] }.encode();
        seeds.extend([tagged(0, encode(&(name.position, bytes))), tagged(1, name.to_string())]);
    }
    let batches = ANCHORS.map(|anchor| Batch::encode(&[record()], Some(anchor)));
    for (bytes, anchor) in batches.iter().zip(ANCHORS) {
        let read = Batch::all(bytes).next().unwrap();
        assert!(read.anchor == Some(anchor) && read.records() == [record()], "a batch was misread");
    }
    seeds.extend([
        tagged(2, ANCHORS.map(slot).concat()),
        tagged(3, batches.concat()),
        tagged(4, &batches[0][32..]),
    ]);
    seeds
}

fn slot(anchor: Anchor) -> Vec<u8> {
    let mut slot = [&anchor.position.0.to_be_bytes()[..], &anchor.hash].concat();
    slot.extend(Sha256::digest(&slot));
    slot.resize(4096, 0);
    slot
}

/// Whether these bytes end with some that follow their checksum. The fuzzer sees comparisons, so it can copy a checksum in.
/// That covers the true length of the records, so it still proves a batch whose stated length has rotted.
fn ends_with_a_whole_batch(bytes: &[u8]) -> bool {
    let checksum = |at: usize| {
        let length = u32::try_from(bytes.len() - at - 44).unwrap();
        Sha256::digest([&length.to_be_bytes(), &bytes[at + 4..]].concat())
    };
    (32..=bytes.len().saturating_sub(44)).rev().any(|at| bytes[..at].ends_with(&checksum(at)))
}

/// Block 1, which is empty and has no certificate.
fn record() -> Record {
    let frame = [&53u32.to_be_bytes()[..], &[0x81], &1u64.to_be_bytes(), &[0; 44]].concat();
    Record::read(&mut &frame[..]).unwrap()
}

pub fn run(input: &[u8]) {
    match input {
        [0, bytes @ ..] => drop(decode(bytes).map(snapshot)),
        [1, bytes @ ..] => drop(String::from_utf8_lossy(bytes).parse::<Checkpoint>()),
        [2, bytes @ ..] => {
            let folder = tempfile::tempdir_in(scratch()).unwrap();
            fs::write(folder.path().join("anchor"), bytes).unwrap();
            let found = anchor::inherited(folder.path()).unwrap();
            let is_whole = |anchor| bytes.chunks(4096).any(|it| it.starts_with(&slot(anchor)[..72]));
            assert!(found.is_none_or(is_whole), "a damaged anchor was believed");
        }
        [3, bytes @ ..] => {
            for batch in Batch::all(bytes) {
                assert!(ends_with_a_whole_batch(&bytes[..batch.end]), "a damaged batch was believed");
            }
        }
        // With a checksum that fits, to reach the decoder behind it.
        [4, bytes @ ..] => {
            Batch::all(&[&Sha256::digest(bytes)[..], bytes].concat()).for_each(|it| drop(it.records()))
        }
        _ => {}
    }
}

/// A node parses only bytes whose hash it trusts. Here the hash always fits, to reach the decoder behind it.
fn snapshot((position, bytes): (Position, Vec<u8>)) -> Option<Snapshot> {
    let name =
        Checkpoint { position, bytes: bytes.len() as u64, digest: Digest(Sha256::digest(&bytes).into()) };
    federation::page::named_in(&bytes[..])?;
    Snapshot::decode(name, &bytes, Vec::new(), &STAGES[0].state).ok()
}
