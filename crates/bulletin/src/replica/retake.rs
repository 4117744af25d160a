//! Copying a finished volume again, after the keys of its former replicas have certified another past.
//!
//! No certificate tells the two apart: only the whole copy does, by the block that it ends with. So each source in turn gets to
//! deliver a whole copy, alone. A turn that runs out doubles the later ones, so an honest source has enough time in the end,
//! however slowly a liar delivers.

use std::{io, path::Path, time::Duration};

use tokio::time::{sleep, timeout};

use super::archive::at;
use super::node::Node;
use crate::{Reader, reader::Scrutiny};

const PAUSE: Duration = Duration::from_secs(1);
/// A source that sends no block for this long has none.
const SILENCE: Duration = Duration::from_secs(5);
const FIRST_LENGTH: Duration = Duration::from_secs(60);

/// One source's chance to deliver the volume.
#[derive(Clone, Copy, Default)]
pub(super) struct Turn {
    number: usize,
    doublings: u32,
}

impl Turn {
    pub fn next(self) -> Self {
        Self { number: self.number + 1, ..self }
    }

    /// Fills an empty log until the source fails, and gives the next turn.
    pub async fn take(self, node: &Node) -> Self {
        sleep(PAUSE).await;
        let mut cluster = node.volume.borrow().cluster.clone();
        // Today's replicas are the mirrors, which come last.
        let sources: Vec<_> = cluster.sources().cloned().collect();
        let source = &sources[sources.len() - 1 - self.number % sources.len()];
        cluster.mirrors.clear();
        cluster.replicas.iter_mut().for_each(|replica| replica.client_address.clone_from(source));
        let mut reader = Reader::start(cluster, 0, None, Scrutiny::EveryCertificate);
        let copy = async {
            while let Ok(Ok(record)) = timeout(SILENCE, reader.next_record()).await {
                node.log.room().await;
                if node.accept(&record).is_err() {
                    break;
                }
            }
        };
        let ran_out = timeout(FIRST_LENGTH * 2u32.saturating_pow(self.doublings), copy).await.is_err();
        Self { doublings: self.doublings + u32::from(ran_out), ..self.next() }
    }
}

/// Makes way for a new copy. The first one to go is kept as evidence, and may be a true part of the volume.
pub(super) fn set_aside(folder: &Path) -> io::Result<()> {
    let aside = folder.with_extension("disputed");
    match if aside.try_exists().map_err(at(&aside))? {
        service::disk::remove(folder)
    } else {
        service::disk::rename(folder, aside)
    } {
        // It has just been pruned.
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}
