//! Files that only their owner can read, and that appear whole or not at all.

use std::fs::File;
use std::io::{ErrorKind, Read};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use service::disk::{Draft, folder_of};
use zeroize::Zeroizing;

use crate::Problem;

/// Room for 16,000 encryption keys.
const MAX_BYTES: u64 = 1 << 20;

/// Refuses a file that other users have access to.
pub(crate) fn read(path: &Path) -> Result<Zeroizing<Vec<u8>>, Problem> {
    let file = File::open(path)?;
    let mode = file.metadata()?.permissions().mode() & 0o777;
    if mode & 0o077 != 0 {
        return Err(Problem::Exposed(mode));
    }
    read_open(file)
}

/// Reads a secret, whoever else can.
pub(crate) fn read_open(file: File) -> Result<Zeroizing<Vec<u8>>, Problem> {
    let mut bytes = Zeroizing::new(Vec::with_capacity(file.metadata()?.len().min(MAX_BYTES) as usize + 1));
    file.take(MAX_BYTES).read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Durable once this returns. Fails if the path exists.
pub(crate) fn create(path: &Path, bytes: &[u8]) -> Result<(), Problem> {
    match Draft::of(path, bytes)?.create() {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Err(Problem::Exists),
        outcome => Ok(outcome?),
    }
}

/// Replaces a file by what `change` makes of it, under the same owner and mode. Writers take turns, so that neither loses
/// the other's key.
pub(crate) fn update<T>(
    path: &Path,
    change: impl FnOnce(&[u8]) -> Result<(Vec<u8>, T), Problem>,
) -> Result<T, Problem> {
    // Replace the file itself, not a link to it.
    let path = &path.canonicalize()?;
    let folder = File::open(folder_of(path))?;
    folder.lock()?;
    let (bytes, outcome) = change(&read(path)?)?;
    let (draft, old) = (Draft::of(path, &bytes)?, path.metadata()?);
    // Root may be changing the file of a node that runs as another user.
    fchown(draft.file(), Some(old.uid()), None)?;
    // An owner outside the file's group may not set that, and the group has no access anyway.
    let _ = fchown(draft.file(), None, Some(old.gid()));
    draft.file().set_permissions(old.permissions())?;
    draft.replace()?;
    Ok(outcome)
}
