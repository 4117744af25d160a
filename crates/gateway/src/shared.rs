//! What the HTTP handlers and the indexer share.

use std::{sync::Arc, time::Duration};

use federation::RequestId;
use follower::{Progress, Writer};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};

use crate::{
    answers,
    api::{Problem, Replicas},
    places::Places,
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

    /// Why the index has no decision on this id.
    pub fn missing(&self, view: &View, what: &'static str, id: RequestId) -> Problem {
        if view.index.start().may_lack(id) {
            return view.archived();
        }
        if self.is_caught_up() { Fault::NotFound(what) } else { Fault::CatchingUp }.at(view.state.position())
    }

    /// The problem to answer with, at the newest position.
    pub fn problem(&self, fault: Fault) -> Problem {
        fault.at(self.view().state.position())
    }
}
