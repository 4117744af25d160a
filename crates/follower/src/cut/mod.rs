//! The [cut](federation::cut) in a node.
//!
//! A retired committee could forge a cut, so none is taken from the network. An operator puts its [`mod@file`] beside the genesis file, as
//! `cut-1`, `cut-2` and so on, and every reader makes the cut block from that.
//!
//! ```text
//! freeze ─► stops and approvals ─► write ─► install ─► each node checks it, drops its other branch, and starts anew
//! ```
//!
//! All that is not `async` here blocks, and needs no replica.

pub mod adopt;
mod check;
pub(crate) mod evidence;
pub mod file;
mod install;
mod make;
pub(crate) mod notes;
mod replay;
pub(crate) mod stop;

use std::{cell::LazyCell, collections::BTreeSet, path::PathBuf, sync::Arc};

use bulletin::{Block, Hash};
use federation::{
    Digest, Entry, Event, Position, State, Term, Timestamp, Volume, cut::BadCut, succession::Succession,
};
use futures::{StreamExt, stream::FuturesUnordered};

use self::file::CutFile;
pub(crate) use self::make::export;
pub use self::{
    check::check_installed,
    evidence::{check_keeps, check_memory, check_reaches},
    file::read_exported,
    install::install,
    make::{fill, is_ancestor, last_lacking, parent, read, reseal, state_at, verify, write},
    stop::{freeze, stop_in},
};
use crate::{Doubt, Error, Federation, anchor::Anchor, census::Health};

/// In how many of the newest volumes the replicas are asked for their term.
const VOLUMES_ASKED: usize = 3;

/// The file of the cut that begins this term has come, and has passed its check.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("cut {0} has come")]
pub struct Arrival(pub Term);

impl Federation {
    /// The same federation, with the cuts whose files now lie beside the genesis file.
    pub fn with_cut_files(&self) -> Result<Self, Error> {
        let mut federation = self.clone();
        federation.cuts.clear();
        federation.read_cut_files().map(|()| federation)
    }

    pub(crate) fn read_cut_files(&mut self) -> Result<(), Error> {
        while let Some(file) = self.next_cut_file()? {
            self.add_cut(file);
        }
        Ok(())
    }

    /// The term that its last cut has begun.
    pub fn term(&self) -> Term {
        Term(self.cuts.len() as u64)
    }

    /// The term of the next cut, if a replica says that it has taken one. That may be a lie, so it only goes to the operator.
    pub async fn missed_cut(&self) -> Option<Term> {
        // The replicas disown the volumes that the cut has dropped, and answer only in an earlier one.
        let clusters =
            Vec::from_iter(self.volumes().iter().rev().take(VOLUMES_ASKED).map(|it| self.cluster_of(it)));
        let mut answers = FuturesUnordered::new();
        for cluster in &clusters {
            answers.extend(cluster.replicas.iter().map(|replica| Health::of(cluster, replica)));
        }
        while let Some(answer) = answers.next().await {
            if answer.is_some_and(|it| it.term > self.term()) {
                return Some(self.term() + 1);
            }
        }
        None
    }

    /// Why a reader gets no further: a [missed cut](Self::missed_cut), or else this. A fork is never hidden.
    pub async fn or_a_missed_cut(&self, error: Error) -> Error {
        let missed = if matches!(error, Error::Fork(_)) { None } else { self.missed_cut().await };
        let Some(term) = missed else { return error };
        Error::Lacks(format!("{}. If there was no cut, {error}", Doubt::NoCutFile(term)))
    }

    /// Where the file of the cut that begins this term belongs.
    pub fn cut_path(&self, term: Term) -> PathBuf {
        self.beside_genesis(&format!("cut-{term}"))
    }

    fn next_cut_file(&self) -> Result<Option<Arc<CutFile>>, Error> {
        let path = self.cut_path(self.term() + 1);
        match path.exists().then(|| CutFile::open(&path)).transpose()? {
            Some(file) if !file.is_intact(&self.genesis.id) => Err(Error::file(
                path,
                "it is damaged, a draft, or of another federation; install a sound copy",
            )),
            Some(file) if file.cut().term != self.term() => {
                Err(Error::file(path, format!("its name should be cut-{}", file.cut().term + 1)))
            }
            file => Ok(file.map(Arc::new)),
        }
    }

    fn add_cut(&mut self, file: Arc<CutFile>) {
        let known = self.volumes();
        if let Some([volume, next, ..]) = known.get(file.cut().volume as usize..)
            && next.parent.0 != file.anchor(&self.genesis.id).hash
        {
            self.forget_after(volume);
        }
        self.cuts.push(file);
    }

