//! The **archive**: a folder beside the genesis file, with an export of each finished volume. Replicas may then prune
//! theirs. Every reader prefers it to the replicas, and verifies it as it would their word.

use std::{
    fs,
    path::{Path, PathBuf},
    thread,
};

use bulletin::{Block, Cluster, Hash, export};
use federation::{Position, Volume};
use tokio::{sync::mpsc, task::yield_now};

use crate::{Error, Federation, anchor::Anchor, snapshots::blocking};

const FOLDER: &str = "archive";
/// How many blocks are read from a file ahead of their use.
const READ_AHEAD: usize = 64;

/// One volume's blocks, from its file in the archive.
pub(crate) struct Archived {
    path: PathBuf,
    blocks: mpsc::Receiver<Result<Block, Error>>,
}

impl Archived {
    /// The next block, with its height in the volume. Cancel-safe.
    pub async fn next(&mut self) -> Result<Block, Error> {
        if let Some(block) = self.blocks.recv().await {
            return block;
        }
        // A caller that only reads ahead does not wait, and has yet to find that the volume has ended.
        yield_now().await;
        Err(Error::file(&self.path, "it ends before its volume does"))
    }
}

impl Federation {
    /// Saves each finished volume that the archive lacks, and gives their files.
    pub async fn archive(&self) -> Result<Vec<PathBuf>, Error> {
        match self.find_end().await {
            // The volumes of a later release are for that one to save.
            Ok(_) | Err(Error::Rules(_)) => fs::create_dir_all(self.beside_genesis(FOLDER))?,
            Err(error) => return Err(error),
        }
        let mut saved = Vec::new();
        for pair in self.volumes().windows(2).filter(|pair| self.archived(&pair[0]).is_none()) {
            let (path, (volume, next)) = (self.archive_path(&pair[0]), (pair[0].clone(), pair[1].clone()));
            let (cluster, draft) = (self.cluster_of(&volume), path.with_extension("draft"));
            self.save_volume(&volume, next.base, &draft).await?;
            let keep = move || {
                check_whole(&cluster, &draft, &volume, &next)?;
                fs::rename(&draft, &path)?;
                Ok(service::sync_folder(path.parent().expect("it is in a folder")).map(|()| path)?)
            };
            saved.push(blocking(keep).await?);
        }
        Ok(saved)
    }

    /// Whether there is an archive beside the genesis file.
    pub(crate) fn has_archive(&self) -> bool {
        self.beside_genesis(FOLDER).exists()
    }

    /// The archive's file of this volume, if it has one.
    pub(crate) fn archived(&self, volume: &Volume) -> Option<PathBuf> {
        Some(self.archive_path(volume)).filter(|path| path.exists())
    }

    /// The names sort as the volumes do.
    fn archive_path(&self, volume: &Volume) -> PathBuf {
        self.beside_genesis(FOLDER).join(format!("volume-{:05}.log", volume.number))
    }

    /// Reads a volume on from this position, if the archive has it. The hash there is checked, unless it is `None` or the base's.
    pub(crate) fn read_archived(
        &self,
        volume: &Volume,
        after: Position,
        hash: Option<Hash>,
    ) -> Option<Archived> {
        let (path, cluster) = (self.archived(volume)?, self.cluster_of(volume));
        let (height, (sender, blocks)) = (after.since(volume.base), mpsc::channel(READ_AHEAD));
        let file = path.clone();
        thread::spawn(move || {
            let read = || {
                for block in verified(&cluster, &file)? {
                    let block = block?;
                    if let Some(hash) = hash.filter(|_| block.height == height) {
                        Anchor { position: after, hash }.check(block.hash)?;
                    }
                    if sender.is_closed() || block.height > height && sender.blocking_send(Ok(block)).is_err()
                    {
                        break;
                    }
                }
                Ok(())
            };
            read().or_else(|error| sender.blocking_send(Err(error)))
        });
        Some(Archived { path, blocks })
    }
}

/// Reads all of a file. Fails unless it holds every block of `volume`, up to the very one that `next` goes on from.
pub(crate) fn check_whole(
    cluster: &Cluster,
    path: &Path,
    volume: &Volume,
    next: &Volume,
) -> Result<(), Error> {
    let last = verified(cluster, path)?.try_fold(None, |_, block| block.map(Some))?;
    let is_whole = last.is_some_and(|it| (volume.base + it.height, it.hash) == (next.base, next.parent.0));
    if is_whole { Ok(()) } else { Err(Error::file(path, "it does not end where its volume does")) }
}

/// A file's blocks, which must start at height 1.
fn verified(cluster: &Cluster, path: &Path) -> Result<impl Iterator<Item = Result<Block, Error>>, Error> {
    let blocks = export::read(cluster, path).map_err(|error| Error::file(path, error))?;
    Ok(blocks.zip(1..).map(move |(block, height)| match block {
        Ok(block) if block.height == height => Ok(block),
        Ok(_) => Err(Error::file(path, "it lacks the start of its volume")),
        Err(error) => Err(Error::file(path, error)),
    }))
}
