//! Bookmarks: snapshots that an operator has put beside the genesis file, and that are trusted as it is. Nodes and
//! commands start from one in place of position 0, so they need no history, and find the replicas of today.
//!
//! The operator names the key that is active. A source's snapshot proves nothing, since it may be a liar's. It becomes a
//! bookmark once the log after it shows that key's holders' [`Endorsement`]. Until then only its [`Credentials`] are decoded.

use std::{cmp::Reverse, path::Path, slice, sync::Arc};

use bulletin::Reader;
use federation::{
    Checkpoint, Key, Position, RULES, State,
    endorsement::{Credentials, Endorsement},
    state::BadSnapshot,
    succession::Succession,
};

use super::{
    Snapshot, Store, format,
    source::{Gatherer, Source},
    store,
};
use crate::{Error, Federation, files::blocking, genesis::patiently};

const FOLDER: &str = "bookmarks";
/// The most that is downloaded before anyone has vouched for it: some ten times a snapshot at the highest rate that the
/// log carries. Pages do not count, so no number of accounts comes near it.
const MAX_OFFERED_BYTES: u64 = 2 << 30;

impl Federation {
    /// The bookmarks beside the genesis file, newest first.
    pub fn bookmarks(&self) -> Result<Vec<Checkpoint>, Error> {
        let folder = self.beside_genesis(FOLDER);
        if folder.exists() { Store::at(folder).list() } else { Ok(Vec::new()) }
    }

    /// Takes the snapshots that this signer has made in its data folder for bookmarks too. It only reads there, so the
    /// signer may be running.
    pub fn borrow_snapshots(&mut self, data_dir: &Path, signer: Key) {
        self.borrowed.push((data_dir.join(store::FOLDER), Some(signer)));
    }

    /// The same for a folder that is trusted as it is: a replica's, a gateway's, or a command's own.
    pub fn borrow_unsigned_snapshots(&mut self, data_dir: &Path) {
        self.borrowed.push((data_dir.join(store::FOLDER), None));
    }

    /// The state in this bookmark, unless it is unreadable. It fails if it is forged or another release must read it, and it blocks.
    pub fn read_bookmark(&self, bookmark: Checkpoint, opening: &State) -> Result<Option<Arc<State>>, Error> {
        match Store::at(self.beside_genesis(FOLDER)).load(bookmark, None, opening, &|_| None) {
            Ok(Err(BadSnapshot::Rules(other))) => Err(other.into()),
            Ok(Err(forged @ BadSnapshot::Forged)) => Err(Error::Snapshot(bookmark, forged)),
            Ok(Ok(snapshot)) => Ok(Some(snapshot.state)),
            _ => Ok(None),
        }
    }

    /// The bookmarks and the borrowed snapshots, newest first, each with whoever must have signed it.
    pub(crate) fn starting_files(&self) -> Result<Vec<(Checkpoint, Store, Option<Key>)>, Error> {
        let store = Store::at(self.beside_genesis(FOLDER));
        let mut files: Vec<_> = self.bookmarks()?.into_iter().map(|it| (it, store.clone(), None)).collect();
        for (folder, signer) in &self.borrowed {
            // The node's disk may be lost, which costs only time.
            let store = Store::at(folder.clone());
            files.extend(store.list().into_iter().flatten().map(|it| (it, store.clone(), *signer)));
        }
        files.sort_by_key(|(checkpoint, ..)| Reverse(*checkpoint));
        Ok(files)
    }

    /// Takes in the volumes of the newest bookmark, for a caller that follows no log.
    pub fn learn_from_bookmark(&self, opening: &State) -> Result<(), Error> {
        let bookmark = self.open_bookmark(|_| true, opening)?;
        bookmark.iter().flat_map(|it| it.state.volumes()).for_each(|volume| self.learn(volume));
        Ok(())
    }

    /// The newest bookmark whose position is `wanted`. One that cannot be used costs only time, and is left where it is.
    /// One of a later release is an error, so that a node hands over to that. So is a forged one, which may have misled others here.
    pub(crate) fn open_bookmark(
        &self,
        wanted: impl Fn(Position) -> bool,
        opening: &State,
    ) -> Result<Option<Snapshot>, Error> {
        for (checkpoint, store, signer) in
            self.starting_files()?.into_iter().filter(|it| wanted(it.0.position))
        {
            match store.load(checkpoint, signer, opening, &|_| None).unwrap_or(Err(BadSnapshot::Damaged)) {
                Ok(snapshot) if self.has_dropped(&snapshot.state) => {}
                Ok(snapshot) => return Ok(Some(snapshot)),
                Err(BadSnapshot::Rules(later)) if later.0.0 > RULES.0 => return Err(later.into()),
                Err(forged @ BadSnapshot::Forged) => return Err(Error::Snapshot(checkpoint, forged)),
                Err(_) => {
                    tracing::warn!(%checkpoint, "a bookmark is unreadable, lacks a page, or is of another federation or an earlier release")
                }
            }
        }
        Ok(None)
    }

