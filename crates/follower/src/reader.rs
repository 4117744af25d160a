//! The log's blocks by position, across volumes.

use std::{future::pending, sync::Arc, time::Duration};

use bulletin::{AtFork, Block, Fork, Hash, Record};
use federation::{Position, State, Volume};
use tokio::{runtime::Handle, sync::watch};

use crate::{Error, Federation, archive::Archived, snapshots::Snapshot};

/// Reads one volume at a time. It cannot tell where one ends, so its caller must say after each block, with
/// [`Self::turn_to`], which volume its state is in.
pub struct Reader {
    federation: Federation,
    volume: Arc<Volume>,
    /// Those of the last block given.
    position: Position,
    hash: Hash,
    blocks: bulletin::Reader,
    /// It takes the place of `blocks`, if the archive has this volume.
    archived: Option<Archived>,
    sight: watch::Sender<Sight>,
    manner: Manner,
    runtime: Handle,
}

/// How a [`Reader`] treats its sources.
#[derive(Clone, Copy, Default)]
pub(crate) struct Manner {
    /// Whether it stays on its branch at a fork, and does not fail.
    pub stays: bool,
    /// Whether it may give up the blocks that are not [confirmed](Reader::has_confirmed).
    pub may_rewind: bool,
    /// Whether this is a replica's own machine, where it has more patience.
    pub is_beside_a_replica: bool,
}

/// What a [`Reader`] has seen of the log's head.
#[derive(Clone, Debug)]
pub(crate) struct Sight {
    base: Position,
    /// The last cut block. The replicas before it may go on, and their heads say nothing.
    cut: Position,
    current: bulletin::Progress,
    /// It vouches for two more seconds, so a change of volume does not make a node turn requests away.
    previous: Option<bulletin::Progress>,
}

impl Sight {
    /// Whether a log that has come this far has all that the replicas had a moment ago. That proves nothing.
    pub fn has_the_heads(&self, position: Position) -> bool {
        let has_them = position >= self.base && self.current.has_the_heads(position.since(self.base));
        self.base >= self.cut && (has_them || self.previous.iter().any(|previous| previous.is_caught_up()))
    }

    /// Whether the reader has them, and the replicas say that the log grows.
    pub fn is_live(&self) -> bool {
        self.previous.iter().chain([&self.current]).any(bulletin::Progress::is_caught_up)
    }

    pub fn stalled_for(&self) -> Option<Duration> {
        self.current.stalled_for()
    }

    /// A fork, by position, and the place of a replica on its other branch.
    pub fn fork(&self) -> Option<(Fork, usize)> {
        self.current.fork().map(|(fork, rival)| (Fork { height: self.base.0 + fork.height, ..fork }, rival))
    }
}

impl Reader {
    /// Reads from position 1.
    ///
    /// # Panics
    /// Outside a Tokio runtime.
    pub fn new(federation: &Federation) -> Self {
        Self::start(federation, &federation.volumes()[0], (Position(0), Hash::default()), Manner::default())
    }

    /// Reads on after a trusted state, whose last block has this hash.
    pub fn after(federation: &Federation, state: &State, hash: Hash) -> Self {
        Self::after_in(federation, state, hash, Manner::default())
    }

    pub(crate) fn after_in(federation: &Federation, state: &State, hash: Hash, manner: Manner) -> Self {
        state.volumes().for_each(|volume| federation.learn(volume));
        Self::start(federation, state.volume(), (state.position(), hash), manner)
    }

    /// Reads on after this position and hash, which lie in `volume`.
    pub(crate) fn start(
        federation: &Federation,
        volume: &Arc<Volume>,
        after: (Position, Hash),
        manner: Manner,
    ) -> Self {
        let volume = Arc::clone(volume);
        let blocks = open(federation, &volume, after, manner, None);
        let cut = federation.last_cut_block().map_or(Position(0), |block| block.position);
        let sight =
            watch::Sender::new(Sight { base: volume.base, cut, current: blocks.progress(), previous: None });
        let (federation, runtime) = (federation.clone(), Handle::current());
        let archived = federation.read_archived(&volume, after.0, Some(after.1));
        Self {
            federation,
            volume,
            position: after.0,
            hash: after.1,
            blocks,
            archived,
            sight,
            manner,
            runtime,
        }
    }

    /// A second reader like this one.
    pub(crate) fn another(&self, after: &Snapshot) -> Self {
        let _inside = self.runtime.enter();
        Self::after_in(&self.federation, &after.state, after.hash, self.manner)
    }

