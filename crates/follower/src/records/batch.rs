//! A segment is a series of batches, each written with one sync:
//! `sha256(the rest) ‖ u32 length of the records ‖ u64 position ‖ hash ‖ records`.
//!
//! The position and hash are the anchor that the batch made durable, or zeros in one that was fetched to fill a gap.

use bulletin::Record;
use federation::Position;
use sha2::{Digest, Sha256};

use crate::anchor::Anchor;

const CHECKSUM_BYTES: usize = 32;
const FIELD_BYTES: usize = 4 + 8 + 32;

/// One whose checksum holds.
pub struct Batch<'a> {
    /// The anchor that it made durable.
    pub anchor: Option<Anchor>,
    /// Where it ends in its segment.
    pub end: usize,
    frames: &'a [u8],
}

impl Batch<'_> {
    /// A batch's bytes.
    pub fn encode(records: &[Record], anchor: Option<Anchor>) -> Vec<u8> {
        let frames: Vec<_> = records.iter().map(Record::frame).collect();
        let length =
            u32::try_from(frames.iter().map(|frame| frame.len()).sum::<usize>()).expect("a run is bounded");
        let (position, hash) = anchor.map_or((0, [0; 32]), |anchor| (anchor.position.0, anchor.hash));
        let mut bytes =
            [&[0; CHECKSUM_BYTES][..], &length.to_be_bytes(), &position.to_be_bytes(), &hash].concat();
        frames.iter().for_each(|frame| bytes.extend_from_slice(frame));
        let checksum = Sha256::digest(&bytes[CHECKSUM_BYTES..]);
        bytes[..CHECKSUM_BYTES].copy_from_slice(&checksum);
        bytes
    }

    /// A segment's whole batches. It steps over one whose records have rotted, so that does not cost the anchor.
    pub fn all(segment: &[u8]) -> impl Iterator<Item = Batch<'_>> {
        let mut end = 0;
        let next = move || {
            let (checksum, rest) = segment[end..].split_first_chunk::<CHECKSUM_BYTES>()?;
            let fields = rest.first_chunk::<FIELD_BYTES>()?;
            let covered = rest.get(..FIELD_BYTES + u32::from_be_bytes(*fields.first_chunk()?) as usize)?;
            end += CHECKSUM_BYTES + covered.len();
            let position = Position(u64::from_be_bytes(*fields[4..].first_chunk()?));
            let anchor =
                Some(Anchor { position, hash: *fields.last_chunk()? }).filter(|_| position > Position(0));
            let batch = Batch { anchor, end, frames: &covered[FIELD_BYTES..] };
            Some((Sha256::digest(covered)[..] == *checksum).then_some(batch))
        };
        std::iter::from_fn(next).flatten()
    }

    /// Its records. Their certificates are not checked.
    pub fn records(&self) -> Vec<Record> {
        let mut frames = self.frames;
        std::iter::from_fn(|| Record::read(&mut frames).ok()).collect()
    }
}
