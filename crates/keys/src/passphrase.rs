//! Where a passphrase comes from: a file, else the environment, else a person.

use std::io::{IsTerminal, stdin};
use std::path::Path;

use age::secrecy::{ExposeSecret, SecretString};

use crate::{Error, PASSPHRASE_VARIABLE, Problem, disk};

/// A passphrase. It wipes itself and prints as nothing.
#[derive(Debug)]
pub struct Passphrase(pub(crate) SecretString);

impl Passphrase {
    /// Takes the passphrase as it is.
    pub fn new(text: impl Into<String>) -> Self {
        Self(text.into().into())
    }

    /// The passphrase of `key_file`: the first line of `file` if one is named, else [`PASSPHRASE_VARIABLE`], else
    /// what is typed at the terminal.
    pub fn find(file: Option<&Path>, key_file: &Path) -> Result<Self, Error> {
        Self::obtain(file, key_file, || Self::ask(&format!("Passphrase for {}: ", key_file.display())))
    }

    /// As [`Self::find`], for a new key file: a person must type it twice.
    pub fn choose(file: Option<&Path>, key_file: &Path) -> Result<Self, Error> {
        Self::obtain(file, key_file, || {
            let first = Self::ask(&format!("New passphrase for {}: ", key_file.display()))?;
            let same = first.0.expose_secret() == Self::ask("Again: ")?.0.expose_secret();
            same.then_some(first).ok_or(Problem::Mistyped)
        })
    }

    /// Writes a new passphrase file that only its owner can read.
    pub fn save(&self, file: impl AsRef<Path>) -> Result<(), Error> {
        let file = file.as_ref();
        disk::create(file, self.0.expose_secret().as_bytes()).map_err(|problem| problem.with(file))
    }

    fn obtain(
        file: Option<&Path>,
        key_file: &Path,
        ask: impl FnOnce() -> Result<Self, Problem>,
    ) -> Result<Self, Error> {
        let found = match file {
            Some(file) => Self::read(file),
            None => std::env::var(PASSPHRASE_VARIABLE).map(Self::new).or_else(|_| ask()),
        };
        let refuse_empty = |passphrase: Self| match passphrase.0.expose_secret() {
            "" => Err(Problem::EmptyPassphrase),
            _ => Ok(passphrase),
        };
        found.and_then(refuse_empty).map_err(|problem| problem.with(file.unwrap_or(key_file)))
    }

    fn read(file: &Path) -> Result<Self, Problem> {
        let bytes = disk::read(file)?;
        let text = str::from_utf8(&bytes).map_err(std::io::Error::other)?;
        Ok(Self::new(text.lines().next().unwrap_or_default()))
    }

    fn ask(prompt: &str) -> Result<Self, Problem> {
        // A service must fail, not wait for ever for a person who is not there.
        if !stdin().is_terminal() {
            return Err(Problem::NoPassphrase);
        }
        Ok(Self::new(rpassword::prompt_password(prompt)?))
    }
}
