//! What a signer does for its records in the background: it fills their gaps, and mends what has rotted.

use std::{convert::Infallible, io::Write, ops::RangeInclusive, time::Duration};

use bulletin::Hash;
use federation::{RULES, Volume};
use futures::future::join;
use service::disk;
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

use super::{Batch, Records, Segment};
use crate::{Error, Federation, Progress, anchor::Anchor, files::blocking};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A gap is filled from its end, so that each piece can be checked against the block after it.
const PIECE_BLOCKS: u64 = 4_096;
/// A piece is written this much at a time.
const WRITE_BYTES: usize = 256 << 10;
const FETCH_TIMEOUT: Duration = Duration::from_secs(20);
/// An archive that takes longer to say whether it has a file counts as lacking it.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(5);
/// Between tries to fetch what no replica has delivered. Its volume may have been pruned.
const RETRY_AFTER: Duration = Duration::from_secs(60);
/// All records are read this often, to find rot before a cut needs them.
const CHECK_EVERY: Duration = Duration::from_secs(6 * 3_600);
/// The pause after each segment, which leaves the disk to the live log.
const CHECK_PAUSE: Duration = Duration::from_secs(2);

/// Keeps all of the last two volumes, and mends what it has of older ones. Nothing waits for this, so a failure only warns.
pub(crate) async fn keep_whole(federation: Federation, records: Records, progress: Progress) -> Infallible {
    loop {
        let volume = federation.volume();
        let tend = async {
            loop {
                match tend(&federation, &records, &progress, &volume).await {
                    Ok(()) => _ = timeout(CHECK_EVERY, records.damage.notified()).await,
                    Err(error) => {
                        tracing::warn!(%error, "this signer's records are not whole");
                        sleep(RETRY_AFTER).await;
                    }
                }
            }
        };
        tokio::select! {
            never = tend => return never,
            _ = federation.volume_after(&volume) => {}
        }
    }
}

async fn tend(
    federation: &Federation,
    records: &Records,
    progress: &Progress,
    newest: &Volume,
) -> Result<(), Error> {
    // Till then the anchor may lie in an old volume, and the live log needs the link.
    while !progress.is_caught_up() || !records.newest.lock().contains_key(&newest.number) {
        sleep(LOOK_EVERY).await;
    }
    let first_kept = newest.number.saturating_sub(1);
    let volumes = federation.volumes();
    // What came before these rules, or lies in the operator's archive, is kept there.
    let mut kept = Vec::new();
    for volume in volumes[first_kept as usize..=newest.number as usize].iter().rev() {
        let found = timeout(ARCHIVE_TIMEOUT, federation.look_up_archived(volume)).await;
        kept.extend((volume.rules == RULES && !matches!(found, Ok(Ok(Some(_))))).then_some(&**volume));
    }
    // A cut needs the gaps filled, and the search for rot is slow. A gap that ends in rot is filled after it.
    for volume in &kept {
        let _tried_again_below = fill_gaps(federation, records, volume).await;
    }
    // One volume that nobody delivers must not keep the others from being mended.
    let mut outcome = Ok(());
    for volume in kept {
        outcome = outcome.and(mend(federation, records, volume).await);
        outcome = outcome.and(fill_gaps(federation, records, volume).await);
    }
    // An older one is still here because no archive is known to hold it.
    for number in records.volumes()?.into_iter().rev().filter(|number| *number < first_kept) {
        outcome = outcome.and(mend(federation, records, &volumes[number as usize]).await);
    }
    outcome
}

/// Fetches again what has rotted.
async fn mend(federation: &Federation, records: &Records, volume: &Volume) -> Result<(), Error> {
    let (end, number) = (federation.ordered_end(volume), volume.number);
    for Segment { first, last, path } in records.newest_first(number)? {
        let own = records.clone();
        let holes = blocking(move || Ok(holes(&own, number, first..=last.unwrap_or(u64::MAX), end))).await?;
        // The volume may have been dropped meanwhile.
        for mut hole in holes.into_iter().filter(|_| last.is_none() || path.exists()) {
            tracing::warn!(
                volume = number,
                hole.first,
                hole.last,
                "these records have rotted; fetching them again"
            );
            while hole.first <= hole.last {
                hole = fetch(federation, records, volume, hole).await?;
            }
        }
        if last.is_some() {
            sleep(CHECK_PAUSE).await;
        }
    }
    Ok(())
}

async fn fill_gaps(federation: &Federation, records: &Records, volume: &Volume) -> Result<(), Error> {
    let (end, number) = (federation.ordered_end(volume), volume.number);
    loop {
        let own = records.clone();
        let Some(gap) = blocking(move || last_gap(&own, number, end)).await? else { return Ok(()) };
        fetch(federation, records, volume, gap).await?;
    }
}

