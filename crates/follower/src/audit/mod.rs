//! The audit: anyone can replay the log, with no secrets, and see that it keeps the federation's promises.
//!
//! Every certificate, hash and signature is verified, and every key is derived afresh from its dealings. The
//! [`Auditor`] then checks what the state machine did, from the outside.

mod auditor;
mod charges;
mod failure;
mod spending;

use std::path::Path;

use bulletin::{Block, Reader, export};
use federation::{Digest, Position, Rules, books::Books};
use serde::Serialize;

pub use self::{
    auditor::{Auditor, Counts},
    failure::Failure,
};
use crate::{EpochView, Error, Federation, genesis::patiently, open::Run};

/// What an audit found. All but `failure` describes the log up to `position`.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// Whether the whole log passed.
    pub ok: bool,
    /// The first thing that did not.
    pub failure: Option<Failure>,
    /// The federation's id.
    pub federation_id: Digest,
    /// The version of the rules that the log was replayed under.
    pub rules: Rules,
    /// The members of the active committee that last attested another state than the replay gives.
    pub differing: Vec<String>,
    /// The last block that was applied.
    pub position: Position,
    /// Every activated epoch, as the gateway shows it.
    pub epochs: Vec<EpochView>,
    /// What the log holds.
    pub counts: Counts,
    /// Coins against debts.
    pub books: Books,
}

/// Audits the live log, as far as it goes now.
pub async fn live(federation: &Federation) -> Result<Report, Error> {
    let end = federation.live_position().await?;
    let (federation, runtime) = (federation.clone(), tokio::runtime::Handle::current());
    let mut reader = Reader::new(federation.cluster_of(&federation.volumes()[0]), None);
    let audit = move || {
        let mut silence = Ok(());
        let blocks = (0..end.0).map_while(|_| match runtime.block_on(patiently(reader.next())) {
            Ok(block) => Some(block.map_err(|fork| Failure::at(fork.height, fork))),
            Err(error) => {
                silence = Err(error);
                None
            }
        });
        let report = replay(&federation, blocks);
        silence.and(report)
    };
    tokio::task::spawn_blocking(audit).await.unwrap_or(Err(Error::Stopped))
}

/// Audits a file that `custody log export` wrote. It blocks, and needs no network.
pub fn export(federation: &Federation, path: &Path) -> Result<Report, Error> {
    let failure = |error| match error {
        export::Error::Bad { height, reason } => Failure::at(height, reason),
        other => Failure::at(1, other),
    };
    match export::read(&federation.cluster_of(&federation.volumes()[0]), path) {
        Ok(blocks) => replay(federation, blocks.map(|block| block.map_err(failure))),
        Err(export::Error::Io(error)) => Err(Error::file(path, error)),
        Err(error) => replay(federation, [Err(failure(error))].into_iter()),
    }
}

fn replay(
    federation: &Federation,
    blocks: impl Iterator<Item = Result<Block, Failure>>,
) -> Result<Report, Error> {
    let mut auditor = Auditor::new(federation.opening_state()?);
    let failure = feed(&mut auditor, blocks).and_then(|()| auditor.finish()).err();
    let state = auditor.state();
    Ok(Report {
        ok: failure.is_none(),
        failure,
        federation_id: *state.id(),
        rules: state.rules(),
        differing: state.dissenters().map(|card| card.name.clone()).collect(),
        position: state.position(),
        epochs: EpochView::all(state),
        counts: auditor.counts(),
        books: state.books(),
    })
}

/// Applies every block before the first bad one, since one of those may fail first.
fn feed(
    auditor: &mut Auditor,
    mut blocks: impl Iterator<Item = Result<Block, Failure>>,
) -> Result<(), Failure> {
    loop {
        let (mut run, mut end) = (Run::default(), None);
        while end.is_none() && !run.is_full() {
            match blocks.next().transpose() {
                Ok(Some(block)) => run.push(block),
                last => end = Some(last.map(drop)),
            }
        }
        run.open(auditor.state().id())
            .iter()
            .try_for_each(|(block, entries)| auditor.apply(block, entries))?;
        if let Some(end) = end {
            return end;
        }
    }
}
