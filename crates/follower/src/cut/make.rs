//! What the operators' commands do to make a cut's file, to check it, and to put it in place.

use std::{
    fs::{self, File},
    io::{self, BufWriter, Seek, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use bulletin::export::{Header, Part};
use federation::{Key, Position, Volume, cut::SignedCut};

use super::{
    file::{CutFile, head},
    refusal,
};
use crate::{Error, Federation, anchor::Anchor, drafts::Drafts, records::Records, snapshots::Snapshot};

/// The state after a block that is in this signer's records. It only reads there, so the signer may be running.
pub fn state_at(
    federation: &Federation,
    data_dir: &Path,
    signer: Key,
    block: Anchor,
) -> Result<Snapshot, Error> {
    let mut own = super::adopt::with_adopted_cuts(federation, data_dir)?;
    own.borrow_snapshots(data_dir, signer);
    Ok(own.replay_to(block, Some(&Records::at(data_dir)))?.0)
}

/// Whether this signer's records, or the files beside the genesis file, show that `block` leads to `tip`.
pub fn is_ancestor(federation: &Federation, data_dir: &Path, block: Anchor, tip: &Snapshot) -> bool {
    federation.leads(&tip.state, block, tip.anchor(), Some(&Records::at(data_dir)))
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
    let (records, drafts) = (Records::at(data_dir), Drafts::beside(path)?);
    let (mut parts, mut end) = (Vec::new(), last_kept.position);
    // An earlier cut's file has what came before that.
    let is_of_this_term = |it: &&Arc<Volume>| it.base >= state.term_start();
    for volume in state.volumes().rev().take_while(is_of_this_term).take(u8::MAX.into()) {
        let part = drafts.file(&volume.number.to_string());
        if export(&records, volume, end.since(volume.base), &part)
            .map_err(|error| Error::file(path, error))?
        {
            parts.insert(0, Part { bytes: part.metadata()?.len(), ..Part::whole(part) });
        }
        end = volume.base;
    }
    assemble(signed, &parts, path)
}

/// Writes a file with the blocks of `draft`, and with this cut and these signatures. It checks nothing.
pub fn reseal(draft: &Path, signed: &SignedCut, path: &Path) -> Result<(), Error> {
    assemble(signed, &Vec::from_iter(CutFile::open(draft)?.volumes.into_iter().map(|(_, part)| part)), path)
}

fn assemble(signed: &SignedCut, parts: &[Part], path: &Path) -> Result<(), Error> {
    let drafts = Drafts::beside(path)?;
    let write = || {
        let mut file = File::create(drafts.file("cut"))?;
        file.write_all(&head(signed, parts.len() as u8))?;
        parts.iter().try_for_each(|part| {
            file.write_all(&part.bytes.to_be_bytes())?;
            io::copy(&mut part.open()?, &mut file).map(drop)
        })
    };
    write().map_err(|error| Error::file(path, error))?;
    drafts.publish(&drafts.file("cut"))
}

/// Exports the unbroken run of records that ends with a certificate for the `last` block, and says whether there is one.
fn export(records: &Records, volume: &Volume, last: u64, path: &Path) -> io::Result<bool> {
    let (mut file, mut heights) = (BufWriter::new(File::create(path)?), 0..0);
    for record in records.all_from(volume.number, 1) {
        if record.height() != heights.end {
            heights.start = record.height();
            file.rewind()?;
            file.get_ref().set_len(0)?;
            file.write_all(
                &Header { namespace: volume.namespace.0, heights: heights.start..=last }.to_bytes(),
            )?;
        }
        heights.end = record.height() + 1;
        file.write_all(&record.frame())?;
        if record.height() >= last && record.certified().is_some() {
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
    check_blocks(&supposed, &file, &parent).map(|()| parent)
}

/// The same, and it checks the approvals too.
pub fn verify(federation: &Federation, path: &Path) -> Result<Snapshot, Error> {
    let (file, parent) = (Arc::new(CutFile::open(path)?), parent(federation, path)?);
    federation.supposing(&file)?.check_cut(&file, &parent.state).map(|()| parent)
}

fn check_blocks(supposed: &Federation, file: &CutFile, parent: &Snapshot) -> Result<(), Error> {
    parent.state.volumes().for_each(|volume| supposed.learn(volume));
    for (header, _) in &file.volumes {
        let volume = parent.state.volumes().find(|volume| volume.namespace.0 == header.namespace);
        let is_sound = volume.is_some_and(|volume| {
            let before = Position(volume.base.0.saturating_add(header.heights.start() - 1));
            let last = supposed.read_stored(volume, before, None).and_then(|(_, blocks)| blocks.last()?.ok());
            last.map(|block| (block.height, block.hash)) == supposed.ordered_end(volume)
        });
        if !is_sound {
            return Err(Error::file(
                &file.path,
                "its blocks are damaged, or are not those that lead to the cut",
            ));
        }
    }
    Ok(())
}

/// [Verifies](verify) a cut's file, and copies it to its place beside the genesis file. It replaces no other cut. Unless the files there
/// now hold the whole log, it leaves a bookmark too, since a new node may have nothing else to start from.
pub fn install(federation: &Federation, path: &Path) -> Result<PathBuf, Error> {
    let (file, parent) = (Arc::new(CutFile::open(path)?), verify(federation, path)?);
    let place = federation.cut_path(file.cut().term + 1);
    if read(&place).is_ok_and(|there| there.cut != *file.cut()) {
        return Err(Error::file(
            place,
            "it holds another cut. A node that has taken that one cannot take this",
        ));
    }
    let supposed = federation.supposing(&file)?;
    if parent.state.volumes().any(|volume| supposed.archived(volume).is_none()) {
        federation.save_bookmark(&parent)?;
    }
    let drafts = Drafts::beside(&place)?;
    fs::copy(path, drafts.file("cut")).map_err(|error| Error::file(&place, error))?;
    drafts.publish(&drafts.file("cut")).map(|()| place)
}
