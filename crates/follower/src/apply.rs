//! Applying one block to a state.

use std::sync::Arc;

use bulletin::Block;
use federation::{Body, Entry, Key, PlanNumber, State, Statement, planner::Timing};

use crate::{Error, Federation, Update, snapshots::Snapshot};

pub(crate) fn apply(
    federation: &Federation,
    tip: &mut Snapshot,
    block: &Block,
    entries: &[Entry],
) -> Result<Update, Error> {
    if entries.len() < block.entries.len() {
        metrics::counter!("follower_junk_entries_total")
            .increment((block.entries.len() - entries.len()) as u64);
    }
    let events = federation.apply(Arc::make_mut(&mut tip.state), block, entries)?;
    assert_eq!(tip.state.position().0, block.height, "the reader skips no block");
    tip.hash = block.hash;
    Ok(Update {
        state: Arc::clone(&tip.state),
        hash: block.hash,
        events,
        timings: entries.iter().filter_map(|entry| timing(&tip.state, entry)).collect(),
        caught_up: false,
        synced: None,
        confirmed: false,
    })
}

/// What a member says with the signatures that the log has kept.
fn timing(state: &State, entry: &Entry) -> Option<(Key, PlanNumber, Timing)> {
    let Body::Statement(Statement::Signed { number, signatures, timing }) = entry.body() else { return None };
    let is_kept = state.vault().flight(*number)?.signatures() == Some(signatures);
    (is_kept && state.is_serving(entry.author())).then_some((*entry.author(), *number, *timing))
}
