//! Whether the next release could open this node's key file. It starts afresh, and nobody is there to type.

use std::{
    env,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Mutex, PoisonError},
};

use keys::{AnyKeys, PASSPHRASE_VARIABLE, Passphrase};

/// A file's device and inode, and when it last changed.
pub(crate) type Stamp = (u64, u64, i64, i64);

static OURS: Mutex<Option<Reopening>> = Mutex::new(None);

/// To be called by a node just before it opens its key file, which it must end if it cannot.
pub fn note_key_file(key_file: &Path, passphrase_file: Option<&Path>) {
    *OURS.lock().unwrap_or_else(PoisonError::into_inner) = Some(Reopening::new(key_file, passphrase_file));
}

/// It can block for some seconds after a file has changed.
pub(crate) fn could_open_its_key() -> bool {
    OURS.lock().unwrap_or_else(PoisonError::into_inner).as_mut().is_none_or(Reopening::works)
}

pub(crate) fn stamp(file: &Path) -> Option<Stamp> {
    file.metadata().ok().map(|it| (it.dev(), it.ino(), it.ctime(), it.ctime_nsec()))
}

/// Strangers can ask a node, and opening is dear. So it is tried only once for each change of the two files.
struct Reopening {
    key_file: PathBuf,
    passphrase_file: Option<PathBuf>,
    tried: ([Option<Stamp>; 2], bool),
}

impl Reopening {
    fn new(key_file: &Path, passphrase_file: Option<&Path>) -> Self {
        let passphrase_file = passphrase_file.map(Into::into);
        let mut new = Self { key_file: key_file.into(), passphrase_file, tried: Default::default() };
        new.tried = (new.stamps(), true);
        new
    }

    fn source(&self) -> Option<PathBuf> {
        self.passphrase_file.clone().or_else(Passphrase::credential)
    }

    fn stamps(&self) -> [Option<Stamp>; 2] {
        [stamp(&self.key_file), self.source().and_then(|file| stamp(&file))]
    }

    fn works(&mut self) -> bool {
        if self.source().is_none() && env::var(PASSPHRASE_VARIABLE).is_err() {
            return false;
        }
        // A pipe gives its bytes only once, and to open one can block for ever.
        if !self.key_file.is_file() || self.source().is_some_and(|file| !file.is_file()) {
            return false;
        }
        let stamps = self.stamps();
        if stamps != self.tried.0 {
            let passphrase = Passphrase::find(self.passphrase_file.as_deref(), &self.key_file);
            let opened = passphrase.and_then(|passphrase| AnyKeys::open(&self.key_file, &passphrase));
            let opened = opened
                .inspect_err(|error| tracing::warn!(%error, "the next release could not open the key file"));
            self.tried = (stamps, opened.is_ok());
        }
        self.tried.1
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, process::Command};

    use keys::{KeyFile, ReplicaKey, WorkFactor};

    use super::*;

    #[test]
    fn a_pipe_cannot_be_read_again() {
        let folder = tempfile::tempdir().unwrap();
        let [file, pipe] = ["file", "pipe"].map(|name| folder.path().join(name));
        fs::write(&file, "").unwrap();
        assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
        for (key, secret, works) in [(&file, &file, true), (&file, &pipe, false), (&pipe, &file, false)] {
            assert_eq!(Reopening::new(key, Some(secret)).works(), works);
        }
    }

    #[test]
    fn a_passphrase_file_that_is_gone_or_out_of_date_opens_nothing_until_it_is_mended() {
        let folder = tempfile::tempdir().unwrap();
        let [key, secret, draft] = ["key", "passphrase", "draft"].map(|name| folder.path().join(name));
        let [old, new] = ["old", "new"].map(Passphrase::new);
        ReplicaKey::generate().create(&key, &old, WorkFactor::DEVNET).unwrap();
        old.save(&secret).unwrap();
        let mut reopening = Reopening::new(&key, Some(&secret));
        assert!(reopening.works());

        keys::change_passphrase(&key, &old, &new).unwrap();
        assert!(!reopening.works());
        new.save(&draft).unwrap();
        fs::rename(&draft, &secret).unwrap();
        assert!(reopening.works());
        fs::remove_file(&secret).unwrap();
        assert!(!reopening.works());
    }
}
