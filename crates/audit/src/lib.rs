//! The audit: anyone can replay the log, with no secrets, and see that it keeps the federation's promises.
//!
//! Every certificate, hash and signature is verified, and every key is derived afresh from its dealings. The
//! [`Auditor`] then checks what the state machine did, from the outside.

mod auditor;
mod brake;
mod charges;
pub mod completeness;
mod failure;
mod policies;
pub mod reserves;
mod spending;
mod testimony;
pub mod verdict;

use std::{
    fs,
    io::BufRead,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use bulletin::{Block, export};
use client::api::EpochView;
use federation::{Digest, Height, Position, Rules, State, books::Books, state::BadSnapshot};
use follower::{Drafts, Error, Federation, Present, Reader, Run, cut, patiently};
use futures::FutureExt;
use serde::Serialize;
use tokio::runtime::Handle;

use self::auditor::Saved;
pub use self::{
    auditor::{Auditor, Counts, Mispriced},
    failure::Failure,
    policies::Guarded,
    testimony::{Claim, Testimony},
};

const NOT_PROGRESS: &str =
    "it is damaged, or is not the progress of an audit of this federation under this release";
const SILENCE: &str = "the bulletin does not answer, or its log stands still. If the log has been cut, put the cut's file \
                       beside the genesis file";
/// How long a live audit waits for the members to settle one more block. It outlasts their restart.
const SETTLEMENT_PATIENCE: Duration = Duration::from_secs(60);

/// What an audit found. All but `failure` describes the log up to `position`.
#[derive(Clone, Serialize)]
pub struct Report {
    /// Whether the whole log passed.
    pub ok: bool,
    /// What ended the audit, or else the first wrong charge.
    pub failure: Option<Failure>,
    /// Whether all but the charges passed, to the end of the input.
    pub sound: bool,
    /// The wrong charges, also those that an earlier audit saw.
    pub mispriced: Mispriced,
    /// The federation's id.
    pub federation_id: Digest,
    /// The version of the rules that the log was replayed under.
    pub rules: Rules,
    /// The members of the active committee that last attested another state than the replay gives.
    pub differing: Vec<String>,
    /// The position that an earlier audit had reached, or 0. The counts include what that one saw.
    pub continued_from: Position,
    /// The last block that was applied.
    pub position: Position,
    /// The last block that the members' reports on this log confirm. A later one could still be on a losing branch.
    pub confirmed_to: Position,
    /// Whether a live audit found the log standing still, or heard too few replicas. Those that did not answer may then have more of it.
    pub may_be_old: bool,
    /// Whether a live audit asked the members, and too few confirmed `position`. They are down, or have left it by a cut whose file is missing here.
    pub members_silent: bool,
    /// Every activated epoch, as the gateway shows it.
    pub epochs: Vec<EpochView>,
    /// What the log holds.
    pub counts: Counts,
    /// The accounts that are guarded at its end. Each accepted request was checked against its account's policy.
    pub accounts: Guarded,
    /// Coins against debts.
    pub books: Books,
    /// The state that the replay has reached.
    #[serde(skip)]
    pub state: State,
    /// What the members have said of the ledger's blocks. Only a ledger node can bear it out.
    #[serde(skip)]
    pub testimony: Testimony,
    #[serde(skip)]
    auditor: Arc<Auditor>,
    #[serde(skip)]
    fallback: Arc<[u8]>,
}

impl Report {
    /// Saves a sound audit's progress again, so that the next one skips what has been borne out of `testimony`.
    pub fn save(&self, progress: &Path) -> Result<(), Error> {
        save(&self.auditor, &self.testimony, &self.fallback, progress)
    }
}

/// Audits all of the live log that was final when this was called. If it stands still, that is as far as any replica proves.
///
/// With a `progress` file the audit goes on from the last one that was sound, and saves its own end there if it is too.
/// It also does that before it fails with [`Error::Rules`], so that the next release can take over.
pub async fn live(federation: &Federation, progress: Option<&Path>) -> Result<Report, Error> {
    live_to(federation, progress, Height(0)).await
}

/// The same, but it reads on until the log has [followed](followed_to) the ledger to `height`, has halted, or has settled
/// nothing for a minute. The report's state tells which.
pub async fn live_to(
    federation: &Federation,
    progress: Option<&Path>,
    height: Height,
) -> Result<Report, Error> {
    let (federation, progress) = (federation.clone(), progress.map(Path::to_owned));
    if !progress.as_ref().is_some_and(|path| path.exists()) {
        federation.check_replicas().await?;
    }
    let audit = move || {
        let mut may_be_old = false;
        let read = |auditor: &mut Auditor| read_live(&federation, auditor, height, &mut may_be_old);
        let report = audit(&federation, progress.as_deref(), read)?;
        let is_confirmed = || federation.is_confirmed(Arc::new(report.state.clone()), report.auditor.hash());
        let members_silent = report.sound && !Handle::current().block_on(is_confirmed());
        Ok(Report { may_be_old, members_silent, ..report })
    };
    tokio::task::spawn_blocking(audit).await.unwrap_or(Err(Error::Stopped))
}

/// The ledger's greatest height at which this state has settled every block that had its confirmations.
pub fn followed_to(state: &State) -> Height {
    state.settled_height() + (state.params().confirmation_depth - 1)
}

/// Like [`live`], for files of `custody log export` or of the archive, in their order. It blocks, and needs no network.
pub fn exports(
    federation: &Federation,
    files: &[impl AsRef<Path>],
    progress: Option<&Path>,
) -> Result<Report, Error> {
    let read = |auditor: &mut Auditor| {
        files.iter().try_for_each(|it| read_file(federation, &export::Part::whole(it.as_ref()), auditor))
    };
    audit(federation, progress, read)
}

/// Why an audit has not reached the end of its input.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
enum Stop {
    /// The log is at fault.
    Failed(#[from] Failure),
    /// The log could not be read.
    Unable(#[from] Error),
}

/// An audit ends with blocks that are not confirmed yet. If a cut has dropped any, the file goes back to its fallback.
fn resume(federation: &Federation, progress: Option<&Path>) -> Result<(Auditor, Saved), Error> {
    let opening = federation.opening_state()?;
    let Some(path) = progress.filter(|path| path.exists()) else {
        return Ok((Auditor::new(opening), Saved::default()));
    };
    let bytes = fs::read(path).map_err(|error| Error::file(path, error))?;
    let (auditor, saved) = Auditor::resume(&bytes, &opening).map_err(|bad| match bad {
        BadSnapshot::Rules(other) => other.into(),
        _ => Error::file(path, NOT_PROGRESS),
    })?;
    let (term, position) = (auditor.state().term(), auditor.state().position());
    if !federation.cuts.iter().any(|file| file.cut().term == term && file.cut().position < position) {
        return Ok((auditor, saved));
    }
    // This must be on the disk, since an earlier release may have to take over from there.
    if saved.fallback.is_empty() {
        service::disk::set_aside(path)?;
    } else {
        Drafts::beside(path)?.write(&saved.fallback)?;
    }
    resume(federation, progress)
}

fn audit(
    federation: &Federation,
    progress: Option<&Path>,
    read: impl FnOnce(&mut Auditor) -> Result<(), Stop>,
) -> Result<Report, Error> {
    let (mut auditor, saved) = resume(federation, progress)?;
    let continued_from = auditor.state().position();
    let (failure, handed_over) = match read(&mut auditor) {
        Ok(()) => (auditor.check_end().err(), Ok(())),
        Err(Stop::Failed(failure)) => (Some(failure), Ok(())),
        // This is not the end of the log, so a dispute may yet pass. The state carries it to the next release.
        Err(Stop::Unable(error @ Error::Rules(_))) => (auditor.recount().err(), Err(error)),
        Err(Stop::Unable(error)) => return Err(error),
    };
    let is_last_confirmed = continued_from <= auditor.state().confirmed_by_reports();
    let fallback = if is_last_confirmed { saved.last } else { saved.fallback };
    if failure.is_none() {
        // Position 0 may be under an earlier release's rules, which could not read our encoding.
        let progress = progress.filter(|_| auditor.state().position() > continued_from);
        progress.map_or(Ok(()), |path| save(&auditor, auditor.testimony(), &fallback, path))?;
        handed_over?;
    }
    let (state, sound, mispriced) = (auditor.state(), failure.is_none(), auditor.mispriced().clone());
    let failure = failure.or_else(|| mispriced.first.first().cloned());
    Ok(Report {
        ok: failure.is_none(),
        failure,
        sound,
        mispriced,
        federation_id: *state.id(),
        rules: state.rules(),
        differing: state.dissenters().map(|card| card.name.clone()).collect(),
        continued_from,
        position: state.position(),
        confirmed_to: state.confirmed_by_reports(),
        may_be_old: false,
        members_silent: false,
        epochs: EpochView::all(state),
        counts: auditor.counts(),
        accounts: Guarded::of(state),
        books: state.books(),
        state: state.clone(),
        testimony: auditor.testimony().clone(),
        auditor: Arc::new(auditor),
        fallback: fallback.into(),
    })
}

fn save(auditor: &Auditor, testimony: &Testimony, fallback: &[u8], path: &Path) -> Result<(), Error> {
    Drafts::beside(path)?.write(&auditor.save(testimony, fallback))
}

fn read_live(
    federation: &Federation,
    auditor: &mut Auditor,
    height: Height,
    may_be_old: &mut bool,
) -> Result<(), Stop> {
    let state = auditor.state();
    let mut reader = Reader::after(federation, state, auditor.hash());
    let mut present = Present::default();
    // How far the present had followed the ledger, and since when.
    let mut waiting: Option<(Height, Instant)> = None;
    loop {
        let Ok(first) = Handle::current().block_on(patiently(reader.next())) else {
            let lack = Some(federation.lack().borrow().trim_end().to_owned()).filter(|it| !it.is_empty());
            let fault = reader.check_file().err();
            *may_be_old =
                fault.is_none() && Handle::current().block_on(federation.ends_at(auditor.state().position()));
            if let Some(lack) = lack.filter(|_| fault.is_none() && !*may_be_old) {
                return Err(Error::Lacks(lack).into());
            }
            let why = federation.or_a_missed_cut(fault.unwrap_or_else(|| Error::Lacks(SILENCE.into())));
            return if *may_be_old { Ok(()) } else { Err(Handle::current().block_on(why).into()) };
        };
        let (mut run, mut next) = (Run::default(), Some(first));
        while let Some(Ok(block)) = next.take_if(|next| next.is_ok()) {
            run.push(block);
            next = if run.is_full() || reader.is_caught_up() { None } else { reader.next().now_or_never() };
        }
        let caught_up = reader.is_caught_up();
        apply(federation, auditor, run)?;
        match next {
            // Whatever was read beyond a volume's end is void.
            _ if reader.turn_to(auditor.state().volume()) => {}
            Some(Err(Error::Fork(fork))) => return Err(Failure::at(fork.height, fork).into()),
            Some(Err(error)) => return Err(error.into()),
            _ => {
                let state = auditor.state();
                let reached = present.is_reached(federation, (state.volume(), state.position()), caught_up);
                *may_be_old = reached.is_err();
                match reached {
                    Ok(true) => {}
                    Ok(false) => continue,
                    Err(_) => return Ok(()),
                }
                let followed = followed_to(state);
                waiting.take_if(|(earlier, _)| *earlier < followed);
                let (_, since) = waiting.get_or_insert((followed, Instant::now()));
                if followed >= height
                    || state.is_halted()
                    || caught_up && since.elapsed() > SETTLEMENT_PATIENCE
                {
                    return Ok(());
                }
            }
        }
    }
}

/// A file has one part for each of its volumes. Those that have been audited already are only verified.
fn read_file(federation: &Federation, file: &export::Part, auditor: &mut Auditor) -> Result<(), Stop> {
    let unreadable = |error| Error::file(&file.path, error);
    let mut input = file.open().map_err(unreadable)?;
    loop {
        let next = auditor.state().position().0 + 1;
        let header = export::Header::read(&mut input).map_err(|error| Failure::at(next, error))?;
        read_cuts_before(federation, &header.namespace, auditor)?;
        let next = auditor.state().position().0 + 1;
        let volume = auditor.state().volumes().find(|volume| volume.namespace.0 == header.namespace).cloned();
        let volume =
            volume.ok_or_else(|| Failure::at(next, "the export is of another log, or of a later volume"))?;
        if volume == *auditor.state().volume() {
            volume.rules.check().map_err(Error::from)?;
        }
        let base = volume.base.0;
        let blocks = export::Blocks::of_part(&federation.cluster_of(&volume), header, &mut input);
        let blocks = blocks.map_err(|error| Failure::at(next, error))?.map(|block| match block {
            Ok(block) => Ok(Block { height: base + block.height, ..block }),
            Err(export::Error::Bad { height, reason }) => {
                Err(Failure::at(base.saturating_add(height), reason))
            }
            Err(other) => Err(Failure::at(next, other)),
        });
        read_part(federation, auditor, volume.number, blocks)?;
        // The archive's files leave the cuts out.
        while let Some(file) =
            federation.cut_of(auditor.state().volume()).filter(|it| it.last_kept().hash == auditor.hash())
        {
            let block = file.block(&federation.genesis.id);
            auditor.apply_with(&block, &[], |state| federation.apply(state, &block, &[]))?;
        }
        let next = auditor.state().position().0 + 1;
        while let Some(exported) = cut::read_exported(&mut input).map_err(|error| Failure::at(next, error))? {
            if federation.cuts.iter().all(|file| *file.cut() != exported.cut) {
                return Err(Error::NoCutFile(federation.cut_path(exported.cut.term + 1)).into());
            }
        }
        if input.fill_buf().map_err(unreadable)?.is_empty() {
            return Ok(());
        }
    }
}

/// The archive lacks the volumes that a cut's file holds whole. This reads those, until the volume with this namespace opens.
fn read_cuts_before(
    federation: &Federation,
    namespace: &bulletin::Hash,
    auditor: &mut Auditor,
) -> Result<(), Stop> {
    while auditor.state().volumes().all(|volume| volume.namespace.0 != *namespace) {
        let open = auditor.state().volume().namespace;
        if let Some(part) = federation.cuts.iter().find_map(|file| file.part(&open.0, 1)) {
            read_file(federation, part, auditor)?;
        }
        if auditor.state().volume().namespace == open {
            break;
        }
    }
    Ok(())
}

/// Applies every block before the first bad one, since one of those may fail first.
fn read_part(
    federation: &Federation,
    auditor: &mut Auditor,
    volume: u64,
    mut blocks: impl Iterator<Item = Result<Block, Failure>>,
) -> Result<(), Failure> {
    loop {
        let (mut run, mut end) = (Run::default(), None);
        let (audited, hash) = (auditor.state().position().0, auditor.hash());
        let (is_open, base) = (auditor.state().volume().number == volume, auditor.state().volume().base.0);
        while end.is_none() && !run.is_full() {
            match blocks.next().transpose() {
                Ok(Some(block)) if is_open && hash_at(audited, base, &block).is_some_and(|it| it != hash) => {
                    return Err(Failure::at(audited, "this is not the block that was audited before"));
                }
                Ok(Some(block)) if is_open && block.height > audited => run.push(block),
                Ok(Some(_)) => {}
                last => end = Some(last.map(drop)),
            }
        }
        apply(federation, auditor, run)?;
        if let Some(end) = end {
            return end;
        }
    }
}

/// The hash that this block gives to a position. A volume's first block names its namespace, and no position.
fn hash_at(position: u64, base: u64, block: &Block) -> Option<bulletin::Hash> {
    match block.height.checked_sub(position)? {
        0 => Some(block.hash),
        1 if position > base => Some(block.parent),
        _ => None,
    }
}

/// Applies blocks up to the end of their volume.
fn apply(federation: &Federation, auditor: &mut Auditor, run: Run) -> Result<(), Failure> {
    let volume = auditor.state().volume().number;
    for (block, entries) in run.open(auditor.state().id()) {
        if auditor.state().volume().number == volume {
            auditor.apply_with(&block, &entries, |state| federation.apply(state, &block, &entries))?;
        }
    }
    Ok(())
}
