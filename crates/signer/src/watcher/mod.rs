//! Tells the log what our own ledger node shows: reports, and the chunks of agreed blocks.

mod chain;

use std::{collections::BTreeMap, time::Duration};

pub(crate) use chain::Chain;
use federation::{
    Digest, PlanNumber, State, Statement,
    settlement::{MAX_REPORT_BLOCKS, Observation, Report},
};

use crate::{
    Action, Time,
    step::Step,
    time::{REPOST_AFTER, Retry, wave},
};

/// Every node verifies every report, so they are paced.
const MIN_REPORT_GAP: Duration = Duration::from_millis(100);
/// News that nothing waits for usually rides with the next block's report.
const LAZY_REPORT_GAP: Duration = Duration::from_millis(1_200);
/// Each wave of stand-bys gives the one before it this long, on top of the usual patience, to post a chunk.
const CHUNK_PATIENCE: Duration = Duration::from_millis(300);
const MAX_POSTED_CHUNKS: usize = 16;

/// The watcher duty.
#[derive(Default)]
pub(crate) struct Watcher {
    pub chain: Chain,
    posted: Option<(Time, Report)>,
    /// The chunks that the log waits for, and since when.
    wanted: BTreeMap<Digest, (Time, Retry)>,
}

impl Watcher {
    pub fn observation(&self, state: &State) -> Option<Observation> {
        let tip = self.chain.tip?;
        Some(Observation { tip: tip.height, fee_rate: tip.fee_rate.unwrap_or(state.params().min_fee_rate) })
    }

    /// Posts a report if it would say something new, or to show that we are present.
    pub fn report(&mut self, step: &mut Step, relayed: PlanNumber) {
        let state = step.state;
        let heard = state.heard(&step.me).map(|heard| &*heard.report);
        let (quiet, posted) = match &self.posted {
            Some((at, report)) => (step.since(*at), Some(report)),
            None => (Duration::MAX, None),
        };
        if quiet < MIN_REPORT_GAP
            || heard.into_iter().chain(posted).any(|last| last.position >= state.position())
        {
            return;
        }
        let Some(report) = self.view(state, relayed) else { return };
        // What the log has of ours, or is about to have.
        let on_its_way =
            |posted: &&Report| quiet < REPOST_AFTER && heard.is_none_or(|h| h.position < posted.position);
        let gap = match posted.filter(on_its_way).or(heard) {
            Some(last) if !has_news(&report, last) && !has_lazy_news(&report, last) => {
                Duration::from_millis(state.params().presence_ms / 3)
            }
            Some(last) if !has_news(&report, last) => LAZY_REPORT_GAP,
            _ if self.chain.is_current || report.blocks.len() == MAX_REPORT_BLOCKS => MIN_REPORT_GAP,
            _ => LAZY_REPORT_GAP,
        };
        if quiet >= gap.min(Duration::from_millis(state.params().presence_ms / 3)) {
            step.act(Action::Post(Statement::Report(report.clone())));
            self.posted = Some((step.now, report));
        }
    }

    fn view(&self, state: &State, relayed: PlanNumber) -> Option<Report> {
        // A node that has no deep block at that height is behind or on a short fork, and has lost nothing. Its word
        // and n − t liars' would be enough for a halt.
        let height = state.agreed_height();
        let ours =
            self.chain.summary(height).filter(|_| self.chain.is_deep(state, height)).map(|block| block.hash);
        Some(Report {
            position: state.position(),
            observation: self.observation(state)?,
            relayed,
            watched_keys: state.watched_keys().len() as u64,
            blocks: self.chain.deep_blocks(state).cloned().collect(),
            lost: state.agreed_hash().filter(|agreed| ours.is_some_and(|ours| ours != *agreed)),
            attestation: state.attestation(),
        })
    }

    /// The lead posts at once, and stand-bys if the chunk is still wanted when their wave comes.
    pub fn post_chunks(&mut self, step: &mut Step, rank: usize, patience: Duration) {
        let delay = (CHUNK_PATIENCE + patience) * wave(rank);
        let mut before = std::mem::take(&mut self.wanted);
        for (place, (block, digest)) in step.state.wanted_chunks().enumerate() {
            let (since, mut post) = before.remove(digest).unwrap_or((step.now, Retry::default()));
            if place == MAX_POSTED_CHUNKS {
                break;
            }
            if step.since(since) >= delay
                && self.chain.summary(block.height).is_some_and(|ours| ours.hash == block.hash)
                && post.is_due(step.now, REPOST_AFTER)
                && let Some(chunk) = self.chain.chunk(block.height, digest)
            {
                step.act(Action::Post(Statement::Chunk(chunk)));
            }
            self.wanted.insert(*digest, (since, post));
        }
    }
}

/// Whether settlement or fees could be waiting for this report.
fn has_news(report: &Report, last: &Report) -> bool {
    (report.observation, report.watched_keys, report.lost) != (last.observation, last.watched_keys, last.lost)
        || report.blocks.iter().any(|block| !last.blocks.contains(block))
}

/// Whether it shows progress that can wait a moment. A new fingerprint is such, so that a difference shows in seconds.
fn has_lazy_news(report: &Report, last: &Report) -> bool {
    (report.relayed, report.attestation) != (last.relayed, last.attestation)
}
