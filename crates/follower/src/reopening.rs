//! Whether the next release could start in this node's place. It reads the node's files afresh, and nobody is there to type.

use std::{
    env, fs,
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard, PoisonError},
};

use federation::Key;
use keys::{AnyKeys, PASSPHRASE_VARIABLE, Passphrase};
use service::config::resolve;

use crate::{
    Federation, MIRRORS,
    files::{Stamp, stamp},
    genesis::read_mirrors,
};

fn ours() -> MutexGuard<'static, Option<Reopening>> {
    static OURS: Mutex<Option<Reopening>> = Mutex::new(None);
    OURS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// To be called by a node just before it opens its key file, which it must end if it cannot.
pub fn note_files(config: &Path, federation: &Federation, key_file: &Path, passphrase_file: Option<&Path>) {
    let (genesis, balances) = (federation.path(), federation.genesis.charter.balances.as_ref());
    let balances = balances.map(|it| resolve(genesis, &it.file));
    *ours() = Some(Reopening::new(config, genesis, balances, key_file, passphrase_file));
}

/// To be called with the public key that it has found there.
pub fn note_identity(identity: [u8; 32]) {
    ours().iter_mut().for_each(|it| it.identity = identity);
}

/// It can block for some seconds after a file has changed.
pub(crate) fn could_start_again() -> bool {
    ours().as_mut().is_none_or(Reopening::works)
}

/// Strangers can ask a node, and opening is dear. So it is tried only once for each change of the files.
struct Reopening {
    /// The configuration and the genesis file, with what they held. Only a start can show whether anything else works.
    settings: [(PathBuf, Option<Vec<u8>>); 2],
    mirrors: PathBuf,
    /// The opening balances are too large to keep, so their file must not have been touched.
    balances: Option<(Option<Stamp>, PathBuf)>,
    key_file: PathBuf,
    passphrase_file: Option<PathBuf>,
    identity: [u8; 32],
    tried: (Vec<Option<Stamp>>, bool),
}

impl Reopening {
    fn new(
        config: &Path,
        genesis: &Path,
        balances: Option<PathBuf>,
        key_file: &Path,
        passphrase_file: Option<&Path>,
    ) -> Self {
        let read = |file: &Path| (file.into(), file.is_file().then(|| fs::read(file).ok()).flatten());
        let mut new = Self {
            settings: [config, genesis].map(read),
            mirrors: resolve(genesis, MIRRORS),
            balances: balances.map(|file| (stamp(&file), file)),
            key_file: key_file.into(),
            passphrase_file: passphrase_file.map(Into::into),
            identity: [0; 32],
            tried: Default::default(),
        };
        new.tried = (new.stamps(), true);
        new
    }

    fn source(&self) -> Option<PathBuf> {
        self.passphrase_file.clone().or_else(Passphrase::credential)
    }

    fn files(&self) -> impl Iterator<Item = PathBuf> {
        let balances = self.balances.iter().map(|(_, file)| file);
        self.settings
            .iter()
            .map(|(file, _)| file)
            .chain(balances)
            .chain([&self.key_file])
            .cloned()
            .chain(self.source())
    }

    fn stamps(&self) -> Vec<Option<Stamp>> {
        self.files().chain([self.mirrors.clone()]).map(|file| stamp(&file)).collect()
    }

    fn works(&mut self) -> bool {
        if self.source().is_none() && env::var(PASSPHRASE_VARIABLE).is_err() {
            return false;
        }
        // A pipe gives its bytes only once, and to open one can block for ever.
        if !self.files().all(|file| file.is_file()) {
            return false;
        }
        let stamps = self.stamps();
        if stamps != self.tried.0 {
            let read = self.read_again();
            let read = read.inspect_err(|error| tracing::warn!(%error, "the next release might not start"));
            self.tried = (stamps, read.is_ok());
        }
        self.tried.1
    }

