//! Waiting for a killed node to let go of its folder and its ports.
//!
//! A process keeps them until its last thread has ended, and a thread that is writing to a busy disk can take long to end.

use std::{
    fs, io,
    path::{Path, PathBuf},
    thread::sleep,
    time::{Duration, Instant},
};

const PAUSE: Duration = Duration::from_millis(50);
/// A process that takes longer to die is stuck, and needs an operator.
const LONGEST_DEATH: Duration = Duration::from_mins(2);

/// What another process may still have open.
#[derive(Clone, Copy)]
pub(crate) enum Held<'a> {
    File(&'a Path),
    Port(u16),
}

/// Repeats `attempt` while it fails as `busy`: for `patience`, and longer if the holder is dying.
pub(crate) fn outwait<T>(
    held: Held,
    patience: Duration,
    busy: io::ErrorKind,
    mut attempt: impl FnMut() -> io::Result<T>,
) -> io::Result<T> {
    let mut try_for = |span: Duration| {
        let end = Instant::now() + span;
        loop {
            match attempt() {
                Err(error) if error.kind() == busy && Instant::now() < end => sleep(PAUSE),
                outcome => return outcome,
            }
        }
    };
    let is_busy = |outcome: &io::Result<T>| outcome.as_ref().is_err_and(|error| error.kind() == busy);
    let outcome = try_for(patience);
    if !is_busy(&outcome) {
        return outcome;
    }
    // One that is closing its files just now no longer shows them.
    let Some(process) = dying_holder(held) else { return try_for(4 * PAUSE) };
    tracing::warn!(process, "waiting for a process that was stopped to end");
    let outcome = try_for(LONGEST_DEATH);
    if is_busy(&outcome) && dying_holder(held) == Some(process) {
        return Err(io::Error::other(format!("process {process} was stopped, but cannot end")));
    }
    outcome
}

/// A process that has lost its main thread, and whose other threads still have this open. Only Linux tells.
fn dying_holder(held: Held) -> Option<u32> {
    let names = match held {
        Held::File(path) => vec![path.canonicalize().ok()?],
        Held::Port(port) => sockets_on(port),
    };
    let is_dying =
        |it: &Path| fs::read_to_string(it.join("status")).is_ok_and(|it| it.contains("\nState:\tZ"));
    let holds_it = |process: &Path| {
        let mut open = entries(process.join("task")).flat_map(|thread| entries(thread.join("fd")));
        open.any(|descriptor| fs::read_link(descriptor).is_ok_and(|name| names.contains(&name)))
    };
    let holder = entries("/proc".into()).find(|process| is_dying(process) && holds_it(process))?;
    holder.file_name()?.to_str()?.parse().ok()
}

/// The names that the sockets on this port have among a process's open files.
fn sockets_on(port: u16) -> Vec<PathBuf> {
    let tables =
        ["tcp", "tcp6"].map(|name| fs::read_to_string(format!("/proc/net/{name}")).unwrap_or_default());
    let name = |row: &str| {
        let mut columns = row.split_whitespace();
        let (local, inode) = (columns.nth(1)?, columns.nth(7)?);
        local.ends_with(&format!(":{port:04X}")).then(|| format!("socket:[{inode}]").into())
    };
    tables.iter().flat_map(|table| table.lines()).filter_map(name).collect()
}

fn entries(folder: PathBuf) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}
