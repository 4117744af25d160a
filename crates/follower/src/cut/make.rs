//! What the operators' commands do to make a cut's file, and to check it.

use std::{
    collections::BTreeMap,
    io::{self, BufWriter, Seek, Write},
    num::NonZero,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
};

use bulletin::export::{Header, Part};
use federation::{Key, Position, State, Volume, cut::SignedCut};

use super::{
    file::{CutFile, head},
    refusal,
};
use crate::{
    Error, Federation, anchor::Anchor, drafts::Drafts, records::Records, snapshots::Snapshot, stored,
};

/// Reading all of an archive can take hours, and the federation waits. A signer keeps this many volumes even if they are archived.
const VOLUMES_READ_WHOLE: usize = 2;

/// The state after a block that is in this signer's records. It only reads there, so the signer may be running.
pub fn state_at(
    federation: &Federation,
    data_dir: &Path,
    signer: Key,
    block: Anchor,
) -> Result<Snapshot, Error> {
    let mut own = super::notes::with_adopted_cuts(federation, data_dir)?;
    own.borrow_snapshots(data_dir, signer);
    Ok(own.replay_to(block, Some(&Records::at(data_dir)))?.0)
}

/// Whether this signer's records show that `block` leads to `tip`. Its cut's file then does too, to a node that has no archive.
pub fn is_ancestor(federation: &Federation, data_dir: &Path, block: Anchor, tip: &Snapshot) -> bool {
    federation.leads(&tip.state, block, tip.anchor(), Some(&Records::at(data_dir)), |_| ())
}

/// Writes a cut's file, with the blocks that this signer's records hold up to the cut. It checks no signature.
pub fn write(
    federation: &Federation,
    data_dir: &Path,
    signer: Key,
    signed: &SignedCut,
    path: &Path,
) -> Result<(), Error> {
    let last_kept = Anchor { position: signed.cut.position, hash: signed.cut.hash.0 };
    let state = state_at(federation, data_dir, signer, last_kept)?.state;
    let (file, drafts) =
        (CutFile { path: path.into(), signed: signed.clone(), volumes: Vec::new() }, Drafts::beside(path)?);
    let parts = gather(&file, &state, &Records::at(data_dir), &drafts);
    let whole = parts.and_then(|parts| assemble(signed, &parts, &drafts));
    drafts.publish(&whole.map_err(|error| Error::file(path, error))?)
}

/// Adds to a cut's file the earlier blocks that this signer's records hold, and says whether there were any. No signature covers the
/// blocks, so the cut keeps its id. The file changes only if all of the fuller one's blocks lead to the cut.
pub fn fill(federation: &Federation, data_dir: &Path, path: &Path) -> Result<bool, Error> {
    let (all, mut has_grown) = (Records::with_those_set_aside(data_dir)?, false);
    // What one adds may let another go on.
    for records in all.iter().cycle().take(all.len().pow(2)) {
        has_grown |= fill_from(federation, records, path)?;
    }
    Ok(has_grown)
}

fn fill_from(federation: &Federation, records: &Records, path: &Path) -> Result<bool, Error> {
    let file = Arc::new(CutFile::open(path)?);
    let supposed = federation.supposing(&file)?;
    let Ok((parent, _)) = supposed.replay_beside(file.last_kept(), records) else {
        return Ok(false);
    };
    if !file.gaps(&parent.state).any(|(volume, last)| records.has(volume, last)) {
        return Ok(false);
    }
    let drafts = Drafts::beside(path)?;
    let fuller =
        gather(&file, &parent.state, records, &drafts).and_then(|it| assemble(&file.signed, &it, &drafts));
    let fuller = fuller.map_err(|error| Error::file(path, error))?;
    let drafts = drafts.alone()?;
    let is_better = fuller.metadata()?.len() > path.metadata()?.len()
        && CutFile::open(&fuller).and_then(|fuller| check_blocks(&supposed, &fuller, &parent.state)).is_ok();
    if is_better { drafts.publish(&fuller).map(|()| true) } else { Ok(false) }
}

/// The last block of its term that neither a cut's file nor the archive holds. `parent` is the state after the last that it keeps.
pub fn last_lacking(federation: &Federation, path: &Path, parent: &State) -> Result<Option<Position>, Error> {
    let file = Arc::new(CutFile::open(path)?);
    let supposed = federation.supposing(&file)?;
    parent.volumes().for_each(|volume| supposed.learn(volume));
    let is_archived = |volume: &Volume, is_read: bool| {
        supposed
            .fitting_archive_file(volume)
            .is_some_and(|(header, part)| !is_read || ends_its_volume(&supposed, volume, &header, &part))
    };
    let gap = file
        .gaps(parent)
        .enumerate()
        .find(|(age, (volume, _))| !is_archived(volume, *age < VOLUMES_READ_WHOLE));
    Ok(gap.map(|(_, (_, last))| last.position))
}

/// Writes a file with the blocks of `draft`, and with this cut and these signatures. It checks nothing.
pub fn reseal(draft: &Path, signed: &SignedCut, path: &Path) -> Result<(), Error> {
    let parts = Vec::from_iter(CutFile::open(draft)?.volumes.into_iter().map(|(_, part)| part));
    let drafts = Drafts::beside(path)?;
    drafts.publish(&assemble(signed, &parts, &drafts).map_err(|error| Error::file(path, error))?)
}

