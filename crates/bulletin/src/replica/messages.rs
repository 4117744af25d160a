//! What replicas say to one another beside the engine's votes and certificates.

use bytes::Bytes;

use crate::{
    Hash,
    block::Tagged,
    codec::{Field, fields, kinds},
};

kinds! {
    /// Whether a replica could do with fewer beats and blocks.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub(super) enum Mood {
        #[default]
        0 => Resting,
        /// It has entries to order.
        1 => Working,
        /// Its application wants blocks even without entries.
        2 => Restless,
    }
}

/// What one [lookout](super::lookout) tells another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Beat {
    pub clock_ms: u64,
    /// The clock in the last beat that the sender has had from the receiver.
    pub echo_ms: u64,
    /// A bit for each replica that it finds late.
    pub objections: u32,
    /// The newest view that it has voted to give up.
    pub given_up: u64,
    /// The first term that it is willing to lead.
    pub leads_from: u64,
    pub mood: Mood,
}

/// The start of an entry's hash. Two entries that share one cost a voter a fetch.
pub(super) type Prefix = u64;

pub(super) fn prefix(hash: &Hash) -> Prefix {
    u64::from_be_bytes(*hash.first_chunk().expect("a hash is longer"))
}

/// A part of an encoded [`Tagged`] that is [demanded](super::demands).
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Piece {
    /// The sender's log lacks the entry up to here.
    pub height: u64,
    pub offset: u32,
    pub bytes: Bytes,
}

/// A beat, and what travels with it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct News {
    pub beat: Beat,
    /// The sender's system time, or 0 if it doubts that.
    pub time_ms: u64,
    /// The entries that it has got since its last beat.
    pub holds: Vec<Prefix>,
    pub pieces: Vec<Piece>,
}

fields!(Beat { clock_ms, echo_ms, objections, given_up, leads_from; mood });
fields!(Piece { height, offset; bytes });
fields!(News { beat, time_ms, holds; pieces });

kinds! {
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub(super) enum Part {
        0 => Carried(append: Tagged),
        1 => Named { tag: u64, hash: Hash },
    }
}

/// A block in which some entries are only named, since the receiver should have them from their writers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Outline {
    /// As the sender claims.
    pub hash: Hash,
    pub height: u64,
    pub timestamp_ms: u64,
    pub parent: Hash,
    pub parts: Vec<Part>,
}

fields!(Outline { hash, height, timestamp_ms, parent; parts });

kinds! {
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub(super) enum AboutBlock {
        0 => Outline(outline: Outline),
        /// Asks for an outline that carries the entries at these places, which ascend. With none, it carries all. So do
        /// those of as many `ancestors`, which come first.
        1 => Want { hash: Hash, ancestors: u16, places: Vec<u32> },
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::replica::fuzzing;

    #[test]
    fn messages_decode_to_what_was_encoded_and_no_damage_panics() {
        let beat =
            Beat { clock_ms: 1, echo_ms: 2, objections: 3, given_up: 4, leads_from: 5, mood: Mood::Restless };
        let pieces = vec![Piece { height: 6, offset: 7, bytes: "piece".into() }; 2];
        let news = News { beat, time_ms: 8, holds: vec![9, 10], pieces };
        let parts = vec![
            Part::Named { tag: 1, hash: [2; 32] },
            Part::Carried(Tagged { tag: 3, entry: "entry".into() }),
        ];
        let outline = AboutBlock::Outline(Outline {
            hash: [4; 32],
            height: 5,
            timestamp_ms: 6,
            parent: [7; 32],
            parts,
        });
        let want = AboutBlock::Want { hash: [1; 32], ancestors: 3, places: vec![0, 5] };
        assert_eq!(News::from_bytes(news.to_bytes()).as_ref(), Ok(&news));
        [&outline, &want]
            .into_iter()
            .for_each(|it| assert_eq!(AboutBlock::from_bytes(it.to_bytes()).as_ref(), Ok(it)));

        let mut rng = StdRng::seed_from_u64(0);
        let replica = serde_json::json!({ "name": "b0", "key": hex::encode([1; 32]), "peer_address": "a:1", "client_address": "a:2" });
        let cluster = serde_json::json!({ "namespace": hex::encode([7; 32]), "replicas": [replica], "bytes_per_s": 50_000 });
        let cluster = serde_json::from_value(cluster).unwrap();
        for message in fuzzing::messages().iter().cycle().take(10_000) {
            let mut damaged = message[..rng.gen_range(1..=message.len())].to_vec();
            let place = rng.gen_range(0..damaged.len());
            damaged[place] = [0, 0xff, rng.r#gen()][rng.gen_range(0..3)];
            fuzzing::hear(&cluster, &damaged);
        }
    }
}
