//! Putting a cut's file in its place. Nodes may have dropped their own copies of the blocks in one that is there, so none of those is lost.

use std::{
    fs::File,
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use bulletin::export::Part;
use federation::{Position, Volume};

use super::{
    file::CutFile,
    make::{assemble, check_blocks, ends_its_volume, verify},
    refusal,
};
use crate::{Error, Federation, drafts::Drafts, snapshots::Snapshot};

/// A new node can replay this many blocks while the federation waits for it.
const SHORT_LOG: Position = Position(100_000);

/// [Verifies](verify) a cut's file, and copies it to its place beside the genesis file. It replaces no other cut. Unless the log is short
/// and the cuts' files hold all of it, it leaves a bookmark too, since a new machine has nothing else to start from.
pub fn install(federation: &Federation, path: &Path) -> Result<PathBuf, Error> {
    let file = Arc::new(CutFile::open(path)?);
    let supposed = federation.supposing(&file)?;
    let (state, parent) = match verify(federation, path) {
        Ok(parent) => (Arc::clone(&parent.state), Some(parent)),
        Err(error @ Error::NoWayTo(_)) => {
            (verify_by_a_later_bookmark(&supposed, &file)?.ok_or(error)?.state, None)
        }
        Err(error) => return Err(error),
    };
    let place = federation.cut_path(file.cut().term + 1);
    let drafts = Drafts::beside(&place)?.alone()?;
    let there = CutFile::open(&place).ok();
    let intact = there.as_ref().filter(|there| there.is_intact(&federation.genesis.id));
    if intact.is_some_and(|there| there.cut() != file.cut()) {
        return Err(Error::file(
            place,
            "it holds another cut. A node that has taken that one cannot take this",
        ));
    }
    let is_in_no_cut = |it: &Arc<Volume>| supposed.whole_in_a_cut(it).is_none();
    if let Some(parent) = parent.filter(|_| state.position() > SHORT_LOG || state.volumes().any(is_in_no_cut))
    {
        federation.save_bookmark(&parent)?;
    }
    state.volumes().for_each(|volume| supposed.learn(volume));
    let (parts, leaves_some_out) = merge(&supposed, &file, there.as_ref());
    let whole = assemble(&file.signed, &parts, &drafts).map_err(|error| Error::file(&place, error))?;
    if leaves_some_out || intact.is_none() && place.exists() {
        copy_aside(&place, &drafts).map_err(|error| Error::file(&place, error))?;
    }
    drafts.publish(&whole).map(|()| place)
}

/// The newest bookmark, if it has passed this very cut.
pub(super) fn later_bookmark(supposed: &Federation, file: &CutFile) -> Result<Option<Snapshot>, Error> {
    let later = supposed.open_bookmark(|at| at > file.cut().position, &supposed.opening_state()?)?;
    Ok(later.filter(|it| file.is_passed_by(&it.state)))
}

/// Such a bookmark vouches for the cut. That leaves only damage to look for.
pub(super) fn verify_by_a_later_bookmark(
    supposed: &Federation,
    file: &CutFile,
) -> Result<Option<Snapshot>, Error> {
    let Some(later) = later_bookmark(supposed, file)? else { return Ok(None) };
    let state = &later.state;
    let Some(active) = state.epochs().rfind(|it| it.activated_at <= file.cut().position) else {
        return Ok(None);
    };
    file.signed.check_approvals(state.id(), &active.committee).map_err(|bad| refusal(file, bad))?;
    file.check_signatures(state.id())?;
    check_blocks(supposed, file, state).map(|()| Some(later))
}

/// The longest sound export of each volume in a verified file and the one that is `there`, and whether that has any that may hold more.
fn merge(supposed: &Federation, file: &CutFile, there: Option<&CutFile>) -> (Vec<Part>, bool) {
    let (volumes, mut leaves_some_out) = (supposed.volumes(), false);
    let mut longer = Vec::new();
    for (header, part) in there.iter().flat_map(|there| &there.volumes) {
        let volume = volumes.iter().find(|volume| volume.namespace.0 == header.namespace);
        let own = file.part(&header.namespace, *header.heights.start());
        if own.is_none() && volume.is_some_and(|volume| ends_its_volume(supposed, volume, header, part)) {
            longer.push((header.namespace, part));
        } else {
            leaves_some_out |= own.is_none();
        }
    }
    let longest = |volume: &Arc<Volume>| {
        let kept = longer.iter().find(|(namespace, _)| *namespace == volume.namespace.0).map(|it| it.1);
        kept.or(file.part(&volume.namespace.0, u64::MAX)).cloned()
    };
    let mut parts = Vec::from_iter(volumes.iter().filter_map(longest));
    let too_many = parts.len().saturating_sub(u8::MAX.into());
    (parts.split_off(too_many), leaves_some_out || too_many > 0)
}

/// It is not moved, since a node may start at any moment.
fn copy_aside(place: &Path, drafts: &Drafts) -> io::Result<()> {
    let (draft, aside) =
        (drafts.file("aside"), place.with_added_extension(format!("damaged-{}", service::now_us())));
    io::copy(&mut File::open(place)?, &mut service::disk::create_draft(&draft)?)?;
    tracing::warn!(aside = %aside.display(), "the file that was there is damaged, and may hold blocks that this one lacks");
    service::disk::publish(&draft, &aside)
}
