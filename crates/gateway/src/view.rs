//! What an answer is made from: the state and the index, at one position of the log.

use std::sync::Arc;

use federation::State;

use crate::{api::List, index::Snapshot};

/// The federation at one position of the log. Each answer is made from one view.
pub(crate) struct View {
    pub state: Arc<State>,
    /// Never behind `state`, and level with it once `started`.
    pub index: Snapshot,
    /// Whether the gateway has caught up since it started. Until then, a read could go back on an earlier answer.
    pub started: bool,
}

impl View {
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

    /// These items, with the position that they reflect.
    pub fn list<T>(&self, items: impl IntoIterator<Item = T>) -> List<T> {
        List { position: self.state.position(), items: items.into_iter().collect() }
    }
}
