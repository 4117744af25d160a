//! A signer's copy of the last two volumes, with their certificates. Syncing a block here is what makes it the
//! [anchor](crate::anchor).
//!
//! `records/VOLUME/` holds **segments**, each a run of consecutive blocks. One that is closed is named `FIRST-LAST`, by their heights,
//! and the one that grows is named `FIRST`. Blocks that have rotted are fetched again into a segment of their own, so segments may overlap.

mod aside;
mod batch;
mod damage;
mod dropping;
mod duties;
mod giving;
mod securing;
mod synced;

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use bulletin::{Certified, Record};
use federation::Volume;
use parking_lot::Mutex;
use service::disk;
use tokio::sync::Notify;

pub use self::{batch::Batch, damage::doubt, securing::Synced};
use self::{damage::Contents, dropping::Room, synced::Note};
pub(crate) use self::{damage::end_the_doubt, dropping::drop_archived, duties::keep_whole, giving::Giver};
use crate::{Error, anchor::Anchor, files::if_there};

pub(crate) const FOLDER: &str = "records";
/// A segment is read whole, at a start too, so it is closed at about this size.
const SEGMENT_BYTES: usize = 16 << 20;

/// For reading. Clones share it.
#[derive(Clone)]
pub(crate) struct Records {
    folder: PathBuf,
    /// The newest certificate in each volume.
    newest: Arc<Mutex<BTreeMap<u64, Certified>>>,
    /// Rings when a reader has met a hole.
    damage: Arc<Notify>,
    room: Arc<Room>,
}

struct Segment {
    first: u64,
    /// `None` while it grows.
    last: Option<u64>,
    path: PathBuf,
}

/// The one writer of new blocks.
pub(crate) struct Appender {
    records: Records,
    open: Option<Open>,
    synced: Option<Note>,
    _lock: File,
}

struct Open {
    volume: u64,
    segment: Segment,
    file: File,
    bytes: usize,
    last: u64,
}

impl Records {
    /// Those in this data folder, if any.
    pub fn at(data_dir: &Path) -> Self {
        let (newest, damage, room) = Default::default();
        Self { folder: data_dir.join(FOLDER), newest, damage, room }
    }

    fn volume_folder(&self, volume: u64) -> PathBuf {
        self.folder.join(volume.to_string())
    }

    fn closed_path(&self, volume: u64, first: u64, last: u64) -> PathBuf {
        self.volume_folder(volume).join(format!("{first}-{last}"))
    }

