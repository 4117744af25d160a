//! A volume's file as one source of its blocks. The file may be missing, bad or on storage that hangs, and may be put right at any
//! time. So only threads of its own touch it, and they keep looking for as long as the volume is read.

use std::{
    future::pending,
    path::PathBuf,
    sync::{
        Arc, Weak,
        mpsc::{RecvTimeoutError, channel},
    },
    thread,
    time::{Duration, Instant},
};

use bulletin::{Block, Hash};
use federation::{Position, Volume};
use tokio::{
    runtime::Handle,
    sync::{mpsc, watch},
    task::JoinSet,
    time::sleep,
};

use crate::{Error, Federation, anchor::Anchor, files::stamp};

/// How many blocks are read from a file ahead of their use.
const READ_AHEAD: usize = 64;
/// The archive has this long for each block, before the replicas are heard too.
const HEAD_START: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A file that has failed, and has not changed since, is read again this often.
const RETRY_AFTER: Duration = Duration::from_secs(30);

enum Found {
    Block(Block),
    NoFile,
    Fault(PathBuf, String),
}

/// One volume's verified blocks, with their heights in the volume, from the archive or a cut's file.
pub(crate) struct Filed {
    found: mpsc::Receiver<Found>,
    /// The next block, if it has been taken from `found` already.
    ready: Option<Block>,
    base: Position,
    /// The last block that the caller has, from whichever source.
    position: watch::Sender<Position>,
    hash: Option<Hash>,
    /// A cut's file is no mere copy: it says which branch counts, and replicas may serve another.
    is_a_cut: bool,
    /// Whether a file of another branch is only a fault of that file.
    stays: bool,
    path: PathBuf,
    fault: Option<(PathBuf, String)>,
    is_told: bool,
    problem: watch::Sender<Option<String>>,
    /// A task, since the caller's thread may outlive the runtime, and a timer of its own would then panic.
    patience: JoinSet<()>,
    runtime: Handle,
}

impl Filed {
    /// Reads on from this position. The hash there is checked, unless it is `None` or the base's.
    pub fn open(
        federation: &Federation,
        volume: &Arc<Volume>,
        (after, hash): (Position, Option<Hash>),
        stays: bool,
    ) -> Self {
        let ((sender, found), (position, wanted)) = (mpsc::channel(READ_AHEAD), watch::channel(after));
        let own = (federation.clone(), Arc::clone(volume));
        thread::spawn(move || look(&own.0, &own.1, &wanted, &sender));
        Self {
            found,
            ready: None,
            base: volume.base,
            position,
            hash: hash.filter(|_| after > volume.base),
            is_a_cut: federation.in_a_cut(volume, after.since(volume.base).saturating_add(1)).is_some(),
            stays,
            path: federation.archive_path(volume),
            fault: None,
            is_told: false,
            problem: watch::Sender::default(),
            patience: JoinSet::new(),
            runtime: Handle::current(),
        }
    }

    /// Notes the block that the caller has taken, here or elsewhere.
    pub fn pass(&mut self, position: Position, hash: Hash) {
        self.position.send_replace(position);
        self.hash = Some(hash);
    }

    /// The next block, or `None` if the file does not give it promptly. Cancel-safe.
    pub async fn next(&mut self) -> Result<Option<Block>, Error> {
        while self.ready.is_none() {
            if self.found.is_empty() && self.patience.is_empty() && !self.is_a_cut {
                self.patience.spawn_on(async { sleep(HEAD_START).await }, &self.runtime);
            }
            let found = tokio::select! {
                biased;
                found = self.found.recv() => found.unwrap_or(Found::NoFile),
                Some(_) = self.patience.join_next() => Found::Fault(self.path.clone(), "its storage does not answer".into()),
            };
            if !self.patience.is_empty() {
                self.patience = JoinSet::new();
            }
            if !self.take(found)? {
                break;
            }
        }
        Ok(self.ready.take())
    }

    /// Waits until [`Self::next`] has a block, however long that takes, and logs what is wrong meanwhile. Cancel-safe.
    pub async fn has_more(&mut self) -> Result<(), Error> {
        while self.ready.is_none() {
            if !std::mem::replace(&mut self.is_told, true)
                && let Some(error) = self.fault()
            {
                tracing::warn!(%error, "the archive fails, so this needs the replicas until the file is put right");
            }
            let Some(found) = self.found.recv().await else { return pending().await };
            self.take(found)?;
        }
        Ok(())
    }

