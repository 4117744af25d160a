//! How a node takes a cut: it checks the file against its own log, notes the cut in its data folder, and leaves the dropped branch,
//! whose records a signer sets aside. It does so only while it starts, so that nothing in its memory is of that branch.
//! A file that fails changes nothing.

use std::{convert::Infallible, path::PathBuf, sync::Arc, time::Duration};

use federation::{Key, Position, RULES, State, Volume, rules::OtherRules};
use tokio::time::{Instant, sleep};

use super::{
    evidence,
    file::CutFile,
    install::{later_bookmark, verify_by_a_later_bookmark},
    notes::{TAKING, has_note, note, with_finished_cuts},
};
use crate::{
    Doubt, Error, Federation, Progress,
    anchor::Anchor,
    files::{blocking, make_durable, stamp},
    records::Records,
    snapshots::{Snapshot, Store},
};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A file that has failed is tried again, since the node may have lacked the blocks before it.
const RETRY_AFTER: Duration = Duration::from_secs(30);
/// How often a node whose log stands still asks the replicas whether there has been a cut.
const ASK_EVERY: Duration = Duration::from_secs(3);

/// A node's data folder.
#[derive(Clone)]
pub struct Folder {
    /// Where it is.
    pub path: PathBuf,
    /// The signer that has signed its snapshots.
    pub signer: Option<Key>,
    /// Whether the node needs every block after its own snapshot, and so cannot go on from a later bookmark.
    pub needs_every_block: bool,
}

/// What a cut that has passed leaves of a node's own log.
struct Accepted {
    /// The volumes up to the one that it begins.
    volumes: Vec<Arc<Volume>>,
    /// The node's snapshots up to here are of the branch that goes on.
    snapshots_to: Position,
    /// The same for its records.
    records_to: Position,
}

/// The newest end of a volume that the state names, and that these records hold. All before it is then of the state's branch.
fn last_end_among(records: &Records, state: &State) -> Position {
    let ends = state.volumes().rev().map(|next| Anchor { position: next.base, hash: next.parent.0 });
    let mut finished = state.volumes().rev().skip(1).zip(ends);
    finished.find(|(volume, end)| records.has(volume, *end)).map_or(Position(0), |(_, end)| end.position)
}

impl Folder {
    /// The federation with each cut that this node has taken, or now takes. The node has shown its users the log up to `shown`.
    /// `forget` must delete whatever else it has that does not lead to the volumes given, the last of which a cut begins.
    pub fn adopt(
        &self,
        federation: &Federation,
        shown: Position,
        forget: impl Fn(&[Arc<Volume>]) -> Result<(), Error>,
    ) -> Result<Federation, Error> {
        let mut federation = with_finished_cuts(federation, &self.path)?;
        loop {
            self.leave_to_its_release(&federation)?;
            let was_interrupted = has_note(&federation, &self.path)?;
            let (file, accepted) = match self.check_next(&federation, None) {
                Ok(Some(next)) => next,
                Err(error) if was_interrupted => return Err(error),
                Ok(None) => return Ok(federation),
                Err(error) => {
                    // It may well stop for want of the cut before it looks at the file again.
                    tracing::warn!(%error, "this node starts without the cut beside its genesis file");
                    return Ok(federation);
                }
            };
            if shown > file.cut().position {
                let problem = format!(
                    "it drops blocks that this gateway has shown, up to {shown}. If the cut is right, empty the data folder"
                );
                return Err(Error::file(&file.path, problem));
            }
            let note = note(&federation, &self.path, &file);
            let (taking, failed) = (note.with_extension(TAKING), |error| Error::file(&note, error));
            // From here on the file may be this node's only copy of some blocks.
            make_durable(&file.path).map_err(|error| Error::file(&file.path, error))?;
            service::disk::open(&taking).map_err(failed)?;
            self.drop_the_branch(&file, &accepted)?;
            forget(&accepted.volumes)?;
            service::disk::rename(&taking, &note).map_err(failed)?;
            let (term, position) = (file.cut().term + 1, file.cut().position + 1);
            tracing::warn!(%term, %position, "this node has taken a cut");
            federation.add_cut(file);
        }
    }

