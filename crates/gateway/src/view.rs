//! What an answer is made from: the state and the index, at one position of the log.

use std::sync::{Arc, LazyLock};

use client::api::{List, Page, Problem};
use federation::{Key, Position, RULES, RequestId, State, policies::MAX_ANNOUNCED_LEAD_MS, sheets::Mark};
use tokio::sync::Semaphore;

use crate::{
    index::{Snapshot, Start},
    problem::Fault,
};

/// Lists, streams and dashboards get half of the threads that may block, so that none holds up what a request needs.
static READERS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(std::thread::available_parallelism().map_or(1, usize::from)));

/// The federation at one position of the log. Each answer is made from one view.
pub(crate) struct View {
    pub state: Arc<State>,
    /// Never behind `state`, and level with it once `started`.
    pub index: Snapshot,
    /// Whether the gateway has caught up since it started. Until then, a read could go back on an earlier answer.
    pub started: bool,
}

impl View {
    /// Whether all of the index is confirmed. That is false only around a change of the rules: a release indexes its last
    /// blocks unconfirmed, and may be started again before it hands over. The release of rules 2 did not mark them.
    pub fn is_confirmed(&self) -> bool {
        let first = self.state.volumes().find(|volume| volume.rules == RULES);
        first.is_some_and(|volume| self.index.position() > volume.base.max(self.index.last_unconfirmed()))
    }

    /// The position that an answer from this view may name. Until the gateway has caught up, it cannot know
    /// what it has shown before its start, so it names none.
    pub fn named(&self, position: Position) -> Position {
        if self.started { position } else { Position(0) }
    }

    /// Does work that may wait for the disk, or take long, away from the threads that pass requests on.
    pub async fn read<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let turn = READERS.acquire().await;
        self.look_up(move |view| (work(view), turn).0).await
    }

    /// The same for short work on one request, such as a quote or a proof. It waits for no [`Self::read`].
    pub async fn look_up<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let view = Arc::clone(self);
        match tokio::task::spawn_blocking(move || work(&view)).await {
            Ok(result) => result,
            // The process is ending: it was told to, or the work panicked.
            Err(_) => std::future::pending().await,
        }
    }

    /// Fails unless the index has every block after this one.
    pub fn check_history_after(&self, position: Position) -> Result<(), Problem> {
        if position < self.index.start().position { Err(self.archived()) } else { Ok(()) }
    }

    /// The answer to a question about the time before the index begins.
    pub fn archived(&self) -> Problem {
        Fault::Archived(self.index.start().position).at(self.state.position())
    }

    /// Why the index has no decision of this kind on this id.
    pub fn missing(&self, what: &'static str, account: &Key, id: RequestId) -> Problem {
        let doubt = match self.index.decision(account, id) {
            Some(_of_another_kind) => None,
            None => self.check_never_accepted(account, id).err(),
        };
        doubt.unwrap_or_else(|| Fault::NotFound(what).at(self.state.position()))
    }

    /// For an id on which the index has no decision: fails unless the state or a sheet bears that out. A missing record
    /// proves nothing, and whoever is told that an accepted request has expired will pay again.
    pub fn check_never_accepted(&self, account: &Key, id: RequestId) -> Result<(), Problem> {
        if self.index.start().may_lack(id) {
            return Err(self.archived());
        }
        let (state, is_shown) = (&self.state, self.shows_never_accepted(account, id));
        // Only a cancellation decides a future id, and an index that began later has not seen that.
        let Start { position, time, .. } = self.index.start();
        let may_be_cancelled =
            state.guards().of(account).is_some() && id.time() <= time + MAX_ANNOUNCED_LEAD_MS;
        if !is_shown && position > Position(0) && may_be_cancelled {
            return Err(self.archived());
        } else if !is_shown {
            tracing::error!(%account, %id, "the index has lost a record; delete it, and the gateway rebuilds it");
            return Err(Fault::Unrecorded.at(state.position()));
        }
        Ok(())
    }

    /// Whether the state or a sheet shows that no request with this id has been accepted. That takes no older history.
    pub fn shows_never_accepted(&self, account: &Key, id: RequestId) -> bool {
        let (state, mark) = (&self.state, Mark::new(account, id));
        if !id.expired(state.now(), state.params()) {
            return !state.is_mark_decided(mark);
        }
        let sheet = || self.index.sheet_contents(self.index.sheet_expiring(id.time())?, mark);
        state.open_sheet_shows_lapsed(mark) || sheet().is_some_and(|contents| contents.show_lapsed(mark))
    }

    /// These items of a long list. It claims to be the present only once its caller says so.
    pub fn page<T>(&self, items: Vec<T>, next: String) -> Page<T> {
        let (position, history_after) = (self.state.position(), self.index.start().position);
        Page { position, caught_up: false, history_after, items, next }
    }

    /// These items, with the position that they reflect.
    pub fn list<T>(&self, caught_up: bool, items: impl IntoIterator<Item = T>) -> List<T> {
        List { position: self.state.position(), caught_up, items: items.into_iter().collect() }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::{index::Index, testing};

    #[tokio::test]
    async fn a_look_up_passes_the_reads_that_wait() {
        let folder = tempfile::tempdir().unwrap();
        let index = Index::open(folder.path()).unwrap();
        let view = Arc::new(View { state: testing::state(0, &[]), index: index.snapshot(), started: true });
        let all = std::thread::available_parallelism().unwrap().get();
        let busy = READERS.acquire_many(all as u32).await;
        let (started, start) = std::sync::mpsc::channel();
        let mut read = view.read(move |_| started.send(()).unwrap()).boxed();
        assert!((&mut read).now_or_never().is_none());
        assert!(view.look_up(|view| view.started).await && start.try_recv().is_err());
        drop(busy);
        read.await;
    }
}
