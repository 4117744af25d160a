//! What a signer's folder holds against a stop or a cut. A cut keeps all that was confirmed only if those who stop have forgotten
//! nothing. No folder can prove that, since an old image of it looks sound, so its operator is asked too.

use std::{
    convert::Infallible,
    future::pending,
    path::{Path, PathBuf},
    sync::Arc,
};

use federation::{Position, Term};
use tokio::task::spawn_blocking;

use super::stop::look;
use crate::{
    Error, Federation, Progress,
    records::Records,
    snapshots::{self, Snapshot, Store},
};

/// This file is in a folder from a signer's start without records until it has caught up. It may have had another disk before.
const BEGAN_EMPTY: &str = "began-empty";

/// It must come before the first record.
pub(crate) fn note_an_empty_start(data_dir: &Path) -> Result<(), Error> {
    Ok(service::disk::open(data_dir.join(BEGAN_EMPTY)).map(drop)?)
}

pub(crate) async fn forget_the_empty_start(data_dir: PathBuf, progress: Progress) -> Infallible {
    let _ = progress.0.proven.subscribe().wait_for(|(moment, _)| *moment > 0).await.map(drop);
    if let Ok(Err(error)) = spawn_blocking(move || service::disk::remove(data_dir.join(BEGAN_EMPTY))).await {
        tracing::warn!(%error, "`custody cut stop` will refuse this folder until the signer has caught up again");
    }
    pending().await
}

/// Fails if this folder shows that its signer may have confirmed blocks beyond its anchor. It changes nothing.
pub fn check_memory(federation: &Federation, data_dir: &Path) -> Result<(), Error> {
    federation.check_folder(data_dir)?;
    // A running signer's snapshot follows its records, so it is read first.
    let (mark, folder) = (data_dir.join(BEGAN_EMPTY), data_dir.join(snapshots::FOLDER));
    let snapshots = if folder.exists() { Store::at(folder).list()? } else { Vec::new() };
    let began_empty = mark.try_exists().map_err(|error| Error::file(&mark, error))?;
    let anchor = look(federation, data_dir)?.1.position;
    let reason = match snapshots.iter().map(|it| it.position).max().filter(|newest| *newest > anchor) {
        _ if began_empty => "it began empty, and has not caught up since".into(),
        Some(newest) => format!("it has a snapshot of block {newest}, but its records end at block {anchor}"),
        None => return Ok(()),
    };
    let advice = "Let the signer catch up, or leave it out of the cut. If the cut needs it, use --join";
    Err(Error::file(
        data_dir,
        format!("it may lack blocks that this signer has confirmed: {reason}. {advice}"),
    ))
}

/// The last block of this term that a signer's folder, or a bookmark, proves confirmed, unless a cut has ended the term.
/// `federation` has borrowed the snapshots.
pub fn known_confirmed(federation: &Federation, data_dir: &Path, term: Term) -> Result<Position, Error> {
    // A running signer may be dropping those very files.
    if federation.term() > term {
        return Ok(Position(0));
    }
    let (records, opening) = (Records::at(data_dir), Arc::new(federation.opening_state()?));
    let newest = federation.open_bookmark(|_| true, &opening)?;
    let mut tip = newest.unwrap_or(Snapshot { state: opening, hash: [0; 32] });
    federation.replay(&mut tip, records.anchor()?.map_or(Position(0), |it| it.position), Some(&records))?;
    Ok(if tip.state.term() == term { tip.state.confirmed_by_reports() } else { Position(0) })
}