    /// Fails with the earlier rules of the next cut, if the node has yet to come beyond those. Only their release can take that
    /// cut, and a later bookmark must not lead past it first.
    fn leave_to_its_release(&self, federation: &Federation) -> Result<(), Error> {
        let Ok(Some(file)) = federation.next_cut_file() else { return Ok(()) };
        // The file names only the rules after it, and the cut may be the upgrade.
        let later = later_bookmark(&federation.supposing(&file)?, &file).ok().flatten();
        let ended = later.and_then(|it| Some(it.state.volumes().nth(file.cut().volume as usize)?.rules));
        let rules = ended.unwrap_or(file.cut().rules);
        if rules.0 < RULES.0 && self.snapshots(&federation.opening_state()?)?.next().is_none() {
            rules.check()?;
        }
        Ok(())
    }

    /// Checks the file of the next cut, if there is one. `newest` is the node's state, if it runs.
    fn check_next(
        &self,
        federation: &Federation,
        newest: Option<Arc<State>>,
    ) -> Result<Option<(Arc<CutFile>, Accepted)>, Error> {
        let Some(file) = federation.next_cut_file()? else { return Ok(None) };
        let (mut own, records) = (federation.clone(), Records::at(&self.path));
        own.borrowed = vec![(self.path.join(crate::snapshots::FOLDER), self.signer)];
        let (supposed, anchor) = (own.supposing(&file)?, records.anchor()?);
        // A state of the branch that goes on: that after the last block that the cut keeps, or else a bookmark beyond it.
        let (kept, start) = match supposed.replay_beside(file.last_kept(), &records) {
            Ok((parent, start)) => {
                supposed.check_cut(&file, &parent.state).map(|()| (parent, Some(start)))?
            }
            Err(error @ Error::NoWayTo(_)) if !self.needs_every_block => {
                (verify_by_a_later_bookmark(&supposed, &file)?.ok_or(error)?, None)
            }
            Err(error) => return Err(error),
        };
        let (last_kept, mut after) = (file.last_kept(), State::clone(&kept.state));
        if !file.is_passed_by(&after) {
            after.apply_cut(&file.anchor(&federation.genesis.id).hash, file.cut());
        }
        let volumes = Vec::from_iter(after.volumes().take(file.cut().volume as usize + 2).cloned());

        let opening = Snapshot { state: Arc::new(own.opening_state()?), hash: [0; 32] };
        let newest = match newest {
            Some(state) => state,
            None => {
                let mut tip = self.snapshots(&opening.state)?.next().unwrap_or(opening.clone());
                own.replay(&mut tip, anchor.map_or(Position(0), |it| it.position), Some(&records))?;
                tip.state
            }
        };
        // An earlier release kept a bookmark from beyond the cut as the node's own.
        let is_too_late = |epoch| newest.has_relieved(epoch) && !file.is_passed_by(&newest);
        let active = kept.state.epochs().rfind(|it| it.activated_at <= last_kept.position);
        if let Some(active) = active.filter(|active| is_too_late(active.epoch)) {
            let problem =
                format!("it is by the committee of epoch {}, which has been relieved", active.epoch);
            return Err(Error::file(&file.path, problem));
        }
        if self.signer.is_some() {
            evidence::check_branch(&own, &self.path, &file, &kept)?;
        }

        let is_kept = |block: &Anchor| {
            block.position <= last_kept.position
                && supposed.leads(&kept.state, *block, kept.anchor(), None, |_| ())
        };
        let mut snapshots = self.snapshots(&opening.state)?.map(|snapshot| snapshot.anchor());
        let snapshots_to =
            snapshots.find(|it| Some(*it) == start || is_kept(it)).map_or(Position(0), |it| it.position);
        let reached = Some(last_kept).filter(|it| records.has(&volumes[file.cut().volume as usize], *it));
        let records_to = reached
            .or(anchor.filter(is_kept))
            .map_or_else(|| snapshots_to.max(last_end_among(&records, &kept.state)), |block| block.position);
        Ok(Some((file, Accepted { volumes, snapshots_to, records_to })))
    }

