//! A cut's file: `magic ‖ u32 length ‖ the signed cut ‖ u8 count ‖ (u64 length ‖ an export of one volume) × count`.
//!
//! The exports are the blocks that lead up to the cut, since no replica may be left to serve them. An export of the whole log holds
//! each cut in the same form, with a count of 0.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read, Seek, SeekFrom},
    path::{Path, PathBuf},
    sync::Arc,
};

use bulletin::{
    Block, Hash, Record,
    export::{Header, Part},
};
use federation::{
    Digest, Position, State, Volume,
    cut::{Cut, SignedCut},
};

use crate::{Error, anchor::Anchor};

const MAGIC: &[u8; 16] = b"custody-cut-v1\n\0";
/// Far more than the signatures of two of the largest committees take.
const MAX_SIGNED_BYTES: usize = 1 << 20;

/// A well-formed one. No signature has been checked.
#[derive(Debug)]
pub struct CutFile {
    pub(crate) path: PathBuf,
    pub(crate) signed: SignedCut,
    pub(crate) volumes: Vec<(Header, Part)>,
}

impl CutFile {
    /// Reads all but the blocks.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let open = || {
            let file = Arc::new(File::open(path)?);
            let mut input = BufReader::new(&*file);
            let ((signed, count), mut volumes) = (read_head(&mut input)?, Vec::new());
            for _ in 0..count {
                let (bytes, offset) = (u64::from_be_bytes(take(&mut input)?), input.stream_position()?);
                let header = Header::read(&mut input).map_err(io::Error::other)?;
                volumes
                    .push((header, Part { path: path.into(), file: Some(Arc::clone(&file)), offset, bytes }));
                input.seek(SeekFrom::Start(offset.saturating_add(bytes)))?;
            }
            if input.stream_position()? != input.get_ref().metadata()?.len() {
                return Err(io::Error::from(io::ErrorKind::UnexpectedEof));
            }
            Ok(Self { path: path.into(), signed, volumes })
        };
        open().map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => Error::file(path, "it is not a whole cut file; copy it again"),
            _ => Error::file(path, error),
        })
    }

    /// What the custodians have signed.
    pub fn cut(&self) -> &Cut {
        &self.signed.cut
    }

    /// Whether any approval fits the cut. It takes no state and proves no right to cut, but one bad bit in the cut fails it.
    pub(crate) fn is_intact(&self, federation: &Digest) -> bool {
        let id = self.cut().id(federation);
        self.signed.approvals.iter().any(|it| it.custodian.signed_as_custodian(&id, &it.signature))
    }

    /// Fails unless every stop and approval is signed by the key that it names.
    pub(crate) fn check_signatures(&self, federation: &Digest) -> Result<(), Error> {
        let (SignedCut { stops, approvals, .. }, id) = (&self.signed, self.cut().id(federation));
        let is_sound = stops.iter().all(|stop| stop.is_signed(federation))
            && approvals.iter().all(|it| it.custodian.signed_as_custodian(&id, &it.signature));
        let damaged = || Error::file(&self.path, "a stop or an approval in it is damaged; copy it again");
        is_sound.then_some(()).ok_or_else(damaged)
    }

    /// The last block that the cut keeps.
    pub fn last_kept(&self) -> Anchor {
        Anchor { position: self.cut().position, hash: self.cut().hash.0 }
    }

    /// The cut block. Its hash is the id that the custodians sign, which no block of a replica's can have.
    pub fn anchor(&self, federation: &Digest) -> Anchor {
        Anchor { position: self.cut().position + 1, hash: self.cut().id(federation).0 }
    }

    /// Whether the log of this state has had this very cut.
    pub(crate) fn is_passed_by(&self, state: &State) -> bool {
        let hash = self.anchor(state.id()).hash;
        state.volumes().any(|volume| volume.parent.0 == hash)
    }

    /// The same as a reader gives it, with its position for its height.
    pub fn block(&self, federation: &Digest) -> Block {
        let (Anchor { position, hash }, cut) = (self.anchor(federation), self.cut());
        Block { height: position.0, hash, parent: cut.hash.0, timestamp_ms: cut.time.0, entries: Vec::new() }
    }

    /// Its export of the volume with this namespace, if that begins at this height or earlier.
    pub fn part(&self, namespace: &Hash, from: u64) -> Option<&Part> {
        let fits = |header: &Header| header.namespace == *namespace && *header.heights.start() <= from;
        self.volumes.iter().find(|(header, _)| fits(header)).map(|(_, part)| part)
    }

    /// The volumes whose start it lacks, newest first, each with the last block that it lacks. `parent` is the state after the last
    /// block that it keeps. An earlier cut's file has the volumes of earlier terms.
    pub fn gaps<'a>(&'a self, parent: &'a State) -> impl Iterator<Item = (&'a Volume, Anchor)> {
        let ends = parent.volumes().rev().map(|next| Anchor { position: next.base, hash: next.parent.0 });
        let volumes = parent.volumes().rev().take_while(|volume| volume.base >= parent.term_start());
        let lacking = volumes.zip([self.last_kept()].into_iter().chain(ends));
        lacking
            .map(|(volume, end)| (&**volume, self.block_before(volume).unwrap_or(end)))
            .filter(|(volume, last)| last.position > volume.base)
    }

    /// The parent of the first block that it has of this volume.
    fn block_before(&self, volume: &Volume) -> Option<Anchor> {
        let mut input = self.part(&volume.namespace.0, u64::MAX)?.open().ok()?;
        Header::read(&mut input).ok()?;
        let Block { height, parent, .. } = Record::read(&mut input).ok()?.to_block();
        Some(Anchor { position: Position(volume.base.0.checked_add(height.checked_sub(1)?)?), hash: parent })
    }
}

/// All that comes before the exports.
pub(crate) fn head(signed: &SignedCut, count: u8) -> Vec<u8> {
    let signed = signed.to_bytes();
    [&MAGIC[..], &(signed.len() as u32).to_be_bytes(), &signed, &[count]].concat()
}

fn read_head(input: &mut impl Read) -> io::Result<(SignedCut, u8)> {
    let not_a_cut = || io::Error::other("it is not a cut file, or is damaged");
    let (magic, length) = (take(input)?, u32::from_be_bytes(take(input)?) as usize);
    if magic != *MAGIC || length > MAX_SIGNED_BYTES {
        return Err(not_a_cut());
    }
    let mut bytes = vec![0; length];
    input.read_exact(&mut bytes)?;
    let has_a_next = |it: &SignedCut| it.cut.position.0.max(it.cut.volume).max(it.cut.term.0) < u64::MAX;
    let (signed, [count]) = (SignedCut::from_bytes(&bytes).filter(has_a_next), take(input)?);
    Ok((signed.ok_or_else(not_a_cut)?, count))
}

/// Reads the cut that comes next in an export, if one does. No signature is checked.
pub fn read_exported(input: &mut impl BufRead) -> io::Result<Option<SignedCut>> {
    if input.fill_buf()?.first() != MAGIC.first() {
        return Ok(None);
    }
    match read_head(input)? {
        (signed, 0) => Ok(Some(signed)),
        _ => Err(io::Error::other("this is a cut file, which belongs beside the genesis file")),
    }
}

fn take<const N: usize>(input: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    input.read_exact(&mut bytes).map(|()| bytes)
}