    /// The cut that ends this volume.
    pub fn cut_of(&self, volume: &Volume) -> Option<&CutFile> {
        self.cuts.iter().map(|file| &**file).find(|file| file.cut().volume == volume.number)
    }

    /// The block that begins its last term.
    pub(crate) fn last_cut_block(&self) -> Option<Anchor> {
        self.cuts.last().map(|file| file.anchor(&self.genesis.id))
    }

    /// The height and hash of the last block that a finished volume's replicas have ordered. A cut may have left it none.
    pub fn ordered_end(&self, volume: &Volume) -> Option<(u64, Hash)> {
        let next = self.volumes.borrow().get(volume.number as usize + 1).cloned();
        let amended = next.map(|next| Anchor { position: next.base, hash: next.parent.0 });
        let Anchor { position, hash } = self.cut_of(volume).map(CutFile::last_kept).or(amended)?;
        Some((position.since(volume.base), hash))
    }

    /// Whether a cut has dropped this state's last block, as far as that shows without a replay.
    pub(crate) fn has_dropped(&self, state: &State) -> bool {
        self.cuts.get(state.term().0 as usize).is_some_and(|next| state.position() > next.cut().position)
    }

    /// Fails unless each cut that this state has passed is one of those here.
    pub(crate) fn check_cuts_of(&self, state: &State) -> Result<(), Error> {
        let known = Term(self.cuts.iter().take_while(|file| file.is_passed_by(state)).count() as u64);
        if known < state.term() { Err(Error::NoCutFile(self.cut_path(known + 1))) } else { Ok(()) }
    }

    fn cut_at(&self, block: &Block) -> Option<&CutFile> {
        let is_it = |file: &&CutFile| {
            file.cut().position + 1 == Position(block.height)
                && file.anchor(&self.genesis.id).hash == block.hash
        };
        self.cuts.iter().map(|file| &**file).find(is_it)
    }

    /// Applies a [reader](crate::Reader)'s next block, whose well-signed entries these are. Only a cut block can fail.
    pub fn apply(&self, state: &mut State, block: &Block, entries: &[Entry]) -> Result<Vec<Event>, Error> {
        let Some(file) = self.cut_at(block) else {
            if let Some(file) = self.cut_of(state.volume()).filter(|it| it.cut().position.0 < block.height) {
                return Err(Error::file(&file.path, "this cut has dropped the block"));
            }
            return Ok(state.apply(
                &block.hash,
                Timestamp(block.timestamp_ms),
                federation::volume::size_of(&block.entries),
                entries,
            ));
        };
        self.check_cut(file, state)?;
        Ok(state.apply_cut(&block.hash, file.cut()))
    }

    /// The same, for a succession.
    pub(crate) fn advance(&self, succession: &mut Succession, block: &Block) -> Result<(), Error> {
        match self.cut_at(block) {
            None => succession.apply(&block.hash, Timestamp(block.timestamp_ms), &block.entries),
            Some(file) => {
                succession.check_cut(&file.signed).map_err(|bad| refusal(file, bad))?;
                succession.apply_cut(&block.hash, file.cut());
            }
        }
        Ok(())
    }

    fn check_cut(&self, file: &CutFile, parent: &State) -> Result<(), Error> {
        parent.check_cut(&file.signed, self.is_kept(file, parent)).map_err(|bad| refusal(file, bad))
    }

    /// One pass from the oldest stop in a volume proves all the others there.
    fn is_kept(&self, file: &CutFile, parent: &State) -> impl Fn(Position, &Digest) -> bool {
        let kept = LazyCell::new(move || {
            let stated = BTreeSet::from_iter(file.signed.stops.iter().map(|it| (it.position, it.hash.0)));
            let mut kept = BTreeSet::new();
            for &(position, hash) in &stated {
                let mut passed = vec![(position, hash)];
                let see = |block: &Block| passed.extend(stated.get(&(Position(block.height), block.hash)));
                if !kept.contains(&(position, hash))
                    && self.leads(parent, Anchor { position, hash }, file.last_kept(), None, see)
                {
                    kept.extend(passed);
                }
            }
            kept
        });
        move |position, hash| kept.contains(&(position, hash.0))
    }
}

fn refusal(file: &CutFile, bad: BadCut) -> Error {
    Error::BadCut { file: file.path.clone(), bad }
}