    /// Oldest first.
    fn volumes(&self) -> Result<Vec<u64>, Error> {
        let mut numbers: Vec<_> = names(&self.folder)?.iter().filter_map(|name| name.parse().ok()).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// Oldest first.
    fn segments(&self, volume: u64) -> Result<Vec<Segment>, Error> {
        let folder = self.volume_folder(volume);
        let parse = |name: &String| {
            let (first, last) =
                name.split_once('-').map_or((&**name, None), |(first, last)| (first, Some(last)));
            Some(Segment {
                first: first.parse().ok()?,
                last: last.map(str::parse).transpose().ok()?,
                path: folder.join(name),
            })
        };
        let mut segments: Vec<_> = names(&folder)?.iter().filter_map(parse).collect();
        segments.sort_unstable_by_key(|segment| segment.first);
        Ok(segments)
    }

    /// A volume's records from this height on, up to the first that is missing or cannot be read. It blocks.
    pub fn read(&self, volume: u64, from: u64) -> impl Iterator<Item = Record> + use<> {
        let damage = Arc::clone(&self.damage);
        self.all_from(volume, from).zip(from..=u64::MAX).map_while(move |(record, height)| {
            if record.height() != height {
                damage.notify_one();
            }
            (record.height() == height).then_some(record)
        })
    }

    /// The same, but it steps over those that are missing.
    pub fn all_from(&self, volume: u64, mut from: u64) -> impl Iterator<Item = Record> + use<> {
        let records = self.clone();
        let next_run = move || {
            let run = records.first_run(volume, from);
            from = run.last()?.height() + 1;
            Some(run)
        };
        std::iter::from_fn(next_run).flatten()
    }

    /// Whether they hold this very block of a volume. It blocks.
    pub fn has(&self, volume: &Volume, block: Anchor) -> bool {
        let own = self.read(volume.number, block.position.since(volume.base)).next();
        own.is_some_and(|record| record.to_block().hash == block.hash)
    }

    /// Consecutive records of one segment, which start as soon after this height as any do.
    fn first_run(&self, volume: u64, from: u64) -> Vec<Record> {
        let (mut best, start) = (Vec::new(), |run: &[Record]| run.first().map_or(u64::MAX, Record::height));
        for segment in self.segments(volume).unwrap_or_default() {
            if segment.last.is_some_and(|last| last < from) || segment.first.max(from) >= start(&best) {
                continue;
            }
            let bytes = fs::read(segment.path).unwrap_or_default();
            let mut run: Vec<Record> = Vec::new();
            for record in Batch::all(&bytes).flat_map(|batch| batch.records()) {
                if run.last().map_or(record.height() >= from, |last| record.height() == last.height() + 1) {
                    run.push(record);
                }
            }
            best = std::cmp::min_by_key(best, run, |run| start(run));
        }
        best
    }

    /// The anchor of the last whole batch, which is durable by the time that it returns. The signer may be writing. It blocks.
    pub fn anchor(&self) -> Result<Option<Anchor>, Error> {
        for volume in self.volumes()?.into_iter().rev() {
            for Segment { path, .. } in self.newest_first(volume)? {
                let bytes = match fs::read(&path).and_then(|bytes| disk::sync_contents(&path).map(|()| bytes))
                {
                    // It has just been closed.
                    Err(_) if !self.segments(volume)?.iter().any(|it| it.path == path) => {
                        return self.anchor();
                    }
                    read => read.map_err(|error| Error::file(path, error))?,
                };
                if let Some(anchor) = Batch::all(&bytes).filter_map(|batch| batch.anchor).last() {
                    return Ok(Some(anchor));
                }
            }
        }
        Ok(None)
    }

    /// Deletes each batch that holds a later block than this one, from the newest back. It blocks.
    pub fn drop_after(&self, volume: u64, height: u64) -> Result<(), Error> {
        let volumes = self.volumes()?;
        let _lock = volumes.first().map(|_| self.lock()).transpose()?;
        for number in volumes.into_iter().rev().filter(|number| *number >= volume) {
            let height = if number == volume { height } else { 0 };
            for segment in
                self.newest_first(number)?.into_iter().filter(|it| it.last.is_none_or(|last| last > height))
            {
                let bytes = fs::read(&segment.path).map_err(|error| Error::file(&segment.path, error))?;
                let batches = Batch::all(&bytes).filter_map(|it| Some((it.records().pop()?.height(), it)));
                let (kept, dropped): (Vec<_>, Vec<_>) = batches.partition(|(last, _)| *last <= height);
                let end = kept.last().map_or(0, |(_, batch)| batch.end);
                if end < dropped.first().map_or(bytes.len(), |(_, batch)| batch.start()) {
                    // What cannot be read may be of the branch that goes on.
                    segment.set_aside_from(end)?;
                } else if end == 0 {
                    disk::remove(&segment.path)?;
                } else {
                    disk::truncate(&segment.path, end as u64)?;
                }
                if let Some((last, _)) = kept.last() {
                    disk::rename(&segment.path, self.closed_path(number, segment.first, *last))?;
                }
            }
        }
        // A cut ends the signer's word on all earlier blocks.
        self.forget_the_rot()
    }

    /// By their ends, since one that mends another lies within it.
    fn newest_first(&self, volume: u64) -> Result<Vec<Segment>, Error> {
        let mut segments = self.segments(volume)?;
        segments.sort_by_key(|segment| {
            std::cmp::Reverse(segment.last.map_or((u64::MAX, segment.first), |last| (last, 0)))
        });
        Ok(segments)
    }

    /// A follower's thread outlives it by a moment, and nobody must write beside that.
    fn lock(&self) -> Result<File, Error> {
        let folder = disk::create_folder(&self.folder).and_then(|()| File::open(&self.folder));
        let locked = folder.and_then(|folder| folder.lock().map(|()| folder));
        locked.map_err(|error| Error::file(&self.folder, error))
    }

    fn note(&self, volume: u64, last: &Record) {
        self.newest.lock().extend(last.certified().map(|certified| (volume, certified)));
    }
}

impl Appender {
    /// Opens or creates the folder, sets aside what cannot be read at its end, and gives the anchor. It blocks.
    pub fn open(data_dir: &Path) -> Result<(Self, Option<Anchor>), Error> {
        let records = Records::at(data_dir);
        let _lock = records.lock()?;
        let anchor = records.mend_the_end()?;
        let mut appender = Self { records: records.clone(), open: None, synced: Note::open(&records), _lock };
        for volume in records.volumes()? {
            for segment in records.newest_first(volume)? {
                let Contents { last: Some(last), bytes, last_batch, .. } = segment.contents()? else {
                    continue;
                };
                records.note(volume, &last);
                if segment.last.is_none() {
                    appender.close()?;
                    let file = disk::open(&segment.path)?;
                    // The last process may have ended before its sync, or because that failed.
                    disk::write_again(&file, last_batch as u64..bytes as u64)
                        .map_err(|error| Error::file(&segment.path, error))?;
                    appender.open = Some(Open { volume, segment, file, bytes, last: last.height() });
                }
                break;
            }
        }
        Ok((appender, anchor))
    }

