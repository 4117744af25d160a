//! Reading stored blocks again to find rot, and mending it in place from any other copy.
//!
//! It walks back from the log's last block, so each block is known by the hash that its child names. No source is trusted, and nor
//! are a past volume's keys. A frame is written only where it exactly fills the place between its neighbours.

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use tokio::{
    sync::Mutex,
    task::spawn_blocking,
    time::{Instant, sleep, timeout},
};

use super::{archive::Mark, node::Node};
use crate::{
    Hash, Record,
    wire::PATIENCE,
    wire::{self, Request, Response},
};

/// A volume is read at each start, once it has ended, and this often.
const READ_EVERY: Duration = Duration::from_secs(6 * 3_600);
const RETRY_AFTER: Duration = Duration::from_secs(30);
/// It reads for this long at a time, and then rests nineteen times as long as that took.
const PIECE: Duration = Duration::from_millis(5);
const REST: u32 = 19;

/// The next block to look at, and its hash unless its child is lost.
#[derive(Clone, Copy)]
struct Cursor {
    end: Mark,
    hash: Option<Hash>,
}

/// Whoever reads holds `pace`, so all volumes together take a twentieth of a thread and of the disk. A failed write is fatal.
pub(super) async fn keep_sound(node: &Arc<Node>, pace: &Mutex<()>) -> io::Result<Infallible> {
    loop {
        let was_whole = node.proven.is_cancelled();
        let rotten = scrub(node, pace).await?;
        node.status.set_rotten(node.number, rotten > 0);
        if rotten > 0 {
            tracing::warn!(
                volume = node.number,
                "{rotten} of its blocks have rotted and no other replica delivers them, so this copy does not count"
            );
        }
        tokio::select! {
            () = sleep(if rotten > 0 { RETRY_AFTER } else { READ_EVERY }) => {}
            () = node.proven.cancelled(), if !was_whole => {}
        }
    }
}

/// Gives the number of blocks that it could not mend.
async fn scrub(node: &Arc<Node>, pace: &Mutex<()>) -> io::Result<u64> {
    let (height, hash) = node.log.last();
    node.log.persist(height).await;
    let end = Mark { height, offset: node.log.offset_of(height + 1).await? };
    let (mut next, mut rotten) = (Cursor { end, hash: Some(hash) }, 0);
    let was_rotten = node.status.rotten_volumes().contains(&node.number);
    while next.end.height > 0 {
        let (own, turn, began) = (Arc::clone(node), pace.lock().await, Instant::now());
        let stopped = spawn_blocking(move || pass_the_sound(&own, next)).await??;
        sleep(REST * began.elapsed().min(PATIENCE)).await;
        drop(turn);
        next = match stopped {
            Ok(next) => next,
            Err(bad) => {
                node.status.set_rotten(node.number, true);
                let mended = mend(node, bad).await?;
                rotten += u64::from(mended.is_none());
                // The rest of a pass can take hours.
                node.status.set_rotten(node.number, was_rotten || rotten > 0);
                let (own, height) = (Arc::clone(node), bad.end.height - 1);
                let offset = spawn_blocking(move || own.log.archive.starts_of(height + 1)[0]).await?;
                mended.unwrap_or(Cursor { end: Mark { height, offset }, hash: None })
            }
        };
    }
    Ok(rotten)
}

/// Goes back for one piece, or to a block that has rotted. It blocks.
fn pass_the_sound(node: &Node, mut next: Cursor) -> io::Result<Result<Cursor, Cursor>> {
    let (archive, began) = (&node.log.archive, Instant::now());
    while next.end.height > 0 && began.elapsed() < PIECE {
        let sound =
            |start| Some((start, archive.record_between(start, next.end).filter(|it| fits(node, it, next))?));
        let starts = archive.starts_of(next.end.height);
        let Some((start, record)) = starts.into_iter().find_map(sound) else { return Ok(Err(next)) };
        if start != starts[0] {
            archive.mend(next.end.height, start, &[])?;
        }
        next = before(&record, start, next);
    }
    Ok(Ok(next))
}

fn fits(node: &Node, record: &Record, place: Cursor) -> bool {
    place.hash.is_none_or(|hash| hash == record.hash)
        && record.certificate.as_ref().is_none_or(|it| node.verifier.certifies(it, &record.hash))
}

/// Behind a block that is lost, only a certificate proves a hash again.
fn before(record: &Record, offset: u64, place: Cursor) -> Cursor {
    let is_proven = place.hash.is_some() || record.certificate.is_some();
    Cursor {
        end: Mark { height: record.height() - 1, offset },
        hash: is_proven.then_some(record.block.parent),
    }
}

/// Asks each source in turn. Replicas differ in which blocks they keep a certificate for, so not every copy fits.
async fn mend(node: &Arc<Node>, place: Cursor) -> io::Result<Option<Cursor>> {
    let cluster = node.volume.borrow().cluster.clone();
    for address in cluster.sources().filter(|_| place.hash.is_some()) {
        let fetch = wire::ask(address, cluster.namespace, Request::Follow { from: place.end.height });
        let patience = PATIENCE + cluster.time_for_largest_block();
        let Ok(Ok(Response::Record(record))) = timeout(patience, fetch).await else { continue };
        let own = Arc::clone(node);
        if let Some(next) = spawn_blocking(move || write_if_it_fits(&own, *record, place)).await?? {
            tracing::warn!(volume = node.number, height = place.end.height, "mended a block that had rotted");
            metrics::counter!("bulletin_mended_blocks_total").increment(1);
            return Ok(Some(next));
        }
    }
    Ok(None)
}

/// The block goes with the source's certificate, or with whatever follows it here: nothing, or a certificate that is still sound.
fn write_if_it_fits(node: &Node, record: Record, place: Cursor) -> io::Result<Option<Cursor>> {
    let (archive, bare) = (&node.log.archive, Record { certificate: None, ..record.clone() });
    for start in archive.starts_of(place.end.height) {
        let own =
            archive.certificate_between(start.saturating_add(bare.frame().len() as u64), place.end.offset);
        for record in [record.clone(), Record { certificate: own, ..bare.clone() }] {
            let frame = record.frame();
            if place.end.offset.checked_sub(start) == Some(frame.len() as u64) && fits(node, &record, place) {
                archive.mend(place.end.height, start, &frame)?;
                return Ok(Some(before(&record, start, place)));
            }
        }
    }
    Ok(None)
}
