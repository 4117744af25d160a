//! The one module that creates, renames, shortens and deletes files.
//!
//! **What a function here has done outlasts a power cut once it returns.** So a caller that writes the new before it removes the
//! old never loses both. Only a *draft* is not durable, until [`rename`] or [`publish`] gives it its name.
//!
//! A node's own files follow the umask. What one user writes for others is *public*, and anyone may read it whatever the umask.
//! Every error names its path, and keeps its kind.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Seek, SeekFrom, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use crate::{explain, now_us};

const PUBLIC_FILE: u32 = 0o644;
const PUBLIC_FOLDER: u32 = 0o755;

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

fn write_whole(path: &Path, at_least: u32, fill: impl FnOnce(&mut File) -> io::Result<()>) -> io::Result<()> {
    let draft = path.with_added_extension("tmp");
    let written = attempt("write", path, |path| {
        let mut file = File::create(&draft)?;
        fill(&mut file)?;
        allow(&file, at_least)?;
        file.sync_all()?;
        move_synced(&draft, path)
    });
    // On a full disk, leave the operator the room that there was.
    written.inspect_err(|_| _ = fs::remove_file(&draft))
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
    attempt("delete", path.as_ref(), |path| match unlink(path).and_then(|()| sync_folder(folder_of(path))) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    })
}

fn unlink(path: &Path) -> io::Result<()> {
    let delete =
        |it: fs::Metadata| if it.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) };
    match path.symlink_metadata().and_then(delete) {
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
    write_whole(aside.as_ref(), 0, |copy| io::copy(&mut tail, copy).map(drop))?;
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
