//! What is inside a key file, and its encryption.

use std::ops::RangeInclusive;

use age::DecryptError;
use zeroize::Zeroizing;

use crate::{Passphrase, Problem};

const FORMAT: &str = "custody/keys/v1 ";

/// A secret as the file holds it.
pub type RawSecret = Zeroizing<[u8; 32]>;

/// What one guess at the passphrase costs: scrypt takes 2^n KiB of memory, and time in proportion. The command
/// line's default, 18, is 256 MiB and about a second.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WorkFactor(u8);

impl WorkFactor {
    /// Next to nothing, for keys that guard nothing.
    pub const DEVNET: Self = Self(4);
    /// The upper end, 4 GiB, also bounds what a hostile file can make us spend.
    pub const RANGE: RangeInclusive<u8> = 1..=22;

    /// `None` outside [`Self::RANGE`].
    pub fn new(log2_kib: u8) -> Option<Self> {
        Self::RANGE.contains(&log2_kib).then_some(Self(log2_kib))
    }
}

/// A key file before it is encrypted.
pub(crate) struct Contents {
    pub(crate) kind: String,
    pub(crate) secrets: Vec<RawSecret>,
}

impl Contents {
    pub(crate) fn seal(&self, passphrase: &Passphrase, work: WorkFactor) -> Vec<u8> {
        self.seal_exactly(&passphrase.plain(), work)
    }

    /// Seals these contents under the very bytes that open `old`, which an earlier release may still have to open.
    pub(crate) fn seal_like(&self, old: &[u8], passphrase: &Passphrase) -> Result<Vec<u8>, Problem> {
        let spelling = passphrase.spellings().into_iter().find(|it| Self::unseal_exactly(old, it).is_ok());
        let work = work_factor_of(old).ok_or(Problem::Damaged)?;
        Ok(self.seal_exactly(&spelling.ok_or(Problem::WrongPassphrase)?, work))
    }

    pub(crate) fn seal_exactly(&self, passphrase: &Passphrase, work: WorkFactor) -> Vec<u8> {
        let heading = format!("{FORMAT}{}\n", self.kind);
        // Sized once: a buffer that grows leaves copies behind.
        let mut text = Zeroizing::new(vec![b'\n'; heading.len() + 65 * self.secrets.len()]);
        let (first, rest) = text.split_at_mut(heading.len());
        first.copy_from_slice(heading.as_bytes());
        for (secret, line) in self.secrets.iter().zip(rest.chunks_mut(65)) {
            hex::encode_to_slice(secret.as_slice(), &mut line[..64]).expect("32 bytes are 64 digits");
        }
        let mut recipient = age::scrypt::Recipient::new(passphrase.0.clone());
        recipient.set_work_factor(work.0);
        age::encrypt(&recipient, &text).expect("encrypting into memory cannot fail")
    }

    pub(crate) fn unseal(sealed: &[u8], passphrase: &Passphrase) -> Result<Self, Problem> {
        let mut tries = passphrase.spellings().into_iter().map(|it| Self::unseal_exactly(sealed, &it));
        tries.find(|it| !matches!(it, Err(Problem::WrongPassphrase))).unwrap_or(Err(Problem::WrongPassphrase))
    }

    pub(crate) fn unseal_exactly(sealed: &[u8], passphrase: &Passphrase) -> Result<Self, Problem> {
        let mut identity = age::scrypt::Identity::new(passphrase.0.clone());
        identity.set_max_work_factor(*WorkFactor::RANGE.end());
        let decryptor = age::Decryptor::new_buffered(sealed).map_err(|_| Problem::Damaged)?;
        let mut reader = decryptor.decrypt([&identity as _].into_iter()).map_err(|error| match error {
            DecryptError::DecryptionFailed => Problem::WrongPassphrase,
            _ => Problem::Damaged,
        })?;
        let mut text = Zeroizing::new(String::with_capacity(sealed.len()));
        std::io::Read::read_to_string(&mut reader, &mut text).map_err(|_| Problem::Damaged)?;
        Self::parse(&text).ok_or(Problem::Damaged)
    }

    fn parse(text: &str) -> Option<Self> {
        let mut lines = text.lines();
        let kind = lines.next()?.strip_prefix(FORMAT)?.into();
        let mut secrets = vec![RawSecret::default(); lines.clone().count()];
        for (line, secret) in lines.zip(&mut secrets) {
            hex::decode_to_slice(line, secret.as_mut_slice()).ok()?;
        }
        Some(Self { kind, secrets })
    }
}

/// The work factor in the header of a file that has just been decrypted: `-> scrypt <salt> <work factor>`.
pub(crate) fn work_factor_of(sealed: &[u8]) -> Option<WorkFactor> {
    let stanza = str::from_utf8(sealed.split(|&byte| byte == b'\n').nth(1)?).ok()?;
    WorkFactor::new(stanza.rsplit_once(' ')?.1.parse().ok()?)
}
