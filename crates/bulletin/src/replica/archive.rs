//! The whole log on disk: `blocks`, its records' frames end to end, and `index`, where each one ends.
//!
//! Frames are synced before the index names them. So what lies beyond the index may be torn by a power cut, but it may
//! also be the last copy of a log whose index is lost. It is kept as far as certificates prove it, and the rest is set
//! aside and fetched again. The index has no checksums, so an entry counts only as far as the frames bear it out.

use std::{
    fs::File,
    io::{self, BufReader, Cursor, ErrorKind, Seek, SeekFrom},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use service::disk;

use crate::{
    Hash,
    block::Record,
    certificate::{MAX_CERTIFICATE_BYTES, Verifier},
    wire::{MAX_RESPONSE_BYTES, read_record},
};

const INDEX_ENTRY_BYTES: u64 = 8;
/// The most records in one append, which is all that a power cut can tear.
pub(super) const MAX_APPEND_RECORDS: usize = 1 << 16;
/// More than the log holds in memory, and so more than one append.
const MAX_APPEND_BYTES: u64 = 64 << 20;
/// So many damaged entries in a row can be made up for: eight pages of them.
const MAX_DAMAGED_ENTRIES: u64 = 4_096;

/// A place between two records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Mark {
    /// The height of the record before it.
    pub height: u64,
    pub offset: u64,
}

pub(super) struct Archive {
    blocks: NamedFile,
    index: NamedFile,
}

/// A file whose errors name it.
struct NamedFile {
    path: PathBuf,
    file: File,
}

impl NamedFile {
    fn open(path: PathBuf) -> io::Result<Self> {
        Ok(Self { file: disk::open(&path)?, path })
    }

    fn with<T>(&self, act: impl FnOnce(&File) -> io::Result<T>) -> io::Result<T> {
        act(&self.file).map_err(at(&self.path))
    }

    fn bytes(&self) -> io::Result<u64> {
        Ok(self.with(File::metadata)?.len())
    }

    fn shorten(&self, length: u64) -> io::Result<()> {
        if self.bytes()? > length { disk::truncate(&self.path, length) } else { Ok(()) }
    }

    fn write_again_from(&self, offset: u64) -> io::Result<()> {
        let end = self.bytes()?;
        self.with(|file| disk::write_again(file, offset..end))
    }

    fn write_durably(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.with(|file| file.write_all_at(bytes, offset).and_then(|()| file.sync_data()))
    }
}

