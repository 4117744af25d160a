//! Posts the contents of agreed blocks: once, and no faster than the log takes them.
//!
//! Anyone can fill a ledger block with deposits, and its chunks then come to megabytes, which every replica must pass on
//! to each of its readers. So only a window of the oldest wanted chunks is posted. It moves on when we see them on the
//! log, which is when they have crossed the same links as everyone else's copies.

use std::{collections::BTreeMap, time::Duration};

use federation::{Digest, Statement, settlement::OUTPUTS_PER_CHUNK};
use service::Retry;

use crate::{
    Action,
    duties::{chain::Chain, step::Step, waves::LogWaves},
    timing::{CHUNK_PATIENCE, CHUNK_PATIENCE_PER_OUTPUT},
};

/// About 150 kB: half of it can be ordered while the other half is being read.
const LEAST_WINDOW_OUTPUTS: usize = 2_000;
/// A wider log has one output in the window for each so many bytes a second, which is 75 ms of its budget. The default then
/// keeps up with a full ledger block a second, even across regions.
const BUDGET_PER_OUTPUT: u64 = 1_000;

/// The chunks that the log waits for.
#[derive(Default)]
pub(crate) struct Chunks {
    waves: LogWaves<Digest>,
    /// Our posts of each chunk in the window.
    posts: BTreeMap<Digest, Retry>,
}

impl Chunks {
    /// The lead posts at once, and stand-bys if a chunk is still wanted when their wave comes.
    pub fn post(&mut self, step: &mut Step, chain: &Chain, rank: usize, patience: Duration) {
        let state = step.state;
        let (mut window, mut outputs) = (Vec::new(), 0);
        let most = LEAST_WINDOW_OUTPUTS.max((state.params().log_bytes_per_s / BUDGET_PER_OUTPUT) as usize);
        // An ordinary block's one chunk is small, and after an outage many are wanted.
        for (block, digest) in state.wanted_chunks().take(2 * most / OUTPUTS_PER_CHUNK) {
            let Some(held) = chain.outputs_in(block) else { continue };
            let is_last = block.chunks.last() == Some(digest);
            let full_chunks = block.chunks.len() - 1;
            let rest = held.saturating_sub(full_chunks * OUTPUTS_PER_CHUNK).min(OUTPUTS_PER_CHUNK);
            let with_it = outputs + if is_last { rest } else { OUTPUTS_PER_CHUNK };
            if with_it > most {
                break;
            }
            outputs = with_it;
            window.push((block.height, *digest));
        }
        let length =
            CHUNK_PATIENCE + patience + CHUNK_PATIENCE_PER_OUTPUT * outputs.min(LEAST_WINDOW_OUTPUTS) as u32;
        self.waves.advance(step, window.iter().map(|(_, digest)| (*digest, length)));
        self.posts.retain(|digest, _| self.waves.has_come(digest, 0));
        for (height, digest) in window {
            if self.waves.has_come(&digest, rank)
                && step.may_post(self.posts.entry(digest).or_default())
                && let Some(chunk) = chain.chunk(height, &digest)
            {
                step.act(Action::Post(Statement::Chunk(chunk)));
            }
        }
    }
}
