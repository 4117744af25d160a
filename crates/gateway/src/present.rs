//! Whether a view is the present: whether it has all that any gateway had shown when a call came. A poll of the members
//! proves that. This bounds the wait for it, and knows why it fails.

use std::{convert::Infallible, sync::Arc, time::Duration};

use federation::Position;
use follower::Progress;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use crate::view::View;

/// How long a call waits. It outlasts a change of leader, and is less than a client waits for an answer.
const PATIENCE: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_millis(20);

type Views = watch::Sender<Arc<View>>;

/// What keeps this gateway from the present, if anything.
#[derive(Default)]
pub(crate) struct Present {
    /// Since when blocks have waited for the members in vain, if the log has gone on growing for longer than a call waits.
    /// The last blocks before an outage of the replicas wait too, and say nothing against the members.
    unconfirmed_since: Mutex<Option<Instant>>,
    /// Whether the log stands still, and the last poll has failed too.
    is_cut_off: Mutex<bool>,
}

impl Present {
    /// Waits until the newest view is the present, and says whether that came about in time. A client of a gateway that
    /// is known to have lost the log or the members should go elsewhere at once.
    pub async fn is_reached(&self, progress: &Progress, views: &Views) -> bool {
        let is_hopeless = *self.is_cut_off.lock() || self.unconfirmed_for().is_some();
        !is_hopeless && poll(progress, views).await
    }

    /// For how long the members have confirmed nothing although the log has grown.
    pub fn unconfirmed_for(&self) -> Option<Duration> {
        self.unconfirmed_since.lock().map(|since| since.elapsed())
    }

    pub async fn run(&self, progress: &Progress, views: &Views) -> Infallible {
        tokio::select! {
            never = self.watch_confirmations(progress) => never,
            never = self.watch_stalls(progress, views) => never,
        }
    }

    async fn watch_confirmations(&self, progress: &Progress) -> Infallible {
        let (mut before, mut since) = ((Position(0), Position(0)), Instant::now());
        loop {
            let (confirmed, newest) = (progress.confirmed(), progress.newest().position());
            if confirmed != before.0 || before.1 <= confirmed {
                since = Instant::now();
                *self.unconfirmed_since.lock() = None;
            } else if newest != before.1 && since.elapsed() >= PATIENCE {
                *self.unconfirmed_since.lock() = Some(since);
            }
            before = (confirmed, newest);
            sleep(LOOK_EVERY).await;
        }
    }

    /// A poll needs no new block, so silence alone does not show that reads must fail.
    async fn watch_stalls(&self, progress: &Progress, views: &Views) -> Infallible {
        loop {
            let is_cut_off = progress.stalled_for().is_some() && !poll(progress, views).await;
            *self.is_cut_off.lock() = is_cut_off;
            if !is_cut_off {
                sleep(PATIENCE / 3).await;
            }
        }
    }
}

async fn poll(progress: &Progress, views: &Views) -> bool {
    let reach = async {
        let present = progress.present().await;
        views.subscribe().wait_for(|view| view.state.position() >= present).await.is_ok()
    };
    timeout(PATIENCE, reach).await.unwrap_or(false)
}
