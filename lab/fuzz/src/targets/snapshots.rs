//! What a node finds on its disk, or fetches: snapshots, their names, and the anchor.

use std::{fs, sync::Arc};

use federation::{Checkpoint, Digest, Position};
use follower::{
    anchor::{Anchor, AnchorFile},
    snapshots::Snapshot,
};
use sha2::{Digest as _, Sha256};

use crate::fixtures::{STAGES, decode, encode, file, tagged};

const ANCHORS: [Anchor; 2] =
    [Anchor { position: Position(5), hash: [5; 32] }, Anchor { position: Position(6), hash: [6; 32] }];

pub fn seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for world in STAGES.iter() {
        let (name, bytes) = Snapshot { state: Arc::new(world.state.clone()), hash: [1; 32] }.encode();
        seeds.extend([tagged(0, encode(&(name.position, bytes))), tagged(1, name.to_string())]);
    }
    let file = file(&[]);
    let (mut anchors, _) = AnchorFile::open(file.path()).unwrap();
    ANCHORS.into_iter().for_each(|anchor| anchors.record(anchor).unwrap());
    seeds.push(tagged(2, fs::read(file.path()).unwrap()));
    seeds
}

pub fn run(input: &[u8]) {
    match input {
        [0, bytes @ ..] => drop(decode(bytes).map(snapshot)),
        [1, bytes @ ..] => drop(String::from_utf8_lossy(bytes).parse::<Checkpoint>()),
        [2, bytes @ ..] => {
            let (_, found) = AnchorFile::open(file(bytes).path()).unwrap();
            assert!(found.is_none_or(|anchor| ANCHORS.contains(&anchor)), "a damaged anchor was believed");
        }
        _ => {}
    }
}

/// A node parses only bytes whose hash it trusts. Here the hash always fits, to reach the decoder behind it.
fn snapshot((position, bytes): (Position, Vec<u8>)) -> Option<Snapshot> {
    let name =
        Checkpoint { position, bytes: bytes.len() as u64, digest: Digest(Sha256::digest(&bytes).into()) };
    Snapshot::decode(name, &bytes, &STAGES[0].state)
}
