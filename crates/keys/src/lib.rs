//! Key files, encrypted at rest under a passphrase.
//!
//! ```
//! use keys::{KeyFile, Passphrase, SignerKeys, WorkFactor};
//! # let folder = tempfile::tempdir().unwrap();
//! # let path = folder.path().join("signer.key");
//! let passphrase = Passphrase::new("a devnet's passphrase");
//! SignerKeys::generate().create(&path, &passphrase, WorkFactor::DEVNET)?;
//! let keys = SignerKeys::open(&path, &passphrase)?; // A node calls `unlock`, which finds the passphrase.
//! # Ok::<(), keys::Error>(())
//! ```
//!
//! A key file is an ordinary [age](https://age-encryption.org/v1) file, so `age --decrypt` opens it without
//! this program. Inside is one line that names its kind, then one secret a line, in hex.
//!
//! Only its owner may read it, it appears whole or not at all, and nothing here removes a key from it.

mod disk;
mod kinds;
mod passphrase;
mod sealing;

use std::io;
use std::path::{Path, PathBuf};

pub use crate::kinds::{AccountKey, AnyKeys, CustodianKey, ReplicaKey, SignerKeys};
pub use crate::passphrase::{PASSPHRASE_VARIABLE, Passphrase};
use crate::sealing::Contents;
pub use crate::sealing::{RawSecret, WorkFactor};

/// What is wrong, and with which file. It reads as one line.
#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", file.display())]
pub struct Error {
    /// The key file or passphrase file.
    pub file: PathBuf,
    /// What is wrong with it.
    pub problem: Problem,
}

/// Why a key file could not be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Problem {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("it exists already, and keys are never overwritten")]
    Exists,
    #[error("other users have access to it (mode {0:03o}); run `chmod 600` on it")]
    Exposed(u32),
    #[error("wrong passphrase")]
    WrongPassphrase,
    #[error("it needs a passphrase: name a passphrase file, or set {PASSPHRASE_VARIABLE}")]
    NoPassphrase,
    #[error("the passphrase is empty")]
    EmptyPassphrase,
    #[error("the two passphrases differ")]
    Mistyped,
    #[error("wrong kind of key file: it holds {found} keys, and {wanted} keys are needed here")]
    WrongKind { found: String, wanted: &'static str },
    #[error("it is not a key file, or it is damaged")]
    Damaged,
}

impl Problem {
    fn with(self, file: &Path) -> Error {
        Error { file: file.into(), problem: self }
    }
}

/// One kind of key file.
pub trait KeyFile: Sized {
    /// Written inside the file, so that a cold key cannot be given to a signer by mistake.
    const KIND: &'static str;

    /// Draws new keys from the operating system.
    fn generate() -> Self;

    /// The secrets, in the file's order.
    fn to_secrets(&self) -> Vec<RawSecret>;

    /// The reverse of [`Self::to_secrets`].
    fn from_secrets(secrets: &[RawSecret]) -> Option<Self>;

    /// Writes a new file, durably. Fails if the path exists.
    fn create(&self, path: impl AsRef<Path>, passphrase: &Passphrase, work: WorkFactor) -> Result<(), Error> {
        let sealed = Contents { kind: Self::KIND.into(), secrets: self.to_secrets() }.seal(passphrase, work);
        disk::create(path.as_ref(), &sealed).map_err(|problem| problem.with(path.as_ref()))
    }

    /// Decrypts a file.
    fn open(path: impl AsRef<Path>, passphrase: &Passphrase) -> Result<Self, Error> {
        let open = || decrypt(&disk::read(path.as_ref())?, passphrase);
        open().map_err(|problem| problem.with(path.as_ref()))
    }

    /// Decrypts a file with the passphrase that [`Passphrase::find`] finds.
    fn unlock(path: impl AsRef<Path>, passphrase_file: Option<&Path>) -> Result<Self, Error> {
        let path = path.as_ref();
        // Read first: nobody should type a passphrase for a file that is not there.
        let sealed = disk::read(path).map_err(|problem| problem.with(path))?;
        decrypt(&sealed, &Passphrase::find(passphrase_file, path)?).map_err(|problem| problem.with(path))
    }
}

fn decrypt<K: KeyFile>(sealed: &[u8], passphrase: &Passphrase) -> Result<K, Problem> {
    let contents = Contents::unseal(sealed, passphrase)?;
    if contents.kind != K::KIND {
        return Err(Problem::WrongKind { found: contents.kind, wanted: K::KIND });
    }
    K::from_secrets(&contents.secrets).ok_or(Problem::Damaged)
}
