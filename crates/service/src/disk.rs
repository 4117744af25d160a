//! The one module that creates, renames, shortens and deletes files.
//!
//! **What a function here has done outlasts a power cut once it returns.** So a caller that writes the new before it removes the
//! old never loses both. Only a *draft* is not durable, until [`rename`] or [`publish`] gives it its name.
//!
//! A node's own files follow the umask. What one user writes for others is *public*, and anyone may read it whatever the umask.
//! Every error names its path, and keeps its kind.

#![allow(clippy::disallowed_methods, reason = "this is the module that all others use")]

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Seek, SeekFrom, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

use crate::{explain, now_us};

const PUBLIC_FILE: u32 = 0o644;
const PUBLIC_FOLDER: u32 = 0o755;
const DRAFT: &str = "tmp";
/// So many files share a sync of their folder. Other syncs on the same disk would wait behind a larger backlog.
const FILES_AT_ONCE: usize = 32;
const COPY_BYTES: usize = 1 << 20;

/// Creates a folder, and those above it, unless they exist.
pub fn create_folder(path: impl AsRef<Path>) -> io::Result<()> {
    attempt("create", path.as_ref(), |path| create_folders(path, 0))
}

/// The same, and those that it creates are public. One that exists keeps the mode that its owner gave it.
pub fn create_public_folder(path: impl AsRef<Path>) -> io::Result<()> {
    attempt("create", path.as_ref(), |path| create_folders(path, PUBLIC_FOLDER))
}

fn create_folders(path: &Path, at_least: u32) -> io::Result<()> {
    let parent = folder_of(path);
    if !parent.try_exists()? && parent != path {
        create_folders(parent, at_least)?;
    }
    match fs::create_dir(path) {
        Ok(()) => File::open(path).and_then(|new| allow(&new, at_least).and_then(|()| new.sync_all()))?,
        // Whoever created it may have been killed before the sync.
        Err(_) if path.is_dir() => {}
        Err(error) => return Err(error),
    }
    sync_folder(parent)
}

/// Opens a file to read and write, and creates it if need be. Its name is durable. The caller syncs what it writes.
pub fn open(path: impl AsRef<Path>) -> io::Result<File> {
    attempt("open", path.as_ref(), |path| {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        sync_folder(folder_of(path)).map(|()| file)
    })
}

/// Creates a draft, or empties one that was left behind.
pub fn create_draft(path: impl AsRef<Path>) -> io::Result<File> {
    attempt("write", path.as_ref(), |path| File::create(path))
}

/// Replaces the file: after a crash it holds the old bytes or the new. One writer at a time for each path.
pub fn write_atomically(path: impl AsRef<Path>, bytes: impl AsRef<[u8]>) -> io::Result<()> {
    write_whole(path.as_ref(), 0, |file| file.write_all(bytes.as_ref()))
}

/// The same for a public file.
pub fn write_public(path: impl AsRef<Path>, bytes: impl AsRef<[u8]>) -> io::Result<()> {
    write_whole(path.as_ref(), PUBLIC_FILE, |file| file.write_all(bytes.as_ref()))
}

fn write_whole(path: &Path, at_least: u32, fill: impl Fn(&mut File) -> io::Result<()>) -> io::Result<()> {
    write_group(&[(path, fill)], at_least)
}

/// [`write_atomically`] for many files of one folder, with fewer waits for the disk.
pub fn write_each(files: &[(PathBuf, &[u8])], are_public: bool) -> io::Result<()> {
    let files =
        Vec::from_iter(files.iter().map(|(path, bytes)| (&**path, |it: &mut File| it.write_all(bytes))));
    files.chunks(FILES_AT_ONCE).try_for_each(|it| write_group(it, if are_public { PUBLIC_FILE } else { 0 }))
}

fn write_group(files: &[(&Path, impl Fn(&mut File) -> io::Result<()>)], at_least: u32) -> io::Result<()> {
    let draft = |path: &Path| path.with_added_extension(DRAFT);
    let write = || {
        let mut drafts = Vec::new();
        for (path, fill) in files {
            drafts.push(attempt("write", path, |path| {
                let mut file = File::create(draft(path))?;
                fill(&mut file).and_then(|()| allow(&file, at_least)).map(|()| file)
            })?);
        }
        for ((path, _), file) in files.iter().zip(drafts) {
            attempt("write", path, |_| file.sync_all())?;
        }
        for (path, _) in files {
            attempt("write", path, |path| fs::rename(draft(path), path))?;
        }
        attempt("write", files[0].0, |path| sync_folder(folder_of(path)))
    };
    // On a full disk, leave the operator the room that there was.
    let left = files.iter().map(|(path, _)| draft(path)).filter(|draft| draft.is_file());
    write().inspect_err(|_| left.for_each(|draft| _ = fs::remove_file(draft)))
}

/// Deletes the drafts that a killed writer has left in this folder. Nobody may be writing there.
pub fn remove_drafts(folder: impl AsRef<Path>) -> io::Result<()> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    remove_each(&Vec::from_iter(paths.filter(|path| path.extension().is_some_and(|it| it == DRAFT))))
}

/// A draft under a name of its own, for a file that several processes may write. At first only its owner can read it.
pub struct Draft {
    file: NamedTempFile,
    path: PathBuf,
}

impl Draft {
    /// For the file at this path. Errors here do not name it.
    pub fn of(path: &Path, bytes: &[u8]) -> io::Result<Self> {
        let mut file = NamedTempFile::new_in(folder_of(path))?;
        file.write_all(bytes).map(|()| Self { file, path: path.into() })
    }

    /// For setting its mode or its owner.
    pub fn file(&self) -> &File {
        self.file.as_file()
    }

