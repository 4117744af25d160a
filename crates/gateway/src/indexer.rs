//! Takes each block of the log into the index, publishes the new view, and only then wakes the requests that the
//! block decided. So a client that has its answer finds it in every later read.
//!
//! The follower gives only confirmed blocks, so a losing branch never gets here. The exception is the last blocks before
//! a change of the rules, which only the next release can see confirmed. They are indexed for it, and not shown.

use std::{
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};

use federation::{Event, Timestamp};
use follower::{Follower, Update};
use tokio::{runtime::Handle, task::JoinHandle, time::interval};

use crate::{
    Error,
    index::{Decision, Index},
    shared::Gateway,
    view::View,
    waiters::News,
};

/// The pause between two runs of old events, which leaves the thread and the disk to new blocks.
const FILE_OLD_EVENTS_EVERY: Duration = Duration::from_millis(20);

pub(crate) struct Indexer {
    pub gateway: Arc<Gateway>,
    pub index: Index,
}

impl Indexer {
    /// Runs on a thread of its own, so that a slow disk holds up no request on its way to the log.
    pub fn spawn(
        mut self,
        mut follower: Follower,
        shutdown: impl Future<Output = ()> + Send + 'static,
    ) -> JoinHandle<Result<(), Error>> {
        let work = async move {
            let mut shutdown = pin!(shutdown);
            let (mut filing, mut has_unfiled) = (interval(FILE_OLD_EVENTS_EVERY), true);
            loop {
                tokio::select! {
                    update = follower.next() => {
                        // The events of a state that went wrong are in the index.
                        if let Err(follower::Error::Diverged(_) | follower::Error::Outvoted(_)) = update {
                            self.index.discard()?;
                        }
                        let update = update?;
                        self.take(&update)?;
                        if update.state.is_snapshot_due() {
                            self.index.sync()?;
                            follower.has_stored(update.state.position());
                        }
                    }
                    _ = filing.tick(), if has_unfiled => {
                        let state = follower.state();
                        has_unfiled = state.position() != self.index.position() || self.index.file_older(&state)?;
                        filing.reset();
                    }
                    () = &mut shutdown => return Ok(()),
                }
            }
        };
        tokio::task::spawn_blocking(|| Handle::current().block_on(work))
    }

    fn take(&mut self, update: &Update) -> Result<(), Error> {
        let Update { state, events, caught_up, confirmed, .. } = update;
        let (position, time) = (state.position(), state.now());
        self.index.take(update)?;
        self.index.begin_at(*self.gateway.wanted_start.lock())?;
        let is_level = position == self.index.position();
        // On a log that stands still, it is chance whether the present is proven before the last block gets here.
        let started = self.gateway.view().started
            || (*confirmed && *caught_up && is_level && self.gateway.progress.is_live());
        self.gateway.waits.lock().take(update, (Instant::now(), Timestamp(service::now_ms())), started);
        if !confirmed {
            return Ok(());
        }
        self.gateway.places.fit(state, events);
        let view = View { state: Arc::clone(state), index: self.index.snapshot(), started };
        self.gateway.views.send_replace(Arc::new(view));

        for event in events {
            if let Some(decision) = Decision::of(event, position, time) {
                self.gateway.waiters.tell(&decision.request.clone(), News::Decided(decision));
            } else if let Event::Deferred { request, reason } = event {
                self.gateway.waiters.tell(request, News::Deferred(*reason));
            }
        }
        Ok(())
    }
}
