//! What a signer's folder holds against a stop or a cut. A cut keeps all that was confirmed only if those who stop have forgotten
//! nothing. No folder can prove that, since an old image of it looks sound, so its operator is asked too.

use std::{
    convert::Infallible,
    future::pending,
    path::{Path, PathBuf},
    sync::Arc,
};

use federation::{Position, State, Term};
use tokio::task::spawn_blocking;

use super::{file::CutFile, notes::has_note, stop::look};
use crate::{
    Error, Federation, Progress,
    anchor::Anchor,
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

/// Fails if the cut in this file lacks a block that this signer can prove confirmed. `federation` has borrowed its snapshots.
pub fn check_keeps(federation: &Federation, data_dir: &Path, path: &Path) -> Result<(), Error> {
    let file = Arc::new(CutFile::open(path)?);
    match federation.supposing(&file)?.replay_beside(file.last_kept(), &Records::at(data_dir)) {
        Ok((parent, _)) => check_branch(federation, data_dir, &file, &parent),
        // No command and no node accepts a cut that it cannot replay.
        Err(_) => check_reaches(federation, data_dir, file.cut().term, file.cut().position),
    }
}

/// The same for a cut of which only the position is known.
pub fn check_reaches(
    federation: &Federation,
    data_dir: &Path,
    term: Term,
    last_kept: Position,
) -> Result<(), Error> {
    check(federation, data_dir, term, last_kept, |_, _| false)
}

/// The same, given the state after the last block that the cut keeps, or a later one. A gap in the blocks at hand can hide another branch.
pub(super) fn check_branch(
    federation: &Federation,
    data_dir: &Path,
    file: &Arc<CutFile>,
    parent: &Snapshot,
) -> Result<(), Error> {
    let (supposed, records) = (federation.supposing(file)?, Records::at(data_dir));
    check(federation, data_dir, file.cut().term, file.cut().position, |own, confirmed| {
        let last_end = |state: &State| state.volumes().rfind(|it| it.base <= confirmed).map(|it| it.parent);
        let names = || {
            let own = name_at(federation, own, confirmed, Some(&records))?;
            Some((own, name_at(&supposed, parent, confirmed, None)?))
        };
        last_end(&own.state) != last_end(&parent.state) || names().is_some_and(|(own, kept)| own != kept)
    })
}

/// `differs` says whether the cut's branch has another block at a position than a snapshot's has.
fn check(
    federation: &Federation,
    data_dir: &Path,
    term: Term,
    last_kept: Position,
    differs: impl Fn(&Snapshot, Position) -> bool,
) -> Result<(), Error> {
    // The file may be installed already, for another node that shares the genesis file.
    let mut uncut = federation.clone();
    uncut.cuts.truncate(term.0 as usize);
    if has_note(&uncut, data_dir)? {
        return Ok(());
    }
    let tips = match tips(&uncut, data_dir) {
        // A running signer has begun to drop those very files.
        Err(_) if has_note(&uncut, data_dir)? => return Ok(()),
        tips => tips?,
    };
    for tip in tips.iter().filter(|tip| tip.state.term() == term) {
        let confirmed = tip.state.confirmed_by_reports();
        if confirmed > last_kept || differs(tip, confirmed) {
            return Err(Error::Undoes { last_kept, confirmed });
        }
    }
    Ok(())
}

/// Where a signer's records lead from its own newest snapshot, and from any newer bookmark, which may be of another branch.
fn tips(federation: &Federation, data_dir: &Path) -> Result<Vec<Snapshot>, Error> {
    let (records, opening) = (Records::at(data_dir), Arc::new(federation.opening_state()?));
    let bookmarks = federation.bookmarks()?;
    let own = federation.open_bookmark(|at| bookmarks.iter().all(|it| it.position != at), &opening)?;
    let newest = match federation.open_bookmark(|_| true, &opening) {
        // The way to that release may lead through this cut.
        Err(Error::Rules(_)) => None,
        newest => newest?,
    };
    let mut tips = vec![own.unwrap_or(Snapshot { state: opening, hash: [0; 32] })];
    tips.extend(newest);
    tips.dedup_by_key(|tip| tip.anchor());
    let end = records.anchor()?.map_or(Position(0), |it| it.position);
    tips.iter_mut().try_for_each(|tip| federation.replay(tip, end, Some(&records)))?;
    Ok(tips)
}

/// The name of the block at this position on the branch of `tip`, if its state, the `records` or without any the files show it.
fn name_at(
    federation: &Federation,
    tip: &Snapshot,
    position: Position,
    records: Option<&Records>,
) -> Option<[u8; 16]> {
    tip.state.block_name(position).or_else(|| {
        let volume = tip.state.volumes().rfind(|volume| volume.base < position)?;
        let hash = match records {
            Some(records) => records.read(volume.number, position.since(volume.base)).next()?.to_block().hash,
            None => {
                let hash = federation.read_stored(volume, position, None)?.1.next()?.ok()?.parent;
                federation
                    .leads(&tip.state, Anchor { position, hash }, tip.anchor(), None, |_| ())
                    .then_some(hash)?
            }
        };
        hash.first_chunk().copied()
    })
}
