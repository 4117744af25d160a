//! The engine's journal of votes, as a replica reads it before the engine starts.

use std::io;

use commonware_consensus::simplex::{scheme::ed25519::Scheme, types::Artifact};
use commonware_cryptography::{certificate::Verifier as _, sha256::Digest};
use commonware_runtime::{ReadOptions, buffer::paged::CacheRef};
use commonware_storage::journal::segmented::variable::{Config, Journal};
use commonware_utils::NZUsize;

use super::{
    node::Node,
    partitions::{VOTES, partition},
    runtime::Runtime,
};
use crate::certificate::Finalization;

/// Its finality certificates, oldest first. The engine writes each here before the store or the log hears of it.
pub(super) async fn finalizations(
    runtime: Runtime,
    node: &Node,
    scheme: &Scheme,
    page_cache: CacheRef,
) -> io::Result<Vec<Finalization>> {
    let config = Config {
        partition: partition(node, VOTES),
        compression: None,
        codec_config: scheme.certificate_codec_config(),
        page_cache,
        write_buffer: NZUsize!(1 << 16),
    };
    let read = async {
        let journal = Journal::<_, Artifact<Scheme, Digest>>::init(runtime, config).await?;
        let mut replay = journal.replay(0, 0, NZUsize!(1 << 20), ReadOptions::DONT_CACHE).await?;
        let mut found = Vec::new();
        while let Some(item) = replay.next().await {
            if let (_, _, _, Artifact::Finalization(finalization)) = item? {
                found.push(finalization);
            }
        }
        replay.finish().map(|_| found)
    };
    read.await.map_err(io::Error::other)
}
