//! Taking final blocks from whoever [offers](crate::resupply) them, when no replica may have them any more.

use std::{io, time::Duration};

use bytes::Bytes;
use tokio::time::timeout;

use super::node::Node;
use crate::{
    Hash,
    certificate::Finalization,
    chain::Chain,
    wire::{self, Frames, MAX_RESPONSE_BYTES, Response},
};

/// A holder's turn ends if it takes this long over a certified block, beside the time that its bytes need.
const BLOCK_TIMEOUT: Duration = Duration::from_secs(2);

/// Whether this certificate proves a block beyond the log's. A finished volume's keys may have leaked, so its blocks are taken
/// only from the addresses that the application names.
pub(super) fn is_wanted(node: &Node, certificate: &Bytes) -> bool {
    let view = |certificate| node.verifier.parse(&certificate).map(|it| it.proposal.round.view());
    let own = node.log.certified().and_then(|record| view(record.certificate?));
    let is_newer = |offered: &Finalization| {
        Some(offered.proposal.round.view()) > own
            && node.verifier.certifies(certificate, &offered.proposal.payload.0)
    };
    node.is_ordering() && node.verifier.parse(certificate).is_some_and(|it| is_newer(&it))
}

/// Appends the records that follow `last`, until their holder hangs up, dawdles or lies.
pub(super) async fn take(node: &Node, frames: &mut Frames, (height, hash): (u64, Hash)) -> io::Result<()> {
    frames.decoder_mut().set_max_frame_length(MAX_RESPONSE_BYTES);
    let mut chain = Chain::new(node.verifier.clone(), height, Some(hash));
    while node.is_ordering() {
        let certified = async {
            loop {
                let record = match wire::receive(frames).await? {
                    Response::Record(record) => *record,
                    other => return Err(other.unexpected()),
                };
                let records = chain.push(record).and_then(|()| chain.certify()).map_err(io::Error::other)?;
                if !records.is_empty() {
                    return Ok(records);
                }
            }
        };
        for record in timeout(BLOCK_TIMEOUT + node.cluster.time_for_largest_block(), certified).await?? {
            node.log.room().await;
            node.accept(&record).map_err(io::Error::other)?;
            metrics::counter!("bulletin_resupplied_blocks_total").increment(1);
        }
    }
    Ok(())
}
