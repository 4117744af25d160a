//! Which finished volumes a replica's own archive holds today. Others delete their copies on that word.
//!
//! A file counts once all of it has been verified, and only for as long as it is seen to be there, unchanged. An archive can take
//! hours to read, so what has been verified is noted in the data folder.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use federation::{Digest, Volume};
use follower::{Federation, census::Runs};
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, time::sleep};

const FILE: &str = "verified.json";
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Storage that hangs for this long counts as gone.
const LOOK_HOLDS_FOR: Duration = Duration::from_secs(20);
/// Rot leaves a file's times as they were, so each is read again after 30 days.
const READ_AGAIN_MS: u64 = 30 * 86_400_000;
/// The same for a file that has failed, since its storage may only have been out of reach.
const RETRY_MS: u64 = 600_000;

/// The last look at the archive. Clones share it.
#[derive(Clone)]
pub(super) struct Inventory(watch::Sender<Look>);

struct Look {
    at: Instant,
    /// The first volume that had not ended by then.
    current: u64,
    /// Those that have a file, sound or not.
    seen: Runs,
    sound: Runs,
    faults: BTreeMap<u64, String>,
}

/// What came of reading a volume's file.
#[derive(Serialize, Deserialize)]
struct Reading {
    of: Subject,
    at_ms: u64,
    outcome: Result<(), String>,
}

/// A reading holds only while all of this is the same.
#[derive(PartialEq, Serialize, Deserialize)]
struct Subject {
    last_hash: Digest,
    inode: u64,
    bytes: u64,
    changed: (i64, i64),
}

type Readings = BTreeMap<u64, Reading>;

impl Look {
    fn begin(current: u64) -> Self {
        Self {
            at: Instant::now(),
            current,
            seen: Runs::default(),
            sound: Runs::default(),
            faults: BTreeMap::new(),
        }
    }
}

impl Inventory {
    pub fn new() -> Self {
        Self(watch::Sender::new(Look::begin(0)))
    }

    /// It has yet to look for the files of this volume and later ones. Storage that hangs leaves none to wait for.
    pub fn looked_before(&self) -> u64 {
        let look = self.0.borrow();
        if look.at.elapsed() < LOOK_HOLDS_FOR { look.current } else { u64::MAX }
    }

    /// The volumes whose files are bad.
    pub fn faulty(&self) -> Vec<u64> {
        self.0.borrow().faults.keys().copied().collect()
    }

    /// The volumes whose files are sound.
    pub fn sound(&self) -> Runs {
        self.if_fresh(|look| &look.sound)
    }

    /// Those that have a file, sound or not. Only this module's thread looks, so that storage which hangs stops nothing else.
    pub fn seen(&self) -> Runs {
        self.if_fresh(|look| &look.seen)
    }

    fn if_fresh(&self, part: fn(&Look) -> &Runs) -> Runs {
        let look = self.0.borrow();
        if look.at.elapsed() < LOOK_HOLDS_FOR { part(&look).clone() } else { Runs::default() }
    }

    /// What is wrong with the first bad file from this volume on.
    pub fn fault_from(&self, volume: u64) -> Option<String> {
        self.0.borrow().faults.range(volume..).next().map(|(_, fault)| fault.clone())
    }

    /// Gives a test of whether files have come, gone or become sound since it was last made.
    pub fn changes(&self) -> impl FnMut() -> bool {
        let now = || (self.looked_before(), self.seen(), self.sound());
        let mut last = now();
        move || std::mem::replace(&mut last, now()) != last
    }

    /// It blocks, so it needs a thread of its own.
    pub async fn keep_current(&self, federation: &Federation, data_dir: &Path) -> Infallible {
        let note = data_dir.join(FILE);
        let noted = fs::read(&note).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
        let mut readings: Readings = noted.unwrap_or_default();
        readings.retain(|_, reading| reading.outcome.is_ok());
        loop {
            let Some((volume, path, of)) = self.look(federation, &readings) else {
                sleep(LOOK_EVERY).await;
                continue;
            };
            let keep_looking = async {
                loop {
                    sleep(LOOK_EVERY).await;
                    self.look(federation, &readings);
                }
            };
            let outcome = tokio::select! {
                outcome = federation.secure(&volume, &path) => outcome.map_err(|error| error.to_string()),
                never = keep_looking => never,
            };
            if let Err(fault) = &outcome {
                tracing::warn!(volume = volume.number, "this file does not count as a copy: {fault}");
            }
            readings.insert(volume.number, Reading { of, at_ms: service::now_ms(), outcome });
            let text = serde_json::to_vec(&readings).expect("it is plain data");
            let _only_saves_time = service::disk::write_atomically(&note, text);
        }
    }

    /// Looks at each file, and gives the newest that is due to be read.
    fn look(&self, federation: &Federation, readings: &Readings) -> Option<(Volume, PathBuf, Subject)> {
        let (mut look, mut due) = (Look::begin(federation.volume().number), None);
        for volume in federation.volumes() {
            let Some((path, subject)) = find(federation, &volume) else { continue };
            look.seen.push(volume.number);
            let reading = readings.get(&volume.number).filter(|reading| reading.of == subject);
            match reading.map(|reading| &reading.outcome) {
                Some(Ok(())) => look.sound.push(volume.number),
                Some(Err(fault)) => _ = look.faults.insert(volume.number, fault.clone()),
                None => {}
            }
            if reading.is_none_or(Reading::is_old) {
                due = Some((Volume::clone(&volume), path, subject));
            }
        }
        self.0.send_replace(look);
        due
    }
}

impl Reading {
    fn is_old(&self) -> bool {
        service::now_ms().abs_diff(self.at_ms) > if self.outcome.is_ok() { READ_AGAIN_MS } else { RETRY_MS }
    }
}

/// The file of a volume, if it has ended and has one.
fn find(federation: &Federation, volume: &Volume) -> Option<(PathBuf, Subject)> {
    let (last_hash, path) = (Digest(federation.ordered_end(volume)?.1), federation.archived(volume)?);
    let file = path.metadata().ok()?;
    let changed = (file.ctime(), file.ctime_nsec());
    Some((path, Subject { last_hash, inode: file.ino(), bytes: file.len(), changed }))
}
