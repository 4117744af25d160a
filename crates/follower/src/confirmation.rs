//! Asks the members about a log that has been replayed without them. Replicas alone cannot tell that the members have left it.

use std::{convert::Infallible, sync::Arc};

use bulletin::Hash;
use federation::{Card, State};

use crate::{
    Error, Federation, Progress, Reader, Run, apply::apply, poller::Poller, progress::Shared,
    snapshots::Snapshot,
};

/// Members that have lately reported on this log are more likely slow than gone.
const TRIES_FOR_THE_PRESENT: usize = 5;

impl Federation {
    /// Whether the members are seen, within a few seconds, to confirm the block with this hash, which has led to this state.
    pub async fn is_confirmed(&self, state: Arc<State>, hash: Hash) -> bool {
        let (position, mut reader) = (state.position(), Reader::after(self, &state, hash));
        let is_present = |card: &Card| state.is_present(&card.identity).then_some(());
        let tries = if state.reached_by_quorum(is_present).is_some() { TRIES_FOR_THE_PRESENT } else { 1 };
        let shared = Arc::new(Shared::new(Arc::clone(&state), hash, reader.sight(), false));
        let (progress, mut tip) = (Progress(Arc::clone(&shared)), Snapshot { state, hash });
        // The members name later blocks, which count only once they have been read.
        let mut read_on = async || -> Result<Infallible, Error> {
            loop {
                let (block, entries) = Run::open_one(reader.next().await?, &self.genesis.id);
                apply(self, &mut tip, &block, &entries)?;
                shared.extend([(Arc::clone(&tip.state), tip.hash)]);
                reader.turn_to(tip.state.volume());
            }
        };
        let ask = async {
            for _ in 0..tries {
                progress.confirmed_soon(position).await;
            }
        };
        tokio::select! {
            () = ask => {}
            Err(_) = read_on() => {}
            never = Poller::new(self.clone(), Arc::clone(&shared), None).run() => match never {},
        }
        progress.confirmed() >= position
    }
}
