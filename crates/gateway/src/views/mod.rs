//! Turns a [`View`] into the API's answers.

pub(crate) mod alarms;
pub(crate) mod funds;
pub(crate) mod members;
pub(crate) mod rotation;

use std::sync::Arc;

use federation::{Committee, MemberIndex};

use crate::{
    api::{List, Status},
    node::View,
};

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

    pub fn list<T>(&self, items: impl IntoIterator<Item = T>) -> List<T> {
        List { position: self.state.position(), items: items.into_iter().collect() }
    }

    pub fn status(&self, caught_up: bool) -> Status {
        let state = &self.state;
        Status {
            federation_id: *state.id(),
            position: state.position(),
            time: state.now(),
            caught_up,
            network: state.network(),
            epoch: state.active().map(|active| active.epoch),
            deposit_address: state.active().map(|active| state.address(&active.group_key).to_string()),
            settled_height: state.settled_height(),
            tip: state.tip(),
            fee_rate: state.market_fee_rate(),
            withdrawal_fee: state.params().withdrawal_fee,
            halted: state.is_halted(),
            deferral: state.deferral(),
            next_sequence: state.next_sequence(),
            ceremony: state.newest_ceremony().id,
            rotation: rotation::rotation(state),
            sweeps: rotation::sweeps(self),
            params: state.params().clone(),
        }
    }
}

/// The names of the members that pass a test, in the committee's order.
fn names(committee: &Committee, test: impl Fn(MemberIndex) -> bool) -> Vec<String> {
    committee.iter().filter(|(member, _)| test(*member)).map(|(_, card)| card.name.clone()).collect()
}