/// A file's exports, each begun as early as the records allow.
fn gather(file: &CutFile, parent: &State, records: &Records, drafts: &Drafts) -> io::Result<Vec<Part>> {
    let held =
        |volume: &Arc<Volume>| Some((volume.number, file.part(&volume.namespace.0, u64::MAX)?.clone()));
    let mut parts = BTreeMap::from_iter(parent.volumes().filter_map(held));
    for (volume, last) in file.gaps(parent).filter(|(volume, last)| records.has(volume, *last)) {
        let path = drafts.file(&volume.number.to_string());
        if export(records, volume, last.position.since(volume.base), parts.get(&volume.number), &path)? {
            parts.insert(volume.number, Part { bytes: path.metadata()?.len(), ..Part::whole(path) });
        }
    }
    let too_many = parts.len().saturating_sub(u8::MAX.into());
    Ok(parts.into_values().skip(too_many).collect())
}

pub(super) fn assemble(signed: &SignedCut, parts: &[Part], drafts: &Drafts) -> io::Result<PathBuf> {
    let mut file = service::disk::create_draft(drafts.file("cut"))?;
    file.write_all(&head(signed, parts.len() as u8))?;
    for part in parts {
        file.write_all(&part.bytes.to_be_bytes())?;
        io::copy(&mut part.open()?, &mut file)?;
    }
    Ok(drafts.file("cut"))
}

/// Exports the unbroken run of records that leads to the block at height `last`, and says whether there is one. The `rest` of the volume
/// follows it, or else the records up to that block's certificate.
pub(crate) fn export(
    records: &Records,
    volume: &Volume,
    last: u64,
    rest: Option<&Part>,
    path: &Path,
) -> io::Result<bool> {
    let mut rest = rest.map(Part::open).transpose()?;
    let header = rest.as_mut().map(Header::read).transpose().map_err(io::Error::other)?;
    let end = header.map_or(last, |header| *header.heights.end());
    let (mut file, mut heights) = (BufWriter::new(service::disk::create_draft(path)?), 0..0);
    for record in records.all_from(volume.number, 1) {
        if record.height() != heights.end {
            heights.start = record.height();
            file.rewind()?;
            service::disk::truncate(path, 0)?;
            file.write_all(
                &Header { namespace: volume.namespace.0, heights: heights.start..=end }.to_bytes(),
            )?;
        }
        heights.end = record.height() + 1;
        file.write_all(&record.frame())?;
        if record.height() >= last && (rest.is_some() || record.certified().is_some()) {
            rest.map(|mut rest| io::copy(&mut rest, &mut file)).transpose()?;
            return file.flush().map(|()| heights.contains(&last));
        }
    }
    Ok(false)
}

/// The cut in a file. No signature is checked.
pub fn read(path: &Path) -> Result<SignedCut, Error> {
    Ok(CutFile::open(path)?.signed)
}

/// The state after the last block that the cut in this file keeps, replayed from a borrowed snapshot, a bookmark or genesis. All but
/// the approvals is checked, as a custodian must before it approves.
pub fn parent(federation: &Federation, path: &Path) -> Result<Snapshot, Error> {
    let file = Arc::new(CutFile::open(path)?);
    let supposed = federation.supposing(&file)?;
    let (parent, _) = supposed.replay_to(file.last_kept(), None)?;
    let stops = || parent.state.check_stops(&file.signed.stops, supposed.is_kept(&file, &parent.state));
    parent.state.check_unsigned_cut(file.cut()).and_then(|()| stops()).map_err(|bad| refusal(&file, bad))?;
    check_blocks(&supposed, &file, &parent.state).map(|()| parent)
}

/// The same, and it checks the approvals too.
pub fn verify(federation: &Federation, path: &Path) -> Result<Snapshot, Error> {
    let (file, parent) = (CutFile::open(path)?, parent(federation, path)?);
    let is_known_to_be_kept = |_, _: &_| true;
    parent.state.check_cut(&file.signed, is_known_to_be_kept).map_err(|bad| refusal(&file, bad))?;
    Ok(parent)
}

/// `state` is that after the last block that the cut keeps, or a later one.
pub(super) fn check_blocks(supposed: &Federation, file: &CutFile, state: &State) -> Result<(), Error> {
    state.volumes().for_each(|volume| supposed.learn(volume));
    for (header, part) in &file.volumes {
        let volume = state.volumes().find(|volume| volume.namespace.0 == header.namespace);
        let is_sound = volume.is_some_and(|volume| ends_its_volume(supposed, volume, header, part));
        if !is_sound {
            return Err(Error::file(
                &file.path,
                "its blocks are damaged, or are not those that lead to the cut",
            ));
        }
    }
    Ok(())
}

/// Verifies every certificate, on all cores since the federation waits. Each piece ends with the first block of the next.
pub(super) fn ends_its_volume(
    supposed: &Federation,
    volume: &Volume,
    Header { heights, .. }: &Header,
    part: &Part,
) -> bool {
    let Some(end) = supposed.ordered_end(volume).filter(|(last, _)| last == heights.end()) else {
        return false;
    };
    let step = (heights.end() - heights.start()) as usize
        / thread::available_parallelism().map_or(1, NonZero::get)
        + 1;
    let is_sound = |from| {
        let last = stored::blocks(supposed.cluster_of(volume), part.clone(), from).take(step + 1).last();
        last.and_then(Result::ok)
            .is_some_and(|it| it.height - from == step as u64 || (it.height, it.hash) == end)
    };
    thread::scope(|scope| {
        let pieces =
            Vec::from_iter(heights.clone().step_by(step).map(|from| scope.spawn(move || is_sound(from))));
        pieces.into_iter().all(|piece| piece.join().expect("reading never panics"))
    })
}
