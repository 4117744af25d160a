//! Posts the contents of agreed blocks: once, and no faster than the log takes them.
//!
//! Anyone can fill a ledger block with deposits, and its chunks then come to megabytes, which every replica must pass on
//! to each of its readers. So only a window of the oldest wanted chunks is posted. It moves on when we see them on the
//! log, which is when they have crossed the same links as everyone else's copies.

use std::{collections::BTreeMap, time::Duration};

use federation::{Digest, Position, Statement, settlement::OUTPUTS_PER_CHUNK};
use service::Retry;

use super::Chain;
use crate::{
    Action, Time,
    duties::step::Step,
    timing::{CHUNK_PATIENCE, CHUNK_PATIENCE_PER_OUTPUT, MAX_LOG_STEP, wave},
};

/// About 150 kB, or two full chunks: one can be ordered while the other is being read.
const WINDOW_OUTPUTS: usize = 2 * OUTPUTS_PER_CHUNK;
/// An ordinary block's one chunk is small, and after an outage many are wanted.
const WINDOW_CHUNKS: usize = 16;

/// The chunks that the log waits for.
#[derive(Default)]
pub(crate) struct Chunks {
    /// Runs only while the log grows, so that a stalled log calls up no stand-by.
    clock: Duration,
    ticked_at: (Position, Time),
    window: BTreeMap<Digest, Wanted>,
}

struct Wanted {
    /// When it entered the window, by the clock that runs with the log.
    since: Duration,
    /// How long it may take to post this chunk, and those that were before it then.
    work: Duration,
    posts: Retry,
}

impl Chunks {
    /// The lead posts at once, and stand-bys if a chunk is still wanted when their wave comes.
    pub fn post(&mut self, step: &mut Step, chain: &Chain, rank: usize, patience: Duration) {
        let state = step.state;
        if state.position() > self.ticked_at.0 {
            self.clock += step.since(self.ticked_at.1).min(MAX_LOG_STEP);
            self.ticked_at = (state.position(), step.now);
        }
        let (mut before, mut outputs) = (std::mem::take(&mut self.window), 0);
        for (block, digest) in state.wanted_chunks().take(WINDOW_CHUNKS) {
            let Some(held) = chain.outputs_in(block) else { continue };
            let is_last = block.chunks.last() == Some(digest);
            let full_chunks = block.chunks.len() - 1;
            let rest = held.saturating_sub(full_chunks * OUTPUTS_PER_CHUNK).min(OUTPUTS_PER_CHUNK);
            outputs += if is_last { rest } else { OUTPUTS_PER_CHUNK };
            if outputs > WINDOW_OUTPUTS {
                break;
            }
            let work = CHUNK_PATIENCE_PER_OUTPUT * outputs as u32;
            let mut wanted =
                before.remove(digest).unwrap_or(Wanted { since: self.clock, work, posts: Retry::default() });
            if self.clock - wanted.since >= (CHUNK_PATIENCE + patience + wanted.work) * wave(rank)
                && step.may_post(&mut wanted.posts)
                && let Some(chunk) = chain.chunk(block.height, digest)
            {
                step.act(Action::Post(Statement::Chunk(chunk)));
            }
            self.window.insert(*digest, wanted);
        }
    }
}
