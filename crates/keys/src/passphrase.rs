//! Where a passphrase comes from: a file, else systemd, else the environment, else a person.

use std::fs::File;
use std::io::{IsTerminal, stdin};
use std::path::{Path, PathBuf};

use age::secrecy::{ExposeSecret, SecretString};

use crate::{Error, NEW_PASSPHRASE_VARIABLE, PASSPHRASE_VARIABLE, Problem, disk};

/// The name under which a unit loads the passphrase, with `LoadCredentialEncrypted`.
const CREDENTIAL: &str = "passphrase";

/// A passphrase. It wipes itself and prints as nothing.
#[derive(Debug)]
pub struct Passphrase(pub(crate) SecretString);

impl Passphrase {
    /// Takes the passphrase as it is.
    pub fn new(text: impl Into<String>) -> Self {
        Self(text.into().into())
    }

    /// The passphrase of `key_file`: the first line of `file` if one is named, else the systemd credential
    /// `passphrase`, else [`PASSPHRASE_VARIABLE`], else what is typed at the terminal.
    pub fn find(file: Option<&Path>, key_file: &Path) -> Result<Self, Error> {
        match Self::credential().filter(|_| file.is_none()) {
            // systemd grants it to our user alone, but by an access list, which shows as access for a group.
            Some(credential) => {
                let read = || Self::first_line(&disk::read_open(File::open(&credential)?)?);
                read().map_err(|problem| problem.with(&credential))
            }
            None => Self::obtain(file, PASSPHRASE_VARIABLE, key_file, || {
                Self::ask(&format!("Passphrase for {}: ", key_file.display()))
            }),
        }
    }

    /// The file in which systemd has put the credential `passphrase`, if it has.
    pub fn credential() -> Option<PathBuf> {
        Some(Path::new(&std::env::var_os("CREDENTIALS_DIRECTORY")?).join(CREDENTIAL))
            .filter(|file| file.exists())
    }

    /// The passphrase for a new key file, from `file` or [`PASSPHRASE_VARIABLE`]. A person must type it twice.
    pub fn choose(file: Option<&Path>, key_file: &Path) -> Result<Self, Error> {
        Self::obtain(file, PASSPHRASE_VARIABLE, key_file, || Self::ask_twice(key_file))
    }

    /// As [`Self::choose`], for one that takes the place of another, and so with [`NEW_PASSPHRASE_VARIABLE`].
    pub fn choose_next(file: Option<&Path>, key_file: &Path) -> Result<Self, Error> {
        Self::obtain(file, NEW_PASSPHRASE_VARIABLE, key_file, || Self::ask_twice(key_file))
    }

    /// Writes a new passphrase file that only its owner can read.
    pub fn save(&self, file: impl AsRef<Path>) -> Result<(), Error> {
        let file = file.as_ref();
        disk::create(file, self.0.expose_secret().as_bytes()).map_err(|problem| problem.with(file))
    }

    fn obtain(
        file: Option<&Path>,
        variable: &'static str,
        key_file: &Path,
        ask: impl FnOnce() -> Result<Self, Problem>,
    ) -> Result<Self, Error> {
        let found = match (file, std::env::var(variable)) {
            (Some(file), _) => disk::read(file).and_then(|bytes| Self::first_line(&bytes)),
            (None, Ok(text)) => Self::unless_empty(text),
            (None, Err(_)) if stdin().is_terminal() => ask(),
            // A service must fail, not wait for ever for a person who is not there.
            (None, Err(_)) => Err(Problem::NoPassphrase(variable)),
        };
        found.map_err(|problem| problem.with(file.unwrap_or(key_file)))
    }

    fn first_line(bytes: &[u8]) -> Result<Self, Problem> {
        let text = str::from_utf8(bytes).map_err(std::io::Error::other)?;
        Self::unless_empty(text.lines().next().unwrap_or_default().into())
    }

    fn ask(prompt: &str) -> Result<Self, Problem> {
        Self::unless_empty(rpassword::prompt_password(prompt)?)
    }

    fn ask_twice(key_file: &Path) -> Result<Self, Problem> {
        let first = Self::ask(&format!("New passphrase for {}: ", key_file.display()))?;
        let same = first.0.expose_secret() == Self::ask("Again: ")?.0.expose_secret();
        same.then_some(first).ok_or(Problem::Mistyped)
    }

    fn unless_empty(text: String) -> Result<Self, Problem> {
        if text.is_empty() { Err(Problem::EmptyPassphrase) } else { Ok(Self::new(text)) }
    }
}
