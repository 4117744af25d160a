//! Why a key file could not be used, in words that an operator can act on.

use std::io;
use std::path::{Path, PathBuf};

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
    #[error("it needs a passphrase: name a passphrase file, or set {0}")]
    NoPassphrase(&'static str),
    #[error("the passphrase is empty")]
    EmptyPassphrase,
    #[error(
        "the passphrase is weak, and a copy of this file could be opened by guessing: choose six random words"
    )]
    Weak,
    #[error("this passphrase file is not UTF-8 text: save it in that encoding")]
    NotUtf8,
    #[error("the two passphrases differ")]
    Mistyped,
    #[error("wrong kind of key file: it holds {found} keys, and {wanted} keys are needed here")]
    WrongKind { found: String, wanted: &'static str },
    #[error("it is not a key file, or it is damaged")]
    Damaged,
}

impl Problem {
    pub(crate) fn with(self, file: &Path) -> Error {
        Error { file: file.into(), problem: self }
    }
}
