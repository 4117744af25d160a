//! How nodes keep their disks bounded. One rule holds for all: **a node deletes what it has of a volume only once that is
//! archived**, and otherwise keeps it and raises an [`Alarm`].
//!
//! | Node | Deletes | When |
//! |---|---|---|
//! | a replica | its oldest volumes | its own archive holds them, and its folder nears its [`Limit`] |
//! | a gateway | the oldest part of its index | they [are archived](Federation::is_archived), and its folder nears its limit |
//! | a signer | all but the last two volumes | they are archived |

use std::{
    convert::Infallible, io, num::NonZero, os::unix::fs::MetadataExt, path::Path, sync::Arc, thread,
    time::Duration,
};

use federation::Volume;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};
use walkdir::WalkDir;

use crate::{Error, Federation, census::Census};

const GAUGE: &str = "node_disk_unbounded";
const LOOK_EVERY: Duration = Duration::from_secs(1);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);
/// A try can read a whole volume, so a failure is followed by a pause that is this many times as long.
const PAUSES_PER_TRY: u32 = 4;
/// A try also takes long if the node is suspended, or its storage hangs.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

/// The most that a data folder should hold, in megabytes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Limit(pub NonZero<u32>);

impl Limit {
    /// The same in bytes.
    pub fn bytes(self) -> u64 {
        u64::from(self.0.get()) * 1_000_000
    }

    /// Whether a folder that needs this much should be pruned. A tenth is left for what comes meanwhile.
    pub fn is_near(self, bytes: u64) -> bool {
        bytes > self.bytes() / 10 * 9
    }

    /// Fails, with the reason why nothing is pruned, if a folder of this size is over the limit.
    pub fn check(self, bytes: u64, reason: &str) -> Result<(), String> {
        match bytes > self.bytes() {
            true => Err(format!("its data folder is over `disk_limit_mb`, and {reason}")),
            false => Ok(()),
        }
    }
}

/// The room that a folder's files take. Those that are deleted meanwhile do not count. It blocks.
pub fn bytes_in(folder: &Path) -> u64 {
    let files = WalkDir::new(folder).into_iter().filter_map(|file| file.ok()?.metadata().ok());
    files.map(|file| file.blocks() * 512).sum()
}

/// Why a node cannot bound its disk. Clones share it.
#[derive(Clone)]
pub struct Alarm(Arc<Mutex<Option<String>>>);

impl Default for Alarm {
    fn default() -> Self {
        metrics::describe_gauge!(
            GAUGE,
            "1 while this node keeps data that it should prune. Its log says why."
        );
        metrics::gauge!(GAUGE).set(0);
        Self(Arc::default())
    }
}

impl Alarm {
    /// Raises it for a failure, and else clears it.
    pub fn follow<T>(&self, outcome: &Result<T, String>) {
        let reason = outcome.as_ref().err();
        metrics::gauge!(GAUGE).set(u8::from(reason.is_some()));
        let before = std::mem::replace(&mut *self.0.lock(), reason.cloned());
        if let Some(reason) = reason.filter(|reason| before.as_ref() != Some(reason)) {
            tracing::warn!("this node cannot bound its disk: {reason}. See \"Disks fill up\" in the runbook");
        }
    }

    /// Repeats a step of pruning, which says whether it has got anywhere, and follows its outcomes.
    pub async fn keep_trying(&self, mut step: impl AsyncFnMut() -> Result<bool, String>) -> Infallible {
        loop {
            let started = Instant::now();
            let outcome = step().await;
            self.follow(&outcome);
            if outcome != Ok(true) {
                sleep(LONGEST_PAUSE.min(LOOK_EVERY + started.elapsed() * PAUSES_PER_TRY)).await;
            }
        }
    }

    /// Whether the last outcome was a failure.
    pub fn is_raised(&self) -> bool {
        self.0.lock().is_some()
    }
}

impl Federation {
    /// Whether a finished volume is whole in an honest replica's archive, or else in this node's own.
    pub async fn is_archived(&self, volume: &Volume) -> Result<bool, Error> {
        let is_at_replicas = async || Census::take(self, None).await.is_archived(volume.number);
        if is_at_replicas().await {
            return Ok(true);
        }
        let is_here = async {
            let Some(path) = self.look_up_archived(volume).await? else { return Ok(false) };
            self.secure(volume, &path).await.map(|()| true)
        };
        // This node's archive may hang, while the replicas fill theirs.
        let reaches_replicas = async {
            loop {
                sleep(ASK_AGAIN_AFTER).await;
                if is_at_replicas().await {
                    return Ok(true);
                }
            }
        };
        tokio::select! {
            outcome = is_here => outcome,
            outcome = reaches_replicas => outcome,
        }
    }
}

/// Runs work that may block, at a low priority and on threads of its own, until the result is dropped.
pub fn in_background(work: impl AsyncFnOnce() -> Infallible + Send + 'static) -> io::Result<impl Drop> {
    let (running, stopped) = oneshot::channel::<Infallible>();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    thread::Builder::new().name("pruning".into()).spawn(move || {
        service::lower_thread_priority();
        runtime.block_on(futures::future::select(stopped, std::pin::pin!(work())));
    })?;
    Ok(running)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_try_that_has_hung_for_an_hour_is_soon_followed_by_another() {
        let (alarm, hour, mut tries) = (Alarm::default(), Duration::from_secs(3600), 0);
        let trying = alarm.keep_trying(async || {
            tries += 1;
            sleep(hour).await;
            Ok(false)
        });
        tokio::time::timeout(hour + 2 * LONGEST_PAUSE, trying).await.unwrap_err();
        assert_eq!(tries, 2);
    }
}
