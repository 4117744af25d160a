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
mod error;
mod file;
mod kinds;
mod passphrase;
mod sealing;

pub use crate::error::{Error, Problem};
pub use crate::file::{KeyFile, change_passphrase};
pub use crate::kinds::{AccountKey, AnyKeys, CustodianKey, ReplicaKey, SignerKeys, SponsorKey};
pub use crate::passphrase::Passphrase;
pub use crate::sealing::{RawSecret, WorkFactor};

/// Holds the passphrase when no file is named.
pub const PASSPHRASE_VARIABLE: &str = "CUSTODY_PASSPHRASE";
/// Holds the passphrase that is to take its place, when no file is named.
pub const NEW_PASSPHRASE_VARIABLE: &str = "CUSTODY_NEW_PASSPHRASE";
