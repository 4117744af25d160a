//! A node's folder.

use std::fs::{File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::{
    disk, explain,
    predecessor::{Held, outwait},
};

/// A predecessor that was asked to stop may need this long to put its affairs in order.
const LOCK_PATIENCE: Duration = Duration::from_secs(5);

/// A data folder that no other node uses while this value lives. The lock dies with the process.
#[derive(Debug)]
pub struct DataDir {
    path: PathBuf,
    _lock: File,
}

impl DataDir {
    /// Creates the folder if need be, and locks it.
    pub fn lock(path: impl AsRef<Path>) -> io::Result<Self> {
        let path = path.as_ref();
        Self::try_lock(path)
            .map_err(|error| explain(format!("cannot use data folder {}", path.display()), error))
    }

    fn try_lock(path: &Path) -> io::Result<Self> {
        disk::create_folder(path)?;
        let name = path.join("lock");
        let lock = disk::open(&name)?;
        outwait(Held::File(&name), LOCK_PATIENCE, io::ErrorKind::ResourceBusy, || match lock.try_lock() {
            Ok(()) => Ok(()),
            Err(TryLockError::WouldBlock) => {
                Err(io::Error::new(io::ErrorKind::ResourceBusy, "it is in use by another running node"))
            }
            Err(TryLockError::Error(error)) => Err(error),
        })?;
        Ok(Self { path: path.into(), _lock: lock })
    }

    /// Whether a running node has this folder.
    pub fn is_locked(path: impl AsRef<Path>) -> bool {
        let lock = File::open(path.as_ref().join("lock"));
        lock.is_ok_and(|lock| matches!(lock.try_lock_shared(), Err(TryLockError::WouldBlock)))
    }

    /// The folder.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// A path inside the folder.
    pub fn join(&self, name: impl AsRef<Path>) -> PathBuf {
        self.path.join(name)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::write_atomically;

    #[test]
    fn a_folder_serves_one_node_at_a_time() {
        let scratch = tempfile::tempdir().unwrap();
        let path = scratch.path().join("node/data");
        let first = DataDir::lock(&path).unwrap();
        assert!(DataDir::lock(&path).unwrap_err().to_string().contains("another running node"));
        write_atomically(first.join("state"), "old").unwrap();
        write_atomically(first.join("state"), "new").unwrap();
        drop(first);
        assert_eq!(fs::read(DataDir::lock(&path).unwrap().join("state")).unwrap(), b"new");
    }

    #[test]
    fn a_node_waits_for_a_predecessor_that_takes_seconds_to_end() {
        let scratch = tempfile::tempdir().unwrap();
        let predecessor = DataDir::lock(scratch.path()).unwrap();
        std::thread::spawn(move || {
            std::thread::sleep(Duration::from_secs(2));
            drop(predecessor);
        });
        DataDir::lock(scratch.path()).unwrap();
    }
}
