//! Reads the key file again, for an encryption key that was added while the signer runs.
//!
//! Decrypting is made costly on purpose, so it is done only once for each change of the file. Reading is cheap, and a
//! failure to read may pass with no change to the file, so that is tried every time.

use std::{os::unix::fs::MetadataExt, path::PathBuf};

use keys::{KeyFile, Passphrase, Problem, SignerKeys};
use threshold::Secret;

const LACKS_THE_KEY: &str = "our card names an encryption key that is not in the key file";

/// The device, the inode, and the time of the last change of any kind.
type Stamp = (u64, u64, i64, i64);

pub(super) struct KeyReader {
    path: PathBuf,
    passphrase: Passphrase,
    /// The file that was last decrypted, and why it is of no more use.
    tried: Option<(Stamp, String)>,
}

impl KeyReader {
    pub fn new(path: PathBuf, passphrase: Passphrase) -> Self {
        Self { path, passphrase, tried: None }
    }

    /// The file's encryption keys if they may be new, or else the reason for the operator. It can block for some seconds.
    pub fn read(&mut self) -> Result<Vec<Secret>, String> {
        let stamp = self.path.metadata().ok().map(|it| (it.dev(), it.ino(), it.ctime(), it.ctime_nsec()));
        if let Some((_, why)) = self.tried.as_ref().filter(|(tried, _)| Some(*tried) == stamp) {
            return Err(why.clone());
        }
        let opened = SignerKeys::open(&self.path, &self.passphrase);
        let why = match &opened {
            Ok(_) => Some(format!("{}: {LACKS_THE_KEY}", self.path.display())),
            Err(keys::Error { problem: Problem::Io(_) | Problem::Exposed(_), .. }) => None,
            Err(error) => Some(error.to_string()),
        };
        self.tried = stamp.zip(why);
        opened.map(|keys| keys.encryption).map_err(|error| error.to_string())
    }
}

#[cfg(test)]
mod tests {
    use std::{
        fs::{self, Permissions},
        os::unix::fs::PermissionsExt,
    };

    use keys::WorkFactor;

    use super::*;

    fn reader(folder: &tempfile::TempDir, sealed_with: &str) -> KeyReader {
        let path = folder.path().join("key");
        SignerKeys::generate().create(&path, &Passphrase::new(sealed_with), WorkFactor::DEVNET).unwrap();
        KeyReader::new(path, Passphrase::new("ours"))
    }

    #[test]
    fn a_key_file_is_read_after_the_chmod_that_was_asked_for() {
        let folder = tempfile::tempdir().unwrap();
        let mut reader = reader(&folder, "ours");
        fs::set_permissions(&reader.path, Permissions::from_mode(0o644)).unwrap();
        assert!(reader.read().unwrap_err().contains("chmod 600"));
        fs::set_permissions(&reader.path, Permissions::from_mode(0o600)).unwrap();
        assert_eq!(reader.read().unwrap().len(), 1);
        assert!(reader.read().unwrap_err().contains(LACKS_THE_KEY), "it is decrypted only once");
    }

    #[test]
    fn a_key_file_that_does_not_open_is_never_said_to_lack_the_key() {
        let folder = tempfile::tempdir().unwrap();
        let mut reader = reader(&folder, "another");
        for _ in 0..2 {
            assert!(reader.read().unwrap_err().contains("wrong passphrase"));
        }
    }
}