/// Blocks that are missing.
struct Gap {
    first: u64,
    last: u64,
    last_hash: Hash,
    /// Whether they end their volume, so that no later record brings their certificate.
    is_the_end: bool,
}

/// What cannot be read of the heights that a segment is named for.
fn holes(records: &Records, volume: u64, heights: RangeInclusive<u64>, end: Option<(u64, Hash)>) -> Vec<Gap> {
    let (mut holes, mut first) = (Vec::new(), *heights.start());
    for child in records.all_from(volume, first) {
        if child.height() > first {
            holes.push(Gap {
                first,
                last: child.height() - 1,
                last_hash: child.to_block().parent,
                is_the_end: false,
            });
        }
        first = child.height() + 1;
        if !heights.contains(&first) {
            return holes;
        }
    }
    let rest = end.filter(|(last, _)| first <= *last);
    holes.extend(rest.map(|(last, last_hash)| Gap { first, last, last_hash, is_the_end: true }));
    holes
}

/// The last gap between segments. `end` is the last height and hash of a volume that has ended.
fn last_gap(records: &Records, volume: u64, end: Option<(u64, Hash)>) -> Result<Option<Gap>, Error> {
    let segments = records.segments(volume)?;
    let after =
        |count: usize| segments[..count].iter().try_fold(1, |after, it| Some((it.last? + 1).max(after)));
    if let (Some(first), Some((last, last_hash))) = (after(segments.len()), end)
        && first <= last
    {
        return Ok(Some(Gap { first, last, last_hash, is_the_end: true }));
    }
    let mut places = segments.iter().enumerate().rev();
    let gap =
        places.find_map(|(place, next)| Some((after(place).filter(|first| *first < next.first)?, next)));
    let Some((first, next)) = gap else { return Ok(None) };
    let child =
        records.read(volume, next.first).next().ok_or_else(|| Error::file(&next.path, "it is damaged"))?;
    Ok(Some(Gap { first, last: next.first - 1, last_hash: child.to_block().parent, is_the_end: false }))
}

/// Fetches the last piece of a gap, no faster than the log may grow, so that the live feed keeps its part of the replica's ration.
/// It gives what is left of the gap.
async fn fetch(federation: &Federation, records: &Records, volume: &Volume, gap: Gap) -> Result<Gap, Error> {
    let (cluster, first) =
        (federation.cluster_of(volume), gap.first.max(gap.last.saturating_sub(PIECE_BLOCKS - 1)));
    let (bytes_per_s, draft) =
        (cluster.bytes_per_s.get(), records.volume_folder(volume.number).join("draft"));
    let (sender, mut batches) = mpsc::channel::<Vec<u8>>(1);
    let path = draft.clone();
    let write = blocking(move || {
        let mut write = || {
            let mut file =
                disk::create_folder(disk::folder_of(&path)).and_then(|()| disk::create_draft(&path))?;
            std::iter::from_fn(|| batches.blocking_recv()).try_for_each(|batch| file.write_all(&batch))?;
            file.sync_data()
        };
        write().map_err(|error| Error::file(&path, error))
    });
    let read = async move {
        let (mut reader, mut unwritten, mut bytes) =
            (bulletin::Reader::from_height(cluster, first), Vec::new(), 0);
        let mut parent = None;
        loop {
            let next = timeout(FETCH_TIMEOUT, reader.next_record()).await;
            let record =
                next.map_err(|_| Error::Withheld(volume.number, reader.progress().height() + 1))??;
            let parent = *parent.get_or_insert_with(|| record.to_block().parent);
            if record.height() == gap.last {
                Anchor { position: volume.base + gap.last, hash: gap.last_hash }
                    .check(record.to_block().hash)?;
            }
            let is_done = record.height() >= gap.last && (!gap.is_the_end || record.certified().is_some());
            bytes += record.frame().len();
            unwritten.push(record.clone());
            if is_done || bytes >= WRITE_BYTES {
                let _ = sender.send(Batch::encode(&std::mem::take(&mut unwritten), None)).await;
                sleep(Duration::from_secs(std::mem::take(&mut bytes) as u64) / bytes_per_s).await;
            }
            if is_done {
                return Ok::<_, Error>((record, parent));
            }
        }
    };
    let (written, last) = join(write, read).await;
    let (last, last_hash) = written.and(last)?;
    let path = records.closed_path(volume.number, first, last.height());
    blocking(move || Ok(disk::rename(draft, path)?)).await?;
    if gap.is_the_end {
        records.note(volume.number, &last);
    }
    Ok(Gap { first: gap.first, last: first - 1, last_hash, is_the_end: false })
}