    pub fn store(&self) -> &Records {
        &self.records
    }

    /// Makes these consecutive records durable, with the anchor among them. A failure is fatal, since a failed sync cannot be retried.
    fn append(&mut self, volume: u64, records: &[Record], anchor: Anchor) -> Result<(), Error> {
        let (first, last) = (records[0].height(), &records[records.len() - 1]);
        let goes_on =
            |open: &Open| (open.volume, open.last + 1) == (volume, first) && open.bytes < SEGMENT_BYTES;
        if !self.open.as_ref().is_some_and(goes_on) {
            self.close()?;
            let path = self.records.volume_folder(volume).join(first.to_string());
            disk::create_folder(disk::folder_of(&path))?;
            let file = disk::open(&path)?;
            self.records.room.look_again();
            self.open =
                Some(Open { volume, segment: Segment { first, last: None, path }, file, bytes: 0, last: 0 });
        }
        let (open, batch) = (self.open.as_mut().expect("one is open"), Batch::encode(records, Some(anchor)));
        let written = open.file.write_all_at(&batch, open.bytes as u64).and_then(|()| open.file.sync_data());
        written.map_err(|error| Error::file(&open.segment.path, error))?;
        self.synced.iter().for_each(|note| note.write(anchor.position));
        (open.bytes, open.last) = (open.bytes + batch.len(), last.height());
        self.records.note(volume, last);
        Ok(())
    }

    fn close(&mut self) -> Result<(), Error> {
        let Some(Open { volume, segment, last, .. }) = self.open.take() else { return Ok(()) };
        Ok(disk::rename(&segment.path, self.records.closed_path(volume, segment.first, last))?)
    }
}

/// A folder that is missing has none.
pub(crate) fn names(folder: &Path) -> Result<Vec<String>, Error> {
    let files = if_there(folder, fs::read_dir(folder).and_then(Iterator::collect::<io::Result<Vec<_>>>))?;
    Ok(files.iter().flatten().filter_map(|file| file.file_name().into_string().ok()).collect())
}
