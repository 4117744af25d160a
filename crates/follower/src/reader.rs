//! The log's blocks by position, across volumes.

use std::{sync::Arc, time::Duration};

use bulletin::{Block, Fork, Hash};
use federation::{Position, State, Volume};
use tokio::{runtime::Handle, sync::watch};

use crate::{Error, Federation, archive::Archived, certificates::Kept};

/// Reads one volume at a time. It cannot tell where one ends, so its caller must say after each block, with
/// [`Self::turn_to`], which volume its state is in.
pub struct Reader {
    federation: Federation,
    volume: Arc<Volume>,
    blocks: bulletin::Reader,
    /// It takes the place of `blocks`, if the archive has this volume.
    archived: Option<Archived>,
    sight: watch::Sender<Sight>,
    is_beside_a_replica: bool,
    runtime: Handle,
}

/// What a [`Reader`] has seen of the log's head.
#[derive(Clone, Debug)]
pub(crate) struct Sight {
    current: bulletin::Progress,
    /// It vouches for two more seconds, so a change of volume does not make a node turn requests away.
    previous: Option<bulletin::Progress>,
}

impl Sight {
    pub fn is_caught_up(&self) -> bool {
        self.previous.iter().chain([&self.current]).any(bulletin::Progress::is_caught_up)
    }

    pub fn stalled_for(&self) -> Option<Duration> {
        self.current.stalled_for()
    }
}

impl Reader {
    /// Reads from position 1.
    ///
    /// # Panics
    /// Outside a Tokio runtime.
    pub fn new(federation: &Federation) -> Self {
        Self::start(federation, &federation.volumes()[0], (Position(0), Hash::default()), false)
    }

    /// Reads on after a trusted state, whose last block has this hash.
    pub fn after(federation: &Federation, state: &State, hash: Hash) -> Self {
        Self::after_on(federation, state, hash, false)
    }

    /// The same, with more patience if this is a replica's own machine.
    pub(crate) fn after_on(federation: &Federation, state: &State, hash: Hash, is_replica: bool) -> Self {
        state.volumes().for_each(|volume| federation.learn(volume));
        Self::start(federation, state.volume(), (state.position(), hash), is_replica)
    }

    /// Reads on after this position and hash, which lie in `volume`.
    pub(crate) fn start(
        federation: &Federation,
        volume: &Arc<Volume>,
        after: (Position, Hash),
        is_beside_a_replica: bool,
    ) -> Self {
        let volume = Arc::clone(volume);
        let blocks = open(federation, &volume, after, is_beside_a_replica);
        let sight = watch::Sender::new(Sight { current: blocks.progress(), previous: None });
        let (federation, runtime) = (federation.clone(), Handle::current());
        let archived = federation.read_archived(&volume, after.0, Some(after.1));
        Self { federation, volume, blocks, archived, sight, is_beside_a_replica, runtime }
    }

    /// The next block, however long that takes, with its position for its height. It fails at a fork, and in a volume
    /// whose rules this build does not know. Cancel-safe.
    pub async fn next(&mut self) -> Result<Block, Error> {
        self.volume.rules.check()?;
        self.next_under_any_rules().await
    }

    /// The same, for a caller that applies nothing.
    pub(crate) async fn next_under_any_rules(&mut self) -> Result<Block, Error> {
        let base = self.volume.base.0;
        let block = match &mut self.archived {
            Some(archived) => archived.next().await?,
            None => self.blocks.next().await.map_err(|fork| Fork { height: base + fork.height, ..fork })?,
        };
        Ok(Block { height: base + block.height, ..block })
    }

    /// Goes on in this volume, and says whether it is a new one. If so, any blocks that the caller has read ahead are void.
    pub fn turn_to(&mut self, volume: &Arc<Volume>) -> bool {
        if volume.number == self.volume.number {
            return false;
        }
        tracing::info!(volume = volume.number, base = %volume.base, "the log goes on in a new volume");
        self.federation.learn(volume);
        let _inside = self.runtime.enter();
        self.blocks =
            open(&self.federation, volume, (volume.base, volume.parent.0), self.is_beside_a_replica);
        self.archived = self.federation.read_archived(volume, volume.base, None);
        self.volume = Arc::clone(volume);
        self.sight.send_modify(|sight| {
            sight.previous = Some(std::mem::replace(&mut sight.current, self.blocks.progress()));
        });
        true
    }

    /// See [`bulletin::Progress::is_caught_up`].
    pub fn is_caught_up(&self) -> bool {
        self.sight.borrow().is_caught_up()
    }

    /// A certificate that covers every block of this volume that the replicas have delivered. An archived volume needs none,
    /// and what its former replicas send may be of another past.
    pub(crate) fn proof(&self) -> Option<Kept> {
        let block = self.blocks.progress().proof().filter(|_| self.archived.is_none())?;
        Some(Kept { volume: self.volume.number, block })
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
    is_beside_a_replica: bool,
) -> bulletin::Reader {
    let (cluster, after) = (federation.cluster_of(volume), (position.since(volume.base), hash));
    if is_beside_a_replica {
        bulletin::Reader::beside_a_replica(cluster, after)
    } else {
        bulletin::Reader::new(cluster, Some(after))
    }
}
