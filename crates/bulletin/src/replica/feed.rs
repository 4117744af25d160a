//! Sends the log to one reader, without flooding the link that consensus and the other readers share.
//!
//! TCP paces each connection by itself. But a new block goes to every reader in the same instant, and that burst overflows
//! a router's queue. Whoever loses a packet then waits 200 ms or more for it, and payouts wait for them. So near readers
//! take turns: only so much is on its way to all of them together.

use std::{
    convert::Infallible,
    io,
    sync::{Arc, Mutex},
    time::Duration,
};

use tokio::{
    io::{AsyncWrite, AsyncWriteExt},
    sync::{Notify, Semaphore, SemaphorePermit},
    time::{Instant, timeout},
};

use super::{
    audience::{Audience, Receipts},
    log::Log,
    server::IDLE_TIMEOUT,
};
use crate::{lock, wire::RECEIPT_BYTES};

/// A reader that has sent no receipt by now is one that sends none, and only TCP holds its feed back.
const FIRST_RECEIPT_TIMEOUT: Duration = Duration::from_secs(1);
/// On its way to all near readers together. That is 10 ms of a link of 100 Mbit/s, and enough to fill 500.
const UPLINK_BYTES: usize = 128 << 10;
/// A reader that is slower than this with its receipt holds up the others no longer.
const LONGEST_TURN: Duration = Duration::from_millis(100);
/// Anyone can be many such readers, so a feed waits no longer for its turn. A window takes 17 readers this long at 20 Mbit/s.
const LONGEST_WAIT: Duration = Duration::from_millis(500);

/// What the feeds share.
pub(super) struct Uplink(Semaphore);

impl Uplink {
    pub fn new() -> Self {
        Self(Semaphore::new(UPLINK_BYTES))
    }

    async fn turn(&self, bytes: usize) -> Option<SemaphorePermit<'_>> {
        timeout(LONGEST_WAIT, self.0.acquire_many(bytes.min(UPLINK_BYTES) as u32)).await.ok()?.ok()
    }
}

pub(super) struct Feed<'a> {
    log: &'a Arc<Log>,
    uplink: Option<&'a Uplink>,
    /// The offset in the log at which it began.
    start: u64,
    receipts: Arc<Mutex<Receipts>>,
    receipt: Notify,
}

impl<'a> Feed<'a> {
    pub fn new(log: &'a Arc<Log>, audience: &Audience, uplink: Option<&'a Uplink>, start: u64) -> Self {
        Self { log, uplink, start, receipts: audience.admit(), receipt: Notify::new() }
    }

    pub fn take_receipt(&self, bytes: u64) {
        lock(&self.receipts).reached(self.start.saturating_add(bytes), Instant::now());
        self.receipt.notify_one();
    }

    pub async fn copy(&self, write: &mut (impl AsyncWrite + Unpin)) -> io::Result<Infallible> {
        let (mut offset, mut is_paced) = (self.start, true);
        loop {
            if is_paced && !lock(&self.receipts).has_room(self.start, offset) {
                is_paced = timeout(FIRST_RECEIPT_TIMEOUT, self.until(Receipts::are_sent)).await.is_ok();
                timeout(
                    IDLE_TIMEOUT,
                    self.until(|receipts| !is_paced || receipts.has_room(self.start, offset)),
                )
                .await?;
            }
            let piece = self.log.read(offset).await?;
            let (end, queued_at) = (offset + piece.len() as u64, Instant::now());
            // A smaller piece may earn no receipt, and a far reader's would take too long.
            let takes_turn = end - offset >= RECEIPT_BYTES && lock(&self.receipts).is_near();
            let turn = match self.uplink.filter(|_| takes_turn) {
                Some(uplink) => uplink.turn(piece.len()).await,
                None => None,
            };
            lock(&self.receipts).sending(offset, end, queued_at);
            let wait_out_turn = async {
                if let Some(_turn) = turn {
                    let _ = timeout(LONGEST_TURN, self.until(|receipts| receipts.cover(end - RECEIPT_BYTES)))
                        .await;
                }
            };
            tokio::join!(timeout(IDLE_TIMEOUT, write.write_all(&piece)), wait_out_turn).0??;
            offset = end;
        }
    }

    async fn until(&self, holds: impl Fn(&Receipts) -> bool) {
        while !holds(&lock(&self.receipts)) {
            self.receipt.notified().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::join_all};
    use tokio::io::AsyncReadExt;

    use super::*;
    use crate::block::{RawBlock, Record, Tagged};

    #[tokio::test(start_paused = true)]
    async fn near_readers_take_turns_at_a_large_block_and_a_paused_one_loses_its_turn() {
        let folder = tempfile::tempdir().unwrap();
        let log = Arc::new(Log::open(folder.path(), &[7; 32]).unwrap());
        let append = |bytes: usize| {
            let (height, parent) = log.last();
            let block =
                RawBlock::new(height + 1, 0, parent, &[Tagged { tag: 0, entry: vec![0; bytes].into() }]);
            log.append(&Record::new(block, None)).unwrap();
            log.end_offset()
        };
        let (audience, uplink) = (Audience::default(), Uplink::new());
        let feeds = [(); 5].map(|()| Feed::new(&log, &audience, Some(&uplink), 0));
        let (mut writes, mut reads): (Vec<_>, Vec<_>) =
            feeds.iter().map(|_| tokio::io::duplex(1 << 20)).unzip();
        let mut copies =
            Box::pin(join_all(feeds.iter().zip(&mut writes).map(|(feed, write)| feed.copy(write))));
        // How many more readers have been sent something.
        let mut served = async |wait| {
            assert!(timeout(wait, &mut copies).await.is_err());
            reads.iter_mut().filter_map(|read| read.read(&mut vec![0; 1 << 20]).now_or_never()).count()
        };
        let (moment, small) = (Duration::from_millis(1), append(10));
        assert_eq!(served(moment).await, 5);
        feeds.iter().for_each(|feed| feed.take_receipt(small));

        let large = append(UPLINK_BYTES * 2 / 5);
        assert_eq!(served(moment).await, 2);
        feeds[0].take_receipt(large);
        assert_eq!(served(moment).await, 1);
        assert_eq!(served(LONGEST_TURN + moment).await, 2);
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_that_sits_out_its_turns_holds_up_a_reader_only_so_long() {
        let (uplink, start) = (Uplink::new(), Instant::now());
        let sit_out = async |_| {
            let _turn = uplink.turn(UPLINK_BYTES).await;
            tokio::time::sleep(LONGEST_TURN).await;
        };
        join_all((0..1_000).map(sit_out)).await;
        assert!(start.elapsed() < 2 * LONGEST_WAIT);
    }
}