    /// Puts it in its place, unless a file is there.
    pub fn create(self) -> io::Result<()> {
        self.file().sync_all()?;
        self.file.persist_noclobber(&self.path)?;
        sync_folder(folder_of(&self.path))
    }

    /// Puts it in the place of the file that may be there.
    pub fn replace(self) -> io::Result<()> {
        self.file().sync_all()?;
        self.file.persist(&self.path)?;
        sync_folder(folder_of(&self.path))
    }
}

/// Makes bytes durable that an earlier process wrote. If its sync failed, they can still be read, and a mere sync would succeed
/// without writing them.
pub fn write_again(file: &File, range: Range<u64>) -> io::Result<()> {
    let mut buffer = vec![0; COPY_BYTES];
    for offset in range.clone().step_by(COPY_BYTES) {
        let part = &mut buffer[..(range.end - offset).min(COPY_BYTES as u64) as usize];
        file.read_exact_at(part, offset)?;
        file.write_all_at(part, offset)?;
    }
    file.sync_data()
}

/// Syncs a file or a folder, and then gives it another name. A file that had that name is replaced.
pub fn rename(from: impl AsRef<Path>, to: impl AsRef<Path>) -> io::Result<()> {
    attempt("rename", from.as_ref(), |from| {
        File::open(from)?.sync_all()?;
        move_synced(from, to.as_ref())
    })
}

/// The same for a draft that becomes a public file.
pub fn publish(draft: impl AsRef<Path>, path: impl AsRef<Path>) -> io::Result<()> {
    attempt("write", path.as_ref(), |path| {
        let file = File::open(&draft)?;
        allow(&file, PUBLIC_FILE)?;
        file.sync_all()?;
        move_synced(draft.as_ref(), path)
    })
}

fn move_synced(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    sync_folder(folder_of(to))?;
    if folder_of(from) == folder_of(to) { Ok(()) } else { sync_folder(folder_of(from)) }
}

/// Deletes a file, or a folder with all that it holds, if there is one. A crash may leave a part of a folder.
pub fn remove(path: impl AsRef<Path>) -> io::Result<()> {
    remove_each(&[path])
}

/// The same for many in one folder.
pub fn remove_each(paths: &[impl AsRef<Path>]) -> io::Result<()> {
    paths.iter().try_for_each(|path| attempt("delete", path.as_ref(), unlink))?;
    let Some(first) = paths.first() else { return Ok(()) };
    attempt("delete", first.as_ref(), |path| unless_missing(sync_folder(folder_of(path))))
}

/// Deletes a folder with all that it holds, and fails on anything else.
pub fn remove_folder(path: impl AsRef<Path>) -> io::Result<()> {
    attempt("delete", path.as_ref(), |path| {
        fs::remove_dir_all(path).and_then(|()| sync_folder(folder_of(path)))
    })
}

/// Deletes a folder, and fails unless it is empty.
pub fn remove_empty_folder(path: impl AsRef<Path>) -> io::Result<()> {
    attempt("delete", path.as_ref(), |path| fs::remove_dir(path).and_then(|()| sync_folder(folder_of(path))))
}

fn unlink(path: &Path) -> io::Result<()> {
    let delete =
        |it: fs::Metadata| if it.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) };
    unless_missing(path.symlink_metadata().and_then(delete))
}

fn unless_missing(outcome: io::Result<()>) -> io::Result<()> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}

/// Moves a damaged file or folder out of the way, to `NAME.damaged-TIME`, and gives that path.
pub fn set_aside(path: impl AsRef<Path>) -> io::Result<PathBuf> {
    attempt("set aside", path.as_ref(), |path| {
        let aside = path.with_added_extension(format!("damaged-{}", now_us()));
        move_synced(path, &aside).map(|()| aside)
    })
}

/// Shortens a file to `length`, once all that follows is in the file `aside`.
pub fn set_tail_aside(path: impl AsRef<Path>, length: u64, aside: impl AsRef<Path>) -> io::Result<()> {
    let mut tail = attempt("read", path.as_ref(), |path| File::open(path))?;
    tail.seek(SeekFrom::Start(length))?;
    write_whole(aside.as_ref(), 0, |copy| io::copy(&mut &tail, copy).map(drop))?;
    truncate(path, length)
}

/// Shortens a file for good.
pub fn truncate(path: impl AsRef<Path>, length: u64) -> io::Result<()> {
    attempt("shorten", path.as_ref(), |path| {
        let file = File::options().write(true).open(path)?;
        file.set_len(length).and_then(|()| file.sync_all())
    })
}

/// Makes a file that somebody else wrote durable, with its name. It may be a copy that was made a moment ago.
pub fn sync(path: impl AsRef<Path>) -> io::Result<()> {
    attempt("sync", path.as_ref(), |path| {
        File::open(path)?.sync_all()?;
        sync_folder(folder_of(path))
    })
}

/// The same without its name, for many files that share one [`sync_folder`].
pub fn sync_contents(path: impl AsRef<Path>) -> io::Result<()> {
    attempt("sync", path.as_ref(), |path| File::open(path)?.sync_all())
}

/// Makes the names in a folder durable.
pub fn sync_folder(folder: impl AsRef<Path>) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

/// The folder that holds a file: `.` for a bare name.
pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Adds these bits to a file's mode.
fn allow(file: &File, bits: u32) -> io::Result<()> {
    let mode = file.metadata()?.permissions().mode();
    if mode & bits == bits {
        return Ok(());
    }
    match file.set_permissions(Permissions::from_mode(mode | bits)) {
        // Some storage has no modes but those that it was mounted with.
        Err(error) if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::Unsupported) => Ok(()),
        outcome => outcome,
    }
}

fn attempt<T>(verb: &str, path: &Path, act: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    act(path).map_err(|error| explain(format!("cannot {verb} {}", path.display()), error))
}