    /// Goes on after this block instead, and tries the `favoured` replica first.
    pub(crate) fn go_to(&mut self, Snapshot { state, hash }: &Snapshot, favoured: Option<usize>) {
        let _inside = self.runtime.enter();
        (self.volume, self.position, self.hash) = (Arc::clone(state.volume()), state.position(), *hash);
        self.blocks = open(&self.federation, &self.volume, (self.position, *hash), self.manner, favoured);
        self.archived = self.federation.read_archived(&self.volume, self.position, Some(*hash));
        self.sight.send_modify(|sight| {
            (sight.base, sight.current, sight.previous) = (self.volume.base, self.blocks.progress(), None);
        });
    }

    /// The next block, however long that takes, with its position for its height. It fails at a fork, and in a volume
    /// whose rules this build does not know. Cancel-safe.
    pub async fn next(&mut self) -> Result<Block, Error> {
        Ok(self.next_with_record().await?.0)
    }

    /// The same, with its record unless it comes from a file.
    pub async fn next_with_record(&mut self) -> Result<(Block, Option<Record>), Error> {
        self.volume.rules.check()?;
        self.next_under_any_rules().await
    }

    /// The same, for a caller that applies nothing.
    pub(crate) async fn next_under_any_rules(&mut self) -> Result<(Block, Option<Record>), Error> {
        if let Some(file) =
            self.federation.cut_of(&self.volume).filter(|it| it.cut().position <= self.position)
        {
            let block = file.block(&self.federation.genesis.id);
            if self.hash == block.hash {
                // The caller reads ahead, and has yet to find that the volume has ended.
                return pending().await;
            }
            file.last_kept().check(self.hash)?;
            (self.position, self.hash) = (Position(block.height), block.hash);
            return Ok((block, None));
        }
        let base = self.volume.base.0;
        let (block, record) = match &mut self.archived {
            Some(archived) => (archived.next().await?, None),
            None => {
                let record = self
                    .blocks
                    .next_record()
                    .await
                    .map_err(|fork| Fork { height: base + fork.height, ..fork })?;
                (record.to_block(), Some(record))
            }
        };
        (self.position, self.hash) = (Position(base + block.height), block.hash);
        Ok((Block { height: self.position.0, ..block }, record))
    }

    /// Goes on in this volume, and says whether it is a new one. If so, any blocks that the caller has read ahead are void.
    pub fn turn_to(&mut self, volume: &Arc<Volume>) -> bool {
        if volume.number == self.volume.number {
            return false;
        }
        tracing::info!(volume = volume.number, base = %volume.base, "the log goes on in a new volume");
        self.federation.learn(volume);
        let _inside = self.runtime.enter();
        self.blocks = open(&self.federation, volume, (volume.base, volume.parent.0), self.manner, None);
        self.archived = self.federation.read_archived(volume, volume.base, None);
        (self.volume, self.position, self.hash) = (Arc::clone(volume), volume.base, volume.parent.0);
        self.sight.send_modify(|sight| {
            sight.base = volume.base;
            let previous = std::mem::replace(&mut sight.current, self.blocks.progress());
            sight.previous = Some(previous).filter(|_| sight.base > sight.cut);
        });
        true
    }

    /// See [`bulletin::Progress::has_the_heads`].
    pub fn is_caught_up(&self) -> bool {
        self.sight.borrow().has_the_heads(self.position)
    }

    /// Only blocks up to here may be shown to replicas as ones that they must keep.
    pub(crate) fn has_confirmed(&self, position: Position) {
        self.blocks.progress().show_up_to(position.since(self.volume.base));
    }

    pub(crate) fn sight(&self) -> watch::Receiver<Sight> {
        self.sight.subscribe()
    }
}

/// A volume's first block follows from its namespace, which commits to the block at its base.
fn open(
    federation: &Federation,
    volume: &Volume,
    (position, hash): (Position, Hash),
    manner: Manner,
    favoured: Option<usize>,
) -> bulletin::Reader {
    let (cluster, after) = (federation.cluster_of(volume), (position.since(volume.base), hash));
    let at_fork = if manner.stays { AtFork::Stay { favoured } } else { AtFork::Halt };
    let reader = bulletin::Reader::after(cluster, after, at_fork, manner.is_beside_a_replica);
    if manner.may_rewind {
        reader.progress().show_up_to(0);
    }
    reader
}
