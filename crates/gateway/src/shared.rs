//! What the HTTP handlers and the indexer share.

use std::{sync::Arc, time::Duration};

use follower::{Progress, Writer};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};

use crate::{
    answers,
    api::{Problem, Replicas},
    places::Places,
    present::Present,
    problem::Fault,
    replicas::ReplicaWatch,
    view::View,
    waiters::Waiters,
    waits::WaitHistory,
};

/// One running gateway.
pub(crate) struct Gateway {
    /// The indexer publishes one for each block.
    pub views: watch::Sender<Arc<View>>,
    pub waiters: Waiters,
    pub places: Places,
    pub writer: Writer,
    pub decision_timeout: Duration,
    /// A permit for each open `/v1/events`.
    pub event_streams: Arc<Semaphore>,
    pub progress: Progress,
    pub present: Present,
    pub replica_watch: ReplicaWatch,
    pub waits: Mutex<WaitHistory>,
}

impl Gateway {
    /// The newest view.
    pub fn view(&self) -> Arc<View> {
        Arc::clone(&self.views.borrow())
    }

    /// Whether the newest view is recent. It stops being so by itself when the log is out of reach.
    pub fn is_caught_up(&self) -> bool {
        self.views.borrow().started && self.progress.is_caught_up()
    }

    /// The replicas, as they are now.
    pub fn replicas(&self) -> Replicas {
        answers::replicas::replicas(&self.view().state, &self.replica_watch)
    }

    /// A view that has all that any gateway had confirmed when this was called.
    pub async fn present(&self) -> Result<Arc<View>, Problem> {
        // A client of a gateway that has lost the log should go elsewhere at once.
        let may_reach_it = self.view().started && self.progress.stalled_for().is_none();
        if may_reach_it && self.present.is_reached().await {
            Ok(self.view())
        } else {
            Err(self.problem(Fault::CatchingUp))
        }
    }

    /// The answer that `read` makes: at once if it is a final fact, and otherwise from the present.
    pub async fn final_or_present<T: Send + 'static>(
        &self,
        view: Arc<View>,
        read: impl Fn(&View) -> Result<T, Problem> + Copy + Send + 'static,
        is_final: fn(&T) -> bool,
    ) -> Result<T, Problem> {
        match view.read(read).await {
            Ok(fact) if is_final(&fact) => return Ok(fact),
            Err(problem) if problem.status != 404 => return Err(problem),
            _ => drop(view),
        }
        self.present().await?.read(read).await
    }

    /// The problem to answer with, at the newest position.
    pub fn problem(&self, fault: Fault) -> Problem {
        fault.at(self.view().state.position())
    }
}
