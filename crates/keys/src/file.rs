//! What every kind of key file can do: be created, be opened, and take another passphrase.

use std::path::Path;

use crate::sealing::{Contents, work_factor_of};
use crate::{Error, Passphrase, Problem, RawSecret, WorkFactor, disk};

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
        disk::create(path.as_ref(), &sealed).map_err(|problem| problem.with(path.as_ref()))?;
        passphrase.warn_if_weak(path.as_ref());
        Ok(())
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

/// Encrypts a file of any kind under another passphrase. A crash leaves it under one of the two.
pub fn change_passphrase(path: &Path, old: &Passphrase, new: &Passphrase) -> Result<(), Error> {
    let reseal = |sealed: &[u8]| {
        let contents = Contents::unseal(sealed, old)?;
        Ok((contents.seal(new, work_factor_of(sealed).ok_or(Problem::Damaged)?), ()))
    };
    disk::update(path, reseal).map_err(|problem| problem.with(path))?;
    new.warn_if_weak(path);
    Ok(())
}

pub(crate) fn decrypt<K: KeyFile>(sealed: &[u8], passphrase: &Passphrase) -> Result<K, Problem> {
    let contents = Contents::unseal(sealed, passphrase)?;
    if contents.kind != K::KIND {
        return Err(Problem::WrongKind { found: contents.kind, wanted: K::KIND });
    }
    K::from_secrets(&contents.secrets).ok_or(Problem::Damaged)
}
