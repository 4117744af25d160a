//! Work on files that snapshots, archives, cuts and releases have in common.

use std::{fs, io, os::unix::fs::MetadataExt, path::Path, str::FromStr, thread};

use tokio::{sync::oneshot, task::spawn_blocking};

use crate::Error;

pub(crate) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    spawn_blocking(work).await.unwrap_or(Err(Error::Stopped))
}

/// The same for work on the archive, whose storage may hang. It holds up neither a runtime's threads nor its end.
pub(crate) async fn apart<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    let (done, outcome) = oneshot::channel();
    thread::Builder::new().name("archive".into()).spawn(move || done.send(work()).is_ok())?;
    outcome.await.unwrap_or(Err(Error::Stopped))
}

/// A file's device and inode, and when it last changed.
pub(crate) type Stamp = (u64, u64, i64, i64);

pub(crate) fn stamp(file: &Path) -> Option<Stamp> {
    file.metadata().ok().map(|it| (it.dev(), it.ino(), it.ctime(), it.ctime_nsec()))
}

/// Syncs a file, its name, and its folder's.
pub(crate) fn make_durable(path: &Path) -> io::Result<()> {
    path.canonicalize()?.ancestors().take(2).try_for_each(service::disk::sync)
}

/// Those names of a folder's files that can be parsed.
pub(crate) fn names_in<T: FromStr>(folder: &Path) -> io::Result<Vec<T>> {
    let files = fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>()?;
    Ok(files.iter().filter_map(|file| file.file_name().to_str()?.parse().ok()).collect())
}

/// `None` if there is no such file.
pub(crate) fn if_there<T>(path: &Path, outcome: io::Result<T>) -> Result<Option<T>, Error> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some).map_err(|error| Error::file(path, error)),
    }
}
