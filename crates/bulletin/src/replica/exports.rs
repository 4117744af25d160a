//! Serving a volume from the application's [export](crate::export) of it, once the replica has pruned its own copy.
//!
//! The storage may hang, so only a few threads of its own touch it. An export has no index, so it is read through when it is first
//! asked for, one export at a time, and again only if its file changes.

use std::{
    collections::HashMap,
    fs::File,
    io::{self, BufReader, Seek},
    os::unix::fs::{FileExt, MetadataExt},
    path::PathBuf,
    sync::Arc,
    thread,
};

use bytes::Bytes;
use tokio::sync::{Mutex, Semaphore, oneshot};

use super::log::CHUNK_BYTES;
use crate::{Certified, Cluster, Hash, export::Header, wire::read_record};

const THREADS: usize = 4;
/// The index notes the first record after each run of so many bytes, which is all that a feed must pass over.
const STRIDE_BYTES: u64 = 256 << 10;

/// A finished volume that the application has in a file, which it has verified.
#[derive(Clone, Debug)]
pub struct Archived {
    /// Its replicas.
    pub cluster: Cluster,
    /// The height at which it ends.
    pub last: u64,
    /// An export of just those blocks.
    pub path: PathBuf,
}

pub(super) struct Exports {
    indexes: Arc<Mutex<HashMap<Hash, Arc<Index>>>>,
    threads: Arc<Semaphore>,
}

struct Index {
    /// The file's inode, and when it last changed.
    stamp: (u64, i64, i64),
    /// Heights, and where their records start.
    marks: Vec<(u64, u64)>,
    newest: Certified,
}

/// One that is open.
#[derive(Clone)]
pub(super) struct Export {
    file: Arc<File>,
    index: Arc<Index>,
    threads: Arc<Semaphore>,
}

impl Exports {
    pub fn new() -> Self {
        Self { indexes: Arc::default(), threads: Arc::new(Semaphore::new(THREADS)) }
    }

    pub async fn open(&self, archived: Archived) -> io::Result<Export> {
        let (mut indexes, threads) =
            (Arc::clone(&self.indexes).lock_owned().await, Arc::clone(&self.threads));
        apart(&self.threads, move || {
            let (file, namespace) = (File::open(&archived.path)?, archived.cluster.namespace);
            let stamp = file.metadata().map(|it| (it.ino(), it.ctime(), it.ctime_nsec()))?;
            if indexes.get(&namespace).is_none_or(|index| index.stamp != stamp) {
                indexes.insert(namespace, Arc::new(Index::read(&file, stamp, &archived)?));
            }
            Ok(Export { file: Arc::new(file), index: Arc::clone(&indexes[&namespace]), threads })
        })
        .await
    }
}

impl Index {
    /// A file that has rotted since it was verified is served as far as it can be read.
    fn read(file: &File, stamp: (u64, i64, i64), archived: &Archived) -> io::Result<Self> {
        let mut input = BufReader::with_capacity(CHUNK_BYTES as usize, file);
        let Header { namespace, heights } = Header::read(&mut input).map_err(io::Error::other)?;
        if (namespace, heights) != (archived.cluster.namespace, 1..=archived.last) {
            return Err(io::Error::other("the export is not of this volume"));
        }
        let mut index =
            Self { stamp, marks: vec![(1, input.stream_position()?)], newest: Certified::default() };
        while let Ok(record) = read_record(&mut input) {
            let offset = input.stream_position()?;
            if index.marks.last().is_some_and(|(_, marked)| offset >= marked + STRIDE_BYTES) {
                index.marks.push((record.height().saturating_add(1), offset));
            }
            index.newest = record.certified().unwrap_or(index.newest);
        }
        Ok(index)
    }
}

impl Export {
    pub fn newest(&self) -> &Certified {
        &self.index.newest
    }

    /// Where the record at `height` starts.
    pub async fn offset_of(&self, height: u64) -> io::Result<u64> {
        let (marks, file) = (&self.index.marks, Arc::clone(&self.file));
        let (first, marked) = marks[marks.partition_point(|(marked, _)| *marked <= height).saturating_sub(1)];
        apart(&self.threads, move || {
            let mut offset = marked;
            for _ in first..height {
                let mut length = [0; 4];
                file.read_exact_at(&mut length, offset)?;
                offset += 4 + u64::from(u32::from_be_bytes(length));
            }
            Ok(offset)
        })
        .await
    }

    /// Some bytes from `offset` on, or none at the end.
    pub async fn read(&self, offset: u64) -> io::Result<Bytes> {
        let file = Arc::clone(&self.file);
        apart(&self.threads, move || {
            let mut bytes = vec![0; CHUNK_BYTES as usize];
            let length = file.read_at(&mut bytes, offset)?;
            Ok(Bytes::from(bytes).slice(..length))
        })
        .await
    }
}

async fn apart<T: Send + 'static>(
    threads: &Arc<Semaphore>,
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let (thread, (done, outcome)) = (Arc::clone(threads).acquire_owned().await, oneshot::channel());
    thread::Builder::new().name("bulletin-export".into()).spawn(move || drop((done.send(work()), thread)))?;
    outcome.await.map_err(io::Error::other)?
}
