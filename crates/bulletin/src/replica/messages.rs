//! What replicas say to one another beside the engine's votes and certificates.

use bytes::{Buf, BufMut, Bytes};

use crate::{
    Hash,
    block::{Malformed, Tagged, take_array, take_sized},
};

/// Whether a replica could do with fewer beats and blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Mood {
    #[default]
    Resting,
    /// It has entries to order.
    Working,
    /// Its application wants blocks even without entries.
    Restless,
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

impl News {
    pub fn encode(&self) -> Bytes {
        let (mut out, Beat { clock_ms, echo_ms, objections, given_up, leads_from, mood }) =
            (Vec::new(), self.beat);
        [clock_ms, echo_ms, given_up, leads_from, self.time_ms].into_iter().for_each(|it| out.put_u64(it));
        out.put_u32(objections);
        out.put_u8(mood as u8);
        out.put_u16(self.holds.len() as u16);
        self.holds.iter().for_each(|it| out.put_u64(*it));
        for Piece { height, offset, bytes } in &self.pieces {
            out.put_u64(*height);
            out.put_u32(*offset);
            out.put_u32(bytes.len() as u32);
            out.put_slice(bytes);
        }
        out.into()
    }

    pub fn decode(mut bytes: Bytes) -> Result<Self, Malformed> {
        let mut number = || bytes.try_get_u64();
        let [clock_ms, echo_ms, given_up, leads_from, time_ms] =
            [number()?, number()?, number()?, number()?, number()?];
        let objections = bytes.try_get_u32()?;
        let moods = [Mood::Resting, Mood::Working, Mood::Restless];
        let mood = *moods.get(usize::from(bytes.try_get_u8()?)).ok_or(Malformed("an unknown mood"))?;
        let beat = Beat { clock_ms, echo_ms, objections, given_up, leads_from, mood };
        let holds = (0..bytes.try_get_u16()?).map(|_| bytes.try_get_u64()).collect::<Result<_, _>>()?;
        let mut pieces = Vec::new();
        while !bytes.is_empty() {
            let (height, offset) = (bytes.try_get_u64()?, bytes.try_get_u32()?);
            pieces.push(Piece { height, offset, bytes: take_sized(&mut bytes, usize::MAX)? });
        }
        Ok(Self { beat, time_ms, holds, pieces })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Part {
    Carried(Tagged),
    Named { tag: u64, hash: Hash },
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

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum AboutBlock {
    Outline(Outline),
    /// Asks for an outline that carries the entries at these places, which ascend. With none, it carries all.
    Want {
        hash: Hash,
        places: Vec<u32>,
    },
}

/// In the place of an entry's length.
const NAMED: u32 = u32::MAX;

impl AboutBlock {
    pub fn encode(&self) -> Bytes {
        let mut out = Vec::new();
        match self {
            Self::Outline(Outline { hash, height, timestamp_ms, parent, parts }) => {
                out.put_u8(0);
                out.put_slice(hash);
                out.put_u64(*height);
                out.put_u64(*timestamp_ms);
                out.put_slice(parent);
                for part in parts {
                    match part {
                        Part::Carried(append) => append.write(&mut out),
                        Part::Named { tag, hash } => {
                            out.put_u64(*tag);
                            out.put_u32(NAMED);
                            out.put_slice(hash);
                        }
                    }
                }
            }
            Self::Want { hash, places } => {
                out.put_u8(1);
                out.put_slice(hash);
                places.iter().for_each(|place| out.put_u32(*place));
            }
        }
        out.into()
    }

    pub fn decode(mut bytes: Bytes) -> Result<Self, Malformed> {
        let (kind, hash) = (bytes.try_get_u8()?, take_array(&mut bytes)?);
        match kind {
            0 => {
                let (height, timestamp_ms) = (bytes.try_get_u64()?, bytes.try_get_u64()?);
                let (parent, mut parts) = (take_array(&mut bytes)?, Vec::new());
                while !bytes.is_empty() {
                    parts.push(if bytes.get(8..12) == Some(&NAMED.to_be_bytes()) {
                        let (tag, _) = (bytes.get_u64(), bytes.get_u32());
                        Part::Named { tag, hash: take_array(&mut bytes)? }
                    } else {
                        Part::Carried(Tagged::read(&mut bytes)?)
                    });
                }
                Ok(Self::Outline(Outline { hash, height, timestamp_ms, parent, parts }))
            }
            1 => Ok(Self::Want { hash, places: std::iter::from_fn(|| bytes.try_get_u32().ok()).collect() }),
            _ => Err(Malformed("an unknown kind of message")),
        }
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
        let want = AboutBlock::Want { hash: [1; 32], places: vec![0, 5] };
        assert_eq!(News::decode(news.encode()).as_ref(), Ok(&news));
        [&outline, &want]
            .into_iter()
            .for_each(|it| assert_eq!(AboutBlock::decode(it.encode()).as_ref(), Ok(it)));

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
