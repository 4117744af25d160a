//! What replicas say to one another, for `lab/fuzz/`. A normal build has none of this.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;

use super::{
    bodies::{Bodies, Body, Helper},
    demands::Demands,
    inventory::Inventory,
    messages::{AboutBlock, Beat, Mood, News, Piece},
};
use crate::codec::Field;
use crate::{
    Cluster,
    block::{RawBlock, Tagged},
};

/// A message of every kind.
pub fn messages() -> Vec<Bytes> {
    let (append, mut bytes) = (Tagged { tag: 3, entry: vec![7; 40].into() }, Vec::new());
    append.write(&mut bytes);
    let piece =
        |(place, bytes): (u32, &[u8])| Piece { height: 6, offset: 30 * place, bytes: bytes.to_vec().into() };
    let beat = Beat { clock_ms: 1, echo_ms: 2, objections: 3, mood: Mood::Restless, ..Beat::default() };
    let news = News {
        beat,
        time_ms: 8,
        holds: vec![9, 10],
        pieces: (0..).zip(bytes.chunks(30)).map(piece).collect(),
    };
    let body = Body::new(RawBlock::new(5, 6, [7; 32], &[append.clone(), append]));
    let want = AboutBlock::Want { hash: body.hash, ancestors: 3, places: vec![0, 5] };
    vec![
        news.to_bytes(),
        body.outline(|_, _, _| true),
        body.outline(|place, _, _| place == 0),
        want.to_bytes(),
    ]
}

/// Takes a message as one of each channel. Panics if it does not survive being sent on, or passes for a block that it is not.
pub fn hear(cluster: &Cluster, message: &[u8]) {
    let (message, now) = (Bytes::copy_from_slice(message), Instant::now());
    if let Ok(news) = News::from_bytes(message.clone()) {
        assert_eq!(news.to_bytes(), message);
        Inventory::new(cluster.replicas.len(), cluster.max_faulty()).heard(0, &news.holds);
        let mut demands = Demands::new(cluster, now);
        for piece in &news.pieces {
            if let Some(hash) = demands.heard(0, piece, now) {
                assert_eq!(demands.get(&hash).map(Tagged::entry_hash), Some(hash));
            }
        }
    }
    let Ok(about) = AboutBlock::from_bytes(message) else { return };
    assert_eq!(AboutBlock::from_bytes(about.to_bytes()).as_ref(), Ok(&about));
    if let AboutBlock::Outline(outline) = about {
        let (mut bodies, hash, find) = (Bodies::new(1), outline.hash, |_: &_| None);
        (0..2).for_each(|_| bodies.offered(0, outline.clone(), now));
        bodies.requests(
            &[Helper { place: 0, time: Duration::ZERO, is_heard: true }],
            &find,
            now + Duration::from_secs(1),
        );
        assert!(bodies.build(&hash, &find).is_none_or(|it| it.block.header().hash() == hash));
    }
}