    /// Why the file gives no more, unless there is none.
    pub fn fault(&self) -> Option<Error> {
        self.fault.as_ref().map(|(path, problem)| Error::file(path, problem))
    }

    /// The same in words for an operator, also if there is none.
    pub fn problem(&self) -> watch::Receiver<Option<String>> {
        self.problem.subscribe()
    }

    /// Says whether the file goes on.
    fn take(&mut self, found: Found) -> Result<bool, Error> {
        let position = *self.position.borrow();
        let (goes_on, fault) = match found {
            Found::NoFile => (false, None),
            Found::Fault(path, problem) => (false, Some((path, problem))),
            Found::Block(block) if block.height - 1 != position.since(self.base) => return Ok(true),
            Found::Block(block) => {
                match self.hash.map(|hash| Anchor { position, hash }.check(block.parent)) {
                    Some(Err(fork)) if self.is_a_cut || !self.stays => return Err(fork.into()),
                    Some(Err(fork)) => (false, Some((self.path.clone(), fork.to_string()))),
                    _ => {
                        self.ready = Some(block);
                        (true, None)
                    }
                }
            }
        };
        self.is_told &= fault == self.fault;
        self.fault = fault;
        let missing = || format!("{} is missing", self.path.display());
        self.problem.send_replace((!goes_on).then(|| self.fault().map_or_else(missing, |it| it.to_string())));
        Ok(goes_on)
    }

    /// Fails unless the replicas may be asked for what the file has not given.
    pub fn check_is_a_copy(&self) -> Result<(), Error> {
        if self.is_a_cut { Err(self.fault().unwrap_or(Error::Stopped)) } else { Ok(()) }
    }
}

/// Has the blocks after `wanted` sent, whenever there is a file to try, until nobody listens. A try that hangs is given up
/// once the file is another, so each file keeps at most one thread.
fn look(
    federation: &Federation,
    volume: &Arc<Volume>,
    wanted: &watch::Receiver<Position>,
    found: &mpsc::Sender<Found>,
) {
    while !found.is_closed() {
        let (path, after) = (federation.archive_path(volume), *wanted.borrow());
        let is_a_cut = federation.in_a_cut(volume, after.since(volume.base).saturating_add(1)).is_some();
        let tried = if is_a_cut { None } else { stamp(&path) };
        let (lease, (ending, end)) = (Arc::new(()), channel());
        let own = (federation.clone(), Arc::clone(volume), found.clone(), Arc::downgrade(&lease));
        thread::spawn(move || ending.send(send_blocks(&own.0, &own.1, after, &own.2, &own.3)));
        let mut ended: Option<Instant> = None;
        while !found.is_closed() {
            if ended.is_none() && end.recv_timeout(LOOK_EVERY) != Err(RecvTimeoutError::Timeout) {
                ended = Some(Instant::now());
            }
            if ended.is_some() {
                thread::sleep(LOOK_EVERY);
            } else if is_a_cut {
                continue;
            }
            if stamp(&path) != tried || ended.is_some_and(|at| at.elapsed() > RETRY_AFTER) {
                break;
            }
        }
    }
}

/// Sends the blocks after this position, and then why there are no more, for as long as its `lease` lasts.
fn send_blocks(
    federation: &Federation,
    volume: &Volume,
    after: Position,
    found: &mpsc::Sender<Found>,
    lease: &Weak<()>,
) -> Option<()> {
    let send = |it| (lease.strong_count() > 0).then(|| found.blocking_send(it).ok())?;
    let Some((path, blocks)) = federation.read_stored(volume, after, None) else {
        return send(Found::NoFile);
    };
    for block in blocks {
        match block {
            Ok(block) => send(Found::Block(block))?,
            Err(Error::File { problem, .. }) => return send(Found::Fault(path, problem)),
            Err(other) => return send(Found::Fault(path, other.to_string())),
        }
    }
    send(Found::Fault(path, "it ends before its volume does".into()))
}
