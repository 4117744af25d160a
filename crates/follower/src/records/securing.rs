//! P1: **a block is synced before anything is signed for it.** A signer's duties get their state from a [`Synced`], and only this
//! file can make one.

use std::{sync::Arc, time::Instant};

use bulletin::Record;
use federation::State;

use super::{Appender, Records};
use crate::{
    Error, Update,
    anchor::{Anchor, Guard, Step},
};

/// The state after a block that is on this signer's disk, and is no older than the anchor that it started with.
///
/// ```compile_fail,E0423
/// fn forge(state: std::sync::Arc<federation::State>) -> follower::Synced {
///     follower::Synced(state)
/// }
/// ```
#[derive(Clone)]
pub struct Synced(Arc<State>);

impl Synced {
    /// The state.
    pub fn into_state(self) -> Arc<State> {
        self.0
    }
}

impl Appender {
    /// Syncs the new ones of these updates' `records`, once there is `room`, and then marks the updates that are covered. It gives the
    /// last of those. There are no records if the blocks come from a file.
    ///
    /// One sync covers a whole run. The records beyond a volume's end are kept too, since one of them may hold its certificate.
    pub fn secure(
        &mut self,
        guard: &mut Guard,
        (volume, records): (u64, &[Record]),
        updates: &mut [Update],
        room: impl FnOnce(&Records) -> Result<(), Error>,
    ) -> Result<Option<Anchor>, Error> {
        let block = |update: &Update| Anchor { position: update.state.position(), hash: update.hash };
        let steps: Vec<_> = updates.iter().map(|it| guard.observe(block(it))).collect::<Result<_, _>>()?;
        let known = steps.iter().filter(|step| !matches!(step, Step::Record(_))).count();
        if let Some(Step::Record(anchor)) = steps.last().filter(|_| !records.is_empty()) {
            room(self.store())?;
            let started = Instant::now();
            self.append(volume, &records[known..], *anchor)?;
            metrics::histogram!("follower_anchor_seconds").record(started.elapsed());
        }
        let mut last = None;
        for (update, step) in updates.iter_mut().zip(steps) {
            if step == Step::Go || step != Step::Wait && !records.is_empty() {
                (update.synced, last) = (Some(Synced(Arc::clone(&update.state))), Some(block(update)));
            }
        }
        Ok(last)
    }
}
