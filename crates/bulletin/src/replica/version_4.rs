//! The final blocks that an engine of rules 4 or earlier has left in its files.
//!
//! Such a release hands over once any replica has shown it the end of its last volume. After a power cut, those files may be all
//! that holds that end. They are deleted only once it is safe.

use std::{collections::VecDeque, io};

use commonware_codec::{Buf, CodecShared, Encode, EncodeSize, Read, Write};
use commonware_consensus::simplex::{scheme::ed25519::Scheme, types::Artifact};
use commonware_cryptography::sha256::Digest;
use commonware_runtime::{
    BufMut, ReadOptions, Supervisor,
    buffer::paged::{CacheRef, page_size},
    tokio::Context,
};
use commonware_storage::{
    archive::{Archive, Identifier, prunable},
    journal::segmented::variable::{self, Journal},
    translator::EightCap,
};
use commonware_utils::{NZU64, NZUsize};

use super::{ReplicaError, node::Node, partitions::partition};
use crate::{
    block::{RawBlock, Record},
    certificate::Finalization,
};

/// The names of the stores, and how their partitions' names end.
const STORES: [(&str, &str); 4] = [
    ("blocks", "s"),
    ("marshal-cache-cache-0-verified", ""),
    ("marshal-cache-cache-0-notarized", ""),
    ("marshal-cache-cache-0-certified", ""),
];

type Store<T> = prunable::Archive<EightCap, Context, Digest, T>;

/// Extends the log by the blocks that those files prove final. If they are damaged, others may still have the blocks.
pub(super) async fn recall(context: Context, node: &Node) -> Result<(), ReplicaError> {
    if !node.config.data_dir.join("engine").join(partition(node, "votes")).try_exists()? {
        return Ok(());
    }
    let records = read(context, node).await.inspect_err(|error| {
        tracing::warn!(%error, volume = node.number, "cannot read what the last release's engine has left");
    });
    for record in records.unwrap_or_default() {
        node.log.room().await;
        // Those files may be of a dead branch.
        if node.accept(&record).is_err() {
            break;
        }
    }
    Ok(())
}

async fn read(context: Context, node: &Node) -> io::Result<VecDeque<Record>> {
    let (cache, replicas) = (CacheRef::new(page_size(4096), NZUsize!(16)), node.cluster.replicas.len());
    let certificates: Store<Finalization> =
        open(&context, node, &cache, ("certificates", "s"), replicas).await?;
    let mut stores = Vec::<Store<RawBlock>>::new();
    for name in STORES {
        stores.push(open(&context, node, &cache, name, ()).await?);
    }
    let config = variable::Config {
        partition: partition(node, "votes"),
        compression: None,
        codec_config: replicas,
        page_cache: cache,
        write_buffer: NZUsize!(1 << 16),
    };
    let failed = io::Error::other;
    let votes =
        Journal::<_, Artifact<Scheme, Digest>>::init(context.child("votes"), config).await.map_err(failed)?;
    let mut replay = votes.replay(0, 0, NZUsize!(1 << 20), ReadOptions::DONT_CACHE).await.map_err(failed)?;
    // The engine wrote each certificate there first, so the newest is there.
    let mut journalled = Vec::new();
    while let Some(item) = replay.next().await {
        if let (.., Artifact::Finalization(it)) = item.map_err(failed)? {
            journalled.push(it);
        }
    }

    // Walks back from the newest certificate whose blocks are all there.
    'newest: for newest in journalled.iter().rev() {
        let (mut records, mut hash) = (VecDeque::new(), newest.proposal.payload);
        loop {
            let mut block = None;
            for store in &stores {
                block = block.or(store.get(Identifier::Key(&hash)).await.map_err(io::Error::other)?);
            }
            let Some(block) = block else { continue 'newest };
            let stored = certificates.get(Identifier::Key(&hash)).await.map_err(io::Error::other)?;
            let certificate = journalled.iter().find(|it| it.proposal.payload == hash).or(stored.as_ref());
            let record = Record::new(block, certificate.map(Encode::encode));
            let is_proven = |it| node.verifier.certifies(it, &record.hash);
            if record.hash != hash.0 || !record.certificate.as_ref().is_none_or(is_proven) {
                continue 'newest;
            }
            hash = Digest(record.block.parent);
            let is_next = record.height() <= node.log.height() + 1;
            records.push_front(record);
            if is_next {
                return Ok(records);
            }
        }
    }
    Ok(VecDeque::new())
}

async fn open<T: CodecShared>(
    context: &Context,
    node: &Node,
    cache: &CacheRef,
    (name, ending): (&str, &str),
    codec_config: T::Cfg,
) -> io::Result<Store<T>> {
    let name = partition(node, name);
    let config = prunable::Config {
        translator: EightCap,
        metadata_partition: format!("{name}-metadata"),
        key_partition: format!("{name}-key{ending}"),
        key_page_cache: cache.clone(),
        value_partition: format!("{name}-value{ending}"),
        compression: None,
        codec_config,
        items_per_section: NZU64!(1024),
        key_write_buffer: NZUsize!(1 << 16),
        value_write_buffer: NZUsize!(1 << 16),
        replay_buffer: NZUsize!(1 << 20),
    };
    Store::init(context.child("store").with_attribute("name", name), config).await.map_err(io::Error::other)
}

impl EncodeSize for RawBlock {
    fn encode_size(&self) -> usize {
        self.encoded_len()
    }
}

impl Write for RawBlock {
    fn write(&self, buf: &mut impl BufMut) {
        Self::write(self, buf);
    }
}

impl Read for RawBlock {
    type Cfg = ();

    fn read_cfg(buf: &mut impl Buf, (): &()) -> Result<Self, commonware_codec::Error> {
        Self::read(buf).map_err(|malformed| commonware_codec::Error::Invalid("block", malformed.0))
    }
}
