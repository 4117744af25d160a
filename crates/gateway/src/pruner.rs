//! Keeps a gateway's folder within its `disk_limit_mb`, by dropping archived volumes from its index.

use std::{convert::Infallible, path::PathBuf, sync::Arc};

use federation::{Volume, withdrawals::MAX_CLOCK_LEAD_MS};
use follower::{
    Federation,
    bound::{Limit, bytes_in},
};

use crate::{index::Sweeper, shared::Gateway, view::View};

/// A sweep reads the whole index, so each drops one part in this many of its volumes.
const PARTS: usize = 4;

pub(crate) struct Pruner {
    pub gateway: Arc<Gateway>,
    pub federation: Federation,
    pub sweeper: Sweeper,
    pub data_dir: PathBuf,
    pub limit: Limit,
}

impl Pruner {
    pub async fn run(self) -> Infallible {
        // A crash may have cut the last sweep short.
        let mut is_swept = self.gateway.view().index.origin().is_none();
        self.gateway.disk_alarm.keep_trying(async || self.prune(&mut is_swept).await).await
    }

    /// Says whether it has pruned.
    async fn prune(&self, is_swept: &mut bool) -> Result<bool, String> {
        let bytes = bytes_in(&self.data_dir);
        if !self.limit.is_near(bytes + self.sweeper.room()) {
            return Ok(false);
        }
        let view = self
            .view_once(|view| view.state.position() == view.index.position() && view.is_confirmed())
            .await;
        let mut start = view.index.start();
        if *is_swept {
            match self.first_to_keep(&view).await.map_err(|error| error.to_string())? {
                Ok(volume) => start = view.index.start_of(&volume, &view.state),
                Err(reason) => return self.limit.check(bytes, reason).map(|()| false),
            }
            *self.gateway.wanted_start.lock() = start;
        }
        drop(view);
        *is_swept = false;
        let view = self.view_once(|view| view.index.start().position >= start.position).await;
        self.sweeper.sweep(&view.index).map_err(|error| error.to_string())?;
        drop(view);
        for step in [Sweeper::compact, Sweeper::flush] {
            // Until the next view, the last one still holds what is gone.
            let position = self.gateway.view().state.position();
            self.view_once(|view| view.state.position() > position + 1).await;
            step(&self.sweeper).map_err(|error| error.to_string())?;
        }
        tracing::info!(history_after = %start.position, "pruned the index");
        *is_swept = true;
        Ok(true)
    }

    async fn view_once(&self, is_wanted: impl Fn(&Arc<View>) -> bool) -> Arc<View> {
        Arc::clone(&self.gateway.views.subscribe().wait_for(is_wanted).await.expect("the sender is borrowed"))
    }

    /// The volume with which the index should now begin, or else why it must keep its oldest. It keeps the last two, and
    /// every decision on a request that a client may still be sending.
    async fn first_to_keep(
        &self,
        View { state, index, .. }: &View,
    ) -> Result<Result<Arc<Volume>, &'static str>, follower::Error> {
        let oldest = state.volumes().filter(|volume| volume.base <= index.start().position).count() - 1;
        let held: Vec<_> = state.volumes().skip(oldest).collect();
        let lifetime_ms = state.params().request_lifetime_s * 1_000 + MAX_CLOCK_LEAD_MS;
        let mut first = Err("all that its index holds is recent");
        for three in held.windows(3).take(held.len().div_ceil(PARTS)) {
            if state.now().since(three[1].opened) <= lifetime_ms {
                break;
            } else if !self.federation.is_archived(three[0]).await? {
                return Ok(first.or(Err("its oldest volume is not archived")));
            }
            first = Ok(Arc::clone(three[1]));
        }
        Ok(first)
    }
}