    /// Adds a bookmark: the newest snapshot at `url` that a threshold of `group_key`'s holders has signed. The caller
    /// must know that this key is the active one, since those who held a retired key have nothing to lose by a lie.
    ///
    /// It fails if that snapshot's volume has ended, since the bookmark would lead nowhere once the volume is pruned.
    pub async fn add_bookmark(&self, url: &str, group_key: Key) -> Result<Checkpoint, Error> {
        let (federation, source) = (self.clone(), Source::new(url));
        let opening = Arc::new(blocking(move || federation.opening_state()).await?);
        let store = Store::at(self.beside_genesis(FOLDER));
        let mut gatherer = Gatherer::new(slice::from_ref(&source), Some(&store), &opening);
        for checkpoint in source.offers().await {
            if checkpoint.bytes > MAX_OFFERED_BYTES {
                tracing::warn!(%checkpoint, "a snapshot is refused, since it has more than {MAX_OFFERED_BYTES} bytes");
                continue;
            }
            let Some(bytes) = source.snapshot(checkpoint).await else { continue };
            let claimed =
                format::split(checkpoint, &bytes).and_then(|it| Credentials::from_bytes(it.credentials));
            let Some(claimed) = claimed else { continue };
            let Ok(Some(head)) = self.head_if_endorsed(checkpoint, &claimed, group_key).await else {
                continue;
            };
            // Only now, since a liar's snapshot could name any number of pages, and break any invariant of a state.
            let Some(snapshot) = gatherer.complete(checkpoint, bytes, &opening).await else { continue };
            if self.volume_ends_by(head, &snapshot).await? {
                return Err(Error::OldBookmark { url: url.into(), volume: snapshot.state.volume().number });
            }
            return self.save_bookmark(&snapshot).map(|()| checkpoint);
        }
        Err(Error::NoBookmark(url.into()))
    }

    /// Puts a snapshot beside the genesis file. The caller must know it to be genuine.
    pub fn save_bookmark(&self, snapshot: &Snapshot) -> Result<(), Error> {
        Store::at(self.beside_genesis(FOLDER)).publish(snapshot)
    }

    /// Whether an amendment up to `head` ends the volume of this snapshot, which must be trusted.
    async fn volume_ends_by(&self, head: Position, snapshot: &Snapshot) -> Result<bool, Error> {
        let Snapshot { state, hash } = snapshot;
        let mut succession = Succession::after(state);
        let mut reader = crate::reader::Reader::after(self, state, *hash);
        for _ in state.position().0..head.0 {
            let block = patiently(reader.next()).await??;
            self.advance(&mut succession, &block)?;
            if succession.volume().number > state.volume().number {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// How far the snapshot's volume has got, if it holds the signatures of a threshold of `group_key`'s holders on
    /// `checkpoint`.
    async fn head_if_endorsed(
        &self,
        checkpoint: Checkpoint,
        claimed: &Credentials,
        group_key: Key,
    ) -> Result<Option<Position>, Error> {
        let Some(mut endorsement) = Endorsement::new(self.genesis.id, checkpoint, claimed, group_key) else {
            return Ok(None);
        };
        // The claimed replicas are no more trusted than the source: only the holders' signatures count.
        let (cluster, from) =
            (self.cluster_of(&claimed.volume), checkpoint.position.since(claimed.volume.base));
        cluster.validate()?;
        let head = cluster.certified_height().await.ok_or(Error::Unreachable)?;
        // No log comes near the highest number, and a reader counts on that.
        if head <= from || head > u64::MAX / 2 {
            return Ok(None);
        }
        let mut reader = Reader::from_height(cluster, from + 1);
        for _ in from..head.min(from + Endorsement::BLOCKS) {
            endorsement.count(&patiently(reader.next()).await??.entries);
            if endorsement.is_complete() {
                return Ok(Some(claimed.volume.base + head));
            }
        }
        Ok(None)
    }
}