    fn read_again(&self) -> Result<(), Box<dyn std::error::Error>> {
        let edited = self.settings.iter().find(|(file, held)| fs::read(file).ok() != *held).map(|it| &it.0);
        let touched = self.balances.as_ref().filter(|(was, file)| stamp(file) != *was).map(|it| &it.1);
        if let Some(file) = edited.or(touched) {
            return Err(
                format!("{} has changed since this node started, so restart it", file.display()).into()
            );
        }
        read_mirrors(&self.mirrors)?;
        let passphrase = Passphrase::find(self.passphrase_file.as_deref(), &self.key_file)?;
        let identity = match AnyKeys::open(&self.key_file, &passphrase)? {
            AnyKeys::Signer(keys) => Some(Key::from(keys.identity.public()).0),
            AnyKeys::Replica(key) => Some(bulletin::ReplicaKey::from_bytes(*key.0).public()),
            AnyKeys::Custodian(_) | AnyKeys::Account(_) | AnyKeys::Sponsor(_) => None,
        };
        if identity == Some(self.identity) { Ok(()) } else { Err("the key file now holds other keys".into()) }
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, process::Command};

    use keys::{KeyFile, ReplicaKey, WorkFactor};

    use super::*;

    fn started_in(folder: &Path, passphrase: &Passphrase) -> Reopening {
        let [config, genesis, file, secret] =
            ["config", "genesis", "key", "passphrase"].map(|it| folder.join(it));
        [&config, &genesis].into_iter().for_each(|file| fs::write(file, "as at the start").unwrap());
        let key = ReplicaKey::generate();
        key.create(&file, passphrase, WorkFactor::DEVNET).unwrap();
        passphrase.save(&secret).unwrap();
        let identity = bulletin::ReplicaKey::from_bytes(*key.0).public();
        let balances = folder.join("balances");
        fs::write(&balances, "").unwrap();
        Reopening { identity, ..Reopening::new(&config, &genesis, Some(balances), &file, Some(&secret)) }
    }

    #[test]
    fn every_file_that_a_start_reads_must_still_do() {
        let (folder, passphrase) = (tempfile::tempdir().unwrap(), Passphrase::new("ours"));
        let [other, away] = ["other", "away"].map(|name| folder.path().join(name));
        let mut reopening = started_in(folder.path(), &passphrase);
        for file in ["config", "genesis", "key"].map(|name| folder.path().join(name)) {
            fs::rename(&file, &away).unwrap();
            assert!(!reopening.works(), "{file:?} is gone");
            ReplicaKey::generate().create(&other, &passphrase, WorkFactor::DEVNET).unwrap();
            fs::rename(&other, &file).unwrap();
            assert!(!reopening.works(), "{file:?} is another");
            fs::rename(&away, &file).unwrap();
            assert!(reopening.works());
        }
        fs::rename(folder.path().join("balances"), &away).unwrap();
        assert!(!reopening.works(), "the balances are gone");
        fs::write(folder.path().join("balances"), "others").unwrap();
        assert!(!reopening.works(), "the balances are others");
    }

    #[test]
    fn a_pipe_cannot_be_read_again() {
        let folder = tempfile::tempdir().unwrap();
        let [file, pipe] = ["file", "pipe"].map(|name| folder.path().join(name));
        fs::write(&file, "").unwrap();
        assert!(Command::new("mkfifo").arg(&pipe).status().unwrap().success());
        for piped in [None, Some(0), Some(1), Some(2), Some(3)] {
            let [config, genesis, key, secret] =
                [0, 1, 2, 3].map(|it| if piped == Some(it) { &pipe } else { &file });
            assert_eq!(Reopening::new(config, genesis, None, key, Some(secret)).works(), piped.is_none());
        }
    }

    #[test]
    fn a_passphrase_file_that_is_gone_or_out_of_date_opens_nothing_until_it_is_mended() {
        let folder = tempfile::tempdir().unwrap();
        let [key, secret, draft] = ["key", "passphrase", "draft"].map(|name| folder.path().join(name));
        let [old, new] = ["old", "new"].map(Passphrase::new);
        let mut reopening = started_in(folder.path(), &old);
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
