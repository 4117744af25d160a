//! Watches the certificates that consensus forms, on their way to the block store.

use std::sync::{Arc, Mutex};

use commonware_actor::Feedback;
use commonware_consensus::{
    Reporter, Viewable,
    simplex::{scheme::ed25519::Scheme, types::Activity},
};
use commonware_cryptography::sha256::Digest;
use tokio::time::Instant;

use super::patience::Patience;
use crate::lock;

#[derive(Clone)]
pub(super) struct Observer<R> {
    pub store: R,
    pub patience: Arc<Mutex<Patience>>,
}

impl<R: Reporter<Activity = Activity<Scheme, Digest>>> Reporter for Observer<R> {
    type Activity = R::Activity;

    fn report(&mut self, activity: Self::Activity) -> Feedback {
        match &activity {
            Activity::Notarization(_) | Activity::Nullification(_) => {
                let mut patience = lock(&self.patience);
                patience.view_ended(activity.view().get(), Instant::now());
                metrics::gauge!("bulletin_timeout_stretch").set(patience.stretch());
            }
            Activity::Finalization(_) => lock(&self.patience).view_finalized(Instant::now()),
            _ => {}
        }
        self.store.report(activity)
    }
}
