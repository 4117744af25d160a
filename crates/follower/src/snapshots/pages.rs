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

use crate::{
    Error,
    files::{if_there, names_in, replace},
};

/// How many pages are compared again at each snapshot.
const RECHECKED: usize = 64;
/// Beyond this, as after a fetch or an upgrade, each page is synced. Payouts' own syncs would wait behind a larger backlog.
const MAX_UNSYNCED_BYTES: u64 = 32 << 20;
/// Reading and hashing pages is most of a start.
const READERS: usize = 8;

/// Gives the page with this name, if it can.
pub(super) type Elsewhere<'a> = &'a (dyn Fn(Digest) -> Option<Page> + Sync);

#[derive(Clone)]
pub(super) struct Pages {
    folder: PathBuf,
    sound: Arc<Mutex<BTreeSet<Digest>>>,
}

impl Pages {
    pub fn beside(snapshots: &Path) -> Self {
        Self { folder: snapshots.join("pages"), sound: Arc::default() }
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

    /// Makes sure that the folder has these pages. Returns how many bytes it had to write.
    pub fn write<'a>(&self, pages: impl Iterator<Item = &'a Page>) -> Result<u64, Error> {
        let (mut sound, mut written) = (self.sound.lock(), 0);
        for name in sound.iter().copied().choose_multiple(&mut rand::thread_rng(), RECHECKED) {
            sound.remove(&name);
        }
        for page in pages {
            let path = self.path(page.name());
            let is_there = fs::metadata(&path).is_ok_and(|file| file.len() == page.bytes().len() as u64)
                && (sound.contains(&page.name()) || fs::read(&path).is_ok_and(|file| file == page.bytes()));
            if !is_there {
                fs::create_dir_all(&self.folder).map_err(|error| Error::file(&self.folder, error))?;
                replace(&path, &[page.bytes()])?;
                written += page.bytes().len() as u64;
                if written > MAX_UNSYNCED_BYTES {
                    sync(&path)?;
                }
            }
            sound.insert(page.name());
        }
        Ok(written)
    }

    /// Deletes every other page.
    pub fn keep_only(&self, named: &BTreeSet<Digest>) -> Result<(), Error> {
        self.sound.lock().retain(|name| named.contains(name));
        let mut others =
            self.list()?.into_iter().filter(|name| !named.contains(name)).map(|it| self.path(it));
        others.try_for_each(|path| if_there(&path, fs::remove_file(&path)).map(drop))
    }

    /// Its files, and then the folder.
    pub fn paths(&self) -> Result<Vec<PathBuf>, Error> {
        Ok(self.list()?.into_iter().map(|name| self.path(name)).chain([self.folder.clone()]).collect())
    }

    fn list(&self) -> Result<Vec<Digest>, Error> {
        Ok(if_there(&self.folder, names_in(&self.folder))?.unwrap_or_default())
    }
}

/// Makes a file or a folder durable, if it is there.
pub(super) fn sync(path: &Path) -> Result<(), Error> {
    if_there(path, fs::File::open(path).and_then(|file| file.sync_all())).map(drop)
}
