//! The [pages](federation::page) that a folder's snapshots share, each in a file that has its hash for a name.
//!
//! One bad file would spoil every snapshot. So a process believes none that it has not compared with its own memory,
//! compares a few again at each snapshot, and writes afresh what is missing or differs. At a start, it asks its sources.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
};

use federation::{Digest, page::Page};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use service::disk;

use crate::{
    Error,
    files::{if_there, names_in},
};

/// How many pages are compared again at each snapshot.
const RECHECKED: usize = 64;
/// Reading and hashing pages is most of a start.
const READERS: usize = 8;

/// Gives the page with this name, if it can.
pub(super) type Elsewhere<'a> = &'a (dyn Fn(Digest) -> Option<Page> + Sync);

#[derive(Clone)]
pub(super) struct Pages {
    folder: PathBuf,
    are_public: bool,
    /// Those that this process has written, or compared and synced.
    sound: Arc<Mutex<BTreeSet<Digest>>>,
}

impl Pages {
    pub fn beside(snapshots: &Path, are_public: bool) -> Self {
        Self { folder: snapshots.join("pages"), are_public, sound: Arc::default() }
    }

    pub fn path(&self, name: Digest) -> PathBuf {
        self.folder.join(name.to_string())
    }

    /// The page, unless it is missing or damaged.
    pub fn read(&self, name: Digest) -> Result<Option<Page>, Error> {
        let path = self.path(name);
        Ok(if_there(&path, fs::read(&path))?.map(Page::new).filter(|page| page.name() == name))
    }

    /// The pages in this order, unless one is missing or damaged and cannot be had `elsewhere`.
    pub fn read_all(&self, names: &[Digest], elsewhere: Elsewhere) -> Result<Option<Vec<Page>>, Error> {
        let read = |part: &[Digest]| -> Result<Option<Vec<Page>>, Error> {
            part.iter().map(|name| self.read_or_mend(*name, elsewhere)).collect()
        };
        let parts: Result<Option<Vec<Vec<Page>>>, Error> = thread::scope(|scope| {
            let parts = names.chunks(names.len().div_ceil(READERS).max(1));
            let readers: Vec<_> = parts.map(|part| scope.spawn(move || read(part))).collect();
            readers.into_iter().map(|reader| reader.join().expect("reading never panics")).collect()
        });
        Ok(parts?.map(|parts| parts.concat()))
    }

    fn read_or_mend(&self, name: Digest, elsewhere: Elsewhere) -> Result<Option<Page>, Error> {
        if let Some(own) = self.read(name)? {
            return Ok(Some(own));
        }
        let fetched = elsewhere(name);
        self.write(fetched.iter()).map(|_| fetched)
    }

    /// Makes sure that the folder has these pages, durably. Returns how many bytes it had to write.
    pub fn write<'a>(&self, pages: impl Iterator<Item = &'a Page>) -> Result<u64, Error> {
        let (mut sound, mut missing, mut new) = (self.sound.lock(), Vec::new(), BTreeSet::new());
        let rechecked = sound.iter().copied().choose_multiple(&mut rand::thread_rng(), RECHECKED);
        for page in pages {
            let (name, path) = (page.name(), self.path(page.name()));
            let is_believed = sound.contains(&name) && !rechecked.contains(&name);
            let is_there = fs::metadata(&path).is_ok_and(|file| file.len() == page.bytes().len() as u64)
                && (is_believed || fs::read(&path).is_ok_and(|file| file == page.bytes()));
            if is_there && sound.contains(&name) || !new.insert(name) {
                continue;
            }
            match is_there {
                true => disk::sync_contents(&path)?,
                false => missing.push((path, page.bytes())),
            }
        }
        if !new.is_empty() {
            if self.are_public {
                disk::create_public_folder(&self.folder)
            } else {
                disk::create_folder(&self.folder)
            }?;
            match missing.is_empty() {
                true => disk::sync_contents(&self.folder)?,
                false => disk::write_each(&missing, self.are_public)?,
            }
        }
        sound.extend(new);
        Ok(missing.iter().map(|(_, bytes)| bytes.len() as u64).sum())
    }

    /// Whether these pages are all sound. If so, they are durable too.
    pub fn secure(&self, names: &[Digest]) -> Result<bool, Error> {
        for name in names {
            let path = self.path(*name);
            if self.read(*name)?.is_none() || if_there(&path, disk::sync_contents(&path))?.is_none() {
                return Ok(false);
            }
        }
        if_there(&self.folder, disk::sync(&self.folder)).map(|_| true)
    }

    /// Deletes every other page.
    pub fn keep_only(&self, named: &BTreeSet<Digest>) -> Result<(), Error> {
        self.sound.lock().retain(|name| named.contains(name));
        let others = self.list()?.into_iter().filter(|name| !named.contains(name));
        disk::remove_each(&Vec::from_iter(others.map(|name| self.path(name))))?;
        Ok(disk::remove_drafts(&self.folder)?)
    }

    fn list(&self) -> Result<Vec<Digest>, Error> {
        Ok(if_there(&self.folder, names_in(&self.folder))?.unwrap_or_default())
    }
}
