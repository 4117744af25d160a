//! Where a passphrase comes from: a file, else systemd, else the environment, else a person.

use std::fs::File;
use std::io::{IsTerminal, stdin};
use std::path::{Path, PathBuf};

use age::secrecy::{ExposeSecret, SecretString};
use unicode_normalization::UnicodeNormalization;

use crate::{Error, NEW_PASSPHRASE_VARIABLE, PASSPHRASE_VARIABLE, Problem, disk};

/// The name under which a unit loads the passphrase, with `LoadCredentialEncrypted`.
const CREDENTIAL: &str = "passphrase";
const BYTE_ORDER_MARK: char = '\u{feff}';
/// What a guesser tries first.
const FAMILIAR: [&str; 6] = [
    "abcdefghijklmnopqrstuvwxyz",
    "01234567890",
    "qwertyuiopasdfghjklzxcvbnm",
    "password",
    "bitcoin",
    "custody",
];
const LEAST_FRESH_CHARACTERS: usize = 10;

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
        Self::obtain(file, PASSPHRASE_VARIABLE, key_file, || Self::ask_twice(key_file))?
            .unless_blank(key_file)
    }

    /// As [`Self::choose`], for one that takes the place of another, and so with [`NEW_PASSPHRASE_VARIABLE`].
    pub fn choose_next(file: Option<&Path>, key_file: &Path) -> Result<Self, Error> {
        Self::obtain(file, NEW_PASSPHRASE_VARIABLE, key_file, || Self::ask_twice(key_file))?
            .unless_blank(key_file)
    }

    /// Lets a short-lived command of ours find it, so that a person types it once.
    pub fn hand_to(&self, command: &mut std::process::Command) {
        command.env(PASSPHRASE_VARIABLE, self.0.expose_secret());
    }

    /// Writes a new passphrase file that only its owner can read.
    pub fn save(&self, file: impl AsRef<Path>) -> Result<(), Error> {
        let file = file.as_ref();
        disk::create(file, self.0.expose_secret().as_bytes()).map_err(|problem| problem.with(file))
    }

    /// What a new file is sealed under: the same for all texts that look the same.
    pub(crate) fn plain(&self) -> Self {
        let is_seen = |it: &char| {
            !it.is_control()
                && !matches!(*it, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | BYTE_ORDER_MARK)
        };
        let spaced = self.0.expose_secret().chars().map(|it| if it.is_whitespace() { ' ' } else { it });
        Self::new(self.spelled(spaced.filter(is_seen).nfc()).0.expose_secret().trim())
    }

    /// What to try on a file, each once. Under version 2 of the rules, files were sealed under the bytes as they came.
    pub(crate) fn spellings(&self) -> Vec<Self> {
        let plain = self.plain();
        let decomposed = self.spelled(plain.0.expose_secret().nfd());
        let mark =
            |it: &Self| self.spelled([BYTE_ORDER_MARK].into_iter().chain(it.0.expose_secret().chars()));
        let (marked, mut all) = ([mark(&plain), mark(&decomposed)], Vec::<Self>::new());
        for spelling in [plain, Self(self.0.clone()), decomposed].into_iter().chain(marked) {
            if all.iter().all(|it| it.0.expose_secret() != spelling.0.expose_secret()) {
                all.push(spelling);
            }
        }
        all
    }

    fn spelled(&self, letters: impl Iterator<Item = char>) -> Self {
        // Sized once: a buffer that grows leaves copies behind.
        let mut text = zeroize::Zeroizing::new(String::with_capacity(3 * self.0.expose_secret().len() + 3));
        text.extend(letters);
        Self::new(text.as_str())
    }

    /// A character counts unless it repeats a pair, or goes on with something [`FAMILIAR`].
    fn is_weak(&self) -> bool {
        let small = self.spelled(self.plain().0.expose_secret().chars().flat_map(char::to_lowercase));
        let text = small.0.expose_secret();
        let pairs = text.char_indices().zip(text.char_indices().skip(1));
        let fresh = pairs.filter(|&((start, _), (at, second))| {
            let pair = &text[start..at + second.len_utf8()];
            !text[..at].contains(pair) && !FAMILIAR.iter().any(|it| it.contains(pair))
        });
        fresh.count() < LEAST_FRESH_CHARACTERS
    }

    /// A person who types a weak one is refused. A script cannot choose again, and may only be rehearsing.
    pub(crate) fn warn_if_weak(&self, key_file: &Path) {
        if self.is_weak() {
            eprintln!("warning: {}, and set it with `custody keys passphrase`", Problem::Weak.with(key_file));
        }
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
        let text = str::from_utf8(bytes).map_err(|_| Problem::NotUtf8)?;
        Self::unless_empty(text.lines().next().unwrap_or_default().into())
    }

    fn ask(prompt: &str) -> Result<Self, Problem> {
        Self::unless_empty(rpassword::prompt_password(prompt)?)
    }

    fn ask_twice(key_file: &Path) -> Result<Self, Problem> {
        let first = Self::ask(&format!("New passphrase for {}: ", key_file.display()))?;
        if first.is_weak() {
            return Err(Problem::Weak);
        }
        let same = first.0.expose_secret() == Self::ask("Again: ")?.0.expose_secret();
        same.then_some(first).ok_or(Problem::Mistyped)
    }

    fn unless_blank(self, key_file: &Path) -> Result<Self, Error> {
        let is_blank = self.plain().0.expose_secret().is_empty();
        if is_blank { Err(Problem::EmptyPassphrase.with(key_file)) } else { Ok(self) }
    }

    fn unless_empty(text: String) -> Result<Self, Problem> {
        if text.is_empty() { Err(Problem::EmptyPassphrase) } else { Ok(Self::new(text)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sealing::{Contents, WorkFactor};
    use crate::{KeyFile, SignerKeys};

    const TYPED: &str = "gr\u{fc}ne \u{c4}pfel, 1947";
    const DECOMPOSED: &str = "gru\u{308}ne A\u{308}pfel, 1947";

    #[test]
    fn short_repeated_and_familiar_passphrases_are_weak() {
        for weak in ["a", "hunter2!", "aaaaaaaaaaaaaaaaaaaa", "12345678901234567890", "PasswordBitcoin123!"] {
            assert!(Passphrase::new(weak).is_weak(), "{weak}");
        }
        for fine in ["lantern mule ozone fifty crab under", "k7#Vq0zL!m2xRf9e", TYPED] {
            assert!(!Passphrase::new(fine).is_weak(), "{fine}");
        }
    }

    #[test]
    fn texts_that_look_the_same_open_the_same_file() {
        let alike = [TYPED, DECOMPOSED, &format!("\u{feff}{TYPED} "), &TYPED.replace(' ', "\u{a0}\u{200b}")];
        for made in alike {
            let contents = Contents { kind: "test".into(), secrets: Vec::new() };
            let sealed = contents.seal(&Passphrase::new(made), WorkFactor::DEVNET);
            assert!(alike.iter().all(|it| Contents::unseal(&sealed, &Passphrase::new(*it)).is_ok()));
            let other = Contents::unseal(&sealed, &Passphrase::new("grune Apfel, 1947"));
            assert!(matches!(other, Err(Problem::WrongPassphrase)));
        }
        assert!(matches!(Passphrase::first_line(b"\xff\xfea\0"), Err(Problem::NotUtf8)));
    }

    #[test]
    fn a_new_encryption_key_leaves_a_file_under_the_same_bytes() {
        let (folder, spaced) = (tempfile::tempdir().unwrap(), Passphrase::new(format!("{TYPED} ")));
        let file = folder.path().join("signer.key");
        let old = Contents { kind: SignerKeys::KIND.into(), secrets: SignerKeys::generate().to_secrets() };
        disk::create(&file, &old.seal_exactly(&spaced, WorkFactor::DEVNET)).unwrap();
        SignerKeys::add_encryption_key(&file, &spaced).unwrap();
        assert_eq!(Contents::unseal_exactly(&disk::read(&file).unwrap(), &spaced).unwrap().secrets.len(), 3);
    }

    #[test]
    fn a_file_that_was_sealed_under_unseen_bytes_still_opens() {
        let (marked, spaced) = (format!("\u{feff}{DECOMPOSED}"), format!("{TYPED}\t "));
        for (made, given) in [(&*marked, &*marked), (&marked, TYPED), (DECOMPOSED, TYPED), (&spaced, &spaced)]
        {
            let mut recipient = age::scrypt::Recipient::new(made.into());
            recipient.set_work_factor(4);
            let sealed = age::encrypt(&recipient, b"custody/keys/v1 test\n").unwrap();
            assert!(Contents::unseal(&sealed, &Passphrase::new(given)).is_ok());
        }
    }
}
