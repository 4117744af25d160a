//! The log's blocks by position, across volumes.

use std::{convert::Infallible, future::pending, sync::Arc, time::Duration};

use bulletin::{AtFork, Block, Fork, Hash, OwnLog, Record};
use federation::{Position, State, Volume};
use tokio::{
    runtime::Handle,
    sync::watch,
    task::{JoinSet, yield_now},
    time::sleep,
};

use crate::{Error, Federation, filed::Filed, lack::keep_telling, sight::Sight, snapshots::Snapshot};

/// How long a reader waits after a replica has led it off its [own log](Reader::beside).
const ASTRAY_PAUSE: Duration = Duration::from_millis(100);

/// Reads one volume at a time. It cannot tell where one ends, so its caller must say after each block, with
/// [`Self::turn_to`], which volume its state is in.
///
/// It reads the volume's file while that delivers, and otherwise takes each block from whichever has it first, the replicas or the
/// file. It changes between them only after a certificate, and always waits a moment then. So the blocks that a caller gets
/// without a wait either all have records, or none has.
pub struct Reader {
    federation: Federation,
    volume: Arc<Volume>,
    /// Those of the last block given.
    position: Position,
    hash: Hash,
    blocks: bulletin::Reader,
    /// Whether the file has given blocks that `blocks` has yet to pass.
    blocks_lag: bool,
    file: Filed,
    source: Source,
    /// Says when neither has the volume.
    telling: JoinSet<Infallible>,
    sight: watch::Sender<Sight>,
    manner: Manner,
    own_log: Option<OwnLog>,
    runtime: Handle,
}

/// Where a [`Reader`] looks first for its next block.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    File,
    Replicas,
    /// Their last record had no certificate, and one that covers it has arrived.
    ReplicasAlone,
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
        let file = Filed::open(&federation, &volume, (after.0, Some(after.1)), manner.stays);
        let telling =
            JoinSet::from_iter([keep_telling(&federation, &volume, sight.subscribe(), file.problem())]);
        Self {
            telling,
            federation,
            volume,
            position: after.0,
            hash: after.1,
            blocks,
            blocks_lag: false,
            file,
            source: Source::File,
            sight,
            manner,
            own_log: None,
            runtime,
        }
    }

    /// Makes it take this log's side at a fork, whichever replica answers first.
    pub(crate) fn beside(self, own_log: Option<OwnLog>) -> Self {
        Self { own_log, ..self }
    }

    /// A second reader like this one.
    pub(crate) fn another(&self, after: &Snapshot) -> Self {
        let _inside = self.runtime.enter();
        Self::after_in(&self.federation, &after.state, after.hash, self.manner)
    }

    /// Goes on after this block instead, and tries the `favoured` replica first.
    pub(crate) fn go_to(&mut self, Snapshot { state, hash }: &Snapshot, favoured: Option<usize>) {
        (self.volume, self.position, self.hash) = (Arc::clone(state.volume()), state.position(), *hash);
        self.open_file();
        self.open_replicas(favoured);
    }

    fn open_file(&mut self) {
        let (_inside, after) = (self.runtime.enter(), (self.position, Some(self.hash)));
        self.file = Filed::open(&self.federation, &self.volume, after, self.manner.stays);
        (self.source, self.blocks_lag) = (Source::File, false);
        let tell = keep_telling(&self.federation, &self.volume, self.sight(), self.file.problem());
        self.telling = JoinSet::from_iter([tell]);
    }

    fn open_replicas(&mut self, favoured: Option<usize>) {
        let _inside = self.runtime.enter();
        self.blocks = open(&self.federation, &self.volume, (self.position, self.hash), self.manner, favoured);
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
        let (block, record) = self.next_in_volume().await?;
        (self.position, self.hash) = (self.volume.base + block.height, block.hash);
        self.file.pass(self.position, self.hash);
        Ok((Block { height: self.position.0, ..block }, record))
    }

    async fn next_in_volume(&mut self) -> Result<(Block, Option<Record>), Error> {
        loop {
            if self.source == Source::File {
                if let Some(block) = self.file.next().await? {
                    self.blocks_lag = true;
                    return Ok((block, None));
                }
                self.source = Source::Replicas;
                // A caller that only reads ahead stops here, and may yet find that the volume has ended with its file.
                yield_now().await;
            }
            self.file.check_is_a_copy()?;
            if std::mem::take(&mut self.blocks_lag) {
                self.open_replicas(None);
            }
            tokio::select! {
                biased;
                more = self.file.has_more(), if self.source == Source::Replicas => more?,
                record = self.blocks.next_record() => {
                    let record = record.map_err(|fork| Fork { height: self.volume.base.0 + fork.height, ..fork })?;
                    if self.own_log.as_ref().is_some_and(|own| own.has_a_rival_of(self.volume.number, &record)) {
                        self.try_another_replica().await;
                        continue;
                    }
                    self.source = if record.certified().is_some() { Source::Replicas } else { Source::ReplicasAlone };
                    return Ok((record.to_block(), Some(record)));
                }
            }
            self.source = Source::File;
            yield_now().await;
        }
    }

    /// Any of them may be the only one in reach that has the right branch.
    fn try_another_replica(&mut self) -> impl Future<Output = ()> + use<> {
        tracing::warn!(after = %self.position, "a replica has another block than this one's own log; trying others");
        let sources = self.federation.cluster_of(&self.volume);
        self.open_replicas(Some(rand::random::<usize>() % (sources.replicas.len() + sources.mirrors.len())));
        let _inside = self.runtime.enter();
        sleep(ASTRAY_PAUSE)
    }

    /// Fails if this volume has a file that gives no more. It is for a caller that has waited in vain for the next block.
    pub fn check_file(&self) -> Result<(), Error> {
        self.file.fault().map_or(Ok(()), Err)
    }

    /// Goes on in this volume, and says whether it is a new one. If so, any blocks that the caller has read ahead are void.
    pub fn turn_to(&mut self, volume: &Arc<Volume>) -> bool {
        if volume.number == self.volume.number {
            return false;
        }
        tracing::info!(volume = volume.number, base = %volume.base, "the log goes on in a new volume");
        self.federation.learn(volume);
        (self.volume, self.position, self.hash) = (Arc::clone(volume), volume.base, volume.parent.0);
        self.open_file();
        let _inside = self.runtime.enter();
        self.blocks = open(&self.federation, volume, (volume.base, volume.parent.0), self.manner, None);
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

    pub(crate) fn runtime(&self) -> Handle {
        self.runtime.clone()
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
