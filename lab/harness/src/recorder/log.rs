//! Follows the log from genesis, and keeps every entry and event.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bulletin::{Block, Record};
use bytes::Bytes;
use federation::{Body, Digest, Entry, Position, State, Statement, Timestamp};
use follower::{Federation, Reader};
use rayon::prelude::*;
use serde::Serialize;
use tokio::{runtime::Handle, sync::watch, task::JoinSet};

use crate::{history::LogBlock, lock};

/// How the log has grown.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct LogGrowth {
    /// All its entries, without the headers and certificates of their blocks.
    pub log_bytes: u64,
    /// The longest gap between two blocks since the first key became active, so the funding counts.
    pub log_stall_max_ms: u64,
}

/// What the log has carried from its start up to one block.
#[derive(Clone, Debug, Default)]
pub(crate) struct Tally {
    pub(crate) position: Position,
    pub(crate) time: Timestamp,
    /// By the kind of entry. `headers_and_certificates` is all else that replicas have sent with them.
    pub(crate) bytes: BTreeMap<&'static str, u64>,
}

/// `None` is an entry that does not open.
fn kind_of(entry: Option<&Entry>) -> &'static str {
    match entry.map(Entry::body) {
        None => "junk",
        Some(Body::Request(_)) => "requests",
        Some(Body::Statement(Statement::Report(_) | Statement::Remoteness { .. })) => "reports",
        Some(Body::Statement(Statement::Chunk(_))) => "chunks",
        Some(Body::Statement(Statement::Checkpoint(_))) => "checkpoints",
        Some(Body::Statement(Statement::Signed { .. })) => "signatures",
        Some(Body::Statement(Statement::Propose(_) | Statement::Approve(_))) => "votes",
        Some(Body::Statement(_)) => "ceremonies",
    }
}

#[derive(Default)]
pub(super) struct Kept {
    pub(super) tally: Tally,
    pub(super) growth: LogGrowth,
    pub(super) blocks: Vec<LogBlock>,
    /// The least by which our clock was ahead of a block's when it arrived: the offset between the two clocks,
    /// and a few milliseconds of consensus.
    pub(super) clock_offset_us: Option<i64>,
    /// When each block reached us.
    pub(super) arrivals_us: Vec<u64>,
    pub(super) fork: Option<String>,
    /// Entries, and whether they opened in a batch.
    unconfirmed: Vec<(Bytes, bool)>,
}

impl Kept {
    /// Has libsecp256k1 judge each entry alone. Under load, that would take processors from the nodes that are measured.
    pub(super) fn confirm_signatures(&mut self, federation: &Digest) -> Result<()> {
        let agrees = |(bytes, opened): (Bytes, bool)| Entry::open(&bytes, federation).is_ok() == opened;
        let all_agree = std::mem::take(&mut self.unconfirmed).into_par_iter().all(agrees);
        ensure!(all_agree, "an entry's signature has one verdict in a batch, and another alone");
        Ok(())
    }
}

/// The thread ends when the last receiver of states is dropped.
pub(super) fn follow(
    federation: &Federation,
    state: State,
    kept: Arc<Mutex<Kept>>,
) -> watch::Receiver<Arc<State>> {
    let (states, receiver) = watch::channel(Arc::new(state.clone()));
    let (federation, runtime) = (federation.clone(), Handle::current());
    let run = async move {
        loop {
            let outcome = tokio::select! {
                outcome = read_until_a_cut(&federation, state.clone(), &kept, &states) => outcome,
                () = states.closed() => return,
            };
            if let Err(fork) = outcome {
                return lock(&kept).fork = Some(fork.to_string());
            }
        }
    };
    std::thread::spawn(move || runtime.block_on(run));
    receiver
}

/// A cut may drop blocks that we have kept, so after each the log is read again from its start.
async fn read_until_a_cut(
    federation: &Federation,
    mut state: State,
    kept: &Mutex<Kept>,
    states: &watch::Sender<Arc<State>>,
) -> Result<()> {
    let federation = federation.with_cut_files()?;
    let (mut reader, next_cut) = (Reader::new(&federation), federation.cut_path(federation.term() + 1));
    let clock_offset_us = lock(kept).clock_offset_us;
    *lock(kept) = Kept { clock_offset_us, ..Kept::default() };
    // A timer on this thread would panic when the runtime ends.
    let mut cut = JoinSet::new();
    cut.spawn(async move {
        while !next_cut.exists() {
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    });
    loop {
        let (block, record) = tokio::select! {
            block = reader.next_with_record() => block?,
            Some(come) = cut.join_next() => return Ok(come?),
        };
        apply(&federation, &mut state, &block, record, kept)?;
        reader.turn_to(state.volume());
        if state.term() == federation.term() {
            states.send_replace(Arc::new(state.clone()));
        }
    }
}

fn apply(
    federation: &Federation,
    state: &mut State,
    block: &Block,
    record: Option<Record>,
    kept: &Mutex<Kept>,
) -> Result<()> {
    let (id, time_us) = (*state.id(), block.timestamp_ms * 1_000);
    let arrived_us = service::now_us();
    let offset_us = arrived_us as i64 - time_us as i64;
    let entries: Vec<_> = block.entries.iter().map(|bytes| &**bytes).collect();
    let opened: Vec<_> = Entry::open_all(&entries, &id).into_iter().map(Result::ok).collect();
    let verdicts: Vec<_> = block.entries.iter().cloned().zip(opened.iter().map(Option::is_some)).collect();
    let kinds: Vec<_> = opened.iter().map(|entry| kind_of(entry.as_ref())).collect();
    let entries: Vec<Entry> = opened.into_iter().flatten().collect();
    let gap_ms = state.active().map_or(0, |_| block.timestamp_ms.saturating_sub(state.now().0));
    let events = federation.apply(state, block, &entries)?;
    let entry_bytes: usize = block.entries.iter().map(Bytes::len).sum();
    let other_bytes = record.map_or(0, |record| record.frame().len() - entry_bytes);
    let mut kept = lock(kept);
    *kept.tally.bytes.entry("headers_and_certificates").or_default() += other_bytes as u64;
    kept.unconfirmed.extend(verdicts);
    kept.arrivals_us.push(arrived_us);
    (kept.tally.position, kept.tally.time) = (state.position(), state.now());
    for (kind, entry) in kinds.into_iter().zip(&block.entries) {
        *kept.tally.bytes.entry(kind).or_default() += entry.len() as u64;
        kept.growth.log_bytes += entry.len() as u64;
    }
    kept.growth.log_stall_max_ms = kept.growth.log_stall_max_ms.max(gap_ms);
    kept.clock_offset_us = Some(kept.clock_offset_us.map_or(offset_us, |least| least.min(offset_us)));
    // The founding ceremony is bound to the first block.
    if !entries.is_empty() || !events.is_empty() || block.height == 1 {
        kept.blocks.push(LogBlock {
            position: state.position(),
            hash: block.hash,
            time_us,
            stamp_us: time_us,
            uptime: state.uptime(),
            entries,
            events,
        });
    }
    Ok(())
}

/// Waits, for as long as it takes, for a state that passes the test.
pub(super) async fn until(
    states: &watch::Receiver<Arc<State>>,
    kept: &Mutex<Kept>,
    mut test: impl FnMut(&State) -> bool,
) -> Result<Arc<State>> {
    let mut states = states.clone();
    loop {
        let state = Arc::clone(&states.borrow_and_update());
        if test(&state) {
            return Ok(state);
        }
        states.changed().await.ok().with_context(|| lock(kept).fork.clone().unwrap_or_default())?;
    }
}
