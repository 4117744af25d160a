//! A range of the log in a file, which verifies offline from the replicas' public keys.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read, Write},
    ops::RangeInclusive,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use bytes::Buf;
use tokio::io::{AsyncWriteExt, BufWriter};

use crate::{
    Block, Certified, Cluster, Fork, Hash, InvalidCluster,
    block::{Malformed, RawBlock, Record},
    certificate::Verifier,
    chain::Chain,
    codec::take_array,
    reader::{Reader, Scrutiny},
    wire::{MAX_RESPONSE_BYTES, read_record},
};

const MAGIC: &[u8; 16] = b"bulletin-log-v1\n";

/// Why an export could not be written or believed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file could not be written or opened.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The cluster is unusable.
    #[error(transparent)]
    Cluster(#[from] InvalidCluster),
    /// The live log has forked.
    #[error(transparent)]
    Fork(#[from] Fork),
    /// No replica delivered the next block in time.
    #[error("no replica delivers block {0}")]
    Withheld(u64),
    /// The file's header, or the range asked for, is wrong.
    #[error("{0}")]
    Header(&'static str),
    /// Every block below `height` verified, and this one does not.
    #[error("the export is bad from height {height}: {reason}")]
    Bad {
        /// The first height that cannot be believed.
        height: u64,
        /// What is wrong there, or with the descendant that should vouch for it.
        reason: String,
    },
}

/// Saves the blocks at `heights`, waiting up to `patience` for each, also if it is not final yet. The file
/// appears whole or not at all. [`Reader::live_height`] says how far the log goes.
pub async fn write(
    cluster: &Cluster,
    heights: RangeInclusive<u64>,
    path: &Path,
    patience: Duration,
) -> Result<(), Error> {
    cluster.validate()?;
    let (first, last) = check_range(*heights.start(), *heights.end())?;
    let partial = path.with_added_extension("partial");
    let mut file = BufWriter::new(tokio::fs::File::from_std(service::disk::create_draft(&partial)?));
    file.write_all(&Header { namespace: cluster.namespace, heights }.to_bytes()).await?;

    let mut reader = Reader::start(cluster.clone(), first - 1, None, Scrutiny::EveryCertificate);
    loop {
        let Ok(record) = tokio::time::timeout(patience, reader.next_record()).await else {
            service::disk::remove(partial)?;
            return Err(Error::Withheld(reader.progress().height() + 1));
        };
        let record = record?;
        file.write_all(&record.frame()).await?;
        // The last block may need descendants to vouch for it.
        if record.height() >= last && record.certificate.is_some() {
            break;
        }
    }
    file.flush().await?;
    let path = path.to_owned();
    Ok(tokio::task::spawn_blocking(|| service::disk::publish(partial, path))
        .await
        .map_err(io::Error::other)??)
}

/// Writes the blocks up to the height `last` of an export that begins at 1, as an export of their own. It blocks.
pub fn copy(cluster: &Cluster, source: &Part, last: u64, output: impl Write) -> Result<(), Error> {
    let mut output = io::BufWriter::new(output);
    output.write_all(&Header { namespace: cluster.namespace, heights: 1..=last }.to_bytes())?;
    for record in Blocks::new(cluster, source.open()?)?.records() {
        output.write_all(&record.frame())?;
        if record.height() >= last && record.certificate.is_some() {
            return Ok(output.flush()?);
        }
    }
    Err(Error::Header("the export is damaged, or ends too soon"))
}

/// Opens an export. Iterating yields its blocks, each only once it is verified.
pub fn read(cluster: &Cluster, path: &Path) -> Result<Blocks<BufReader<File>>, Error> {
    Blocks::new(cluster, BufReader::new(File::open(path)?))
}

/// The record that an export ends with, if a certificate proves it. It reads only the end of the file.
pub fn last_certified(cluster: &Cluster, path: &Path) -> Result<Certified, Error> {
    let (file, verifier) = (File::open(path)?, Verifier::new(cluster)?);
    let length = file.metadata()?.len();
    let start = length.saturating_sub(4 + MAX_RESPONSE_BYTES as u64);
    let mut tail = vec![0; (length - start) as usize];
    file.read_exact_at(&mut tail, start)?;
    let frames = (0..tail.len()).map(|at| &tail[at..]);
    let mut frames = frames.filter(|it| it.starts_with(&(it.len() as u32).wrapping_sub(4).to_be_bytes()));
    let proven = |mut frame| {
        read_record(&mut frame).ok()?.certified().filter(|it| verifier.certifies(&it.certificate, &it.hash))
    };
    frames.find_map(proven).ok_or(Error::Header("the export does not end with a certificate"))
}

fn check_range(first: u64, last: u64) -> Result<(u64, u64), Error> {
    (1..=last)
        .contains(&first)
        .then_some((first, last))
        .ok_or(Error::Header("not a range of heights from 1 up"))
}

/// An export that lies somewhere in a file.
#[derive(Clone, Debug)]
pub struct Part {
    /// The file.
    pub path: PathBuf,
    /// The very file in which it was found, since one with other offsets may take that path.
    pub file: Option<Arc<File>>,
    /// Where the export begins.
    pub offset: u64,
    /// Its length, or more if it ends the file.
    pub bytes: u64,
}

impl Part {
    /// All of a file.
    pub fn whole(path: impl Into<PathBuf>) -> Self {
        Self { path: path.into(), file: None, offset: 0, bytes: u64::MAX }
    }

    /// Its bytes.
    pub fn open(&self) -> io::Result<impl BufRead + use<>> {
        let file = self.file.clone().map_or_else(|| File::open(&self.path).map(Arc::new), Ok)?;
        Ok(BufReader::new(SharedFile { file, offset: self.offset }.take(self.bytes)))
    }
}

impl PartialEq for Part {
    fn eq(&self, other: &Self) -> bool {
        (&self.path, self.offset, self.bytes) == (&other.path, other.offset, other.bytes)
    }
}

impl Eq for Part {}

/// One of many readers of an open file.
struct SharedFile {
    file: Arc<File>,
    offset: u64,
}

impl Read for SharedFile {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(bytes, self.offset).inspect(|count| self.offset += *count as u64)
    }
}

/// What an export begins with.
#[derive(Debug)]
pub struct Header {
    /// The bulletin that it is of.
    pub namespace: Hash,
    /// Its blocks. Later ones may follow, to bring the last one's certificate.
    pub heights: RangeInclusive<u64>,
}

impl Header {
    /// As in a file.
    pub fn to_bytes(&self) -> Vec<u8> {
        let (first, last) = (self.heights.start().to_be_bytes(), self.heights.end().to_be_bytes());
        [MAGIC.as_slice(), &self.namespace, &first, &last].concat()
    }

    /// Reads a header, and no more.
    pub fn read(input: &mut impl BufRead) -> Result<Self, Error> {
        const NOT_AN_EXPORT: Error = Error::Header("not a bulletin export");
        let mut header = [0; 64];
        input.read_exact(&mut header).map_err(|_| NOT_AN_EXPORT)?;
        let mut fields = header.strip_prefix(MAGIC).ok_or(NOT_AN_EXPORT)?;
        let namespace = take_array(&mut fields).map_err(|_| NOT_AN_EXPORT)?;
        let (first, last) = check_range(fields.get_u64(), fields.get_u64())?;
        Ok(Self { namespace, heights: first..=last })
    }
}

/// The verified blocks of an export. It ends after the first error.
pub struct Blocks<R> {
    input: R,
    heights: RangeInclusive<u64>,
    chain: Chain,
    verified: std::vec::IntoIter<Record>,
    /// Whether the input must end where this export does.
    is_alone: bool,
    ended: bool,
}

impl<R: BufRead> Blocks<R> {
    /// Reads an input that holds one export.
    pub fn new(cluster: &Cluster, mut input: R) -> Result<Self, Error> {
        Ok(Self { is_alone: true, ..Self::of_part(cluster, Header::read(&mut input)?, input)? })
    }

    /// Reads on after this header, and leaves in the input whatever follows that export.
    pub fn of_part(
        cluster: &Cluster,
        Header { namespace, heights }: Header,
        input: R,
    ) -> Result<Self, Error> {
        if namespace != cluster.namespace {
            return Err(Error::Header("the export is of another bulletin"));
        }
        let parent = (*heights.start() == 1).then(|| RawBlock::genesis_hash(&namespace));
        let chain = Chain::new(Verifier::new(cluster)?, heights.start() - 1, parent);
        Ok(Self { input, heights, chain, verified: Vec::new().into_iter(), is_alone: false, ended: false })
    }

    /// Passes over the blocks up to this height without a check. It must come before any is read.
    pub fn pass_over(&mut self, height: u64) -> io::Result<()> {
        while self.chain.height() < height.min(*self.heights.end()) {
            read_record(&mut self.input)?;
            self.chain.pass_over_one();
        }
        Ok(())
    }

    /// Its verified records, with those that prove the last block, up to the first fault.
    pub fn records(mut self) -> impl Iterator<Item = Record> {
        std::iter::from_fn(move || {
            while self.verified.len() == 0 && !self.ended {
                self.advance().ok()?;
            }
            self.verified.next()
        })
    }

    /// Reads up to the next certificate, or makes sure that the file ends where it should.
    fn advance(&mut self) -> io::Result<()> {
        if self.chain.height() >= *self.heights.end() {
            self.ended = true;
            let at_end = !self.is_alone || self.input.fill_buf()?.is_empty();
            return if at_end { Ok(()) } else { Err(Malformed("bytes after the last block").into()) };
        }
        self.chain.push(read_record(&mut self.input)?).map_err(io::Error::other)?;
        self.verified = self.chain.certify().map_err(io::Error::other)?.into_iter();
        Ok(())
    }
}

impl<R: BufRead> Iterator for Blocks<R> {
    type Item = Result<Block, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        while !self.ended {
            if let Some(record) = self.verified.find(|record| self.heights.contains(&record.height())) {
                return Some(Ok(record.to_block()));
            }
            if let Err(error) = self.advance() {
                self.ended = true;
                let reason = match error.kind() {
                    io::ErrorKind::UnexpectedEof => "the file is cut short".to_owned(),
                    _ => error.to_string(),
                };
                return Some(Err(Error::Bad { height: self.chain.height().saturating_add(1), reason }));
            }
        }
        None
    }
}