/// Puts a path in front of an error's words, and keeps its kind.
pub(super) fn at(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

impl Archive {
    /// Opens or creates the files of the log whose first block has this parent, and returns where they end.
    pub fn open(folder: &Path, genesis: Hash, verifier: &Verifier) -> io::Result<(Self, Mark)> {
        disk::create_folder(folder)?;
        let open = |name| NamedFile::open(folder.join(name));
        let archive = Self { blocks: open("blocks")?, index: open("index")? };
        let end = archive.sound_end(archive.find_end()?.height, genesis, verifier)?;
        if end.height < archive.index.bytes()? / INDEX_ENTRY_BYTES {
            tracing::warn!(folder = %folder.display(), after = end.height, "the index or the blocks end in damage; indexing afresh");
        }
        let last_append = end.height.saturating_sub(MAX_APPEND_RECORDS as u64) * INDEX_ENTRY_BYTES;
        archive.index.shorten(end.height * INDEX_ENTRY_BYTES)?;
        archive.index.write_again_from(last_append)?;
        let end = archive.index_what_is_proven(end, genesis, verifier)?;
        archive.set_aside(end.offset, folder)?;
        Ok((archive, end))
    }

    /// Moves all that follows `offset` to a file of its own. Sound blocks may lie there, behind one that is damaged.
    fn set_aside(&self, offset: u64, folder: &Path) -> io::Result<()> {
        if self.blocks.bytes()? > offset {
            let path = folder.join(format!("unproven-from-{offset}-at-{}", service::now_us()));
            disk::set_tail_aside(&self.blocks.path, offset, &path)?;
            tracing::info!(file = %path.display(), "set aside what nothing proves; delete it once the replica is ready");
        }
        // An earlier start may have been killed just as it shortened the file.
        self.blocks.with(File::sync_all)
    }

    /// The end of the index, short of any entry that was torn.
    fn find_end(&self) -> io::Result<Mark> {
        let indexed = self.index.bytes()? / INDEX_ENTRY_BYTES;
        let stored_bytes = self.blocks.bytes()?;
        let height = indexed.saturating_sub(MAX_APPEND_RECORDS as u64);
        let mut end = Mark { height, offset: self.entry(height)? };
        let mut entries = vec![0; ((indexed - height) * INDEX_ENTRY_BYTES) as usize];
        self.index.with(|file| file.read_exact_at(&mut entries, height * INDEX_ENTRY_BYTES))?;
        for offset in entries.as_chunks().0.iter().map(|entry| u64::from_be_bytes(*entry)) {
            if offset <= end.offset || offset > stored_bytes {
                break;
            }
            end = Mark { height: end.height + 1, offset };
        }
        Ok(end)
    }

    /// Goes back from this height to the last valid certificate, and then on along the records that follow from it. With none,
    /// they may all be of another [epoch](crate::Cluster::epoch).
    fn sound_end(&self, last: u64, genesis: Hash, verifier: &Verifier) -> io::Result<Mark> {
        let sound = |height| -> io::Result<_> {
            let (record, end) = (self.record_at(self.end_of(height - 1)?, height)?, self.entry(height)?);
            Ok(record.filter(|(_, offset)| *offset == end))
        };
        let (mut end, mut parent) = (Mark::default(), genesis);
        for height in (1..=last).rev() {
            if let Some((record, offset)) = sound(height)?
                && record.certificate.as_ref().is_some_and(|it| verifier.certifies(it, &record.hash))
            {
                (end, parent) = (Mark { height, offset }, record.hash);
                break;
            }
        }
        while (1..last).contains(&end.height)
            && let Some((record, offset)) = sound(end.height + 1)?
            && record.block.parent == parent
            && record.certificate.is_none()
        {
            (end, parent) = (Mark { height: end.height + 1, offset }, record.hash);
        }
        Ok(end)
    }

    /// Adds the records after `end` to the index, up to the last valid certificate of an unbroken chain.
    fn index_what_is_proven(&self, mut end: Mark, genesis: Hash, verifier: &Verifier) -> io::Result<Mark> {
        let unindexed_bytes = self.blocks.bytes()?.saturating_sub(end.offset);
        if unindexed_bytes == 0 {
            return Ok(end);
        }
        tracing::info!(after = end.height, unindexed_bytes, "checking the blocks that the index lacks");
        // A process that was killed may have left them unsynced.
        self.blocks.write_again_from(end.offset + unindexed_bytes.saturating_sub(MAX_APPEND_BYTES))?;
        let mut parent = if end.height == 0 { genesis } else { self.record(end.height)?.hash };
        let mut frames = BufReader::new(&self.blocks.file);
        frames.seek(SeekFrom::Start(end.offset)).map_err(at(&self.blocks.path))?;
        let (mut offsets, mut proven) = (Vec::new(), 0);
        loop {
            let record = match read_record(&mut frames) {
                Ok(record) => record,
                Err(error) if matches!(error.kind(), ErrorKind::UnexpectedEof | ErrorKind::InvalidData) => {
                    break;
                }
                Err(error) => return Err(at(&self.blocks.path)(error)),
            };
            let is_certified = record.certificate.as_ref().map(|it| verifier.certifies(it, &record.hash));
            if record.block.parent != parent || is_certified == Some(false) {
                break;
            }
            parent = record.hash;
            offsets.push(frames.stream_position().map_err(at(&self.blocks.path))?);
            if is_certified.is_some() {
                proven = offsets.len();
            }
            if proven >= MAX_APPEND_RECORDS {
                end = self.extend_index(end, &std::mem::take(&mut offsets))?;
                proven = 0;
            }
        }
        self.extend_index(end, &offsets[..proven])
    }

    /// Makes these frames durable after `end`, and returns the new end.
    pub fn append(&self, end: Mark, frames: &[Bytes]) -> io::Result<Mark> {
        assert!(frames.len() <= MAX_APPEND_RECORDS);
        self.blocks.write_durably(&frames.concat(), end.offset)?;
        let mut offset = end.offset;
        let mut offsets = Vec::new();
        for frame in frames {
            offset += frame.len() as u64;
            offsets.push(offset);
        }
        self.extend_index(end, &offsets)
    }

    /// Names the durable frames after `end` that end at these offsets, and returns the new end.
    fn extend_index(&self, mut end: Mark, offsets: &[u64]) -> io::Result<Mark> {
        for offsets in offsets.chunks(MAX_APPEND_RECORDS) {
            let entries: Vec<_> = offsets.iter().flat_map(|offset| offset.to_be_bytes()).collect();
            self.index.write_durably(&entries, end.height * INDEX_ENTRY_BYTES)?;
            end = Mark { height: end.height + offsets.len() as u64, offset: offsets[offsets.len() - 1] };
        }
        Ok(end)
    }

    /// The offset at which the record at `height` ends.
    pub fn end_of(&self, height: u64) -> io::Result<u64> {
        let Some(before) = height.checked_sub(1) else { return Ok(0) };
        let stated = self.entry(height)?;
        if self.frame_end(self.entry(before)?)? == Some(stated) {
            return Ok(stated);
        }
        // Something is damaged, so go by the frames, from the last one that is where the index says.
        for known in (height.saturating_sub(MAX_DAMAGED_ENTRIES)..height).rev() {
            let Some((_, mut end)) = self.record_at(self.entry(known)?, known + 1)? else { continue };
            for next in known + 2..=height {
                let Some((_, later)) = self.record_at(end, next)? else { return Ok(stated) };
                end = later;
            }
            return Ok(end);
        }
        Ok(stated)
    }

    /// Where a frame that started here would end, if the file could hold it.
    fn frame_end(&self, start: u64) -> io::Result<Option<u64>> {
        let Some(room) = self.blocks.bytes()?.checked_sub(start.saturating_add(4)) else { return Ok(None) };
        let mut length = [0; 4];
        self.blocks.with(|file| file.read_exact_at(&mut length, start))?;
        let length = u64::from(u32::from_be_bytes(length));
        Ok((length <= room.min(MAX_RESPONSE_BYTES as u64)).then_some(start + 4 + length))
    }

    /// The record of this height and its end, if it starts here.
    fn record_at(&self, start: u64, height: u64) -> io::Result<Option<(Record, u64)>> {
        let Some(end) = self.frame_end(start)? else { return Ok(None) };
        let record = read_record(&mut Cursor::new(self.read(start, end - start)?)).ok();
        Ok(record.filter(|record| record.height() == height).map(|record| (record, end)))
    }

    /// Where the index says that the record at `height` ends.
    fn entry(&self, height: u64) -> io::Result<u64> {
        let mut entry = [0; INDEX_ENTRY_BYTES as usize];
        if height > 0 {
            self.index.with(|file| file.read_exact_at(&mut entry, (height - 1) * INDEX_ENTRY_BYTES))?;
        }
        Ok(u64::from_be_bytes(entry))
    }

    /// Where the index says that the record at `height` starts, and where the frames before it do.
    pub fn starts_of(&self, height: u64) -> [u64; 2] {
        [self.entry(height - 1), self.end_of(height - 1)].map(|start| start.unwrap_or(u64::MAX))
    }

    /// The record whose frame is just these bytes, if they can be read.
    pub fn record_between(&self, start: u64, end: Mark) -> Option<Record> {
        let (record, offset) = self.record_at(start, end.height).ok()??;
        (offset == end.offset).then_some(record)
    }

    /// These bytes, if they can be read and are as many as a certificate may have.
    pub fn certificate_between(&self, start: u64, end: u64) -> Option<Bytes> {
        let length = end.checked_sub(start).filter(|it| (1..=MAX_CERTIFICATE_BYTES as u64).contains(it))?;
        self.read(start, length).ok()
    }

    /// Writes over what has rotted of the record at `height`: its frame, and the entry that says where it starts.
    pub fn mend(&self, height: u64, start: u64, frame: &[u8]) -> io::Result<()> {
        self.blocks.write_durably(frame, start)?;
        let entry = height.checked_sub(2).map(|place| place * INDEX_ENTRY_BYTES);
        entry.map_or(Ok(()), |entry| self.index.write_durably(&start.to_be_bytes(), entry))
    }

    pub fn read(&self, offset: u64, length: u64) -> io::Result<Bytes> {
        let mut bytes = vec![0; length as usize];
        self.blocks.with(|file| file.read_exact_at(&mut bytes, offset))?;
        Ok(bytes.into())
    }

    pub fn record(&self, height: u64) -> io::Result<Record> {
        let start = self.end_of(height - 1)?;
        let length = self.end_of(height)?.saturating_sub(start).min(4 + MAX_RESPONSE_BYTES as u64);
        read_record(&mut Cursor::new(self.read(start, length)?)).map_err(at(&self.blocks.path))
    }
}
