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
const HEAD_BYTES: usize = CHECKSUM_BYTES + FIELD_BYTES;
/// A disk writes no less at once.
const SECTOR_BYTES: usize = 512;
/// No log gets this far, and nearly all garbage does.
const MAX_POSITION: u64 = 1 << 40;

/// One whose checksum holds.
pub struct Batch<'a> {
    /// The anchor that it made durable.
    pub anchor: Option<Anchor>,
    /// Where it ends in its segment.
    pub end: usize,
    frames: &'a [u8],
}

/// What a batch says of itself, which may be damaged.
struct Head<'a> {
    checksum: &'a [u8; CHECKSUM_BYTES],
    end: usize,
    position: u64,
    hash: [u8; 32],
}

impl<'a> Head<'a> {
    fn at(segment: &'a [u8], start: usize) -> Option<Self> {
        let (checksum, rest) = segment.get(start..)?.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let (position, rest) = rest.split_first_chunk()?;
        let end = start + HEAD_BYTES + u32::from_be_bytes(*length) as usize;
        Some(Self { checksum, end, position: u64::from_be_bytes(*position), hash: *rest.first_chunk()? })
    }

    /// The batch, if its checksum holds for one that has this start and end.
    fn prove(&self, segment: &'a [u8], start: usize, end: usize) -> Option<Batch<'a>> {
        let frames = segment.get(start + HEAD_BYTES..end)?;
        let length = u32::try_from(frames.len()).ok()?;
        let fields = [&length.to_be_bytes()[..], &self.position.to_be_bytes(), &self.hash].concat();
        let anchor =
            (self.position > 0).then_some(Anchor { position: Position(self.position), hash: self.hash });
        let checksum = Sha256::new().chain_update(fields).chain_update(frames).finalize();
        (checksum[..] == *self.checksum).then_some(Batch { anchor, end, frames })
    }
}

/// Where the records of the batch at `start` end, going by their own lengths.
fn end_of_records(segment: &[u8], start: usize) -> usize {
    let mut rest = &segment[start + HEAD_BYTES..];
    let ends = std::iter::from_fn(|| Record::read(&mut rest).ok().map(|_| segment.len() - rest.len()));
    ends.last().unwrap_or(start + HEAD_BYTES)
}

/// Whether all from `start` on is what a power cut leaves of one write: a batch that ends early, or has sectors of zeros.
pub(super) fn is_torn(segment: &[u8], start: usize) -> bool {
    let Some(head) = Head::at(segment, start) else { return true };
    let is_blank = |bytes: &[u8]| !bytes.is_empty() && bytes.iter().all(|byte| *byte == 0);
    let sectors = segment.get(start.next_multiple_of(SECTOR_BYTES)..).unwrap_or_default();
    let has_a_blank = sectors.chunks(SECTOR_BYTES).any(is_blank);
    let is_one_batch = head.position < MAX_POSITION && head.end >= segment.len();
    // The zeros may begin within the head.
    is_blank(&segment[start + HEAD_BYTES - 1..]) || is_one_batch && (head.end > segment.len() || has_a_blank)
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

    /// A segment's whole batches. A batch tells its end twice, by its length and by its records, so damage to either hides no other.
    ///
    /// It never searches for a batch, since whoever can post an entry could put a false one there, with any anchor.
    pub fn all(segment: &[u8]) -> impl Iterator<Item = Batch<'_>> {
        let as_stated =
            |start| Head::at(segment, start).and_then(|head| head.prove(segment, start, head.end));
        let mut end = 0;
        let next = move || {
            let start = end;
            if let Some(batch) = as_stated(start) {
                end = batch.end;
                return Some(Some(batch));
            }
            let head = Head::at(segment, start)?;
            end = end_of_records(segment, start);
            let batch = head.prove(segment, start, end);
            if batch.is_none() && as_stated(end).is_none() {
                // To step through zeros would be a search.
                end = Some(head.end).filter(|end| *end > start + HEAD_BYTES)?;
            }
            Some(batch)
        };
        std::iter::from_fn(next).flatten()
    }

    /// Where it starts in its segment.
    pub(super) fn start(&self) -> usize {
        self.end - self.frames.len() - HEAD_BYTES
    }

    /// Its records. Their certificates are not checked.
    pub fn records(&self) -> Vec<Record> {
        let mut frames = self.frames;
        std::iter::from_fn(|| Record::read(&mut frames).ok()).collect()
    }
}
