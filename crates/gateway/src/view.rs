//! What an answer is made from: the state and the index, at one position of the log.

use std::sync::Arc;

use federation::{Position, RULES, RequestId, State};

use crate::{
    api::{List, Page, Problem},
    index::Snapshot,
    problem::Fault,
};

/// The federation at one position of the log. Each answer is made from one view.
pub(crate) struct View {
    pub state: Arc<State>,
    /// Never behind `state`, and level with it once `started`.
    pub index: Snapshot,
    /// Whether the gateway has caught up since it started. Until then, a read could go back on an earlier answer.
    pub started: bool,
}

impl View {
    /// False only just after a change of the rules. The release before indexes its last blocks unconfirmed, and any block
    /// that follows them confirms them.
    pub fn is_confirmed(&self) -> bool {
        let first = self.state.volumes().find(|volume| volume.rules == RULES);
        first.is_some_and(|volume| self.index.position() > volume.base)
    }

    /// Does work that may wait for the disk, or take long, away from the threads that pass requests on.
    pub async fn read<T: Send + 'static>(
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

    /// Why the index has no decision on this id.
    pub fn missing(&self, what: &'static str, id: RequestId) -> Problem {
        if self.index.start().may_lack(id) {
            return self.archived();
        }
        Fault::NotFound(what).at(self.state.position())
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