    /// Newest first.
    fn snapshots(&self, opening: &State) -> Result<impl Iterator<Item = Snapshot>, Error> {
        let store = Store::open(&self.path, None)?;
        Ok(store.list()?.into_iter().filter_map(move |it| store.read(it, self.signer, opening)))
    }

    fn drop_the_branch(
        &self,
        file: &CutFile,
        Accepted { volumes, snapshots_to, records_to }: &Accepted,
    ) -> Result<(), Error> {
        let volume = volumes.iter().rfind(|volume| volume.base <= *records_to).expect("one starts at 0");
        let (records, height) = (Records::at(&self.path), records_to.since(volume.base));
        // Reports lag, so any of them may be confirmed although nothing here proves it.
        records.copy_aside((volume.number, height), file.cut().term + 1)?;
        records.drop_after(volume.number, height)?;
        let store = Store::open(&self.path, None)?;
        let mut dropped = store.list()?.into_iter().filter(|it| it.position > *snapshots_to);
        dropped.try_for_each(|checkpoint| store.delete(checkpoint))
    }

    /// Resolves once a file has come that this node would take, or that an earlier release must check. It tells the operator of one that it would not.
    pub async fn await_cut(&self, federation: &Federation, progress: Option<&Progress>) -> Error {
        let (term, mut tried) = (federation.term() + 1, (None, Instant::now()));
        loop {
            sleep(LOOK_EVERY).await;
            // This thread may also answer polls, and the genesis file's disk may hang.
            let path = federation.cut_path(term);
            let (stamp, began) = (blocking(move || Ok(stamp(&path))).await.unwrap_or(None), Instant::now());
            if stamp == tried.0 && (stamp.is_none() || began < tried.1) {
                continue;
            }
            if let Some(rules) = progress.and_then(|progress| rules_to_go_back_to(federation, progress)) {
                return rules.into();
            }
            let (folder, federation, newest) =
                (self.clone(), federation.clone(), progress.map(Progress::newest));
            let check = move || {
                // A start must agree, or the node would start anew for ever.
                Ok(folder
                    .check_next(&federation, newest)?
                    .and(folder.check_next(&federation, None)?)
                    .is_some())
            };
            let doubt = match blocking(check).await {
                Ok(true) => return super::Arrival(term).into(),
                Ok(false) => None,
                Err(error) => {
                    tracing::error!(%error, "this node refuses the cut beside its genesis file, and goes on without it");
                    Some(Doubt::RefusedCut(term))
                }
            };
            progress.iter().for_each(|progress| progress.0.known.lock().refused_cut = doubt);
            tried = (stamp, Instant::now() + RETRY_AFTER.max(10 * began.elapsed()));
        }
    }
}

/// The earlier rules, if the custodians have approved a next cut that drops this node's upgrade, which is not seen to be confirmed.
/// Only their release can replay to that cut, and it checks all the rest.
fn rules_to_go_back_to(federation: &Federation, progress: &Progress) -> Option<OtherRules> {
    let (file, newest) = (federation.next_cut_file().ok()??, progress.newest());
    let (last_kept, rules) = (file.cut().position, newest.volumes().nth(file.cut().volume as usize)?.rules);
    let active = newest.epochs().rfind(|it| it.activated_at <= last_kept)?;
    let may_go_back = rules.0 < RULES.0
        && newest.term() == file.cut().term
        && progress.confirmed().max(newest.confirmed_on_the_log()) <= last_kept
        && file.signed.check_approvals(newest.id(), &active.committee).is_ok();
    may_go_back.then_some(OtherRules(rules))
}

/// While the log stands still, asks its replicas whether they have taken a cut. Their word only goes to the operator.
pub(crate) async fn listen_for_cuts(federation: Federation, progress: Progress) -> Infallible {
    loop {
        sleep(ASK_EVERY).await;
        let is_well = progress.is_caught_up() && progress.is_live();
        let doubt = if is_well { None } else { federation.missed_cut().await.map(Doubt::NoCutFile) };
        if std::mem::replace(&mut progress.0.known.lock().missed_cut, doubt).is_none() {
            doubt.iter().for_each(|doubt| tracing::error!("{doubt}"));
        }
    }
}
